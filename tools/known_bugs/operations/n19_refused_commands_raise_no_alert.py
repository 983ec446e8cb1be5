#!/usr/bin/env python3
"""OPS13: commands that get 503 on a command stream are not counted, so `ZincFluxRequestsRefused` cannot fire.

Both clients use the stream by default. Two replicas of region 0 are killed, and it is sent 50 commands.
The script reads the two series of the alert rule. With --control, each command is one HTTP request.
"""

import json
import re
import socket
import uuid
from concurrent.futures import ThreadPoolExecutor

from cluster_harness import HTTP_PORT, Cluster, HarnessError, build_source, build_world, generate_key, run_check

COMMAND_COUNT = 50
OPERATIONS = [build_source(1, 5)]
SERIES_PATTERN = r'^zinc_flux_(?:http_responses_total\{status="(?:429|503)"\}|overloaded_requests_total) (\d+)'


def send_on_stream(cluster):
    """Returns the status of each command."""
    with socket.create_connection((cluster.get_host(0), HTTP_PORT), 20) as connection:
        connection.sendall((f"GET /v1/commands/stream HTTP/1.1\r\nHost: node-0\r\nAuthorization: Bearer {cluster.token}\r\n"
                            "Connection: upgrade\r\nUpgrade: zinc-flux-commands\r\n\r\n").encode())
        reader, statuses = connection.makefile("rb"), []
        while reader.readline().strip():
            pass
        for _ in range(COMMAND_COUNT):
            command = {"region": 0, "key": str(uuid.UUID(generate_key())), "operations": OPERATIONS}
            connection.sendall(json.dumps(command).encode() + b"\n")
        while len(statuses) < COMMAND_COUNT:
            reply = json.loads(reader.readline())
            statuses += [reply.get("problem", {}).get("status", 200)] * len(reply.get("indexes", []))
        return statuses


def check_counters(is_control):
    with Cluster(5) as cluster:
        def count_refusals():
            texts = (cluster.send_request(node, "GET", "/metrics")[1] for node in range(3))
            return sum(int(value) for text in texts for value in re.findall(SERIES_PATTERN, text, re.MULTILINE))

        cluster.create_world(build_world(2))
        cluster.require_cli("region", "move", 0, 2, 3, 4)
        cluster.kill_nodes(3, 4)
        initial_count = count_refusals()
        if is_control:
            with ThreadPoolExecutor(COMMAND_COUNT) as pool:
                statuses = list(pool.map(lambda _: cluster.send_command(0, 0, OPERATIONS, timeout_s=20)[0], range(COMMAND_COUNT)))
        else:
            statuses = send_on_stream(cluster)
        if set(statuses) != {503}:
            raise HarnessError(f"expected only status 503, got {set(statuses)}")
        increase = count_refusals() - initial_count
        return increase < COMMAND_COUNT, f"{COMMAND_COUNT} commands got 503, and the alert's series rose by {increase}"


run_check(check_counters)
