"""A client that runs through a salvage. The variable ZINC_FLUX is the path of the binary."""

import contextlib
import os
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from test_cluster import TIMEOUT_S, WORLD, wait_until

import zinc_flux as zf

BINARY = os.environ.get("ZINC_FLUX", "zinc-flux")
OPERATIONS = [zf.Move(zf.Cell(1), zf.Account(42), "ore", 5)]


@contextlib.contextmanager
def run_cluster(directory: Path, *arguments: str) -> Iterator[Path]:
    path = directory / "zinc-flux-data" / "cluster.json"
    path.unlink(missing_ok=True)
    with subprocess.Popen([BINARY, "up", *arguments], cwd=directory) as process:
        try:
            wait_until(lambda: path.exists() or process.poll() is not None)
            yield path
        finally:
            process.terminate()


def test_client_follows_the_successor_and_never_returns(tmp_path: Path) -> None:
    (tmp_path / "world.toml").write_text(WORLD)
    command = zf.Command(0, OPERATIONS)
    with contextlib.ExitStack() as clients:
        with run_cluster(tmp_path, "world.toml", "--nodes", "1") as path:
            client, single_attempt_client = (
                clients.enter_context(zf.Client.from_cluster_file(path, retry_timeout_s=timeout_s))
                for timeout_s in (TIMEOUT_S, 0)
            )
        shutil.copytree(tmp_path / "zinc-flux-data", tmp_path / "old" / "zinc-flux-data")
        with run_cluster(tmp_path):
            results = client.execute_commands([command])
            subprocess.run([BINARY, "salvage", "--output", "backup"], cwd=tmp_path, check=True)
        with run_cluster(tmp_path, "--restore", "backup"):
            assert client.execute_commands([command]) == results
            assert client.get_account(0, 42).balances == {"ore": 5}
            single_attempt_client.list_regions()
        with run_cluster(tmp_path / "old"):
            with pytest.raises(zf.UnavailableError, match="does not succeed"):
                single_attempt_client.list_regions()
            with pytest.raises(zf.ZincFluxError):
                single_attempt_client.execute_command(0, OPERATIONS)
