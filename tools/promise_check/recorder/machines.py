"""A cluster whose nodes each have their own network namespace and wall clock.

Invariant: the whole run is inside a new user, mount and network namespace, so its addresses and
links exist nowhere else. It needs Linux, util-linux, iproute2 and libfaketime, but no privilege.
"""

import json
import os
import sys
import threading
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path

from .local_cluster import LocalCluster, LocalNode, LocalProcess, run_program

NAMESPACE_VARIABLE = "PROMISE_CHECK_IN_NAMESPACE"
# No interface has this address, so the bridge's ports drop its frames without any error.
UNUSED_MAC_ADDRESS = "02:00:00:00:00:ff"


def enter_namespaces() -> None:
    """Executes this program again in new namespaces, unless it already runs in them."""
    if NAMESPACE_VARIABLE not in os.environ:
        os.environ[NAMESPACE_VARIABLE] = "1"
        options = ["--map-root-user", "--net", "--mount"]
        os.execvp("unshare", ["unshare", *options, sys.executable, *sys.orig_argv[1:]])


def get_address(node_id: int) -> str:
    """Returns the node's address, in a range that is reserved for documentation."""
    return f"192.0.2.{node_id + 2}"


def get_namespace_prefix(node_id: int) -> list[str]:
    """Returns the words that run a command in the node's network namespace."""
    return ["nsenter", f"--net=/run/netns/node-{node_id}"]


def run_ip(arguments: str, node_id: int | None = None) -> None:
    """Runs `ip` in the namespace of `node_id`, or in that of the clients."""
    run_program(
        *([] if node_id is None else get_namespace_prefix(node_id)), "ip", *arguments.split()
    )


def create_network(node_count: int) -> None:
    """Connects one namespace per node to a bridge in the namespace of the clients."""
    run_program("mount", "-t", "tmpfs", "tmpfs", "/run")
    run_ip("link set lo up")
    run_ip("link add name bridge up type bridge")
    run_ip("address add 192.0.2.1/24 dev bridge")
    for node_id in range(node_count):
        name = f"node-{node_id}"
        run_ip(f"netns add {name}")
        run_ip(f"link add name {name} up master bridge type veth peer name eth0 netns {name}")
        run_ip(f"address add {get_address(node_id)}/24 dev eth0", node_id)
        run_ip("link set eth0 up", node_id)
        run_ip("link set lo up", node_id)


@dataclass
class MachineCluster(LocalCluster):
    """Follows the manual's deployment on several machines: `configure`, `node run` and `init`."""

    _cut_counts: Counter[tuple[int, int]] = field(default_factory=Counter)
    _lock: threading.Lock = field(default_factory=threading.Lock)

    def start_nodes(self) -> None:
        """Creates or resumes the cluster."""
        is_new = not self.nodes
        if is_new:
            self._create_nodes()
        for node in self.nodes:
            node.start_process()
        if is_new:
            run_program(self.binary, "init", self.world, "--cluster", self.cluster_path)
            self._create_hosts()
        for host in self.hosts:
            host.start_process()

    def _create_nodes(self) -> None:
        libraries = sorted(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
        if not libraries:
            raise FileNotFoundError("--machines needs libfaketimeMT.so.1; install libfaketime")
        create_network(self.node_count + self.host_count)
        options = ["--output-dir", self.directory, "--data-dir", self.directory]
        options += ["--role", "storage"] if self.host_count else []
        run_program(self.binary, "configure", *map(get_address, range(self.node_count)), *options)
        (self.directory / "logs").mkdir()
        for entry in json.loads(self.cluster_path.read_text(encoding="utf-8"))["nodes"]:
            name = f"node-{entry['id']}"
            config_path = self.directory / "config" / name / "node.toml"
            command = [self.binary, "node", "run", "--config", str(config_path)]
            fields = {"pid": None, "command": command, "data_dir": self.directory / name}
            node = LocalNode(entry | fields, self.history)
            node.command_prefix = [
                *get_namespace_prefix(node.node_id),
                *("env", f"LD_PRELOAD={libraries[0]}", "FAKETIME_DONT_FAKE_MONOTONIC=1"),
                *(f"FAKETIME_TIMESTAMP_FILE={self._get_clock_path(node)}", "NO_FAKE_STAT=1"),
                "FAKETIME_CACHE_DURATION=1",
            ]
            self.set_clock_offset(node, 0)
            self.nodes.append(node)

    def _create_hosts(self) -> None:
        if not self.host_count:
            return
        arguments = ("token", "create", "hosts", "--scope=host", "--cluster", self.cluster_path)
        token = run_program(self.binary, *arguments).strip()
        for index, machine_id in enumerate(self.list_host_machines()):
            name, config_path = f"host-{index}", self.directory / "config" / "host.toml"
            command = [self.binary, "host", "run", f"--config={config_path}", f"--name={name}"]
            log_path = self.directory / "logs" / f"{name}.log"
            host = LocalProcess(name, {"pid": None, "command": command}, log_path, self.history)
            environment = ("env", f"ZINC_FLUX_HOST_TOKEN={token}")
            host.command_prefix = [*get_namespace_prefix(machine_id), *environment]
            self.hosts.append(host)

    def list_host_machines(self) -> list[int]:
        """Returns the IDs that the namespaces of the remote hosts have after those of the nodes."""
        return list(range(self.node_count, self.node_count + self.host_count))

    def _get_clock_path(self, node: LocalNode) -> Path:
        return self.directory / f"clock-{node.node_id}"

    def set_clock_offset(self, node: LocalNode, offset_s: int) -> None:
        """Makes the node's wall clock differ by `offset_s`, within 2 s."""
        temporary_path = self._get_clock_path(node).with_suffix(".new")
        temporary_path.write_text(f"{offset_s:+}\n", encoding="utf-8")
        temporary_path.replace(self._get_clock_path(node))

    @contextmanager
    def cut_paths(self, paths: list[tuple[int, int]]) -> Iterator[None]:
        """Drops the packets of each (sender, receiver) pair for the duration of the block."""
        self._count_cuts(paths, 1)
        yield
        self._count_cuts(paths, -1)

    def _count_cuts(self, paths: list[tuple[int, int]], change: int) -> None:
        with self._lock:
            for sender, receiver in paths:
                self._cut_counts[sender, receiver] += change
                entry = f"{get_address(receiver)} dev eth0"
                if self._cut_counts[sender, receiver]:
                    run_ip(f"neighbor replace {entry} lladdr {UNUSED_MAC_ADDRESS}", sender)
                else:
                    run_ip(f"neighbor delete {entry}", sender)
