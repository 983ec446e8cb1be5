#!/usr/bin/env python3
"""DUR4, OPS4, OPS10: a hung disk counts as healthy permanently if the other disks stalled briefly with it.

All three disks block for 0.6 s, as on shared storage, and that of node 2 stays blocked. 20 s later, node 1
restarts if `check-restart` approves. The control blocks only the disk of node 2. It needs a C compiler.
"""

import signal
import time

from harness import Cluster, build_put, build_world, log, run_test

REGION_COUNT = 3


def count_serving_regions(cluster, timeout_s):
    return sum(cluster.commit_command(0, region, [build_put("key", b"value")], timeout_s) for region in range(REGION_COUNT))


def test_restart(is_control):
    with Cluster(3) as cluster:
        stall_files = [cluster.enable_disk_stalls(node) for node in cluster.nodes]
        cluster.create_world(build_world(REGION_COUNT))
        for stall_file in stall_files[2:] if is_control else stall_files:
            stall_file.touch()
        cluster.send_command(0, 0, [build_put("key", b"value")], timeout_s=0.1)
        time.sleep(0.5)
        for stall_file in stall_files[:2]:
            stall_file.unlink(missing_ok=True)
        deadline = time.monotonic() + 20
        while time.monotonic() < deadline:
            initial_count = count_serving_regions(cluster, 3)
            time.sleep(0.5)
        is_healthy = cluster.is_healthy()
        log(f"status:\n{cluster.run_cli('status').stdout}")
        check = cluster.run_cli("node", "check-restart", 1, "--no-pause")
        log(f"check-restart: {check.stdout.strip()}")
        if check.returncode == 0:
            cluster.stop_node(1, signal.SIGTERM)
            cluster.start_node(1)
        final_count = count_serving_regions(cluster, 12)
        return initial_count == final_count == REGION_COUNT and not is_healthy, (
            f"status is healthy: {is_healthy}; check-restart exited with {check.returncode}; of {REGION_COUNT} regions, "
            f"{initial_count} commit before it and {final_count} after it")


run_test(test_restart)
