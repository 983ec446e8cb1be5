"""The phases of one run: setup, load with or without faults, and final reads."""

import random
import time
from functools import partial
from pathlib import Path

from ..history import JsonObject
from .clients import CarryingClient, ContendingClient, Workload
from .faults import FaultInjector
from .local_cluster import LocalCluster
from .observers import Auditor, ChangeReader, FeedReader
from .probes import send_probes
from .session import Session, retry_request, wait_until

MAX_REGION_COUNT = 9
CONTENDING_CLIENT_COUNT = 6
CARRYING_CLIENT_COUNT = 3


def record_run(
    session: Session,
    cluster: LocalCluster | None,
    output_directory: Path,
    seed: int,
    duration_s: float,
) -> None:
    """Applies load for `duration_s`, with faults if there is a `cluster`."""
    workload = create_workload(session)
    session.history.append_event("setup", seed=seed, **vars(workload))
    feed_reader, auditor = FeedReader(session, workload), Auditor(session, output_directory)
    steps = [feed_reader.run_step, auditor.run_step, ChangeReader(session, workload).run_step]
    for index in range(CONTENDING_CLIENT_COUNT):
        rng = random.Random(f"{seed} contending {index}")
        steps.append(ContendingClient(session, workload, rng).run_step)
    for index in range(CARRYING_CLIENT_COUNT):
        rng = random.Random(f"{seed} carrying {index}")
        accounts = [str(int(workload.shared_accounts[-1]) + 2 * index + step) for step in (1, 2)]
        steps.append(CarryingClient(session, workload, rng, accounts).run_step)
    threads = list(map(session.start_thread, steps))
    print("The clients are running.", flush=True)
    try:
        if cluster is None:
            time.sleep(duration_s)
        else:
            rng, deadline = random.Random(seed), time.monotonic() + duration_s
            injector = FaultInjector(session, cluster, list(workload.neighbors), rng)
            for node in cluster.begin_upgrade(str(session.binary)):
                injector.upgrade_node(node)
                injector.run_round()
            while time.monotonic() < deadline:
                injector.run_round()
    finally:
        session.stop_event.set()
    for thread in threads:
        thread.join()
    if cluster is not None:
        # The final reads then show only what the disks hold.
        cluster.stop_nodes()
        cluster.start_nodes()
    for region in workload.neighbors:
        session.execute_command(region, [{"type": "get", "key": workload.quantity}])
    feed_reader.reread_feeds()
    wait_for_delivery(auditor)
    send_probes(session, workload)
    session.history.append_event("finished")


def create_workload(session: Session) -> Workload:
    """Registers a new quantity, and selects connected regions and unused accounts."""
    run_id = random.getrandbits(48)
    quantity = f"check-{run_id:012x}"
    wait_until(lambda: session.run_cli("quantity", "add", quantity).status != 3, "quantity add")
    regions = retry_request(partial(session.send_request, "/v1/regions")).body["regions"]
    selected = [0]
    for region in selected:
        candidates = [peer for peer in regions[region]["neighbors"] if peer not in selected]
        selected += candidates[: MAX_REGION_COUNT - len(selected)]
    if len(selected) < 2:
        raise ValueError("region 0 has no neighbor, so no account can be carried")
    neighbors = {
        region: [peer for peer in regions[region]["neighbors"] if peer in selected]
        for region in selected
    }
    return Workload(quantity, neighbors, [str(run_id << 16 | index) for index in (1, 2)])


def wait_for_delivery(auditor: Auditor) -> None:
    """Records cuts until one has applied every transfer that the first one has sent."""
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

    wait_until(lambda: is_delivered(auditor.export_cut()), "escrow to be delivered", 1)
