"""A command that is part of a batch."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any
from uuid import UUID

from ._keys import generate_consecutive_key
from .operations import Operation, append_memo

_set_field = object.__setattr__


@dataclass(frozen=True, init=False)
class Command:
    """One command of a batch. Executing the same object again is a safe retry."""

    # A generated key stays an `int`. A `UUID` costs as much as the rest of the command, mostly in
    # the garbage collector.
    __slots__ = ("__weakref__", "_key", "operations", "region")

    region: int
    operations: Sequence[Operation]
    key: UUID

    def __init__(
        self,
        region: int,
        operations: Sequence[Operation],
        key: UUID | None = None,
        *,
        memo: str | None = None,
    ) -> None:
        self._key: UUID | int
        _set_field(self, "region", region)
        _set_field(
            self, "operations", operations if memo is None else append_memo(operations, memo)
        )
        _set_field(self, "_key", generate_consecutive_key(region) if key is None else key)

    def __getstate__(self) -> dict[str, Any]:
        return {"region": self.region, "operations": self.operations, "key": self.key}

    def __setstate__(self, state: dict[str, Any]) -> None:
        Command.__init__(self, **state)

    if not TYPE_CHECKING:
        __dict__ = property(__getstate__)

        @property
        def key(self) -> UUID:
            return UUID(int=self._key) if type(self._key) is int else self._key
