"""The steps of a command. Amounts are Python integers and are sent as decimal strings."""

from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import Annotated, Literal

from pydantic import Base64Bytes, Field, PlainSerializer

DecimalInteger = Annotated[int, PlainSerializer(str)]


@dataclass
class Cell:
    """The cell with index `cell` in the region that executes the command."""

    cell: int


@dataclass
class Account:
    """The account with the 64-bit key `account`. A credit creates it."""

    account: DecimalInteger


@dataclass
class Move:
    """Moves `amount` units within the region."""

    from_: Annotated[Cell | Account, Field(alias="from")]
    to: Cell | Account
    quantity: str
    amount: DecimalInteger
    type: Literal["move"] = field(default="move", repr=False)


@dataclass
class Source:
    """Creates `amount` units and logs them under `reason`."""

    to: Cell | Account
    quantity: str
    amount: DecimalInteger
    reason: str
    type: Literal["source"] = field(default="source", repr=False)


@dataclass
class Sink:
    """Destroys `amount` units and logs them under `reason`."""

    from_: Annotated[Cell | Account, Field(alias="from")]
    quantity: str
    amount: DecimalInteger
    reason: str
    type: Literal["sink"] = field(default="sink", repr=False)


@dataclass
class Carry:
    """Sends `account`, with its application state, to `to_region`."""

    account: DecimalInteger
    to_region: int
    type: Literal["carry"] = field(default="carry", repr=False)


@dataclass
class RequireAccount:
    """Refuses the command unless the region holds `account`."""

    account: DecimalInteger
    type: Literal["require_account"] = field(default="require_account", repr=False)


@dataclass
class StateOperation:
    """Selects the entry `key` of `account`, or of the region if `account` is None.

    An `expected_version` of 0 requires that the entry is absent.
    """

    key: str
    account: DecimalInteger | None = field(default=None, kw_only=True)
    expected_version: int | None = field(default=None, kw_only=True)


@dataclass
class Get(StateOperation):
    """Reads an entry of application state."""

    type: Literal["get"] = field(default="get", repr=False)


@dataclass
class Put(StateOperation):
    """Writes an entry of application state."""

    value: Base64Bytes
    type: Literal["put"] = field(default="put", repr=False)


@dataclass
class Delete(StateOperation):
    """Removes an entry of application state, if it exists."""

    type: Literal["delete"] = field(default="delete", repr=False)


@dataclass
class CloseAccount:
    """Deletes `account` with its state. It must have no balance and no unsettled offer."""

    account: DecimalInteger
    type: Literal["close_account"] = field(default="close_account", repr=False)


@dataclass
class Entry:
    """An entry of application state that moves, if it has `expected_version` or that is None."""

    key: str
    expected_version: int | None = None


@dataclass
class Transfer:
    """Sends `amounts` and `entries` to `to_account`. They return if it cannot take them."""

    account: DecimalInteger
    to_account: DecimalInteger
    amounts: dict[str, DecimalInteger] = field(default_factory=dict)
    entries: list[Entry] = field(default_factory=list)
    type: Literal["transfer"] = field(default="transfer", repr=False)


@dataclass
class Offer:
    """Takes `give` from `account`, and offers it to `to_account` for `take`."""

    account: DecimalInteger
    offer: DecimalInteger
    to_account: DecimalInteger
    give: dict[str, DecimalInteger] = field(default_factory=dict)
    take: dict[str, DecimalInteger] = field(default_factory=dict)
    give_entries: list[Entry] = field(default_factory=list)
    take_entries: list[Entry] = field(default_factory=list)
    timeout_s: int = 600
    type: Literal["offer"] = field(default="offer", repr=False)


@dataclass
class OfferedEntry:
    """An entry that an acceptance expects to get. A `version` of 0 matches any."""

    value: Base64Bytes
    version: int = 0


@dataclass
class AcceptOffer:
    """Credits an offer that `account` has received, and sends its price to `from_account`.

    It names the offer's complete terms, as `ReceivedOffer.build_acceptance` does. `give` and
    `take` are required. Only feed entries from before 0.4.0 lack them.
    """

    account: DecimalInteger
    from_account: DecimalInteger
    offer: DecimalInteger
    give: dict[str, DecimalInteger] | None = None
    take: dict[str, DecimalInteger] | None = None
    give_entries: dict[str, OfferedEntry] = field(default_factory=dict)
    take_entries: list[Entry] = field(default_factory=list)
    type: Literal["accept_offer"] = field(default="accept_offer", repr=False)


@dataclass
class CancelOffer:
    """Requests the refund of an offer that `account` has made. An earlier acceptance wins."""

    account: DecimalInteger
    offer: DecimalInteger
    type: Literal["cancel_offer"] = field(default="cancel_offer", repr=False)


@dataclass
class Memo:
    """Another form of a command's `memo`. It may only follow all other operations."""

    text: str
    type: Literal["memo"] = field(default="memo", repr=False)


@dataclass
class Notice:
    """Appears only in the feed: `event` happened to `account`, and credited it these assets."""

    event: str
    account: DecimalInteger
    amounts: dict[str, DecimalInteger]
    entries: list[str]
    counterparty: DecimalInteger | None = None
    offer: DecimalInteger | None = None
    type: Literal["notice"] = field(default="notice", repr=False)


_LocalOperation = Move | Source | Sink | RequireAccount | Get | Put | Delete | CloseAccount
Operation = Annotated[
    _LocalOperation | Carry | Transfer | Offer | AcceptOffer | CancelOffer | Memo | Notice,
    Field(discriminator="type"),
]


def append_memo(operations: Iterable[Operation], memo: str) -> list[Operation]:
    """Returns the operations of a command with `memo`."""
    return [*operations, Memo(memo)]
