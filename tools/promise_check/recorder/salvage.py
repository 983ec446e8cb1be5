"""A salvage under load, which an operator first interrupts.

Invariant: at most one node is down and no loss is accepted, so every promise spans the salvage.
"""

import json
import random
import signal
import subprocess
import time

from .local_cluster import LocalCluster
from .session import Session, wait_until

# A salvage of a small world takes about this long.
MAX_INTERRUPTION_DELAY_S = 0.3
INTERRUPTION_COUNT = 3


def salvage_world(session: Session, cluster: LocalCluster, rng: random.Random) -> None:
    """Replaces the world with its successor on the same nodes."""
    start, path = time.monotonic(), cluster.directory.with_name("salvage.backup")

    def run_command(*arguments: object) -> str:
        response = session.retry_cli(*arguments)
        if response.status != 0:
            raise ChildProcessError(f"{arguments} exited with {response.status}")
        return str(response.body)

    for _ in range(INTERRUPTION_COUNT):
        command = [
            session.binary,
            "salvage",
            f"--output={path}",
            f"--cluster={cluster.cluster_path}",
        ]
        with subprocess.Popen(
            command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
        ) as process:
            time.sleep(MAX_INTERRUPTION_DELAY_S * rng.random() ** 2)
            process.send_signal(rng.choice((signal.SIGINT, signal.SIGKILL)))
        # It is refused once the freeze is final.
        status, output = session.retry_cli("salvage", "--abort")
        if status != 0:
            break
        if process.returncode > 0 and not output.startswith("No node is frozen"):
            message = f"salvage exited with {process.returncode}, and left the world frozen"
            session.history.append_event("failure", message=message)
        time.sleep(1)
    if len(cluster.nodes) > 3 and rng.random() < 0.5:
        (node := rng.choice(cluster.nodes)).stop_process()
        status, output = session.retry_cli("salvage", f"--output={path}", "--json")
        if status != 0:
            # The manual lists this refusal, and its message asks for the unread node.
            causes = [risk["cause"] for risk in json.loads(output or "{}").get("risks", [])]
            if not causes or not all(cause.startswith("it was being added") for cause in causes):
                raise ChildProcessError(f"salvage exited with {status}: {output}")
            node.start_process()
            wait_until(
                lambda: session.send_request("/healthz", node=node.node_id).status == 200,
                f"{node.name} to start",
            )
            output = run_command("salvage", f"--output={path}", "--json")
    else:
        output = run_command("salvage", f"--output={path}", "--json")
    report = json.loads(output)
    run_command("node", "prepare-restore", path)
    for host in cluster.hosts:
        host.stop_process()
    for node in cluster.nodes:
        node.stop_process()
        node.enter_successor(report["world_id"])
        node.start_process()
    for host in cluster.hosts:
        host.start_process()
    run_command("restore", path)
    session.history.append_event("fault", start=start, name="salvage")
