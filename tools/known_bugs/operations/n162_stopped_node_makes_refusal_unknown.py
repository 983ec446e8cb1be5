#!/usr/bin/env python3
"""OPS1: while one of three nodes is stopped, a change that names a removed region exits with 3 instead of 2.

With --control every node runs.
"""

from harness import IS_CONTROL, Cluster, build_line_world, run_check, wait_until


def check_changes(directory):
    cluster = Cluster(directory / "world", 3)
    cluster.import_world(build_line_world(3))
    cluster.run_tool("region", "remove", 2, "--into", 1)
    for node in range(3):
        wait_until(lambda: cluster.send_request("GET", "/v1/regions/2/feed", node=node)[0] == 410, "the removal")
    if not IS_CONTROL:
        cluster.stop_nodes([0])
    commands = [("link", "reconcile", 2, 1), ("region", "resume", 2), ("region", "set-rate", 2, 5), ("region", "recover", 2)]
    results = [cluster.run_tool(*command, is_checked=False) for command in commands * 6]
    messages = {result.stderr for result in results if result.returncode != 2}
    return bool(messages), f"exit codes {[result.returncode for result in results]}: {list(messages)[:1]}"


run_check(check_changes)
