"""Limits the commands that one region has in flight, and thereby the retries of refused ones.

Invariant: each refusal shrinks the window by one command, and while refusals recur, it takes 16
results to regain it. That ratio is the retry budget. A refused command keeps its slot during its
retry delay, so a region that refuses everything gets 16 attempts per delay, however many wait.
"""

import math
from dataclasses import dataclass

_MAX_LENGTH = 1 << 15
_MIN_LENGTH = 16
_RESULTS_PER_INCREMENT = 16
# After this time without a refusal, and two reply times, the window doubles per round trip.
_MIN_RECOVERY_DELAY_S = 0.1
# It covers the regions that the loss of a zone makes silent at once.
_HEDGE_CAPACITY = 256
_HEDGES_PER_S = 8


@dataclass(slots=True)
class Window:
    length: float = _MAX_LENGTH
    occupied_count: int = 0
    # It is `None` while the window has its greatest length.
    refusal_time: float | None = None

    def count_free_slots(self) -> int:
        return max(0, int(self.length) - self.occupied_count)

    def record_refusal(self, now: float) -> None:
        """Records the refusal of a command that occupies a slot."""
        self.length = max(min(self.length, self.occupied_count) - 1, _MIN_LENGTH)
        self.refusal_time = now

    def record_results(self, now: float, count: int, reply_duration_s: float) -> None:
        """Also releases the slots of these `count` commands."""
        self.occupied_count -= count
        if self.refusal_time is not None:
            has_recovered = now >= self.refusal_time + _MIN_RECOVERY_DELAY_S + 2 * reply_duration_s
            self.length += count if has_recovered else count / _RESULTS_PER_INCREMENT
            if self.length >= _MAX_LENGTH:
                self.length, self.refusal_time = _MAX_LENGTH, None


class HedgeBudget:
    """Limits how often a client leaves a silent region's node that still answers pings.

    That node is either cut off from its peers, which is rare, or slow, and then other nodes only
    add load.
    """

    def __init__(self) -> None:
        self._token_count = 0.0
        self._refill_time = -math.inf

    def take_token(self, now: float) -> bool:
        refill_count = (now - self._refill_time) * _HEDGES_PER_S
        self._token_count = min(self._token_count + refill_count, _HEDGE_CAPACITY)
        self._refill_time = now
        has_token = self._token_count >= 1
        self._token_count -= has_token
        return has_token
