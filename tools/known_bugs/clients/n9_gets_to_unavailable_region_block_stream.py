"""Gets for one unavailable region delay a client's commands to a healthy region by seconds (DUR4, CLI6).

--control sends puts instead of gets to the unavailable region.
"""

import threading
import time

from harness import Cluster, run_script


def check_promise(is_control):
    from zinc_flux import Client, Get, Put, ZincFluxError

    with Cluster(5) as cluster, Client.from_cluster_file(cluster.cluster_path) as client:
        cluster.move_region(0, 0, 1, 2)
        cluster.move_region(1, 0, 3, 4)
        for region in (0, 1):
            client.execute_command(region, [Put("key", b"")])
        cluster.kill_node(3)
        cluster.kill_node(4)
        time.sleep(2)
        durations_s, errors, deadline = [], [], time.monotonic() + 20

        def submit_load():
            """Submits 200 commands of 16 operations per second to the unavailable region."""
            operations = [Put(f"key{index}", b"") if is_control else Get(f"key{index}") for index in range(16)]
            while time.monotonic() < deadline:
                client.submit_command(1, operations)
                time.sleep(0.005)

        load_thread = threading.Thread(target=submit_load)
        load_thread.start()
        while time.monotonic() < deadline:
            start_time = time.monotonic()
            try:
                client.execute_command(0, [Put("key", b"")])
            except ZincFluxError as error:
                errors.append(type(error).__name__)
            durations_s.append(time.monotonic() - start_time)
            time.sleep(0.02)
        load_thread.join()
    slow_durations_s = [round(duration_s, 1) for duration_s in durations_s if duration_s > 1.5]
    return slow_durations_s, (
        f"{len(durations_s)} commands to the healthy region; maximum {max(durations_s):.2f} s; "
        f"above 1.5 s: {slow_durations_s}; errors: {errors}"
    )


run_script(check_promise)
