#!/usr/bin/env python3
"""OPS10: `status` reports serving groups as blocked, and advises a recovery, if one of two voters has a slow disk.

Node 2 is down and demoted. Each write of node 1 takes 1.5 s. The control leaves its disk fast.
It needs a C compiler.
"""

import threading
import time

import harness
from harness import Cluster, build_put, build_world, log, require, run_test

harness.STALL_LIBRARY_SOURCE = harness.STALL_LIBRARY_SOURCE.replace("while (", "if (").replace("10000", "1500000")


def test_status(is_control):
    with Cluster(3) as cluster:
        stall_file = cluster.enable_disk_stalls(1)
        cluster.create_world(build_world())
        cluster.stop_node(2)
        time.sleep(4)
        if not is_control:
            stall_file.touch()
        deadline, status_codes, groups = time.monotonic() + 25, [], []

        def send_commands():
            while time.monotonic() < deadline:
                status_codes.append(cluster.send_command(0, 0, [build_put("key", b"value")], timeout_s=30)[0])
                time.sleep(0.05)

        thread = threading.Thread(target=send_commands)
        thread.start()
        while time.monotonic() < deadline:
            if status := cluster.get_status(0):
                groups.append(status["regions"][0])
            time.sleep(0.3)
        thread.join()
        require(set(status_codes) == {200}, f"every command commits: {status_codes}")
        causes = [group["blocked_cause"] for group in groups if group["state"] == "blocked"]
        log(f"causes: {set(causes)}")
        return not causes, (
            f"all {len(status_codes)} commands got 200; region 0 was blocked in {len(causes)} of {len(groups)} statuses")


run_test(test_status)
