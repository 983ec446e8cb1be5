"""Shows that each check can fail: it alters one observation of a history that passes."""

import json
from collections.abc import Callable

from .checker import check_history, list_check_names
from .history import History, JsonObject, index_export


def find_event(history: History, kind: str, **fields: object) -> JsonObject:
    """Returns the last event of `kind` that has `fields`."""
    return [event for event in history.select_events(kind) if fields.items() <= event.items()][-1]


def find_feed_entries(history: History) -> list[JsonObject]:
    """Returns the last page of a feed. Its last entry is an acknowledged command."""
    pages = [event["body"] for event in history.select_events("feed") if event["status"] == 200]
    entries: list[JsonObject] = [page["entries"] for page in pages if page["entries"]][-1]
    return entries


def find_export_line(history: History) -> JsonObject:
    """Returns region 0 of the last cut."""
    line: JsonObject = find_event(history, "export")["regions"][0]
    return line


def create_unit(history: History) -> None:
    column = next(iter(find_export_line(history)["cells"].values()))
    column[0] = str(int(column[0]) + 1)


def lose_idle_state(history: History) -> None:
    find_event(history, "idle_account")["actual"] = None


def exceed_escrow_bound(history: History) -> None:
    for event in history.select_events("export"):
        for link in event["regions"][0]["outbound"]:
            link["bounds"] = dict.fromkeys(link["bounds"], "1")


def apply_unsent_transfer(history: History) -> None:
    find_export_line(history)["inbound"][0]["sequence"] += 10**9


def reuse_sequence_number(history: History) -> None:
    for link in find_export_line(history)["inbound"]:
        link["sequence"] = 0


def apply_partial_parcel(history: History) -> None:
    quantity = find_event(history, "setup")["quantity"]
    find_export_line(history)["inbound"][0]["totals"][quantity] = "1"


def export_stale_cut(history: History) -> None:
    find_event(history, "export")["regions"] = history.select_events("export")[0]["regions"]


def report_violation(history: History) -> None:
    find_event(history, "cli", arguments=["audit", "--json"])["status"] = 1


def lose_command(history: History) -> None:
    history.events.append(find_event(history, "command", status=200) | {"key": "lost"})


def execute_command_twice(history: History) -> None:
    entries = find_feed_entries(history)
    entries.append(entries[-1] | {"sequence": entries[-1]["sequence"] + 1})


def reorder_commands(history: History) -> None:
    find_event(history, "command", status=200).update(start=0, end=0)


def refuse_valid_command(history: History) -> None:
    problem = {"code": "version_mismatch", "operation_index": 0}
    find_event(history, "command", status=200).update(status=409, body=problem)


def change_retry_result(history: History) -> None:
    event = find_event(history, "command", status=200)
    history.events.append(event | {"body": event["body"] | {"tick": -1}})


def accept_reused_key(history: History) -> None:
    find_event(history, "key_reuse")["status"] = 200


def execute_refused_command(history: History) -> None:
    find_event(history, "refusal")["status"] = 422


def execute_refused_flood_command(history: History) -> None:
    event = find_event(history, "saturation", has_fault=False)
    unknown_count = event["counts"]["source"].get("unknown", 0)
    event["changes"][0] += (unknown_count + 1) * event["sources_per_command"]


def lose_flood_transfer(history: History) -> None:
    find_event(history, "saturation")["changes"][2] -= 1


def miss_acknowledged_flood_command(history: History) -> None:
    observations = find_event(history, "saturation", has_fault=False)["observations"]
    next(item for item in observations if "change" in item)["acknowledged_count"] += 10**9


def refuse_bystander(history: History) -> None:
    find_event(history, "saturation", has_fault=False)["observations"][0]["status"] = 429


def stop_ticks_in_flood(history: History) -> None:
    for item in find_event(history, "saturation", has_fault=False)["observations"]:
        item["tick"] = 1


