"""Response documents. Amounts and totals are exact Python integers."""

from typing import Literal
from uuid import UUID

from pydantic import Base64Bytes, BaseModel

from .operations import AcceptOffer, Entry, OfferedEntry, Operation


class Problem(BaseModel):
    """An RFC 9457 problem document. `code` is stable, such as `insufficient_balance`."""

    status: int
    code: str
    detail: str
    operation_index: int | None = None
    to_region: int | None = None
    retry_after_ms: int | None = None


class OperationOutput(BaseModel):
    """What a `Get` read or a `Put` wrote. `version` is 0 if the entry is absent."""

    operation_index: int
    version: int
    value: Base64Bytes | None = None


class CommandResult(BaseModel):
    """The result of a committed command."""

    tick: int
    outputs: list[OperationOutput]


class BatchSuccess(BaseModel):
    """A committed command of a batch."""

    applied: CommandResult


class BatchFailure(BaseModel):
    """A failed command of a batch."""

    problem: Problem


class BatchResponse(BaseModel):
    """One result per command, in order."""

    results: list[BatchSuccess | BatchFailure]


class StateEntry(BaseModel):
    """One versioned value of application state."""

    version: int
    value: Base64Bytes


class ReceivedOffer(BaseModel):
    """An offer that an account can accept. It gets `give` and pays `take`."""

    offer: int
    from_account: int
    give: dict[str, int]
    take: dict[str, int]
    give_entries: dict[str, StateEntry]
    take_entries: list[Entry]
    expiry_unix_ms: int

    def build_acceptance(self, account: int) -> AcceptOffer:
        """Returns the operation with which `account` accepts this offer on exactly these terms."""
        entries = {
            key: OfferedEntry(entry.value, entry.version)
            for key, entry in self.give_entries.items()
        }
        return AcceptOffer(
            account, self.from_account, self.offer, self.give, self.take, entries, self.take_entries
        )


class MadeOffer(BaseModel):
    """An offer whose outcome has not reached the account that made it."""

    offer: int
    to_account: int
    is_cancelling: bool


class AccountState(BaseModel):
    """An account and its location. `balances` omits zeros."""

    region: int
    in_transit_to: int | None = None
    balances: dict[str, int]
    state: dict[str, StateEntry]
    offers: list[ReceivedOffer] = []
    made_offers: list[MadeOffer] = []


class AccountSummary(BaseModel):
    """An account in a list, without its state and offers. `balances` omits zeros."""

    account: int
    balances: dict[str, int]
    state_bytes: int


class AccountPage(BaseModel):
    """Accounts by ascending ID. `next_after` is None on the last page."""

    accounts: list[AccountSummary]
    next_after: int | None = None


class CellRange(BaseModel):
    """The committed values of consecutive cells, by quantity name."""

    tick: int
    first_cell: int
    cells: dict[str, list[int]]


class CallerLoad(BaseModel):
    """One caller's executed commands in an overloaded region."""

    caller: str
    commands_per_s: int


class CommandOverload(BaseModel):
    """The commands that have waited at a region's leader during the last second."""

    queueing_delay_ms: int
    heaviest_callers: list[CallerLoad]


class WakeRates(BaseModel):
    """The rates to which a region rises while it holds an account, or a neighbor does.

    With `idle_timeout_s`, accounts count only for that long after an arrival or a command.
    """

    occupied_hz: float
    neighboring_hz: float | None = None
    idle_timeout_s: int | None = None


class WakeStatus(BaseModel):
    """The rates of a region that wakes. `level` is `occupied`, `neighboring` or `empty`."""

    level: str
    empty_hz: float
    rates: WakeRates


class Region(BaseModel):
    """The state of one region. It may lag. Without a `leader`, its figures are outdated or zero."""

    id: int
    state: str
    leader: int | None
    tick_hz: float
    achieved_tick_hz: float | None
    is_overloaded: bool
    tick: int
    neighbors: list[int]
    closed_neighbors: list[int]
    blocked_cause: str | None
    remedy: str | None = None
    command_overload: CommandOverload | None = None
    host: str | None = None
    standby_host: str | None = None
    lacks_host: bool = False
    wake: WakeStatus | None = None


class Host(BaseModel):
    """A remote host. Its `id` changes with each start, and `Region.host` refers to it."""

    id: str
    name: str
    build: str
    zone: str | None
    core_count: float
    is_draining: bool
    region_count: int
    tick_load: float
    is_overloaded: bool


class HostList(BaseModel):
    """The remote hosts in a status; `None` if the nodes run the physics."""

    hosts: list[Host] | None = None


class FeedEntry(BaseModel):
    """One committed command. `refusal` is None if it was applied."""

    sequence: int
    unix_time_ms: int
    tick: int
    key: UUID
    caller: str
    operations: list[Operation]
    refusal: str | None = None
    memo: str | None = None


class SkippedRange(BaseModel):
    """Sequence numbers that a feed skipped after a restore or a lossy recovery."""

    first_sequence: int
    last_sequence: int


class FeedPage(BaseModel):
    """A range of a region's feed. No entry is evicted from `first_retained_sequence` on."""

    entries: list[FeedEntry]
    first_retained_sequence: int
    last_sequence: int
    skipped_ranges: list[SkippedRange] = []

    def find_skipped_range(self, sequence: int) -> SkippedRange | None:
        """Returns the skipped range that holds `sequence`, if there is one."""
        for skipped in self.skipped_ranges:
            if skipped.first_sequence <= sequence <= skipped.last_sequence:
                return skipped
        return None


class QuantityBalance(BaseModel):
    """The world totals of one quantity. `drift` is None if a region did not report."""

    initial: int
    sources: int
    sinks: int
    cells: int
    accounts: int
    escrow: int
    drift: int | None


class ReasonTotal(BaseModel):
    """The cumulative sources and sinks of one quantity with one reason."""

    quantity: str
    reason: str
    sources: int
    sinks: int


class Audit(BaseModel):
    """The checked totals of one cut."""

    epoch: int
    verdict: Literal["balanced", "violation", "incomplete"]
    unix_time_ms: int
    missing_regions: list[int]
    quantities: dict[str, QuantityBalance]
    reasons: list[ReasonTotal]
    violations: list[str]


class AuditList(BaseModel):
    """Earlier audits, oldest first."""

    audits: list[Audit]


class RegionList(BaseModel):
    """Every region, in order of ID."""

    regions: list[Region]
