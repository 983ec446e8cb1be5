"""Floods a region, and checks that it has not executed the commands that it did not admit."""

import base64
import random
import time
from functools import partial

from ..history import JsonObject
from .clients import Workload
from .command_stream import StreamEncoding
from .session import Session, generate_key, retry_request

MARKER_COUNT = 40
# Each of these repetitions takes 16 KiB of credit. Together they take three times the minimum.
REPEATED_LINES_PER_MARKER = 40
OPERATIONS_PER_REPEATED_LINE = 64
PUT_LINES_PER_MARKER = 100
PUT_BYTES = 16 << 10
MAX_CHECKED_REFUSAL_COUNT = 8
MAX_FINAL_FLOOD_COUNT = 20


class FloodingClient:
    """Sends marker commands between many others on one stream, and never repeats a marker."""

    def __init__(self, session: Session, workload: Workload, rng: random.Random) -> None:
        self._session = session
        self._rng = rng
        self._regions = list(workload.neighbors)
        self._state_key = f"{workload.quantity}-flood"

    def run_step(self) -> None:
        """Floods with one repeated command, which evicts nothing from the feed.

        Repetitions are cheap, so they exhaust the credit mostly while a fault delays the region.
        """
        region, get = self._rng.choice(self._regions), {"type": "get", "key": self._state_key}
        encoding = self._session.choose_encoding()
        deletes = [self._build_delete()] * OPERATIONS_PER_REPEATED_LINE
        line = encode_message(encoding, region, generate_key(), deletes)
        self._flood_region(
            encoding,
            region,
            [line * REPEATED_LINES_PER_MARKER] * MARKER_COUNT,
            REPEATED_LINES_PER_MARKER,
            get,
        )
        time.sleep(1)

    def flood_with_writes(self) -> None:
        """Floods with large writes until a marker is refused. They evict the region's feed."""
        region, value = self._regions[0], base64.b64encode(bytes(PUT_BYTES)).decode()
        put = {"type": "put", "key": self._state_key, "value": value}
        get = {"type": "get", "key": f"{self._state_key}-absent"}
        for _ in range(MAX_FINAL_FLOOD_COUNT):
            encoding = self._session.choose_encoding()
            fillers = [
                b"".join(
                    encode_message(encoding, region, generate_key(), [put])
                    for _ in range(PUT_LINES_PER_MARKER)
                )
                for _ in range(MARKER_COUNT)
            ]
            if self._flood_region(encoding, region, fillers, PUT_LINES_PER_MARKER, get):
                return

    def _build_delete(self) -> JsonObject:
        """Returns an operation that is refused, and so changes no state version."""
        return {"type": "delete", "key": self._state_key, "expected_version": 1}

    def _flood_region(
        self,
        encoding: StreamEncoding,
        region: int,
        fillers: list[bytes],
        filler_line_count: int,
        marker: JsonObject,
    ) -> bool:
        """Sends a marker after each of `fillers`. Returns whether one was not admitted."""
        keys = {
            (index + 1) * (filler_line_count + 1) - 1: generate_key()
            for index in range(len(fillers))
        }
        lines = (encode_message(encoding, region, key, [marker]) for key in keys.values())
        payload = b"".join(filler + line for filler, line in zip(fillers, lines, strict=True))
        replies = self._session.stream_payload(encoding, payload, set(keys), 2)
        problems = {index: reply["problem"] for index, reply in replies if "problem" in reply}
        indexes = [
            index for index, problem in problems.items() if problem["code"] == "not_admitted"
        ]
        for index in indexes[:MAX_CHECKED_REFUSAL_COUNT]:
            # With other operations, the key gets 422 if and only if the region has executed it.
            response = retry_request(
                partial(
                    self._session.send_request,
                    f"/v1/regions/{region}/commands",
                    {"operations": [marker, marker]},
                    {"Idempotency-Key": keys[index]},
                )
            )
            self._session.history.append_event(
                "refusal", key=keys[index], problem=problems[index], **response._asdict()
            )
        return bool(indexes)


def encode_message(
    encoding: StreamEncoding, region: int, key: str, operations: list[JsonObject]
) -> bytes:
    """Returns one command of a stream."""
    return encoding.encode_command({"region": region, "key": key, "operations": operations})
