"""Offers one region's commands to Zinc Flux and then to Valkey, and prints both results.

    python3 tools/compare_valkey.py target/release

The directory must hold `zinc-flux-bench` and `zinc-flux-valkey-baseline`.
"""

import argparse
import json
import subprocess
import tempfile
from pathlib import Path
from typing import Any

WORKLOAD = Path(__file__).resolve().parent.parent / "workloads/crowded_region.toml"
DEFAULT_OVERRIDES = [
    "players.player_count=24000",
    "players.commands_per_player_per_s=43",
    "run.warmup_s=3",
    "run.duration_s=10",
]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("binary_directory", type=lambda path: Path(path).resolve())
    parser.add_argument(
        "--server", default="valkey-server", help="a name or an absolute path"
    )
    parser.add_argument(
        "--data-dir", default=".", help="the directory of both systems' data"
    )
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    return parser.parse_args()


def print_result(name: str, report: dict[str, Any], cpu_cores: float) -> None:
    rate, latency = report["completed_commands_per_s"], report["command_latency_ms"]
    print(
        f"{name}: {rate:.0f} commands/s, {cpu_cores / rate * 1e6:.2f} us of server CPU each, "
        f"p50 {latency['p50']:.1f} ms, p99 {latency['p99']:.1f} ms"
    )


def main() -> None:
    arguments = parse_arguments()
    workload = [
        str(WORKLOAD),
        *(f"--set={item}" for item in DEFAULT_OVERRIDES + arguments.set),
    ]
    with tempfile.TemporaryDirectory(dir=arguments.data_dir) as directory:
        report_path = Path(directory) / "report.json"
        subprocess.run(
            [arguments.binary_directory / "zinc-flux-bench", "run", *workload]
            + [f"--data-dir={directory}", f"--report={report_path}"],
            stdout=subprocess.DEVNULL,
            check=True,
        )
        report = json.loads(report_path.read_text())
        output = subprocess.check_output(
            [arguments.binary_directory / "zinc-flux-valkey-baseline", *workload]
            + ["--commands", f"--server={arguments.server}"],
            cwd=directory,
        )
    valkey_report = json.loads(output)
    print_result("Zinc Flux", report, report["cpu_cores"])
    print_result("Valkey", valkey_report, valkey_report["server_cpu_cores"])
    ratio = (
        report["completed_commands_per_s"] / valkey_report["completed_commands_per_s"]
    )
    print(f"ratio: {ratio:.2f}")


if __name__ == "__main__":
    main()
