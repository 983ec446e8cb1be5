#!/usr/bin/env python3
"""CLI1, OPS1: `region recover` reports a refusal, although it has recovered the region.

Two of region 0's replicas restart after the third is lost. The operator's link drops the response to
the recovery, and returns at once. With --control nothing is dropped.
"""

import contextlib
import signal
import socket
import time

from harness import IS_CONTROL, Cluster, HarnessError, RateLimitedProxy, build_line_world, build_source, run_check, run_tool, wait_until


class DroppingProxy(RateLimitedProxy):
    has_dropped = False

    def forward_bytes(self, source, destination):
        with contextlib.suppress(OSError):
            while data := source.recv(65_536):
                if b'"survivor"' in data and not IS_CONTROL and not self.has_dropped:
                    self.has_dropped = True
                    break
                destination.sendall(data)
        for connection in (source, destination):
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)


def check_recovery(directory):
    cluster = Cluster(directory / "world", 3)
    cluster.import_world(build_line_world(1))
    cluster.apply_command(0, [build_source(1, 5)])
    cluster.stop_nodes(signal_number=signal.SIGKILL)
    cluster.start_nodes([0, 1])
    time.sleep(5)
    path = "/v1/regions/0/accounts/1"
    if cluster.send_request("GET", path)[0] != 503:
        raise HarnessError("region 0 is not blocked")
    proxy = DroppingProxy(cluster, 0)
    result = run_tool("region", "recover", 0, "--cluster", proxy.cluster_path, "--timeout", "20s", is_checked=False)
    wait_until(lambda: cluster.send_request("GET", path)[0] == 200, f"the recovery: {result.stderr}", 20)
    description = f"region 0 was recovered, and the command exited with {result.returncode} {result.stderr.strip()}"
    return result.returncode != 0 and "is unknown" not in result.stderr, description


run_check(check_recovery)
