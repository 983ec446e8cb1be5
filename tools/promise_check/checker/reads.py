"""Checks reads, cuts and change streams against the states of the sequential model."""

import math
from bisect import bisect_left, bisect_right
from collections.abc import Callable
from itertools import accumulate

from ..history import RETRYABLE_STATUSES, History, JsonObject, index_export
from .commands import Command, collect_gaps
from .model import RegionState, replay_commands
from .report import Report


class RegionTimeline:
    """The states of one region. State `index` follows the first `index` commands."""

    def __init__(
        self, region: int, commands: list[Command], setup: JsonObject, report: Report
    ) -> None:
        self._region = region
        self._commands = [command for command in commands if command.is_modeled]
        self._quantity: str = setup["quantity"]
        self._shared_accounts: list[str] = setup["shared_accounts"]
        self._report = report
        self._states = replay_commands(self._commands, report)

    def check_reads(self, history: History) -> None:
        """Checks that reads and cuts are linearizable.

        A read must see each command that ended before its start, no command that started after
        its end, and no older state than a read that ended before its start. Assigning each read
        the oldest matching state leaves the most states to later reads.
        """
        latest_starts = list(accumulate((command.start for command in self._commands), max))
        earliest_ends = list(accumulate((command.end for command in self._commands[::-1]), min))
        earliest_ends.reverse()
        matches: Callable[[RegionState, JsonObject], bool]
        read_ends, read_indexes = [-math.inf], [0]
        for event in history.select_events("read", "export", "restored_export"):
            if event["kind"] != "read":
                check_name = "cut_contents" if event["kind"] == "export" else "backup_contents"
                matches, observation = self._matches_export, index_export(event)[self._region]
            elif event["region"] == self._region and event["status"] not in RETRYABLE_STATUSES:
                check_name, matches, observation = "linearizable_reads", self._matches_read, event
            else:
                continue
            earlier_read_index = read_indexes[bisect_left(read_ends, event["start"]) - 1]
            first = max(bisect_left(earliest_ends, event["start"]), earlier_read_index)
            indexes = range(first, bisect_right(latest_starts, event["end"]) + 1)
            matching = (index for index in indexes if matches(self._states[index], observation))
            index = next(matching, -1)
            self._report.check_condition(
                check_name, index >= 0, observation, "is outside", indexes, self._states[first]
            )
            read_ends.append(event["end"])
            read_indexes.append(max(index, read_indexes[-1]))

    def check_changes(self, history: History) -> None:
        """Checks that the stream has each command once, and the cell value that follows them."""
        sequences = [command.sequence for command in self._commands]
        cell_value, last_sequence, gaps = None, None, collect_gaps(history)
        for event in history.select_events("changes"):
            if event["region"] != self._region:
                continue
            page = event["body"]["commands"]
            for entry in page["entries"]:
                is_next = last_sequence is None or entry["sequence"] == gaps.get(
                    (self._region, last_sequence), last_sequence + 1
                )
                self._report.check_condition("change_stream", is_next, last_sequence, entry)
                last_sequence = entry["sequence"]
            cell_value = dict(event["body"]["cells"].get(self._quantity, [])).get(0, cell_value)
            if last_sequence == page["last_sequence"]:
                expected = self._states[bisect_right(sequences, page["last_sequence"])]
                is_equal = cell_value == str(expected.balances["cell"])
                self._report.check_condition("change_stream", is_equal, cell_value, expected, event)

    def _matches_read(self, state: RegionState, event: JsonObject) -> bool:
        location, status, body = event["location"], event["status"], event["body"]
        expected = state.entry if location == "state" else state.balances.get(location)
        if status != 200:
            return status == 404 and expected is None
        if location == "cell":
            return int(body["cells"][self._quantity][0]) == expected
        if location == "state":
            return bool(body == expected)
        return int(body["balances"].get(self._quantity, 0)) == expected

    def _matches_export(self, state: RegionState, line: JsonObject) -> bool:
        balances = {
            account: int(line["accounts"][account].get(self._quantity, 0))
            for account in self._shared_accounts
            if account in line["accounts"]
        }
        balances["cell"] = sum(map(int, line["cells"].get(self._quantity, [])))
        totals = [int(line[name].get(self._quantity, 0)) for name in ("sources", "sinks")]
        locations = ("cell", *self._shared_accounts)
        return totals == [state.sources, state.sinks] and all(
            balances.get(location) == state.balances.get(location) for location in locations
        )
