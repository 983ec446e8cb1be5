"""Starts the containers of rendered workloads as local processes.

A pod gets only the arguments, variables and Secret keys that its template declares. Its mount paths
become directories, and its DNS name and ports become `localhost` and free ports.
"""

import re
import socket
import subprocess
import tomllib
from pathlib import Path
from typing import Any

Manifest = dict[str, Any]

POD_ADDRESS = re.compile(r"([\w-]+)\.[\w.-]+\.svc\.cluster\.local(?::(\d+))?")
PORT_VARIABLES = {"ZINC_FLUX_NODE_PEER_PORT": 7400, "ZINC_FLUX_NODE_HTTP_PORT": 7401}


class Namespace:
    """The Secrets, volumes, ports and processes of one release."""

    def __init__(self, binary: Path, directory: Path) -> None:
        self.binary = binary
        self.directory = directory
        self.secrets: dict[str, dict[str, str]] = {}
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self._reservations: dict[tuple[str, int], socket.socket] = {}
        self._start_count = 0

    def get_port(self, pod: str, container_port: int) -> int:
        """Return the local port of `container_port`, which stays reserved for `pod`."""
        if (pod, container_port) not in self._reservations:
            reservation = socket.socket()
            reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            reservation.bind(("127.0.0.1", 0))
            self._reservations[pod, container_port] = reservation
        return int(self._reservations[pod, container_port].getsockname()[1])

    def localize_addresses(self, text: str) -> str:
        """Replace each pod's DNS name and port in `text`."""
        return POD_ADDRESS.sub(
            lambda match: (
                "localhost" + (f":{self.get_port(match[1], int(match[2]))}" if match[2] else "")
            ),
            text,
        )

    def apply_workload(self, workload: Manifest) -> None:
        """Start the pods of a StatefulSet or a Deployment that are not running."""
        first_index = workload["spec"].get("ordinals", {}).get("start", 0)
        for index in range(first_index, first_index + workload["spec"]["replicas"]):
            name = f"{workload['metadata']['name']}-{index}"
            if name not in self.processes:
                self._start_pod(name, index, workload)

    def delete_pod(self, name: str) -> None:
        """Send SIGTERM, and require a clean exit within the default grace period."""
        process = self.processes[name]
        process.terminate()
        exit_code = process.wait(30)
        del self.processes[name]
        assert exit_code == 0, f"pod {name} has exit code {exit_code}"

    def execute_command(self, workload: Manifest, arguments: list[str]) -> str:
        """Run the binary in the first container of `workload`, and return its output."""
        spec = workload["spec"]["template"]["spec"]
        name = workload["metadata"]["name"]
        volumes = self._create_volumes(name, workload)
        _, variables = self._build_process(name, 0, spec, spec["containers"][0], volumes)
        return subprocess.check_output([self.binary, *arguments], env=variables, text=True)

    def close(self) -> None:
        """Kill every process."""
        for process in self.processes.values():
            process.kill()
            process.wait()

    def _start_pod(self, name: str, index: int, workload: Manifest) -> None:
        spec = workload["spec"]["template"]["spec"]
        volumes = self._create_volumes(name, workload)
        with (self.directory / f"{name}.log").open("ab") as log:
            for container in spec.get("initContainers", []):
                command, variables = self._build_process(name, index, spec, container, volumes)
                for variable, port in PORT_VARIABLES.items():
                    variables[variable] = str(self.get_port(name, port))
                subprocess.run(command, env=variables, stdout=log, stderr=log, check=True)
            command, variables = self._build_process(
                name, index, spec, spec["containers"][0], volumes
            )
            for path in (Path(word) for word in command if word.endswith("node.toml")):
                data_directory = Path(tomllib.loads(path.read_text())["data_dir"])
                assert data_directory.is_relative_to(volumes["data"]), (
                    f"data_dir {data_directory} is on no claim"
                )
            self.processes[name] = subprocess.Popen(command, env=variables, stdout=log, stderr=log)

    def _create_volumes(self, pod: str, workload: Manifest) -> dict[str, Path]:
        """Only claimed volumes outlive a pod."""
        self._start_count += 1
        volumes = {}
        for claim in workload["spec"].get("volumeClaimTemplates", []):
            volumes[claim["metadata"]["name"]] = self.directory / f"claim-{pod}"
        for volume in workload["spec"]["template"]["spec"]["volumes"]:
            path = self.directory / f"start-{self._start_count}" / volume["name"]
            path.mkdir(parents=True)
            volumes[volume["name"]] = path
            for item in volume.get("secret", {}).get("items", []):
                secret = self.secrets[volume["secret"]["secretName"]]
                (path / item["path"]).write_text(secret[item["key"]])
        return volumes

    def _build_process(
        self, pod: str, index: int, spec: Manifest, container: Manifest, volumes: dict[str, Path]
    ) -> tuple[list[str], dict[str, str]]:
        fields = {
            "metadata.name": pod,
            "metadata.labels['apps.kubernetes.io/pod-index']": str(index),
            "spec.nodeName": f"machine-of-{pod}",
        }
        variables: dict[str, str] = {}
        # An init container also names paths of the main container.
        mounts = container["volumeMounts"] + spec["containers"][0]["volumeMounts"]

        def resolve_value(text: str) -> str:
            text = re.sub(r"\$\((\w+)\)", lambda match: variables[match[1]], text)
            for mount in mounts:
                if text.startswith(mount["mountPath"]):
                    return f"{volumes[mount['name']]}{text.removeprefix(mount['mountPath'])}"
            assert not text.startswith("/"), f"path {text} is on no volume"
            return self.localize_addresses(text)

        for variable in container.get("env", []):
            match variable.get("valueFrom"):
                case {"fieldRef": {"fieldPath": path}}:
                    variables[variable["name"]] = fields[path]
                case {"secretKeyRef": {"name": secret, "key": key}}:
                    variables[variable["name"]] = self.secrets[secret][key]
                case _:
                    variables[variable["name"]] = resolve_value(variable["value"])
        return [str(self.binary), *map(resolve_value, container.get("args", []))], variables
