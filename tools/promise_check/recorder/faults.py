"""Seeded rounds of overlapping faults.

Invariant: the faults stay within the fault model. A round damages the disks of one node or one
zone, and the next round starts only after every group has three healthy replicas again.
"""

import itertools
import json
import random
import signal
import threading
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass

from .local_cluster import LocalCluster, LocalNode, LocalProcess
from .machines import MachineCluster
from .salvage import salvage_world
from .session import Session, wait_until
from .zones import draw_placement, lose_zone

PROCESS_FAULTS = (
    *("kill", "kill", "kill_all", "crash_loop", "terminate"),
    *("pause", "pause_in_turn", "set_rate", "set_checkpoint_mode"),
)
DISK_FAULTS = ("old_disk", "stale_majority", "empty_disk", "corrupt_disk")
NETWORK_FAULTS = ("isolation", "partition", "one_way_partition", "cut_path")
CLOCK_FAULTS = ("wrong_clock", "wrong_clock", "all_clocks_ahead")
HOST_FAULTS = ("kill_host", "kill_host", "pause_host", "pause_host", "drain_host", "kill_all_hosts")
# `status` lags by up to 2 s, so an earlier result may describe the time before a fault.
STATUS_LAG_S = 3
RECOVERY_DELAY_S = 15
FAILOVER_DURATION_S = 3


@dataclass
class Fault:
    """One fault of a round."""

    name: str
    # Every node, in random order. A fault of one node uses the first.
    nodes: list[LocalNode]
    delay_s: float
    duration_s: float
    rng: random.Random


