"""The world to which a client is bound.

Invariant: it changes only to the world of a node that has accepted the previous one, so only to a
successor. A restarted node of a salvaged world then executes none of the client's requests.
"""

from collections.abc import Generator
from uuid import UUID

import httpx

WORLD_HEADER = "Zinc-Flux-World"


class WorldPin(httpx.Auth):
    """Adds the client's world to each request, and takes that of its response."""

    def __init__(self, world_id: str | None) -> None:
        try:
            self.world_id = None if world_id is None else str(UUID(world_id))
        except ValueError:
            raise ValueError(f"world_id is {world_id!r}; expected a UUID") from None

    def auth_flow(self, request: httpx.Request) -> Generator[httpx.Request, httpx.Response, None]:
        sent_id = self.world_id
        if sent_id:
            request.headers[WORLD_HEADER] = sent_id
        response = yield request
        # Another response may have named a later world meanwhile.
        if (world_id := response.headers.get(WORLD_HEADER)) and self.world_id == sent_id:
            self.world_id = world_id


def check_stream_world(
    http_client: httpx.AsyncClient | httpx.Client, response: httpx.Response
) -> None:
    """Raises if the client has left the world in which `response` opened a stream."""
    world_id = response.headers.get(WORLD_HEADER) or response.request.headers.get(WORLD_HEADER)
    if isinstance(pin := http_client.auth, WorldPin) and pin.world_id != world_id:
        raise ConnectionError("the node belongs to a world other than the client's")
