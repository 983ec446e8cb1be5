"""(CON6): `sources --since` must not report a change for a reason that had none. --control gives the heir 500 reasons, not 520."""

import json
import time

from cluster_harness import build_world, run_scenario


def run_removal(cluster, is_control):
    def build_source(reason):
        return {"type": "source", "to": {"cell": 0}, "quantity": "gold", "amount": "100", "reason": reason}

    cluster.create_world(build_world(2, borders=[(0, 1)]))
    for start in range(0, 500 if is_control else 520, 20):
        assert cluster.execute_command(0, 0, [build_source(f"quest-{start + index}") for index in range(20)])[0] == 200
    assert cluster.execute_command(0, 1, [build_source("mining")])[0] == 200
    time.sleep(8)
    cluster.require_cli("audit")
    start_time = time.time()
    time.sleep(8)
    cluster.require_cli("region", "remove", 1, "--into", 0)
    report = json.loads(cluster.require_cli("sources", "--since", f"{round(time.time() - start_time)}s", "--json"))
    return bool(report["rows"]), f"a period without commands has {report}"


run_scenario(run_removal, 1)
