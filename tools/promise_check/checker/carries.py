"""Checks carried accounts. Each has one sequential client, so its exact state is always known."""

from collections import defaultdict
from dataclasses import dataclass, field

from ..history import RETRYABLE_STATUSES, History, JsonObject
from .commands import Command
from .report import Report

# The sender's and the receiver's region ID.
Link = tuple[int, int]


@dataclass
class Account:
    """The expected state of a carried account."""

    # The region that holds the account, or the destination of its parcel.
    region: int
    balance: int
    state: JsonObject = field(default_factory=dict)
    # The sender of the latest parcel, and the feed sequence number of its carry.
    origin: int = -1
    carry_sequence: int = 0
    # Whether the account has been observed in `region`.
    has_arrived: bool = True


class CarryChecker:
    """Replays the commands and reads of carried accounts in real-time order."""

    def __init__(self, setup: JsonObject, report: Report) -> None:
        # Each link's parcels, as the carry's feed sequence number and the account's balance.
        self.parcels: defaultdict[Link, list[tuple[int, int]]] = defaultdict(list)
        self._setup = setup
        self._report = report
        self._accounts: dict[str, Account] = {}
        self._arrivals: defaultdict[Link, list[tuple[float, int]]] = defaultdict(list)

    def check_accounts(self, history: History, commands: list[Command]) -> None:
        """Checks every observation of a carried account, and fills `parcels`."""
        events = history.select_events("carried_read", "lookup")
        events += [
            vars(command) | {"kind": "command"}
            for command in commands
            if command.result and command.is_modeled
        ]
        for event in sorted(events, key=lambda event: event["end"]):
            if event["kind"] == "command":
                self._apply_command(event)
            elif event["status"] not in RETRYABLE_STATUSES and event["account"] in self._accounts:
                self._check_read(self._accounts[event["account"]], event)

    def _apply_command(self, command: JsonObject) -> None:
        (first, *operations), result = command["operations"], command["result"]
        key = first.get("account") or first.get("to", {}).get("account")
        if first["type"] == "source" and key not in (None, *self._setup["shared_accounts"]):
            self._accounts[key] = Account(command["region"], int(first["amount"]))
        if first["type"] != "require_account" or key not in self._accounts:
            return
        account = self._accounts[key]
        problem = result if result.get("operation_index") == 0 else None
        self._check_location(account, command, problem)
        for operation in operations if "outputs" in result else []:
            if operation["type"] == "move":
                sign = 1 if "account" in operation["to"] else -1
                account.balance += sign * int(operation["amount"])
            elif operation["type"] == "put":
                version = result["outputs"][0]["version"]
                is_newer = all(version > entry["version"] for entry in account.state.values())
                self._report.check_condition("carried_contents", is_newer, command, account)
                account.state = {
                    operation["key"]: {"version": version, "value": operation["value"]}
                }
            else:
                account.origin, account.region = account.region, operation["to_region"]
                account.carry_sequence, account.has_arrived = command["sequence"], False
                parcel = (account.carry_sequence, account.balance)
                self.parcels[account.origin, account.region].append(parcel)
                self._report.statistics["carries"] += 1

    def _check_read(self, account: Account, event: JsonObject) -> None:
        body, check_condition = event["body"], self._report.check_condition
        is_found = event["status"] == 200
        expected = ({self._setup["quantity"]: str(account.balance)}, account.state)
        is_equal = is_found and (body["balances"], body["state"]) == expected
        if is_found and event["kind"] != "lookup":
            check_condition("carried_contents", is_equal, event, account)
        if event["kind"] == "lookup":
            locations: list[tuple[int, int | None]] = [(account.region, None)]
            locations += [] if account.has_arrived else [(account.origin, account.region)]
            is_valid = is_found and (body["region"], body.get("in_transit_to")) in locations
            check_condition("account_lookup", is_valid and is_equal, event, account)
        elif check_condition("status_codes", event["status"] in (200, 404), event):
            self._check_location(account, event, None if is_found else body)

    def _check_location(
        self, account: Account, event: JsonObject, problem: JsonObject | None
    ) -> None:
        """Checks that `event` found the account, or got `problem`, in the correct region."""
        check_condition = self._report.check_condition
        arrivals = self._arrivals[account.origin, account.region]
        if event["region"] != account.region:
            is_redirected = problem is not None and problem.get("to_region") == account.region
            check_condition("carried_location", is_redirected, event, account)
            return
        # The parcel must have arrived if it, or a later one on its link, was observed before.
        if account.origin < 0 or any(
            end < event["start"] and sequence >= account.carry_sequence
            for end, sequence in reversed(arrivals)
        ):
            check_condition("parcel_order", problem is None, event, account)
        if problem is None:
            account.has_arrived = True
            arrivals.append((event["end"], account.carry_sequence))