class FaultInjector:
    """Injects faults and operator commands into `cluster`."""

    def __init__(
        self, session: Session, cluster: LocalCluster, regions: list[int], rng: random.Random
    ) -> None:
        self._session = session
        self._cluster = cluster
        self._nodes = cluster.nodes
        self._regions = regions
        self._rng = rng
        self._round_count = 0

    def run_round(self) -> None:
        """Runs several faults concurrently, and waits until the cluster has healed."""
        self._round_count += 1
        if self._cluster.has_zones and self._round_count % 2 == 1:
            lose_zone(self._session, self._cluster, self._regions, self._rng)
            self._wait_for_health(has_disk_fault=False)
            return
        if self._cluster.has_salvages and self._round_count % 2 == 0:
            salvage_world(self._session, self._cluster, self._rng)
            self._wait_for_health(has_disk_fault=False)
            return
        is_replicated = len(self._nodes) > 1
        names = self._rng.choices(
            PROCESS_FAULTS + ("move_region",) * 2 * is_replicated, k=self._rng.randint(2, 4)
        )
        if isinstance(self._cluster, MachineCluster):
            names += self._rng.choices(NETWORK_FAULTS, k=self._rng.randint(1, 2))
            names += self._rng.choices(CLOCK_FAULTS, k=self._rng.randint(0, 1))
        if self._cluster.hosts:
            names += self._rng.choices(HOST_FAULTS, k=self._rng.randint(2, 4))
        if is_replicated and self._rng.random() < 0.75:
            names.append(self._rng.choice(DISK_FAULTS))
        faults = list(map(self._generate_fault, names))
        with ThreadPoolExecutor(len(faults)) as executor:
            list(executor.map(self._inject_fault, faults))
        self._wait_for_health(has_disk_fault=names[-1] in DISK_FAULTS)

    def upgrade_nodes(self, binary: str, signal_number: signal.Signals) -> None:
        """Follows the upgrade step, and waits until the cluster has healed."""
        start = time.monotonic()
        if self._cluster.has_rolling_upgrade:
            self._roll_upgrade(binary, signal_number)
        else:
            with self._session.replace_binary(binary), self._take_cuts():
                start = time.monotonic()
                self._cluster.upgrade_nodes(binary, signal_number)
        self._session.history.append_event("fault", start=start, name="upgrade")
        self._wait_for_health(has_disk_fault=False)

    def _roll_upgrade(self, binary: str, signal_number: signal.Signals) -> None:
        """Runs faults on mixed releases, rolls back, upgrades every node and finalizes."""
        session, upgraded_nodes = self._session, self._rng.sample(self._nodes, 2)
        self._replace_binaries(upgraded_nodes, binary, signal_number)
        self.run_round()
        self._replace_binaries(upgraded_nodes, self._cluster.binary, signal_number)
        self._replace_binaries(self._nodes, binary, signal_number)
        with session.replace_binary(binary):
            self._cluster.binary = binary
        wait_until(lambda: session.run_cli("upgrade", "finalize")[0] == 0, "the finalization")

    def _replace_binaries(
        self, nodes: list[LocalNode], binary: str, signal_number: signal.Signals
    ) -> None:
        for node in nodes:
            while self._session.run_cli("node", "check-restart", node.node_id)[0] != 0:
                self._wait_for_health(has_disk_fault=False)
            node.stop_process(signal_number)
            node.set_binary(binary)
            node.start_process()

    @contextmanager
    def _take_cuts(self) -> Iterator[None]:
        """Audits over HTTP throughout the body, so that it interrupts a cut."""
        session, has_audited, stop_event = self._session, threading.Event(), threading.Event()

        def run_audits() -> None:
            while not stop_event.is_set():
                start, response = time.monotonic(), session.send_request("/v1/audits", {})
                if response.status == 200:
                    session.history.append_event("http_audit", start=start, body=response.body)
                    has_audited.set()
                else:
                    stop_event.wait(0.05)

        with ThreadPoolExecutor(1) as executor:
            future = executor.submit(run_audits)
            try:
                wait_until(has_audited.is_set, "an audit over HTTP")
                yield
            finally:
                stop_event.set()
            future.result()

    def _wait_for_health(self, has_disk_fault: bool) -> None:
        time.sleep(STATUS_LAG_S)
        start = time.monotonic()
        wait_until(lambda: self._check_health(start, has_disk_fault), "the cluster to heal", 0.5)
        self._session.history.append_event("healed", start=start)

    def _generate_fault(self, name: str) -> Fault:
        rng = self._rng
        # A silent node is replaced after 2 s, or after 10 s if it announced its shutdown.
        duration_s = rng.choices((0, 0.3, 1.5, 4, 13), weights=(3, 3, 3, 2, 1))[0]
        nodes = rng.sample(self._nodes, len(self._nodes))
        return Fault(name, nodes, rng.uniform(0, 4), duration_s, random.Random(rng.random()))

    def _inject_fault(self, fault: Fault) -> None:
        time.sleep(fault.delay_s)
        start, region = time.monotonic(), fault.rng.choice(self._regions)
        node_ids = [node.node_id for node in fault.nodes]
        match fault.name:
            case "move_region":
                if self._cluster.has_zones:
                    node_ids = draw_placement(self._cluster, fault.rng)
                self._session.run_cli("region", "move", region, *node_ids[:3], "--timeout=5s")
            case "set_rate":
                tick_hz = fault.rng.choice((0.1, 1, 60))
                self._session.run_cli("region", "set-rate", region, tick_hz, "--timeout=5s")
            case "set_checkpoint_mode":
                mode = fault.rng.choice(("covered", "covered", "exact"))
                for quantity in ("heat", "water", "ore"):
                    arguments = ("quantity", "set-checkpoint-mode", quantity, mode)
                    self._session.run_cli(*arguments, "--timeout=5s")
            case "pause":
                with pause_processes(fault.nodes[:1]):
                    time.sleep(fault.duration_s + 0.5)
            case "pause_in_turn":
                # A deposed leader resumes while its successor cannot answer.
                fault.nodes[0].send_signal(signal.SIGSTOP)
                time.sleep(FAILOVER_DURATION_S)
                with pause_processes(fault.nodes[1:]):
                    fault.nodes[0].send_signal(signal.SIGCONT)
                    time.sleep(fault.duration_s + 0.5)
            case name if isinstance(self._cluster, MachineCluster) and name in NETWORK_FAULTS:
                paths = list_cut_paths(fault, self._cluster.list_host_machines())
                with self._cluster.cut_paths(paths):
                    time.sleep(fault.duration_s + 1)
            case name if isinstance(self._cluster, MachineCluster) and name in CLOCK_FAULTS:
                step_clocks(self._cluster, fault)
            case name if name in HOST_FAULTS:
                disrupt_hosts(self._cluster.hosts, fault)
            case _:
                stopped_nodes = stop_nodes(fault)
                time.sleep(fault.duration_s)
                for node in stopped_nodes:
                    node.start_process()
        self._session.history.append_event("fault", start=start, name=fault.name, nodes=node_ids)

    def _check_health(self, start: float, has_disk_fault: bool) -> bool:
        for process in (*self._nodes, *self._cluster.hosts):
            process.send_signal(signal.SIGCONT)
            process.start_process()
        exit_code, output = self._session.run_cli("status", "--json")
        if exit_code != 0:
            return False
        status = json.loads(output)
        groups = [status["directory"] | {"id": "directory"}, *status["regions"]]
        groups += status.get("registry", [])
        is_blocked = any("region recover" in (group["blocked_cause"] or "") for group in groups)
        # Only a release before 0.4.0 asks for this step while all nodes run. It must lose no data.
        if is_blocked and has_disk_fault and time.monotonic() - start > RECOVERY_DELAY_S:
            self._session.run_cli("region", "recover", "all")
            self._session.history.append_event("recovery")
            time.sleep(STATUS_LAG_S)
        if self._cluster.hosts and not all(region.get("host") for region in status["regions"]):
            return False
        replica_count = min(3, len(self._nodes))
        return all(
            group["leader"] is not None
            and group["healthy_replica_count"] == replica_count
            and set(group["replicas"]) == set(group["target_replicas"])
            for group in groups
        ) and all(
            self._session.send_request("/readyz", node=node.node_id).status == 200
            for node in self._nodes
        )