def prolong_overload(history: History) -> None:
    find_event(history, "saturation", has_fault=False)["recovery_s"] = 60


def reorder_batch(history: History) -> None:
    max((event["keys"] for event in history.select_events("batch")), key=len).reverse()


def execute_evicted_key(history: History) -> None:
    find_event(history, "probe", name="evicted key")["status"] = 200


def rewrite_feed(history: History) -> None:
    # A notice that was read only once is compared with nothing.
    for entry in find_feed_entries(history):
        if all(operation["type"] != "notice" for operation in entry["operations"]):
            entry["operations"] = []
            return


def return_stale_read(history: History) -> None:
    last_read = find_event(history, "read", region=0, location="state", status=200)
    fields = {name: last_read[name] for name in ("region", "location", "status")}
    reads = (event for event in history.select_events("read") if fields.items() <= event.items())
    last_read["body"] = next(reads)["body"]


def skip_streamed_command(history: History) -> None:
    pages = [event["body"]["commands"]["entries"] for event in history.select_events("changes")]
    [entries for entries in pages if entries][1].pop()


def drop_carried_balance(history: History) -> None:
    find_event(history, "carried_read", status=200)["body"]["balances"] = {}


def duplicate_account(history: History) -> None:
    event = find_event(history, "carried_read", status=200)
    history.events.append(event | {"region": event["region"] + 1})


def reorder_parcels(history: History) -> None:
    find_event(history, "carried_read", status=200).update(status=404, body={})


def miss_account(history: History) -> None:
    find_event(history, "lookup")["status"] = 404


def return_stale_lookup(history: History) -> None:
    last_lookup = find_event(history, "lookup", status=200)
    lookups = [event for event in history.select_events("lookup") if event["status"] == 200]
    earlier = next(event for event in lookups if event["account"] == last_lookup["account"])
    last_lookup["body"] = earlier["body"]


def create_account_twice(history: History) -> None:
    find_event(history, "identity")["holders"].append(0)


def find_closed_account(history: History) -> None:
    find_event(history, "closed_identity")["status"] = 200


def export_account_twice(history: History) -> None:
    find_event(history, "export")["regions"][1]["accounts"] |= find_export_line(history)["accounts"]


def find_acceptance(history: History) -> JsonObject:
    """Returns the first attempt that accepted an offer."""
    events = (event for event in history.select_events("command") if event["status"] == 200)
    return next(event for event in events if event["operations"][-1]["type"] == "accept_offer")


def accept_offer_twice(history: History) -> None:
    history.events.append(find_acceptance(history) | {"key": "second"})


def accept_other_terms(history: History) -> None:
    key = find_acceptance(history)["key"]
    for event in history.select_events("command"):
        if event["key"] == key:
            event["operations"][-1]["take"] = {}


def lose_price(history: History) -> None:
    seller = find_acceptance(history)["operations"][-1]["from_account"]
    balances = find_event(history, "settled_account", account=seller)["body"]["balances"]
    del balances[find_event(history, "setup")["ore"]]


def lose_traded_entry(history: History) -> None:
    buyer = find_acceptance(history)["operations"][-1]["account"]
    find_event(history, "settled_account", account=buyer)["body"]["state"].popitem()


def show_half_of_trade(history: History) -> None:
    accept, ore = find_acceptance(history)["operations"][-1], find_event(history, "setup")["ore"]
    balances = find_event(history, "buyer_lookup", account=accept["account"])["body"]["balances"]
    balances[ore] = str(int(balances.get(ore, 0)) + 4 ** int(accept["offer"]))


def restore_stale_backup(history: History) -> None:
    find_event(history, "restored_export")["regions"] = history.select_events("export")[0][
        "regions"
    ]


def cross_closed_border(history: History) -> None:
    find_event(history, "crossing", is_open=False).update(status=200, body={})


def sleep_while_occupied(history: History) -> None:
    find_event(history, "wake")["body"]["tick_hz"] = 0.1


