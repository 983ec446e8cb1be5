"""The history file: one JSON event per line, with times from one monotonic clock."""

import json
import math
import threading
import time
from pathlib import Path
from typing import Any

JsonObject = dict[str, Any]

HISTORY_FILE_NAME = "history.jsonl"
# The status of a request that got no HTTP response.
NO_RESPONSE = 0
RETRYABLE_STATUSES = (NO_RESPONSE, 408, 429, 503)


def index_export(event: JsonObject) -> dict[int, JsonObject]:
    """Returns the lines of an export event by region ID."""
    return {line["region"]: line for line in event["regions"]}


class HistoryWriter:
    """Appends events from any thread."""

    def __init__(self, directory: Path) -> None:
        self._file = (directory / HISTORY_FILE_NAME).open("x", encoding="utf-8", buffering=1)
        self._lock = threading.Lock()

    def append_event(self, kind: str, **fields: object) -> None:
        """Writes an event whose `end` is the current time."""
        line = json.dumps({"kind": kind, "end": time.monotonic(), **fields})
        with self._lock:
            self._file.write(line + "\n")


class History:
    """The events of one run, in the order of their completion."""

    def __init__(self, directory: Path) -> None:
        with (directory / HISTORY_FILE_NAME).open(encoding="utf-8") as file:
            self.events: list[JsonObject] = [json.loads(line) for line in file]
        self.events.sort(key=lambda event: event["end"])

    def select_events(self, *kinds: str) -> list[JsonObject]:
        """Returns the events that have one of `kinds`."""
        return [event for event in self.events if event["kind"] in kinds]

    def has_salvage(self, start: float = 0, end: float = math.inf) -> bool:
        """Returns whether a salvage overlaps the time from `start` to `end`."""
        return any(
            event["name"] == "salvage" and event["start"] < end and start < event["end"]
            for event in self.select_events("fault")
        )

    def select_answers(self, kind: str) -> list[JsonObject]:
        """Returns the events of `kind` whose status is not retryable."""
        events = self.select_events(kind)
        return [event for event in events if event["status"] not in RETRYABLE_STATUSES]
