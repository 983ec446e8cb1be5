"""A sequential model of a region, without the accounts that clients carry.

A command on a carried account starts with `require_account`. `carries` checks that operation and
the account's side of the others.
"""

from dataclasses import dataclass, field, replace

from ..history import JsonObject
from .commands import Command
from .report import Report


@dataclass
class RegionState:
    """The values of the run's quantity and state key."""

    # The keys are "cell" and the shared accounts that exist.
    balances: dict[str, int] = field(default_factory=lambda: {"cell": 0})
    entry: JsonObject | None = None
    latest_version: int = 0
    sources: int = 0
    sinks: int = 0


class RefusalError(Exception):
    """An operation is refused. The argument is the problem's `code`."""


def replay_commands(commands: list[Command], report: Report) -> list[RegionState]:
    """Checks each result. Returns the initial state and the state after each command."""
    states = [RegionState()]
    for command in commands:
        state, expected = apply_command(states[-1], command)
        states.append(state)
        if command.result is not None:
            is_equal = expected.items() <= command.result.items()
            report.check_condition("command_results", is_equal, command, "expected", expected)
    return states


def apply_command(initial_state: RegionState, command: Command) -> tuple[RegionState, JsonObject]:
    """Returns the state after `command`, and the fields that its result must have."""
    result = command.result or {}
    state = replace(initial_state, balances=dict(initial_state.balances))
    versions = {
        output["operation_index"]: output["version"] for output in result.get("outputs", [])
    }
    outputs, carried_account = [], None
    for index, operation in enumerate(command.operations):
        try:
            if operation["type"] == "require_account":
                carried_account = operation["account"]
                if result.get("operation_index") == index:
                    return initial_state, {}
            elif "amount" in operation:
                apply_transfer(state, operation, carried_account)
            elif "key" in operation and carried_account is not None:
                outputs.append({"operation_index": index, "version": versions.get(index)})
            elif "key" in operation:
                output = apply_state_operation(state, operation, versions.get(index, 0))
                outputs += [output | {"operation_index": index}] if output else []
        except RefusalError as refusal:
            return initial_state, {"code": refusal.args[0], "operation_index": index}
    return state, {"outputs": outputs}


def apply_transfer(state: RegionState, operation: JsonObject, carried_account: str | None) -> None:
    """Applies a move, source or sink."""
    amount = int(operation["amount"])
    if "from" not in operation:
        state.sources += amount
    elif (location := operation["from"].get("account", "cell")) != carried_account:
        if location not in state.balances:
            raise RefusalError("account_not_found")
        if state.balances[location] < amount:
            raise RefusalError("insufficient_balance")
        state.balances[location] -= amount
    if "to" not in operation:
        state.sinks += amount
    elif (location := operation["to"].get("account", "cell")) != carried_account:
        state.balances[location] = state.balances.get(location, 0) + amount


def apply_state_operation(
    state: RegionState, operation: JsonObject, reported_version: int
) -> JsonObject | None:
    """Applies a get, put or delete and returns its output. A put may report any new version."""
    entry = state.entry or {"version": 0}
    if operation.get("expected_version", entry["version"]) != entry["version"]:
        raise RefusalError("version_mismatch")
    if operation["type"] == "get":
        return entry
    if operation["type"] == "delete":
        state.entry = None
        return None
    state.latest_version = max(reported_version, state.latest_version + 1)
    state.entry = {"version": state.latest_version, "value": operation["value"]}
    return {"version": state.latest_version}
