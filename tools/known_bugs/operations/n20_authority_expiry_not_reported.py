#!/usr/bin/env python3
"""SEC4, OPS13: no warning for an expiring authority if the node's certificate expires earlier.

The authority has 5 of 365 days left, and node 0 has a new certificate for 3 days. With --control, that
certificate is valid for 30 days. It needs `openssl` and `faketime`, which backdates the authority.
"""

import subprocess
import time

from cluster_harness import Cluster, build_world, run_check


def check_warning(is_control):
    with Cluster(3) as cluster:
        def run_program(command):
            subprocess.run(command.split(), cwd=cluster.get_config_path(0).parent, check=True, capture_output=True)

        key_options = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"
        run_program(f"faketime -f -360d openssl req -x509 {key_options} -keyout ../ca.key -out ../ca.pem -subj /CN=ca -days 365")
        for node in range(3):
            directory = cluster.get_config_path(node).parent
            (directory / "ca.pem").write_bytes((directory.parent / "ca.pem").read_bytes())
            run_program(f"openssl req -x509 {key_options} -CA ../ca.pem -CAkey ../ca.key -subj /CN=node-{node}"
                        f" -keyout ../node-{node}/private-key.pem -out ../node-{node}/certificate.pem"
                        f" -days {30 if is_control else 3} -addext basicConstraints=critical,CA:FALSE"
                        f" -addext subjectAltName=DNS:node-{node}.zinc-flux.internal,IP:{cluster.get_host(node)}"
                        " -addext extendedKeyUsage=serverAuth,clientAuth")
            cluster.start_node(node)
        (cluster.directory / "world.toml").write_text(build_world(2))
        cluster.require_cli("init", cluster.directory / "world.toml")
        time.sleep(6)
        problems = [problem["message"] for problem in cluster.get_status()["problems"]]
        has_metric = "zinc_flux_certificate_expiring 1" in cluster.send_request(0, "GET", "/metrics")[1]
        has_warning = any("expire" in problem for problem in problems)
        return not (has_metric and has_warning), f"certificate_expiring is {int(has_metric)}; problems {problems}"


run_check(check_warning)
