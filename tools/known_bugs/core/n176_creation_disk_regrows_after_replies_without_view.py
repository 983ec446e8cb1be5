"""N176 (DUR1, DUR2, CMD1): a disk from a region's creation must not serve the initial state, with one faulty disk at a time.

The first voter's disk is copied during `init`. The region moves away, its two other first nodes get new disks, and the first
voter starts from the copy. Its stale replica keeps probing. Each of the two nodes later gets another new disk, and reaches only
the first voter for 3 s. Every node is ready between the faults. --control leaves those partitions out.
"""

import shutil
import signal
import threading
import time

from cluster_harness import HarnessError, build_world, run_scenario, wait_until
from shim_cluster import WRITE_DELAY_US, install_shim, set_fault

MARKER = "marker-of-region-1"


def run_rollback(cluster, is_control):
    def read_gold(node_id):
        status, body = cluster.send_request(node_id, "/v1/regions/1/accounts/1")
        return int(body["balances"]["gold"]) if status == 200 else None

    def credit_gold(node_id, amount):
        source = {"type": "source", "to": {"account": "1"}, "quantity": "gold", "amount": str(amount), "reason": "test"}
        return cluster.send_command(node_id, 1, [source])[0]

    def find_first_voter():
        for node_id in cluster.node_ids:
            if any(MARKER.encode() in path.read_bytes() for path in cluster.get_data_directory(node_id).glob("segment-*")):
                return [node_id]

    def restart_node(node_id, disk):
        cluster.stop_nodes([node_id], signal.SIGTERM)
        shutil.rmtree(cluster.get_data_directory(node_id))
        if disk == "old":
            old_disk.rename(cluster.get_data_directory(node_id))
        cluster.start_node(node_id)

    install_shim(cluster)
    for node_id in cluster.node_ids:
        set_fault(cluster, node_id, WRITE_DELAY_US, 150_000)
    records = build_world(2, [(1, 1)], tick_hz=0.1) + [{"state": {"region": 1, "key": "a", "value": MARKER}}]
    creation = threading.Thread(target=cluster.create_world, args=[records])
    creation.start()
    [first_voter], old_disk = wait_until(find_first_voter, 60, "region 1 on a disk"), cluster.directory / "old-disk"
    cluster.send_signal(first_voter, signal.SIGSTOP)
    time.sleep(0.02)
    shutil.copytree(cluster.get_data_directory(first_voter), old_disk)
    cluster.send_signal(first_voter, signal.SIGCONT)
    for node_id in cluster.node_ids:
        set_fault(cluster, node_id, WRITE_DELAY_US, 0)
    creation.join()
    region = cluster.get_status(0)["regions"][1]
    first_nodes = set(region["replicas"])
    other_nodes = sorted(set(cluster.node_ids) - first_nodes)
    cluster.require_cli("region", "move", 1, *other_nodes)
    time.sleep(3)
    if credit_gold(0, 100) != 200:
        raise HarnessError("the first credit failed")
    for node_id in first_nodes - {first_voter}:
        restart_node(node_id, "empty")
        cluster.wait_until_ready()
        time.sleep(3)
    restart_node(first_voter, "old")
    time.sleep(3)
    for node_id in first_nodes - {first_voter}:
        cluster.wait_until_ready()
        cluster.set_cuts([] if is_control else [cut for cut in cluster.list_isolation_cuts(node_id) if first_voter not in cut])
        restart_node(node_id, "empty")
        time.sleep(3)
        cluster.set_cuts([])
        cluster.wait_until_ready()
        time.sleep(3)
    balances = [read_gold(node_id) for node_id in cluster.node_ids]
    status = credit_gold(first_voter, 5)
    time.sleep(10)
    final_balances = [read_gold(node_id) for node_id in cluster.node_ids]
    is_violated = 1000 in balances or min(filter(None, final_balances)) < 1100 + 5 * (status == 200)
    return is_violated, f"after an acknowledged 1100, nodes read {balances}; a credit of 5 got {status}; they then read {final_balances}"


run_scenario(run_rollback, 6)
