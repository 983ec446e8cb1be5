#!/usr/bin/env python3
"""DUR4, DUR8, INS2: one node that is lost during the upgrade's restart blocks a registry shard permanently.

Nine nodes start with the new release, node 8 a little later than the others. Node 0 is lost in between.
The directory places a shard on node 0, and never moves it. With --control, node 0 is lost 5 s later.
"""

import signal
import time

from harness import (
    BINARY, IS_CONTROL, Cluster, build_line_world, build_source, create_key, get_previous_binary, run_check, wait_until,
)

NODE_COUNT = 9
LOST_NODE, LATE_NODE = 0, 8
ATTEMPT_COUNT = 4


def check_upgrade(directory):
    cluster = Cluster(directory, NODE_COUNT, get_previous_binary())
    cluster.import_world(build_line_world(NODE_COUNT, tick_hz=2))
    cluster.stop_nodes()
    cluster.binary = BINARY
    cluster.start_nodes(range(LATE_NODE))
    wait_until(lambda: cluster.send_request("GET", "/readyz", node=LOST_NODE)[0] == 200, "/readyz")
    cluster.get_json("/v1/topology")
    time.sleep(1.2)
    if IS_CONTROL:
        cluster.start_nodes([LATE_NODE])
        time.sleep(5)
    cluster.stop_nodes([LOST_NODE], signal.SIGKILL)
    if not IS_CONTROL:
        cluster.start_nodes([LATE_NODE])
    time.sleep(30)
    statuses = [
        cluster.send_request("POST", "/v1/regions/4/commands", {"operations": [build_source(account, 5)]}, key=create_key())[0]
        for account in range(4)
    ]
    is_violated = set(statuses) != {200}
    exit_codes = {}
    for arguments in (["status"], ["region", "recover", "all", "--stopped-nodes", LOST_NODE], ["node", "remove", LOST_NODE]):
        result = cluster.run_tool(*arguments, is_checked=False)
        print(f"$ zinc-flux {' '.join(map(str, arguments))}\n{result.stdout}{result.stderr}")
        exit_codes[" ".join(arguments[:2])] = result.returncode
    cluster.stop_nodes(signal_number=signal.SIGKILL)
    return is_violated, f"30 s after the loss, account creations got {statuses}; exit codes {exit_codes}"


def check_upgrades(directory):
    """Repeats the check, because the bug does not show if `LOST_NODE` leads the directory."""
    for attempt in range(1, (1 if IS_CONTROL else ATTEMPT_COUNT) + 1):
        is_violated, description = check_upgrade(directory / f"attempt-{attempt}")
        if is_violated:
            break
    return is_violated, f"attempt {attempt}: {description}"


run_check(check_upgrades)
