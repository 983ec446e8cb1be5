"""(OPS11, DUR4): once /readyz passes on every node, one stop must not pause a region.

Node 2 is down for 12 s, so its replica is being replaced on a node with a slow disk when it returns. --control waits for the replacement.
"""

import signal
import time

from cluster_harness import build_world, run_scenario
from shim_cluster import WRITE_DELAY_US, install_shim, set_fault


def run_restarts(cluster, is_control):
    install_shim(cluster)
    cluster.create_world(build_world(8, [(1, 0)], tick_hz=0.1))
    time.sleep(3)
    set_fault(cluster, 3, WRITE_DELAY_US, 900_000)
    cluster.stop_nodes([2], signal.SIGTERM)
    time.sleep(11)
    cluster.start_node(2)
    time.sleep(25 * is_control)
    cluster.wait_until_ready()
    status = cluster.get_status(0)
    cluster.stop_nodes([1], signal.SIGTERM)
    set_fault(cluster, 3, WRITE_DELAY_US, 0)
    time.sleep(5)
    put = [{"type": "put", "key": "a", "value": "YQ=="}]
    paused_regions = [region for region in range(8) if cluster.send_command(0, region, put)[0] != 200]
    return bool(paused_regions), f"paused regions {paused_regions}; before the stop: {[status['regions'][region] for region in paused_regions[:1]]}"


run_scenario(run_restarts, 4)
