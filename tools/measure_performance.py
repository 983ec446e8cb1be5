"""Repeats the measurements of docs/performance.md, and prints one line per result.

    cargo build --release --examples && cargo build --release
    python3 tools/measure_performance.py --list
    python3 tools/measure_performance.py zirconia overload

A name selects a measurement, or a group of them such as `overload` for all `overload.*`.
`--checkout DIRECTORY` measures the release build and the workloads of another checkout. A field
that its reports lack is omitted. The exit code is 1 if any run failed.

It needs Linux and an idle machine. Some measurements need more:

    *.valkey                            valkey-server on PATH
    clients.python, waking, upgrade     pip install ./clients/python
    clients.typescript                  npm ci && npx tsc, in clients/typescript
    upgrade                             .ci/next-release --release
    large_state                         60 GB of disk
"""

import argparse
import contextlib
import json
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from performance_workloads import WORKLOAD_RUNS, WorkloadRun, format_fields
from salvage_time import POLL_INTERVAL_S, Cluster

TIMEOUT_S = 800
RIVERS_OPTIONS = {
    "exact": "",
    "covered": "--checkpoint-mode covered",
    "covered_sunlight": "--checkpoint-mode covered --sunlight",
    "covered_512": "--checkpoint-mode covered --width 512",
}


@dataclass(frozen=True)
class Context:
    """The checkout that is measured, and an empty directory for one measurement's data."""

    checkout: Path
    directory: Path

    def get_binary(self, name: str) -> Path:
        return self.checkout / "target/release" / name

    def run_program(self, *command: str | Path, check: bool = True) -> str:
        """Returns the standard output. A timeout also ends the program's children."""
        return subprocess.run(
            ["timeout", "--kill-after=10", str(TIMEOUT_S), *command],
            cwd=self.directory,
            capture_output=True,
            text=True,
            check=check,
        ).stdout

    def run_binary(self, name: str, *arguments: str | Path) -> str:
        return self.run_program(self.get_binary(name), *arguments)

    def run_tool(self, name: str, *arguments: str | Path) -> str:
        return self.run_program(
            sys.executable, self.checkout / "tools" / name, *arguments
        )

    @contextlib.contextmanager
    def start_cluster(self, *options: str) -> Iterator[Cluster]:
        """Runs `zinc-flux up` with `options`, until the block ends."""
        cluster = Cluster(self.get_binary("zinc-flux"), self.directory)
        try:
            supervisor = cluster.spawn_process([str(cluster.binary), "up", *options])
            while not cluster.cluster_path.exists():
                if supervisor.poll() is not None:
                    raise RuntimeError((self.directory / "processes.log").read_text())
                time.sleep(POLL_INTERVAL_S)
            cluster.wait_until_serving()
            yield cluster
        finally:
            cluster.stop_processes()


Measurement = Callable[[Context], Iterator[str]]


def measure_workload(run: WorkloadRun) -> Measurement:
    def run_workload(context: Context) -> Iterator[str]:
        arguments = [
            str(context.checkout / f"workloads/{run.workload}.toml"),
            f"--set=run.warmup_s={run.warmup_s}",
            f"--set=run.duration_s={run.duration_s}",
            *(f"--set={override}" for override in run.overrides),
            *run.options,
        ]
        report: dict[str, Any]
        if run.is_valkey:
            report = json.loads(
                context.run_binary("zinc-flux-valkey-baseline", *arguments)
            )
        else:
            report_path = context.directory / "report.json"
            command = ["run", *arguments, f"--report={report_path}"]
            try:
                context.run_binary("zinc-flux-bench", *command)
            except subprocess.CalledProcessError:
                # A run that fails its checks still has figures.
                if not report_path.exists():
                    raise
            report = json.loads(report_path.read_text())
        yield format_fields(report, run.fields)
        if report.get("failures"):
            raise RuntimeError("; ".join(report["failures"]))

    return run_workload