def list_cut_paths(fault: Fault, host_machines: list[int]) -> list[tuple[int, int]]:
    """Returns the (sender, receiver) pairs whose packets a network fault drops."""
    node_ids = [node.node_id for node in fault.nodes]
    for machine_id in host_machines:
        node_ids.insert(fault.rng.randint(0, len(node_ids)), machine_id)
    if fault.name == "cut_path":
        node_ids = node_ids[:2]
    size = 1 if fault.name == "isolation" else fault.rng.randint(1, max(1, len(node_ids) - 1))
    paths = list(itertools.product(node_ids[:size], node_ids[size:]))
    if fault.name == "one_way_partition":
        return paths
    return paths + [(receiver, sender) for sender, receiver in paths]


def step_clocks(cluster: MachineCluster, fault: Fault) -> None:
    """Sets one wall clock ahead or behind, or all of them ahead, and corrects them again."""
    nodes, offset_s = fault.nodes, fault.rng.choice((30, 3600, 86400))
    if fault.name == "wrong_clock":
        nodes, offset_s = nodes[:1], offset_s * fault.rng.choice((-1, 1))
    for node in nodes:
        cluster.set_clock_offset(node, offset_s)
    time.sleep(fault.duration_s + 4)
    for node in nodes:
        cluster.set_clock_offset(node, 0)


def disrupt_hosts(hosts: list[LocalProcess], fault: Fault) -> None:
    """Stops or pauses one remote host, or kills all of them, for the duration of `fault`."""
    if fault.name != "kill_all_hosts":
        hosts = [fault.rng.choice(hosts)]
    if fault.name == "pause_host":
        # A pause of about 0.2 s ends while the storage leaders revoke the leases.
        with pause_processes(hosts):
            time.sleep(fault.duration_s + fault.rng.uniform(0.1, 0.3))
        return
    if fault.name == "drain_host":
        hosts[0].stop_process(signal.SIGTERM)
    else:
        kill_processes(hosts)
    time.sleep(fault.duration_s)
    for host in hosts:
        host.start_process()


def stop_nodes(fault: Fault) -> list[LocalNode]:
    """Stops the nodes that `fault` affects, damages the disk if it says so, and returns them."""
    node = fault.nodes[0]
    match fault.name:
        case "kill_all":
            kill_processes(fault.nodes)
            return fault.nodes
        case "kill":
            node.stop_process()
        case "crash_loop":
            for _ in range(2):
                node.stop_process()
                node.start_process()
                time.sleep(1)
            node.stop_process()
        case "terminate":
            node.stop_process(signal.SIGTERM)
        case "empty_disk":
            node.modify_disk(node.empty_disk)
        case "corrupt_disk":
            node.modify_disk(lambda: node.corrupt_disk(fault.rng))
        case "old_disk":
            node.modify_disk(node.save_disk)
            node.start_process()
            time.sleep(fault.rng.uniform(1, 5))
            node.modify_disk(node.restore_disk)
        case "stale_majority":
            # An old disk and a lagging node run alone, and must not elect a leader.
            node.modify_disk(node.save_disk)
            node.start_process()
            time.sleep(FAILOVER_DURATION_S)
            fault.nodes[1].stop_process()
            time.sleep(FAILOVER_DURATION_S)
            kill_processes(fault.nodes)
            node.modify_disk(node.restore_disk)
            node.start_process()
            fault.nodes[1].start_process()
            time.sleep(FAILOVER_DURATION_S)
            return fault.nodes
    return [node]


def kill_processes(processes: Sequence[LocalProcess]) -> None:
    """Kills `processes`. Pausing them first makes the crashes nearly simultaneous."""
    with pause_processes(processes):
        for process in processes:
            process.stop_process()


@contextmanager
def pause_processes(processes: Sequence[LocalProcess]) -> Iterator[None]:
    """Pauses `processes` for the duration of the block."""
    for process in processes:
        process.send_signal(signal.SIGSTOP)
    yield
    for process in processes:
        process.send_signal(signal.SIGCONT)
