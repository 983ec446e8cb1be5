"""ACC8, DUR2: one wrong clock of three must not expire offers.

Node 0's clock is 2 h ahead. Node 2 stops, and node 1 restarts. Offers with `timeout_s` 3,600
must remain. With --restart-all, all three nodes restart instead. --control keeps all clocks correct.
"""

import sys
import time

from cluster_harness import HarnessError, build_world, run_scenario, wait_until

REGION_COUNT = 12
ROUND_COUNT = 8


def count_offers(cluster):
    def read_account(account):
        status, body = cluster.send_request(1, f"/v1/accounts/{account}")
        return body if status == 200 else None

    accounts = [wait_until(lambda: read_account(100 + region), 30, "a lookup") for region in range(REGION_COUNT)]
    return [len(account["offers"]) for account in accounts]


def run_restarts(cluster, is_control):
    cluster.set_clock_offset(0, 0 if is_control else 7200)
    accounts = [(first_id + region, region) for first_id in (100, 200) for region in range(REGION_COUNT)]
    cluster.create_world(build_world(REGION_COUNT, accounts))
    time.sleep(2)
    start_time = time.monotonic()
    for region in range(REGION_COUNT):
        offer = {"type": "offer", "account": str(200 + region), "offer": "1", "to_account": str(100 + region)}
        result = cluster.execute_command(1, region, [{**offer, "give": {"gold": "5"}, "timeout_s": 3600}])
        if result[0] != 200:
            raise HarnessError(f"the offer got {result}")
    time.sleep(2)
    if not all(count_offers(cluster)):
        raise HarnessError("an offer is missing before the restart")
    if "--restart-all" not in sys.argv:
        cluster.stop_nodes([2])
        time.sleep(3)
    for round_index in range(ROUND_COUNT):
        node_ids = [1] if "--restart-all" not in sys.argv else cluster.node_ids
        cluster.stop_nodes(node_ids)
        for node_id in node_ids:
            cluster.start_node(node_id)
        time.sleep(3)
        offer_counts = count_offers(cluster)
        if not all(offer_counts):
            region = offer_counts.index(0)
            acceptance = {"type": "accept_offer", "account": str(100 + region), "from_account": str(200 + region)}
            status, body = cluster.execute_command(1, region, [{**acceptance, "offer": "1"}])
            entries = cluster.send_request(1, f"/v1/regions/{region}/feed")[1]["entries"]
            events = [entry["operations"][0].get("event") for entry in entries if entry["caller"] == "zinc-flux"]
            return True, (
                f"restart {round_index + 1} removed {offer_counts.count(0)} of {REGION_COUNT} offers with timeout_s 3600 "
                f"after {time.monotonic() - start_time:.0f} s; accept_offer got {status} {body.get('code')}; notices: {events}"
            )
    return False, f"all offers remain after {ROUND_COUNT} restarts"


run_scenario(run_restarts, 3, uses_faketime=True)
