"""Turns the arguments of a command or a read into its message, or into an error."""

from collections.abc import Iterable, Sequence
from uuid import UUID

from ._encoding import MAX_COMMAND_BYTES, MAX_READ_BYTES, encode_command, encode_read
from ._keys import generate_consecutive_key
from .errors import ApiError, ZincFluxError
from .models import Problem
from .operations import Operation

# A region, and a message with its number of `get` operations, or the reason why there is none.
EncodedCommand = tuple[int, bytes, int] | ZincFluxError


def prepare_command(
    region: int, key: UUID | int | None, operations: Iterable[Operation]
) -> EncodedCommand:
    """Encodes a command with `key`, or else a new one. Only `operations` can raise."""
    sequence: Sequence[Operation] = operations if type(operations) is list else tuple(operations)
    try:
        if type(key) is int:
            key_bits = key
        else:
            key_bits = _parse_key(key) if key else generate_consecutive_key(region)
        message, get_count = encode_command(region, key_bits, sequence)
    except Exception as cause:  # The encoder reads the attributes of arbitrary objects.
        return _build_encoding_error("command", cause)
    if len(message) > MAX_COMMAND_BYTES:
        return _build_size_error("command", message, MAX_COMMAND_BYTES)
    return region, message, get_count


def prepare_read(region: int, account: int | None, key: str | None) -> EncodedCommand:
    try:
        message = encode_read(region, account, key)
    except (TypeError, ValueError, AttributeError) as cause:
        return _build_encoding_error("read", cause)
    if len(message) > MAX_READ_BYTES:
        return _build_size_error("read", message, MAX_READ_BYTES)
    return region, message, 0


def _build_encoding_error(name: str, cause: Exception) -> ApiError:
    detail = f"the {name} cannot be encoded: {cause}"
    error = ApiError(Problem(status=400, code="bad_request", detail=detail))
    error.__cause__ = cause
    return error


def _build_size_error(name: str, message: bytes, max_bytes: int) -> ApiError:
    detail = f"the {name} has {len(message)} bytes; the limit is {max_bytes}"
    return ApiError(Problem(status=413, code="payload_too_large", detail=detail))


def _parse_key(key: object) -> int:
    try:
        return (key if isinstance(key, UUID) else UUID(str(key))).int
    except ValueError:
        raise ValueError(f"key is {key!r}; expected a UUID") from None
