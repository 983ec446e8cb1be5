"""Installs, scales and restarts the chart's pods as local processes, by following its notes."""

import json
import re
import ssl
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path

import yaml

from .pods import Manifest, Namespace

CHART = Path(__file__).parents[2] / "deploy/helm/zinc-flux"
TIMEOUT_S = 120


def render_chart(*settings: str) -> tuple[dict[str, list[Manifest]], str]:
    """Return the workloads by component, and the notes."""
    command = ["helm", "install", "game", str(CHART), "--dry-run=client", "--output=json"]
    command += [f"--set={setting}" for setting in ["zones={a,b,c}", *settings]]
    release = json.loads(subprocess.check_output(command))
    workloads: dict[str, list[Manifest]] = {}
    for manifest in yaml.safe_load_all(release["manifest"]):
        if manifest and manifest["kind"] in ("StatefulSet", "Deployment"):
            component = manifest["metadata"]["labels"]["app.kubernetes.io/component"]
            workloads.setdefault(component, []).append(manifest)
    return workloads, release["info"]["notes"]


def find_arguments(notes: str, command: str) -> list[str]:
    """Return the arguments with which `notes` run `zinc-flux command`."""
    match = re.search(rf"zinc-flux ({command} [^|\n]*)", notes)
    assert match, f"the notes lack `zinc-flux {command}`"
    return match[1].split()


def wait_until(description: str, check_condition: Callable[[], bool]) -> None:
    """Poll `check_condition` for TIMEOUT_S."""
    deadline = time.monotonic() + TIMEOUT_S
    while not check_condition():
        assert time.monotonic() < deadline, f"timeout of {TIMEOUT_S} s expired: {description}"
        time.sleep(0.1)
    print(f"ok: {description}")


def check_probes(namespace: Namespace, workload: Manifest, pod: str) -> bool:
    """Return whether every probe of the storage pod `pod` succeeds."""
    container = workload["spec"]["template"]["spec"]["containers"][0]
    ports = {port["name"]: port["containerPort"] for port in container["ports"]}
    context = ssl.create_default_context(cadata=namespace.secrets["game-credentials"]["ca.pem"])
    opener = urllib.request.build_opener(
        urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
    )
    for name in ("startupProbe", "livenessProbe", "readinessProbe"):
        probe = container[name]["httpGet"]
        port = namespace.get_port(pod, ports[probe["port"]])
        try:
            opener.open(f"{probe['scheme'].lower()}://localhost:{port}{probe['path']}", timeout=5)
        except OSError:
            return False
    return True


def check_chart(namespace: Namespace) -> None:
    """Fail unless the world ticks and balances after each step."""
    workloads, notes = render_chart("hosts.replicasPerZone=1")
    arguments = map(namespace.localize_addresses, find_arguments(notes, "credentials"))
    subprocess.run([namespace.binary, *arguments], cwd=namespace.directory, check=True)
    paths = (namespace.directory / "credentials").iterdir()
    namespace.secrets["game-credentials"] = {path.name: path.read_text() for path in paths}

    def run_command(*arguments: str) -> str:
        return namespace.execute_command(workloads["admin"][0], list(arguments))

    def get_status() -> Manifest:
        return dict(json.loads(run_command("status", "--json")))

    def apply_workloads(*components: str) -> None:
        for component in components:
            for workload in workloads[component]:
                namespace.apply_workload(workload)

    def check_world(racks: dict[int, str], host_count: int) -> None:
        pods = [pod for pod in namespace.processes if "storage" in pod]
        wait_until(
            f"{len(pods)} nodes are ready",
            lambda: all(check_probes(namespace, workloads["storage"][0], pod) for pod in pods),
        )
        wait_until(
            f"the nodes' racks are {racks}",
            lambda: {node["id"]: node["rack"] for node in get_status()["nodes"]} == racks,
        )
        wait_until(f"{host_count} hosts run", lambda: len(get_status()["hosts"]) == host_count)
        ticks = {region["id"]: region["tick"] for region in get_status()["regions"]}
        wait_until(
            "every region of at least 1 Hz ticks",
            lambda: all(
                region["tick"] > ticks[region["id"]] + 1
                for region in get_status()["regions"]
                if region["tick_hz"] >= 1
            ),
        )
        run_command("audit")

    apply_workloads("storage")
    run_command(*find_arguments(notes, "init"))
    namespace.secrets["game-host-token"] = {"token": run_command(*find_arguments(notes, "token"))}
    apply_workloads("host")
    racks = {0: "a", 100: "b", 200: "c"}
    check_world(racks, 3)

    workloads, _ = render_chart("storage.nodesPerZone=2", "storage.settings=audit_interval_s = 5")
    apply_workloads("storage", "host")
    racks |= {1: "a", 101: "b", 201: "c"}
    check_world(racks, 6)

    for pod in ("game-storage-1-100", "game-hosts-0-0"):
        namespace.delete_pod(pod)
    apply_workloads("storage", "host")
    check_world(racks, 6)


def main() -> None:
    """Run the check with the binary that the first argument names."""
    with tempfile.TemporaryDirectory() as directory:
        namespace = Namespace(Path(sys.argv[1]).resolve(), Path(directory))
        try:
            check_chart(namespace)
        except BaseException:
            for path in sorted(Path(directory).glob("*.log")):
                print(f"==> {path.name} <==\n{path.read_text()[-4000:]}", file=sys.stderr)
            raise
        finally:
            namespace.close()


main()
