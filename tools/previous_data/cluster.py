"""A local cluster whose binary can change between starts."""

import http.client
import json
import os
import signal
import subprocess
import time
import urllib.parse
import uuid
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

TIMEOUT_S = 120


class CheckError(Exception):
    """The check has failed."""


def expect_equal(description: str, actual: object, expected: object) -> None:
    if actual != expected:
        raise CheckError(f"{description}: {actual!s:.2000}, expected {expected!s:.2000}")


def wait_until(description: str, check_condition: Callable[[], object]) -> None:
    """Polls `check_condition`, which may also raise a `CheckError` while it does not hold."""
    deadline = time.monotonic() + TIMEOUT_S
    while True:
        try:
            if check_condition():
                return
        except CheckError:
            if time.monotonic() > deadline:
                raise
        if time.monotonic() > deadline:
            raise CheckError(f"timeout of {TIMEOUT_S} s expired: {description}")
        time.sleep(0.05)


def generate_key() -> str:
    """Returns a UUIDv7."""
    return str(uuid.UUID(f"{time.time_ns() // 10**6:012x}70008{os.urandom(8).hex()[:15]}"))


def is_running(process_id: int) -> bool:
    try:
        os.kill(process_id, 0)
    except ProcessLookupError:
        return False
    return True


class Cluster:
    """The processes of `zinc-flux up` in `directory`."""

    def __init__(self, directory: Path, binary: Path) -> None:
        self.directory, self.binary = directory, binary
        self.supervisor: subprocess.Popen[bytes] | None = None
        self.description: dict[str, Any] = {}
        self.request_count = 0

    def start_nodes(self, *arguments: object) -> None:
        cluster_path = self.directory / "cluster.json"
        cluster_path.unlink(missing_ok=True)
        command = [self.binary, "up", "--data-dir", self.directory, *arguments]
        log_path = self.directory.with_suffix(".log")
        with log_path.open("w") as log:
            supervisor = subprocess.Popen(list(map(str, command)), stdout=log, stderr=log)
        self.supervisor = supervisor
        wait_until("cluster.json exists", lambda: cluster_path.exists() or supervisor.poll())
        expect_equal(f"the exit code of `up` ({log_path.read_text()})", supervisor.poll(), None)
        self.description = json.loads(cluster_path.read_text())

    def stop_nodes(self, nodes: Iterable[int], signal_number: signal.Signals) -> None:
        process_ids = [self.description["nodes"][node]["pid"] for node in nodes]
        for process_id in process_ids:
            os.kill(process_id, signal_number)
        wait_until("the nodes exit", lambda: not any(map(is_running, process_ids)))

    def stop_supervisor(self) -> None:
        """Stops the running nodes cleanly."""
        if self.supervisor:
            self.supervisor.terminate()
            self.supervisor.wait()
            self.supervisor = None

    def run_command(self, *arguments: object) -> str:
        """Runs the command line, again while it exits with 3, and returns its output."""
        command = [self.binary, *arguments, "--cluster", self.directory / "cluster.json"]
        for _ in range(5):
            result = subprocess.run(
                list(map(str, command)), capture_output=True, text=True, check=False
            )
            if result.returncode != 3:
                break
        expect_equal(f"the exit code of {arguments} ({result.stderr})", result.returncode, 0)
        return result.stdout

    def try_request(
        self, path: str, body: object = None, key: str = "", token: str = ""
    ) -> tuple[int, Any] | None:
        """Sends a request to the next node. Returns `None` if its outcome is unknown."""
        self.request_count += 1
        nodes = self.description["nodes"]
        url = urllib.parse.urlsplit(nodes[self.request_count % len(nodes)]["http_url"])
        headers = {"Authorization": f"Bearer {token or self.description['token']}"}
        connection = http.client.HTTPConnection(url.netloc, timeout=3)
        try:
            if body is None:
                connection.request("GET", path, headers=headers)
            else:
                headers["Idempotency-Key"] = key
                connection.request("POST", path, json.dumps(body), headers)
            response = connection.getresponse()
            content = response.read()
        except (OSError, http.client.HTTPException):
            return None
        finally:
            connection.close()
        return None if response.status in (429, 503) else (response.status, json.loads(content))

    def send_request(
        self, path: str, body: object = None, key: str = "", token: str = ""
    ) -> tuple[int, Any]:
        """Repeats a request until its outcome is known."""
        deadline = time.monotonic() + TIMEOUT_S
        while not (response := self.try_request(path, body, key, token)):
            if time.monotonic() > deadline:
                raise CheckError(f"{path} has no answer after {TIMEOUT_S} s: {body!s:.500}")
            time.sleep(0.02)
        return response

    def read_resource(self, path: str) -> dict[str, Any]:
        status, body = self.send_request(path)
        expect_equal(f"the status of {path} ({body})", status, 200)
        return dict(body)
