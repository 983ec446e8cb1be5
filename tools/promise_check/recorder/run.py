"""The phases of one run: setup, load with or without faults, and final reads."""

import random
import signal
import time
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from ..history import JsonObject
from .accounts import CreatingClient, TradingClient
from .archive import Archivers
from .clients import (
    BatchingClient,
    CarryingClient,
    ContendingClient,
    PipeliningClient,
    TouringClient,
    Workload,
)
from .faults import FaultInjector
from .large_state import IdleAccounts
from .local_cluster import LocalCluster
from .machines import MachineCluster
from .observers import Auditor, BackupTaker, ChangeReader, FeedReader
from .overload import FloodingClient
from .probes import send_probes
from .saturation import record_saturations
from .session import Session, retry_request, wait_until
from .topology import TopologyClient

MAX_REGION_COUNT = 9
SHARED_ACCOUNTS_PER_REGION = 2
INITIAL_TOUR_COUNT = 25


@dataclass
class RunOptions:
    """The settings of one run."""

    output_directory: Path
    seed: int
    duration_s: float
    # The binary under test, and the signal that stops the nodes of an earlier one.
    binary: str
    upgrade_signal: signal.Signals


def record_run(session: Session, cluster: LocalCluster | None, options: RunOptions) -> None:
    """Applies load, with faults if there is a `cluster`, and then reads the final state."""
    workload = create_workload(session)
    # An earlier release may have no archive, and another cluster may have its own.
    has_archive = cluster is not None and session.binary == options.binary
    names = workload.describe_names()
    has_format_4 = session.has_format_4
    features = {"has_archive": has_archive, "has_format_4": has_format_4}
    session.history.append_event("setup", seed=options.seed, **features, **names)
    if has_archive:
        archivers = Archivers(session, options.output_directory, random.Random(options.seed))
        try:
            archivers.wait_for_cuts(1)
            regions = record_load(session, cluster, options, workload, archivers.run_step)
            # The first of them may have begun before the last command.
            archivers.wait_for_cuts(2)
        finally:
            archivers.stop_processes()
        accounts = [account for line in regions for account in line["accounts"]]
        archivers.read_histories(names["shared_accounts"], accounts + workload.trading_accounts)
        archivers.restore_cuts(has_correct_clocks=not isinstance(cluster, MachineCluster))
    else:
        record_load(session, cluster, options, workload)
    if has_format_4:
        record_saturations(session, workload, cluster)
    session.history.append_event("finished")


