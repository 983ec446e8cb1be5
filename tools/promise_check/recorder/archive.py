"""Archivers that are killed, paused and doubled at random, and readers of what they leave."""

import json
import random
import shutil
import signal
import subprocess
import time
from datetime import datetime
from pathlib import Path

from ..history import JsonObject
from .local_cluster import LocalCluster, run_program, spawn_process
from .observers import take_export
from .session import Session, wait_until

MAX_ARCHIVER_COUNT = 2
MAX_READ_ACCOUNT_COUNT = 400
RESTORED_CUT_COUNT = 2
# An archiver that finds the cluster unavailable at its start exits with this code.
UNAVAILABLE_EXIT_CODE = 3
# The archive's times are rounded to milliseconds, and the two clocks are not read at once.
CLOCK_TOLERANCE_S = 0.005


class Archivers:
    """Runs `zinc-flux archive run` on a directory."""

    def __init__(self, session: Session, output_directory: Path, rng: random.Random) -> None:
        self._session = session
        self._directory = output_directory
        self._rng = rng
        self._url = (output_directory / "archive").as_uri()
        self._processes: list[subprocess.Popen[bytes]] = []
        self._start = time.monotonic()

    def run_step(self) -> None:
        """Kills, pauses or adds an archiver."""
        time.sleep(self._rng.uniform(0, 5))
        self._replace_exited_processes()
        process, action = self._rng.choice(self._processes), self._rng.random()
        if action < 0.25:
            process.send_signal(signal.SIGSTOP)
            # The paused one resumes after this one has taken the archive.
            self._start_process()
            time.sleep(self._rng.uniform(0, 3))
            process.send_signal(signal.SIGCONT)
        else:
            self._kill_process(process)
            self._start_process()
        while len(self._processes) > MAX_ARCHIVER_COUNT:
            self._kill_process(self._rng.choice(self._processes))

    def _start_process(self) -> None:
        options = [f"--to={self._url}", "--interval=1s", f"--cluster={self._session.cluster_path}"]
        command = [self._session.binary, "archive", "run", *options]
        self._processes.append(spawn_process(command, self._directory / "archiver.log"))

    def _kill_process(self, process: subprocess.Popen[bytes]) -> None:
        process.kill()
        self._processes.remove(process)
        if process.wait() not in (-signal.SIGKILL, UNAVAILABLE_EXIT_CODE):
            message = f"an archiver exited with {process.returncode}"
            self._session.history.append_event("failure", message=message)
        self._session.history.append_event("archiver_kill")

    def _replace_exited_processes(self) -> None:
        for process in [process for process in self._processes if process.poll() is not None]:
            self._kill_process(process)
        if not self._processes:
            self._start_process()

    def stop_processes(self) -> None:
        """Kills every archiver."""
        while self._processes:
            self._kill_process(self._processes[0])

    def _run_reader(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        command = [self._session.binary, *arguments, "--json"]
        return subprocess.run(command, capture_output=True, text=True, check=False)

    def _list_contents(self) -> JsonObject:
        output = self._run_reader("archive", "list", self._url).stdout
        contents: JsonObject = json.loads(output) if output else {"cuts": []}
        return contents

    def wait_for_cuts(self, count: int) -> None:
        """Runs an archiver until it has added `count` cuts."""
        expected_count = len(self._list_contents()["cuts"]) + count

        def has_cuts() -> bool:
            self._replace_exited_processes()
            return len(self._list_contents()["cuts"]) >= expected_count

        wait_until(has_cuts, "the archive's next cut", 0.2)

    def read_histories(self, accounts: list[str], other_accounts: list[str]) -> None:
        """Records the history of `accounts`, and of a sample of `other_accounts`."""
        self._session.history.append_event("archive", **self._list_contents())
        others = sorted(set(other_accounts) - set(accounts))
        sample = self._rng.sample(others, min(len(others), MAX_READ_ACCOUNT_COUNT))
        for account in accounts + sample:
            process = self._run_reader("history", f"--from={self._url}", f"--account={account}")
            entries = list(map(json.loads, process.stdout.splitlines()))
            self._session.history.append_event(
                "account_history", account=account, status=process.returncode, entries=entries
            )

    def restore_cuts(self, has_correct_clocks: bool) -> None:
        """Records an export of some cuts, each with the period that the archive states for it."""
        binary, history = self._session.binary, self._session.history
        offset_s = time.monotonic() - time.time()
        for cut in self._rng.sample(self._list_contents()["cuts"], RESTORED_CUT_COUNT):
            start, end = self._start, time.monotonic()
            if has_correct_clocks:
                start, end = (
                    datetime.fromisoformat(cut[name]).timestamp() + offset_s + tolerance_s
                    for name, tolerance_s in (
                        ("start_time", -CLOCK_TOLERANCE_S),
                        ("time", CLOCK_TOLERANCE_S),
                    )
                )
            cluster = LocalCluster(binary, "--no-init", 1, self._directory / "restored", history)
            export_path, option = self._directory / "cut.jsonl", f"--cluster={cluster.cluster_path}"
            try:
                cluster.start_nodes()
                run_program(binary, "restore", f"--from={self._url}", f"--at={cut['time']}", option)
                run_program(binary, "audit", f"--export={export_path}", option)
            finally:
                cluster.stop_nodes()
            regions = take_export(export_path)
            history.append_event("restored_export", start=start, end=end, regions=regions)
            shutil.rmtree(cluster.directory)