def measure_rust_client(context: Context) -> Iterator[str]:
    with context.start_cluster("--nodes=3") as cluster:
        for example, options in [
            ("command_load", "16000 24000 1 single"),
            ("command_load", "16000 24000 1 batch"),
            ("command_load", "16000 24000 4 single"),
            ("read_load", "4000 24000 1 0"),
            ("read_load", "4000 24000 500 1024"),
        ]:
            output = context.run_binary(
                f"examples/{example}", cluster.cluster_path, "3", *options.split()
            )
            yield f"{options}: {output}"


def measure_python_client(context: Context) -> Iterator[str]:
    with context.start_cluster("--nodes=3") as cluster:
        script = context.checkout / "clients/python/benchmarks/commands.py"
        yield context.run_program(sys.executable, script, cluster.cluster_path)


def measure_typescript_client(context: Context) -> Iterator[str]:
    with context.start_cluster("--nodes=3") as cluster:
        script = context.checkout / "clients/typescript/build/benchmarks/commands.js"
        yield context.run_program("node", script, cluster.cluster_path)


def measure_transfers(context: Context) -> Iterator[str]:
    example = "examples/transfer_load"
    (context.directory / "world.jsonl").write_text(
        context.run_binary(example, "import")
    )
    with context.start_cluster("--import=world.jsonl", "--nodes=3") as cluster:
        for region in map(str, range(3)):
            cluster.run_command("region", "move", region, region)
        for recipient_count in ("1", "6000"):
            output = context.run_binary(
                example, cluster.cluster_path, "5", recipient_count, "9000"
            )
            yield f"to {recipient_count}: {output}"


def measure_subscriptions(context: Context) -> Iterator[str]:
    yield context.run_binary("examples/subscription_load", "1000", "20", "32", "3", "8")


def measure_rivers(options: str) -> Measurement:
    def run_rivers(context: Context) -> Iterator[str]:
        arguments = ["--warmup-s=20", "--duration-s=6", *options.split()]
        yield context.run_binary("zinc-flux-rivers", *arguments)

    return run_rivers


def measure_large_state(context: Context) -> Iterator[str]:
    yield context.run_tool(
        "large_state.py",
        *["data", "200", "50000", "--write-s=15"],
        f"--binary={context.get_binary('zinc-flux')}",
        f"--load-binary={context.get_binary('examples/account_load')}",
        *["--steps", "audit", "backup", "first_use", "write", "kill", "remove"],
    )


def measure_idle_regions(context: Context) -> Iterator[str]:
    binary_option = f"--binary={context.get_binary('zinc-flux')}"
    yield context.run_tool("idle_regions.py", "data", "300", "200", binary_option)


def measure_waking(context: Context) -> Iterator[str]:
    binary = context.get_binary("zinc-flux")
    for options in ([], ["--hosts=3"]):
        output = context.run_tool(
            "wake_latency.py", binary, "--trial-count=10", *options
        )
        cases = [json.loads(line) for line in output.splitlines()]
        yield f"{''.join(options) or 'embedded'} median/max ms: " + " ".join(
            f"{case['case']}={case['median_ms']}/{case['max_ms']}"
            for case in cases
            if "case" in case
        )


def measure_upgrade(context: Context) -> Iterator[str]:
    binaries = map(context.get_binary, ("zinc-flux", "zinc-flux-next"))
    yield context.run_tool("upgrade_pauses.py", *binaries)


def measure_salvage(context: Context) -> Iterator[str]:
    yield context.run_tool("salvage_time.py", context.get_binary("zinc-flux"))


def measure_history(context: Context) -> Iterator[str]:
    url = (context.directory / "archive").as_uri()
    context.run_binary("examples/generate_history", url, "100000000", "200", "10000000")
    for account in ("7", "4000000", "9000000"):
        start_time = time.monotonic()
        output = context.run_binary(
            "zinc-flux", "history", f"--from={url}", f"--account={account}"
        )
        duration_s = time.monotonic() - start_time
        yield f"{len(output.splitlines())} lines in {duration_s:.2f} s"


