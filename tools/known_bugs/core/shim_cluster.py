"""Starts nodes with `fault_shim.c`, which delays their writes or offsets their clocks. Needs gcc."""

import os
import struct
import subprocess
from pathlib import Path

CLOCK_OFFSET_MS, WRITE_DELAY_US = 0, 1


def set_fault(cluster, node_id, index, value):
    with open(cluster.directory / f"fault-{node_id}", "r+b") as file:
        file.seek(8 * index)
        file.write(struct.pack("q", value))


def install_shim(cluster):
    library, start_node = cluster.directory / "shim.so", cluster.start_node
    source = Path(__file__).with_name("fault_shim.c")
    subprocess.run(["gcc", "-O2", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
    for node_id in cluster.node_ids:
        (cluster.directory / f"fault-{node_id}").write_bytes(bytes(24))

    def start_node_with_shim(node_id):
        os.environ.update(LD_PRELOAD=str(library), FAULT_FILE=str(cluster.directory / f"fault-{node_id}"))
        start_node(node_id)
        del os.environ["LD_PRELOAD"]

    cluster.start_node = start_node_with_shim