def record_load(
    session: Session,
    cluster: LocalCluster | None,
    options: RunOptions,
    workload: Workload,
    *other_steps: Callable[[], None],
) -> list[JsonObject]:
    """Runs the clients, `other_steps` and the faults. Returns the lines of the last export."""
    feed_reader, auditor = FeedReader(session, workload), Auditor(session, options.output_directory)
    idle_accounts = IdleAccounts(session, workload, random.Random(options.seed))
    backup_taker = BackupTaker(session, options.output_directory)
    observers = (feed_reader, auditor, backup_taker, ChangeReader(session, workload))
    if session.binary == options.binary:
        # Only a client that has the interpreter to itself is faster than a parcel.
        touring_client = TouringClient(session, workload, random.Random(options.seed))
        for _ in range(INITIAL_TOUR_COUNT):
            touring_client.run_step()
    threads = [session.start_thread(observer.run_step) for observer in observers]
    threads += map(session.start_thread, other_steps)

    def start_clients(
        count: int, create_step: Callable[[random.Random], Callable[[], None]]
    ) -> None:
        for _ in range(count):
            run_step = create_step(random.Random(f"{options.seed} {len(threads)}"))
            threads.append(session.start_thread(run_step))

    try:
        start_clients(5, lambda rng: ContendingClient(session, workload, rng).run_step)
        rng, regions = random.Random(options.seed), list(workload.neighbors)
        injector = None if cluster is None else FaultInjector(session, cluster, regions, rng)
        start_clients(2, lambda rng: CarryingClient(session, workload, rng).run_step)
        if injector is not None and session.binary != options.binary:
            injector.run_round()
            wait_until(backup_taker.has_backup, "a backup of the earlier version")
            injector.upgrade_nodes(options.binary, options.upgrade_signal)
        start_clients(2, lambda rng: PipeliningClient(session, workload, rng).run_step)
        start_clients(1, lambda rng: BatchingClient(session, workload, rng).run_step)
        start_clients(1, lambda rng: TouringClient(session, workload, rng).run_step)
        start_clients(1, lambda rng: CreatingClient(session, workload, rng).run_step)
        if session.has_trades:
            start_clients(5, lambda rng: TradingClient(session, workload, rng).run_step)
            start_clients(1, lambda rng: TopologyClient(session, workload, rng).run_step)
        start_clients(1, lambda rng: FloodingClient(session, workload, rng).run_step)
        print("The clients are running.", flush=True)
        deadline = time.monotonic() + options.duration_s
        while injector is not None and time.monotonic() < deadline:
            injector.run_round()
        time.sleep(max(0, deadline - time.monotonic()))
    finally:
        session.stop_event.set()
    for thread in threads:
        thread.join()
    if cluster is not None:
        # The final reads then show only what the disks hold.
        cluster.stop_nodes()
        cluster.start_nodes()
    try:
        export = wait_for_delivery(auditor, workload)
    finally:
        TradingClient(session, workload, rng).read_settled_accounts()
        for region in workload.neighbors:
            session.execute_command(region, [{"type": "get", "key": workload.quantity}])
        feed_reader.reread_feeds()
    idle_accounts.read_accounts()
    send_probes(session, workload)
    FloodingClient(session, workload, rng).flood_with_writes()
    backup_taker.restore_backups()
    return export


def create_workload(session: Session) -> Workload:
    """Registers new quantities, and selects connected regions and unused accounts."""
    regions = retry_request(partial(session.send_request, "/v1/regions")).body["regions"]
    all_neighbors = {region["id"]: region["neighbors"] for region in regions}
    selected = [0]
    for region in selected:
        candidates = [peer for peer in all_neighbors[region] if peer not in selected]
        selected += candidates[: MAX_REGION_COUNT - len(selected)]
    if len(selected) < 2:
        raise ValueError("region 0 has no neighbor, so no account can be carried")
    neighbors = {
        region: [peer for peer in all_neighbors[region] if peer in selected] for region in selected
    }
    workload = Workload(random.getrandbits(40), neighbors, SHARED_ACCOUNTS_PER_REGION)
    for quantity in (workload.quantity, workload.gold, workload.ore):
        session.retry_cli("quantity", "add", quantity)
    return workload


def wait_for_delivery(auditor: Auditor, workload: Workload) -> list[JsonObject]:
    """Records cuts, and returns the first that has applied all earlier sends and every trade."""
    export: list[JsonObject] = []
    sent_sequences: dict[tuple[int, int], int] = {}

    def is_delivered(regions: list[JsonObject]) -> bool:
        for region in regions:
            for link in region["outbound"]:
                sent_sequences.setdefault((region["region"], link["to"]), link["sequence"])
        return bool(regions) and all(
            link["sequence"] >= sent_sequences[link["from"], region["region"]]
            for region in regions
            for link in region["inbound"]
        )

    def is_out_of_escrow(regions: list[JsonObject], quantity: str) -> bool:
        def sum_amounts(items: list[dict[str, str]]) -> int:
            return sum(int(amounts.get(quantity, 0)) for amounts in items)

        balances = [amounts for line in regions for amounts in line["accounts"].values()]
        sources, sinks = ([line[name] for line in regions] for name in ("sources", "sinks"))
        cell_total = sum(
            int(value) for line in regions for value in line["cells"].get(quantity, [])
        )
        # A surplus is for the checker to report.
        return cell_total + sum_amounts(balances + sinks) >= sum_amounts(sources)

    def is_settled() -> bool:
        export[:], quantities = auditor.export_cut(), (workload.gold, workload.ore)
        return is_delivered(export) and all(is_out_of_escrow(export, name) for name in quantities)

    wait_until(is_settled, "escrow to be delivered and trades to be settled", 1)
    return export