def measure_restore(context: Context) -> Iterator[str]:
    """Archives Zirconia without players on 12 nodes, and restores it on 12 new ones."""
    url = (context.directory / "archive").as_uri()
    world = context.run_binary("zinc-flux", "world", "zirconia")
    (context.directory / "world.toml").write_text(world)
    with context.start_cluster("world.toml", "--nodes=12") as cluster:
        binary = str(cluster.binary)
        archiver = cluster.spawn_process([binary, "archive", "run", f"--to={url}"])
        command = [binary, "archive", "list", url, "--json"]
        while not json.loads(context.run_program(*command, check=False) or "{}").get(
            "cuts"
        ):
            if archiver.poll() is not None:
                raise RuntimeError(f"the archiver exited with {archiver.returncode}")
            time.sleep(POLL_INTERVAL_S)
    cluster = Cluster(cluster.binary, context.directory / "restored")
    cluster.directory.mkdir()
    try:
        supervisor = cluster.spawn_process([binary, "up", "--no-init", "--nodes=12"])
        while not cluster.cluster_path.exists() and supervisor.poll() is None:
            time.sleep(POLL_INTERVAL_S)
        start_time = time.monotonic()
        cluster.run_command("restore", f"--from={url}")
        cluster.wait_until_serving()
        yield f"serving after {time.monotonic() - start_time:.1f} s"
    finally:
        cluster.stop_processes()


MEASUREMENTS: dict[str, Measurement] = {
    **{name: measure_workload(run) for name, run in WORKLOAD_RUNS.items()},
    **{f"rivers.{name}": measure_rivers(text) for name, text in RIVERS_OPTIONS.items()},
    "clients.rust": measure_rust_client,
    "clients.python": measure_python_client,
    "clients.typescript": measure_typescript_client,
    "transfers": measure_transfers,
    "subscriptions": measure_subscriptions,
    "large_state": measure_large_state,
    "idle_regions": measure_idle_regions,
    "waking": measure_waking,
    "upgrade": measure_upgrade,
    "salvage": measure_salvage,
    "archive.history": measure_history,
    "archive.restore": measure_restore,
}


def print_lines(name: str, text: str) -> None:
    for line in text.splitlines():
        print(f"{name}: {' '.join(line.split())}", flush=True)


def run_measurement(name: str, checkout: Path, data_directory: Path) -> bool:
    """Prints the results of the measurement `name`, and returns whether it passed."""
    with tempfile.TemporaryDirectory(dir=data_directory) as directory:
        # The tools keep their clusters' data in the temporary directory.
        os.environ["TMPDIR"] = directory
        try:
            for text in MEASUREMENTS[name](Context(checkout, Path(directory))):
                print_lines(name, text)
        except subprocess.CalledProcessError as error:
            print_lines(name, (error.stdout or "")[-1200:])
            message = f"exit code {error.returncode}: {(error.stderr or '')[-300:]}"
        except (OSError, RuntimeError) as error:
            message = str(error)[:300]
        else:
            return True
    print_lines(name, f"FAILED: {' '.join(message.split())}")
    return False


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("names", nargs="*", metavar="NAME")
    parser.add_argument("--list", action="store_true", help="print all names")
    parser.add_argument("--checkout", type=Path, default=Path(__file__).parent.parent)
    parser.add_argument("--data-dir", type=Path, default=Path("."))
    arguments = parser.parse_args()
    if arguments.list or not arguments.names:
        print("\n".join(sorted(MEASUREMENTS)))
        return
    names = []
    for pattern in arguments.names:
        matches = [
            name for name in MEASUREMENTS if pattern in (name, name.split(".")[0])
        ]
        if not matches:
            parser.error(f"no measurement or group is named {pattern!r}; see --list")
        names += matches
    directories = arguments.checkout.resolve(), arguments.data_dir.resolve()
    results = [run_measurement(name, *directories) for name in names]
    sys.exit(0 if all(results) else 1)


if __name__ == "__main__":
    main()
