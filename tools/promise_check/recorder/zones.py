"""The loss of a zone with its disks, while regions move.

Invariant: a zone is lost only while `status` reports that the world tolerates it, and no operator
intervenes afterwards.
"""

import json
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from ..history import JsonObject
from .local_cluster import LocalCluster, LocalNode
from .session import Session, wait_until

ZONE_COUNT = 3
# Without its zone, a group needs three other nodes.
MIN_NODE_COUNT = 6
MOVE_COUNT = 4
# The moves start within this time, and the loss follows one of them by up to `MAX_LOSS_DELAY_S`.
MOVE_WINDOW_S = 0.5
MAX_LOSS_DELAY_S = 0.3
MAX_REPLICATION_TIME_S = 60


def list_zone_nodes(cluster: LocalCluster, zone: int) -> list[LocalNode]:
    """Returns the nodes of `zone`."""
    return cluster.nodes[zone::ZONE_COUNT]


def assign_zones(cluster: LocalCluster) -> None:
    """Restarts every node with a `rack`, after which the directory spreads the replicas."""
    for node in cluster.nodes:
        node.stop_process(signal.SIGTERM)
    for zone in range(ZONE_COUNT):
        for node in list_zone_nodes(cluster, zone):
            node.set_rack(f"zone-{zone}")
            node.start_process()


def draw_placement(cluster: LocalCluster, rng: random.Random) -> list[int]:
    """Returns one node of each zone, in random order."""
    zones = rng.sample(range(ZONE_COUNT), ZONE_COUNT)
    return [rng.choice(list_zone_nodes(cluster, zone)).node_id for zone in zones]


def read_status(session: Session) -> JsonObject | None:
    """Returns the output of `status`, unless it fails."""
    exit_code, output = session.run_cli("status", "--json")
    return json.loads(output) if exit_code == 0 else None


def is_replicated_without(session: Session, node_ids: set[int]) -> bool:
    """Returns whether every group serves with three healthy replicas, none on `node_ids`."""
    if (status := read_status(session)) is None:
        return False
    return all(
        group["leader"] is not None
        and group["healthy_replica_count"] == ZONE_COUNT
        and node_ids.isdisjoint(group["replicas"])
        for group in (status["directory"], *status["regions"], *status["registry"])
    )


def lose_zone(
    session: Session, cluster: LocalCluster, regions: list[int], rng: random.Random
) -> None:
    """Destroys a zone during moves, and starts it with empty disks once it has been replaced."""
    wait_until(
        lambda: bool((read_status(session) or {}).get("tolerates_zone_loss")),
        "the world to tolerate the loss of a zone",
        0.5,
    )
    nodes = list_zone_nodes(cluster, rng.randrange(ZONE_COUNT))
    node_ids = {node.node_id for node in nodes}
    moves = [
        (rng.uniform(0, MOVE_WINDOW_S), rng.choice(regions), draw_placement(cluster, rng))
        for _ in range(MOVE_COUNT)
    ]

    def move_region(delay_s: float, region: int, placement: list[int]) -> None:
        time.sleep(delay_s)
        session.run_cli("region", "move", region, *placement, "--timeout=5s")

    with ThreadPoolExecutor(MOVE_COUNT) as executor:
        futures = [executor.submit(move_region, *move) for move in moves]
        time.sleep(moves[0][0] + rng.uniform(0, MAX_LOSS_DELAY_S))
        start = time.monotonic()
        # A paused node closes no connection, like one whose machine has lost its power.
        for node in nodes:
            node.send_signal(signal.SIGSTOP)
        time.sleep(rng.choice((0, 3)))
        for node in nodes:
            node.modify_disk(node.empty_disk)
        for future in futures:
            future.result()
    wait_until(lambda: is_replicated_without(session, node_ids), "the replacement of a zone", 0.5)
    if (duration_s := time.monotonic() - start) > MAX_REPLICATION_TIME_S:
        message = f"the replacement of nodes {sorted(node_ids)} took {duration_s:.0f} s"
        session.history.append_event("failure", message=message)
    for node in nodes:
        node.start_process()
    session.history.append_event("fault", start=start, name="zone_loss", nodes=sorted(node_ids))
