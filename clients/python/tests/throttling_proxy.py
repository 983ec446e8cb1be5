"""A TCP proxy that passes about 12 KB/s in each direction of a connection."""

import contextlib
import socket
import socketserver
import threading
import time
from collections.abc import Iterator

import httpx

_STEP_BYTES = 512
_STEP_DURATION_S = 0.04


def _copy_bytes(source: socket.socket, destination: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while chunk := source.recv(_STEP_BYTES):
            destination.sendall(chunk)
            time.sleep(_STEP_DURATION_S)
    with contextlib.suppress(OSError):
        destination.shutdown(socket.SHUT_RDWR)


@contextlib.contextmanager
def start_throttling_proxy(node_url: str) -> Iterator[str]:
    """Yields a URL that leads to `node_url`."""
    url = httpx.URL(node_url)

    class Handler(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            with socket.create_connection((url.host, url.port)) as node:
                threading.Thread(target=_copy_bytes, args=[node, self.request]).start()
                _copy_bytes(self.request, node)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        try:
            yield f"http://127.0.0.1:{server.server_address[1]}"
        finally:
            server.shutdown()
