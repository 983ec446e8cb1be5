"""Commands and reads from their submission to their result.

Invariant: a command is either open in its run or a `Submission`, never both. A run exists only for
the first attempt, so every failure, retry and timeout deals with single commands.
"""

from dataclasses import dataclass, field
from uuid import UUID

from ._encoding import read_command_key
from ._transport import FailedAttempts, is_final_for_command
from .errors import OverloadedError, ZincFluxError
from .models import CommandResult

# The encoded value of a read is `bytes`.
Result = CommandResult | bytes | ZincFluxError


@dataclass(slots=True, eq=False)
class Submission:
    """A command that has no final result yet. A read is handled as a command without effect."""

    region: int
    message: bytes
    get_count: int
    # The dispatcher does not use it: a future, or the command's run and its position there.
    recipient: object
    position: int = 0
    result: Result | None = None
    start_time: float = 0
    retry_deadline: float = 0
    send_time: float = 0
    # The nodes at which an attempt is open.
    urls: tuple[str, ...] = ()
    failures: FailedAttempts | None = None

    def get_key(self) -> UUID:
        return read_command_key(self.message)

    def record_error(self, url: str, error: Exception, *, is_read: bool) -> FailedAttempts:
        if not self.failures:
            key = None if is_read else self.get_key()
            self.failures = FailedAttempts(key, is_final_for_command)
        self.failures.record_error(url, error)
        return self.failures

    def build_failure(self) -> ZincFluxError:
        detail = f"the request was not sent, because region {self.region} is behind"
        return self.failures.error if self.failures else OverloadedError(detail)


@dataclass(slots=True, eq=False)
class Run:
    """Commands of one batch for one region. While they succeed, they need no object each."""

    region: int
    # The dispatcher does not use it.
    recipient: object
    messages: list[bytes] = field(default_factory=list)
    # The index of each command in its batch.
    batch_indexes: list[int] = field(default_factory=list)
    # The non-zero numbers of `get` operations, by position.
    get_counts: dict[int, int] = field(default_factory=dict)
    # One byte for each command, which is 1 while it is open.
    is_open: bytearray = field(default_factory=bytearray)
    # The commands that have left the run while their attempt was open, by position.
    detached_commands: dict[int, Submission] = field(default_factory=dict)
    start_time: float = 0
    retry_deadline: float = 0
    send_time: float = 0
    urls: tuple[str, ...] = ()

    def detach_command(self, position: int) -> Submission:
        """Returns an open command as a submission, with the state of its attempt."""
        self.is_open[position] = 0
        return Submission(
            self.region,
            self.messages[position],
            self.get_counts.get(position, 0),
            self,
            position,
            None,
            self.start_time,
            self.retry_deadline,
            self.send_time,
            self.urls,
        )

    def detach_open_commands(self) -> list[Submission]:
        positions = [position for position, is_open in enumerate(self.is_open) if is_open]
        return list(map(self.detach_command, positions))
