"""N175 (CMD1, OPS5, DUR1): two lossless recoveries must not discard acknowledged commands. No disk is damaged.

Node 1's outgoing packets are dropped while the entry that ends node 2's promotion awaits its commit, and node 1 then crashes.
A recovery restarts the region from node 2, which is cut off during the request. Node 1 returns, and node 0 restarts and learns
the commit, so no reachable configuration is joint. A second recovery releases nodes 0 and 1 without a declaration, and their commands are
erased when the partition ends. A slow disk only widens the promotion. --control leaves node 2's partition out.
"""

import signal
import threading
import time

from cluster_harness import HarnessError, build_world, run_scenario, wait_until
from shim_cluster import WRITE_DELAY_US, install_shim, set_fault


def run_recoveries(cluster, is_control):
    def read_gold(node_id):
        status, body = cluster.send_request(node_id, "/v1/regions/0/accounts/1")
        return int(body["balances"]["gold"]) if status == 200 else None

    def recover_region(node_id, stopped_nodes):
        body = {"dry_run": False, "stopped_nodes": stopped_nodes}
        result = cluster.send_request(node_id, "/v1/regions/0/recover", body, timeout_s=30)
        print(result)
        return result

    install_shim(cluster)
    cluster.create_world(build_world(1, [(1, 0)], tick_hz=0.001))
    cluster.require_cli("region", "move", 0, 1, 0, 2)
    time.sleep(2)
    leader_cuts = [(1, 0), (1, 2)]
    for cut_delay_s in (0.4, 0.35, 0.45, 0.3, 0.5) * 2:
        cluster.send_signal(2, signal.SIGSTOP)
        time.sleep(3)
        set_fault(cluster, 0, WRITE_DELAY_US, 150_000)
        cluster.send_signal(2, signal.SIGCONT)
        time.sleep(cut_delay_s)
        cluster.set_cuts(leader_cuts)
        for _ in range(8):
            # The write of a proposal also stores the commit index.
            threading.Thread(target=cluster.send_command, args=[1, 0, [{"type": "put", "key": "a", "value": ""}]]).start()
            time.sleep(0.1)
        cluster.stop_nodes([1])
        set_fault(cluster, 0, WRITE_DELAY_US, 0)
        time.sleep(1.5)
        status, report = cluster.send_request(2, "/v1/regions/0/recover", {"dry_run": True, "stopped_nodes": [1]})
        print(cut_delay_s, status, report)
        if status == 200 and report["survivor"] == 2:
            break
        cluster.set_cuts([])
        cluster.start_node(1)
        cluster.wait_until_ready()
        time.sleep(3)
    else:
        raise HarnessError("no cut_delay_s made node 2 the survivor")
    if not is_control:
        # Each of the request's two surveys waits 3 s for node 1. Builds with one survey need 1 s here.
        threading.Timer(4, cluster.set_cuts, [leader_cuts + cluster.list_isolation_cuts(2)]).start()
    recover_region(2, [1])
    cluster.set_cuts([] if is_control else cluster.list_isolation_cuts(2))
    cluster.stop_nodes([0], signal.SIGTERM)
    cluster.start_node(0)
    cluster.start_node(1)
    time.sleep(2)
    recover_region(0, [])
    source = {"type": "source", "to": {"account": "1"}, "quantity": "gold", "amount": "5", "reason": "test"}
    statuses = [cluster.send_command(node_id, 0, [source])[0] for node_id in (0, 1)]
    cluster.set_cuts([])
    time.sleep(10)
    balances = [wait_until(lambda: read_gold(node_id), 30, "a read") for node_id in cluster.node_ids]
    return min(balances) < 1000 + 5 * statuses.count(200), f"two credits of 5 to a balance of 1000 got {statuses}; the nodes then read {balances}"


run_scenario(run_recoveries, 3)