def lose_inherited_unit(history: History) -> None:
    find_event(history, "inheritance", status=200)["initial_balance"] += 1


def inherit_cells_twice(history: History) -> None:
    heir, gold = find_event(history, "inheritance")["heir"], find_event(history, "setup")["gold"]
    index_export(find_event(history, "export"))[heir]["cells"][gold] *= 2


def inherit_into_another_cell(history: History) -> None:
    find_event(history, "inheritance", status=200)["cell"] += 1


def find_archived_entries(history: History) -> list[JsonObject]:
    """Returns the longest history of a shared account."""
    accounts = find_event(history, "setup")["shared_accounts"]
    events = [find_event(history, "account_history", account=account) for account in accounts]
    entries: list[JsonObject] = max((event["entries"] for event in events), key=len)
    return entries


def lose_archived_entry(history: History) -> None:
    find_archived_entries(history).pop()


def repeat_archived_entry(history: History) -> None:
    entries = find_archived_entries(history)
    entries.append(entries[-1])


def reverse_archived_entries(history: History) -> None:
    find_archived_entries(history).reverse()


def truncate_history(history: History) -> None:
    history.events.remove(find_event(history, "finished"))


# The mutations that each check must report.
MUTATIONS: dict[str, list[Callable[[History], None]]] = {
    "conservation": [create_unit, exceed_escrow_bound, apply_unsent_transfer],
    "audits": [report_violation],
    "cut_contents": [export_stale_cut],
    "link_prefixes": [reuse_sequence_number],
    "parcel_prefixes": [apply_partial_parcel],
    "parcel_order": [reorder_parcels],
    "carried_contents": [drop_carried_balance],
    "carried_location": [duplicate_account],
    "account_lookup": [miss_account, return_stale_lookup],
    "account_creation": [create_account_twice, find_closed_account],
    "unique_accounts": [export_account_twice],
    "trade_outcomes": [accept_offer_twice, accept_other_terms, lose_price, lose_traded_entry],
    "trade_atomicity": [show_half_of_trade],
    "closed_borders": [cross_closed_border],
    "inheritance": [lose_inherited_unit, inherit_cells_twice, inherit_into_another_cell],
    "wake_rates": [sleep_while_occupied],
    "backup_contents": [restore_stale_backup],
    "exactly_once": [lose_command, execute_command_twice],
    "command_order": [reorder_commands],
    "command_results": [refuse_valid_command],
    "retry_results": [change_retry_result],
    "key_reuse": [accept_reused_key],
    "admission": [execute_refused_command],
    "overload_effects": [execute_refused_flood_command, lose_flood_transfer],
    "overload_reads": [miss_acknowledged_flood_command],
    "overload_isolation": [refuse_bystander, stop_ticks_in_flood, prolong_overload],
    "batch_order": [reorder_batch],
    "idle_accounts": [lose_idle_state],
    "linearizable_reads": [return_stale_read],
    "feed": [rewrite_feed],
    "change_stream": [skip_streamed_command],
    "status_codes": [execute_evicted_key],
    "archive_sums": [lose_archived_entry, repeat_archived_entry],
    "archive_entries": [lose_archived_entry, repeat_archived_entry],
    "archive_order": [reverse_archived_entries],
    "liveness": [truncate_history],
}


def check_mutations(history: History) -> bool:
    """Returns whether `history` passes and each mutation fails its check."""
    if check_history(history).violations:
        print("The unaltered history already fails.")
        return False
    original_events, missed_count = json.dumps(history.events), 0
    for check_name in list_check_names(history):
        for mutate in MUTATIONS[check_name]:
            history.events = json.loads(original_events)
            mutate(history)
            # The export checker takes most of the time, so it runs only where it is under test.
            report = check_history(history, checks_conservation=check_name == "conservation")
            is_detected = check_name in report.violations
            missed_count += not is_detected
            print(f"{check_name} {'detected' if is_detected else 'MISSED'} {mutate.__name__}")
    return missed_count == 0
