"""60 change streams of a large region, within every limit, stall the commands of other regions (HTP5, DUR4).

--control opens the same streams without cells.
"""

import contextlib
import http.client
import json
import multiprocessing
import tempfile
import threading
import time

from harness import Cluster, generate_key, run_script

READER_COUNT = 60
WORLD = [{"world": {"name": "check"}}, *({"quantity": {"name": f"item{index}"}} for index in range(16))]
WORLD += [{"region": {"id": 0, "cell_count": 256 * 256, "tick_hz": 1}}]
WORLD += [{"region": {"id": 1, "cell_count": 4, "tick_hz": 60}}]


def read_changes(cluster, node, query):
    """Reconnects after 1 s, as the header Retry-After asks."""
    while True:
        with contextlib.suppress(OSError, http.client.HTTPException):
            connection = http.client.HTTPConnection(*cluster.get_address(node), timeout=30)
            headers = {"Authorization": f"Bearer {cluster.token}"}
            connection.request("GET", f"/v1/regions/0/changes{query}", headers=headers)
            response = connection.getresponse()
            while response.read1(1 << 20):
                pass
        time.sleep(1)


def start_readers(cluster, query):
    for index in range(READER_COUNT):
        threading.Thread(target=read_changes, args=(cluster, index % 3, query), daemon=True).start()
    time.sleep(12)


def check_promise(is_control):
    with tempfile.NamedTemporaryFile("w", suffix=".jsonl") as world_file:
        print(*map(json.dumps, WORLD), sep="\n", file=world_file, flush=True)
        with Cluster(3, ["--import", world_file.name]) as cluster:
            for region in (0, 1):
                cluster.move_region(region, 0, 1, 2)
            time.sleep(3)
            arguments = (cluster, "?quantities=" if is_control else "")
            readers = multiprocessing.get_context("fork").Process(target=start_readers, args=arguments)
            readers.start()
            stream, durations_s, leader_urls = cluster.open_stream(2), [], set()
            replies = stream.makefile("rb")
            while readers.is_alive():
                start_time = time.monotonic()
                command = {"region": 1, "key": generate_key(), "operations": [{"type": "get", "key": "key"}]}
                stream.sendall(json.dumps(command).encode() + b"\n")
                leader_url = cluster.urls[2]
                while "indexes" not in (reply := json.loads(replies.readline())):
                    leader_url = reply.get("leader", {}).get("url")
                durations_s.append(time.monotonic() - start_time)
                leader_urls.add(leader_url)
                time.sleep(0.01)
    summary = f"the slowest command of region 1 took {max(durations_s):.2f} s; it had {len(leader_urls)} leaders"
    return max(durations_s) > 0.4 or len(leader_urls) > 1, summary


run_script(check_promise)
