"""Clients that follow feeds and change streams and take cuts and backups."""

import itertools
import json
import random
import shutil
import time
from contextlib import closing, suppress
from functools import partial
from pathlib import Path
from typing import NamedTuple
from urllib.parse import urlencode

from ..history import JsonObject
from .clients import Workload
from .local_cluster import LocalCluster, run_program
from .session import TRANSPORT_ERRORS, Session, retry_request


class FeedReader:
    """Records the commands that the regions commit after its creation."""

    def __init__(self, session: Session, workload: Workload) -> None:
        self._session = session
        self._initial_sequences: dict[int, int] = {}
        for region in workload.neighbors:
            path = f"/v1/regions/{region}/feed?limit=1"
            page = retry_request(partial(session.send_request, path)).body
            self._initial_sequences[region] = page["last_sequence"]
        self._sequences = dict(self._initial_sequences)

    def run_step(self) -> None:
        """Reads the next page of a random region."""
        self._read_page(random.choice(list(self._sequences)))
        time.sleep(0.05)

    def reread_feeds(self) -> None:
        """Reads every retained entry again, which exposes a history that changed."""
        self._sequences = dict(self._initial_sequences)
        for region in self._sequences:
            while self._read_page(region):
                pass

    def _read_page(self, region: int) -> bool:
        path = f"/v1/regions/{region}/feed?after={self._sequences[region]}"
        page = retry_request(partial(self._session.record_read, "feed", path, region=region)).body
        if page["entries"]:
            self._sequences[region] = page["entries"][-1]["sequence"]
        return bool(page["entries"])


class ChangeReader:
    """Follows one region's change stream, and resumes it on random nodes."""

    def __init__(self, session: Session, workload: Workload) -> None:
        self._session = session
        self._region = next(iter(workload.neighbors))
        self._query = {"quantities": workload.quantity}

    def run_step(self) -> None:
        """Records up to 50 lines of one connection."""
        session = self._session
        path = f"/v1/regions/{self._region}/changes?{urlencode(self._query)}"
        with suppress(*TRANSPORT_ERRORS), closing(session.open_connection(None, 3)) as connection:
            connection.request("GET", path, headers=session.authorization)
            response = connection.getresponse()
            for _ in range(50):
                if response.status != 200 or not (line := response.readline()).endswith(b"\n"):
                    break
                change_set = json.loads(line)
                self._query["cursor"] = change_set["cursor"]
                session.history.append_event("changes", region=self._region, body=change_set)
        time.sleep(0.05)


class Auditor:
    """Runs `zinc-flux audit`."""

    def __init__(self, session: Session, output_directory: Path) -> None:
        self._session = session
        self._export_path = output_directory / "export.jsonl"

    def run_step(self) -> None:
        """Takes one cut without an export and one with it."""
        self._session.run_cli("audit", "--json")
        self.export_cut()
        time.sleep(0.3)

    def export_cut(self) -> list[JsonObject]:
        """Records an export. Returns its lines, or none if the cut is incomplete."""
        start = time.monotonic()
        self._session.run_cli("audit", "--json", "--export", self._export_path)
        if regions := take_export(self._export_path):
            self._session.history.append_event("export", start=start, regions=regions)
        return regions


def take_export(path: Path) -> list[JsonObject]:
    """Returns the lines of the export at `path` and deletes it. An absent file has no lines."""
    if not path.exists():
        return []
    regions = list(map(json.loads, path.read_text(encoding="utf-8").splitlines()))
    path.unlink()
    return regions


class Backup(NamedTuple):
    """A backup file, and the times between which it was taken."""

    path: Path
    start: float
    end: float


class BackupTaker:
    """Runs `zinc-flux backup` during the load, and restores some of the files after it."""

    def __init__(self, session: Session, output_directory: Path) -> None:
        self._session = session
        self._output_directory = output_directory
        self._backups_by_binary: dict[str, list[Backup]] = {}

    def run_step(self) -> None:
        """Takes one backup. Retains each binary's latest one and its slowest one."""
        start = time.monotonic()
        path = self._output_directory / f"{start * 1000:.0f}.backup"
        if self._session.run_cli("backup", path).status == 0:
            latest, binary = Backup(path, start, time.monotonic()), self._session.binary
            backups = [*self._backups_by_binary.get(binary, []), latest]
            retained = {latest, max(backups, key=lambda backup: backup.end - backup.start)}
            self._backups_by_binary[binary] = sorted(retained)
            for backup in set(backups) - retained:
                backup.path.unlink()
        time.sleep(1)

    def has_backup(self) -> bool:
        """Returns whether a backup has succeeded."""
        return bool(self._backups_by_binary)

    def restore_backups(self) -> None:
        """Records an export of each restored world, with the times of its backup."""
        binary, history = self._session.binary, self._session.history
        for path, start, end in itertools.chain(*self._backups_by_binary.values()):
            cluster = LocalCluster(binary, f"--restore={path}", 1, path.with_suffix(""), history)
            export_path = path.with_suffix(".jsonl")
            try:
                cluster.start_nodes()
                options = [f"--export={export_path}", f"--cluster={cluster.cluster_path}"]
                run_program(binary, "audit", *options)
            finally:
                cluster.stop_nodes()
            regions = take_export(export_path)
            history.append_event("restored_export", start=start, end=end, regions=regions)
            shutil.rmtree(cluster.directory)
