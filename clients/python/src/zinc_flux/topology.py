"""The regions and borders of a running world, and changes to them."""

import base64
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field

from pydantic import BaseModel

from .models import WakeRates


class TopologyRegion(BaseModel):
    """One region. `closed_neighbors` are those of `neighbors` whose border is closed."""

    id: int
    cell_count: int
    neighbors: list[int]
    closed_neighbors: list[int]


class Topology(BaseModel):
    """The regions in order of ID. No present or removed region has `next_region_id` or above."""

    version: int
    regions: list[TopologyRegion]
    next_region_id: int


class ChangeProgress(BaseModel):
    """An accepted change, which completes by itself.

    `skipped_accounts` are the first 64 new accounts whose ID came into use meanwhile.
    """

    version: int
    is_complete: bool
    pending_work: str | None
    skipped_accounts: list[int]


@dataclass(frozen=True)
class NewAccount:
    """An account in a new region. Its ID must be unused."""

    id: int
    balances: Mapping[str, int] = field(default_factory=dict)
    state: Mapping[str, bytes] = field(default_factory=dict)


@dataclass(frozen=True)
class NewRegion:
    """A region to add. `cells` has `cell_count` values per quantity; a missing one is zero."""

    id: int
    cell_count: int
    tick_hz: float
    cells: Mapping[str, Sequence[int]] = field(default_factory=dict)
    accounts: Sequence[NewAccount] = ()
    state: Mapping[str, bytes] = field(default_factory=dict)
    wake: WakeRates | None = None


@dataclass(frozen=True)
class NewBorder:
    """A border to add. In each pair, the first cell is in the first region."""

    regions: tuple[int, int]
    cell_pairs: Sequence[tuple[int, int]]


def encode_region(region: NewRegion) -> dict[str, object]:
    """Returns the JSON form of `region`."""
    return {
        "id": region.id,
        "cell_count": region.cell_count,
        "tick_hz": region.tick_hz,
        "cells": {name: [f"{value:d}" for value in row] for name, row in region.cells.items()},
        "accounts": [_encode_account(account) for account in region.accounts],
        "state": _encode_state(region.state),
    } | ({"wake": region.wake.model_dump()} if region.wake else {})


def _encode_account(account: NewAccount) -> dict[str, object]:
    return {
        "id": f"{account.id:d}",
        "balances": {name: f"{balance:d}" for name, balance in account.balances.items()},
        "state": _encode_state(account.state),
    }


def _encode_state(state: Mapping[str, bytes]) -> dict[str, str]:
    return {key: base64.b64encode(value).decode() for key, value in state.items()}
