"""Tests of a client that a forked process inherits."""

import json
import multiprocessing
import sys
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import zinc_flux as zf

TIMEOUT_S = 60


class PortHandler(BaseHTTPRequestHandler):
    """Keeps the connection open, and reports its source port as the feed's last sequence number."""

    protocol_version = "HTTP/1.1"

    def do_GET(self) -> None:
        page = {
            "entries": [],
            "first_retained_sequence": 1,
            "last_sequence": self.client_address[1],
        }
        body = json.dumps(page).encode()
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


def test_a_forked_process_shares_no_connection_with_its_parent() -> None:
    def compare_ports() -> None:
        with client:
            sys.exit(client.read_feed(0).last_sequence == parent_port)

    with ThreadingHTTPServer(("127.0.0.1", 0), PortHandler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        try:
            with zf.Client(f"http://127.0.0.1:{server.server_port}", "token") as client:
                parent_port = client.read_feed(0).last_sequence
                child = multiprocessing.get_context("fork").Process(
                    target=compare_ports, daemon=True
                )
                child.start()
                child.join(TIMEOUT_S)
                assert child.exitcode == 0
                assert client.read_feed(0).entries == []
        finally:
            server.shutdown()
