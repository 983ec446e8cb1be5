"""The steps of a command. Amounts are Python integers and are sent as decimal strings."""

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
    """Sends `account`, with its application state, to the neighbor `to_region`."""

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


Operation = Annotated[
    Move | Source | Sink | Carry | RequireAccount | Get | Put | Delete, Field(discriminator="type")
]
