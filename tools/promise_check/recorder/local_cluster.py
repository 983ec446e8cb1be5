"""A cluster of `zinc-flux up`, and control over its processes and disks.

Invariant: only `up`, its children and the nodes that this module restarts are signaled.
"""

import json
import os
import random
import shutil
import signal
import subprocess
import threading
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from ..history import HistoryWriter, JsonObject
from .session import wait_until


def spawn_process(command: list[str], log_path: Path) -> subprocess.Popen[bytes]:
    """Starts `command` and appends its output to `log_path`."""
    with log_path.open("ab") as log:
        return subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)


class LocalNode:
    """One node. Its methods are idempotent, so that faults can overlap."""

    def __init__(self, entry: JsonObject, history: HistoryWriter) -> None:
        self.node_id: int = entry["id"]
        self._command: list[str] = entry["command"]
        self._data_dir = Path(entry["data_dir"])
        self._copy_dir = self._data_dir.with_suffix(".copy")
        self._log_path = self._data_dir.parent / "logs" / f"node-{self.node_id}.log"
        self._history = history
        self._lock = threading.RLock()
        self._process_id: int | None = entry["pid"]
        self._child: subprocess.Popen[bytes] | None = None

    def send_signal(self, signal_number: signal.Signals) -> None:
        """Signals the node unless it is stopped. An exit without a signal is a `failure` event."""
        with self._lock:
            if self._process_id is None:
                return
            if self._has_exited():
                self._process_id = None
                self._history.append_event("failure", message=f"node {self.node_id} exited")
            else:
                os.kill(self._process_id, signal_number)

    def stop_process(self, signal_number: signal.Signals = signal.SIGKILL) -> None:
        """Sends `signal_number` and waits for the exit."""
        with self._lock:
            if signal_number != signal.SIGKILL:
                self.send_signal(signal.SIGCONT)
            self.send_signal(signal_number)
            wait_until(self._has_exited, f"node {self.node_id} to exit", 0.005)
            self._process_id = None

    def start_process(self) -> None:
        """Runs the node's `command` of cluster.json unless the node is running."""
        with self._lock:
            if self._process_id is None:
                self._child = spawn_process(self._command, self._log_path)
                self._process_id = self._child.pid

    def replace_binary(self, binary: str) -> None:
        """Stops the node as an operator would, and restarts it with `binary`."""
        with self._lock:
            self.stop_process(signal.SIGTERM)
            self._command[0] = binary
            self.start_process()

    def modify_disk(self, modify: Callable[[], object]) -> None:
        """Kills the node, so that `modify` has exclusive access to its data directory."""
        with self._lock:
            self.stop_process()
            modify()

    def save_disk(self) -> None:
        """Copies the data directory for `restore_disk`."""
        shutil.rmtree(self._copy_dir, ignore_errors=True)
        shutil.copytree(self._data_dir, self._copy_dir)

    def restore_disk(self) -> None:
        """Replaces the data directory with the latest copy."""
        shutil.rmtree(self._data_dir)
        shutil.copytree(self._copy_dir, self._data_dir)

    def empty_disk(self) -> None:
        """Deletes the contents of the data directory."""
        shutil.rmtree(self._data_dir)
        self._data_dir.mkdir()

    def corrupt_disk(self, rng: random.Random) -> None:
        """Flips one bit in the written part of each of up to three files."""
        paths = sorted(self._data_dir.iterdir())
        for path in rng.sample(paths, min(len(paths), rng.randint(1, 3))):
            contents = bytearray(path.read_bytes())
            if written_length := len(contents.rstrip(b"\0")):
                contents[rng.randrange(written_length)] ^= 1 << rng.randrange(8)
                path.write_bytes(contents)

    def _has_exited(self) -> bool:
        if self._child is not None:
            return self._child.poll() is not None
        with suppress(ProcessLookupError):
            if self._process_id is not None:
                os.kill(self._process_id, 0)
                return False
        return True


class LocalCluster:
    """Runs `up_command` with `directory` as its data directory."""

    def __init__(self, up_command: list[str], directory: Path, history: HistoryWriter) -> None:
        self.cluster_path = directory / "cluster.json"
        self.nodes: list[LocalNode] = []
        self._command = [*up_command, "--data-dir", str(directory)]
        self._history = history
        self._process: subprocess.Popen[bytes] | None = None

    def start_nodes(self) -> None:
        """Creates or resumes the cluster, and waits for cluster.json."""
        self.cluster_path.unlink(missing_ok=True)
        log_path = self.cluster_path.parent.with_name("up.log")
        process = self._process = spawn_process(self._command, log_path)
        wait_until(lambda: self.cluster_path.exists() or process.poll() is not None, "cluster.json")
        if process.poll() is not None:
            raise ChildProcessError(f"up exited with {process.returncode}: {log_path.read_text()}")
        entries = json.loads(self.cluster_path.read_text(encoding="utf-8"))["nodes"]
        self.nodes = [LocalNode(entry, self._history) for entry in entries]

    def begin_upgrade(self, binary: str) -> list[LocalNode]:
        """Makes `start_nodes` use `binary`. Returns the nodes that run a different one."""
        previous_binary, self._command[0] = self._command[0], binary
        return [] if previous_binary == binary else list(self.nodes)

    def stop_nodes(self) -> None:
        """Kills every node and stops `up`."""
        for node in self.nodes:
            node.stop_process()
        if self._process is not None:
            self._process.terminate()
            self._process.wait()
