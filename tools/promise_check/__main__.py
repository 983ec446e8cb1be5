"""Records what clients of a cluster observe, and checks the record against each promise.

Exits with 0 if every promise holds, 1 on a violation and 2 on a usage error.
"""

import argparse
import random
import shutil
import signal
import sys
from pathlib import Path

from .checker import check_history
from .history import History, HistoryWriter
from .mutations import check_mutations
from .recorder.local_cluster import LocalCluster
from .recorder.machines import MachineCluster, enter_namespaces
from .recorder.run import RunOptions, record_run
from .recorder.session import Session
from .recorder.zones import MIN_NODE_COUNT, assign_zones


def create_parser() -> argparse.ArgumentParser:
    """Returns the parser of the command line."""
    parser = argparse.ArgumentParser(prog="python3 -m tools.promise_check", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", help="record a history in a new directory and check it")
    check = commands.add_parser("check", help="check a recorded history")
    mutate = commands.add_parser("mutate", help="verify that altered copies of a history fail")
    for command in (run, check, mutate):
        command.add_argument("directory", type=Path)
    run.add_argument("--binary", default="target/release/zinc-flux", help="default: %(default)s")
    run.add_argument("--seed", type=int, default=random.getrandbits(32), help="default: random")
    run.add_argument("--duration-s", type=float, default=60, help="default: %(default)s")
    source = run.add_mutually_exclusive_group()
    source.add_argument(
        "--upgrade-from",
        metavar="BINARY",
        help="create the cluster with this earlier binary, and restart all nodes with --binary "
        "under load, after one round of faults",
    )
    source.add_argument(
        "--cluster",
        type=Path,
        help="use the running cluster of this cluster.json and inject no faults; "
        "the run adds a quantity, accounts and application state to its world",
    )
    run.add_argument(
        "--rolling-upgrade",
        action="store_true",
        help="upgrade node by node from --upgrade-from, with faults, a rollback and a finalization",
    )
    run.add_argument(
        "--upgrade-signal",
        choices=("SIGTERM", "SIGKILL"),
        default="SIGTERM",
        help="how the nodes of --upgrade-from stop; default: %(default)s",
    )
    run.add_argument(
        "--machines",
        action="store_true",
        help="give each node its own network namespace and wall clock, and add partitions and "
        "clock errors to the faults",
    )
    run.add_argument(
        "--zones",
        action="store_true",
        help="divide the nodes into three zones, and lose one in every second round",
    )
    run.add_argument(
        "--salvage",
        action="store_true",
        help="salvage and restore the world in every second round",
    )
    run.add_argument("--nodes", type=int, default=5, help="passed to up; default: %(default)s")
    run.add_argument(
        "--hosts",
        type=int,
        default=0,
        help="run the physics on this many remote hosts, and add their kills, pauses and drains "
        "to the faults",
    )
    run.add_argument(
        "--clock-rate", type=float, default=1, help="passed to up; default: %(default)s"
    )
    run.add_argument(
        "--world", default=str(Path(__file__).with_name("world.toml")), help="passed to up"
    )
    return parser


def find_executable(option: str, name: str) -> str:
    """Returns the absolute path of `name`, which is the value of `option`."""
    if (path := shutil.which(name)) is None:
        raise ValueError(f"{option} {name} is not an executable file")
    return str(Path(path).absolute())


def record_history(arguments: argparse.Namespace) -> None:
    """Records one run in `arguments.directory`. A timeout becomes a `failure` event."""
    binary = find_executable("--binary", arguments.binary)
    initial_binary = find_executable("--upgrade-from", arguments.upgrade_from or binary)
    if arguments.zones and (
        arguments.cluster or arguments.upgrade_from or arguments.nodes < MIN_NODE_COUNT
    ):
        raise ValueError(
            f"--zones excludes --cluster, --upgrade-from and --nodes below {MIN_NODE_COUNT}"
        )
    if arguments.rolling_upgrade and (not arguments.upgrade_from or arguments.nodes < 3):
        raise ValueError("--rolling-upgrade requires --upgrade-from and --nodes of at least 3")
    if arguments.salvage and (arguments.cluster or arguments.machines):
        raise ValueError("--salvage excludes --cluster and --machines")
    if arguments.hosts and (arguments.cluster or arguments.upgrade_from):
        raise ValueError("--hosts excludes --cluster and --upgrade-from")
    if arguments.machines:
        if arguments.cluster or arguments.clock_rate != 1 or arguments.nodes < 3:
            raise ValueError("--machines excludes --cluster, --clock-rate and --nodes below 3")
        enter_namespaces()
    directory: Path = arguments.directory.absolute()
    directory.mkdir(parents=True)
    history, cluster = HistoryWriter(directory), None
    try:
        if (cluster_path := arguments.cluster) is None:
            cluster_type = MachineCluster if arguments.machines else LocalCluster
            cluster = cluster_type(
                initial_binary, arguments.world, arguments.nodes, directory / "cluster", history
            )
            cluster.clock_rate, cluster.has_zones = arguments.clock_rate, arguments.zones
            cluster.has_salvages, cluster.host_count = arguments.salvage, arguments.hosts
            cluster.has_rolling_upgrade = arguments.rolling_upgrade
            cluster.start_nodes()
            if arguments.zones:
                assign_zones(cluster)
            cluster_path = cluster.cluster_path
        print(f"Seed: {arguments.seed}", flush=True)
        session = Session(initial_binary, cluster_path, history)
        upgrade_signal = signal.Signals[arguments.upgrade_signal]
        options = RunOptions(
            directory, arguments.seed, arguments.duration_s, binary, upgrade_signal
        )
        record_run(session, cluster, options)
    except TimeoutError as error:
        history.append_event("failure", message=str(error))
    finally:
        if cluster is not None:
            cluster.stop_nodes()


def main() -> None:
    """Runs the command line."""
    parser = create_parser()
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        if arguments.command == "run":
            record_history(arguments)
        history = History(arguments.directory)
    except (OSError, ValueError) as error:
        parser.exit(2, f"error: {error}\n")
    if arguments.command == "mutate":
        sys.exit(0 if check_mutations(history) else 1)
    report = check_history(history)
    print(report.format_summary())
    sys.exit(1 if report.violations else 0)


if __name__ == "__main__":
    main()
