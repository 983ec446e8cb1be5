"""Stops a loaded world of an earlier release, and compares what a new binary reads from it."""

import argparse
import math
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from .cluster import Cluster, expect_equal, generate_key, wait_until
from .players import Player

CLI_TESTS = Path(__file__).resolve().parents[2] / "crates/zinc-flux-cli/tests"
PLAYER_COUNT, COMMANDS_PER_PLAYER = 32, 60
# Six nodes hold the directory and the registry. The others hold only this region, so that it alone
# stops with them, and everything that is sent to it stays in transit.
BLOCKED_REGION, BLOCKED_NODES = 4, [6, 7, 8]
ADDED_REGION, REMOVED_REGION, HEIR = 700, 8, 5
INHERITED_ACCOUNT, ADDED_ACCOUNT = 9001, 9002
ADDITION = f"""\
{{"region": {{"id": {ADDED_REGION}, "cell_count": 2, "tick_hz": 20, "cells": {{"gold": [1, 2]}}}}}}
{{"border": {{"regions": [3, {ADDED_REGION}], "cell_pairs": [[63, 1]]}}}}
{{"account": {{"id": {ADDED_ACCOUNT}, "region": {ADDED_REGION}, "balances": {{"gems": 5}}}}}}
"""


@dataclass
class World:
    """What the earlier release has written."""

    has_trades: bool
    players: list[Player]
    tokens: dict[str, str]
    settings: dict[str, Any]
    backup_times: dict[Path, float]


def create_world(cluster: Cluster, has_topology: bool) -> dict[str, str]:
    """Uses each administrative feature that the release has. Returns the tokens by name."""
    cluster.start_nodes("--no-init", "--nodes", 9)
    cluster.stop_supervisor()
    # The logs then hold snapshots as well as records.
    for config_path in cluster.directory.glob("config/node-*/node.toml"):
        config_path.write_text("wal_max_bytes = 1048576\n" + config_path.read_text())
    cluster.start_nodes("--no-init")
    cluster.run_command("init", CLI_TESTS / "process/world.toml")
    cluster.run_command("quantity", "add", "gems")
    cluster.run_command("region", "set-rate", 3, 7)
    tokens = {
        name: cluster.run_command("token", "create", name, "--scope", "read").strip()
        for name in ("reader", "revoked")
    }
    cluster.run_command("token", "revoke", "revoked")
    for region in range(9):
        account = {"account": str(INHERITED_ACCOUNT - REMOVED_REGION + region)}
        operations = [
            {"type": "put", "key": f"buildings-{region}", "value": "AAEC"},
            {"type": "move", "from": {"cell": 1}, "to": account, "quantity": "gold", "amount": "7"},
        ]
        path = f"/v1/regions/{region}/commands"
        status, body = cluster.send_request(path, {"operations": operations}, generate_key())
        expect_equal(f"the status of {path} ({body})", status, 200)
    if has_topology:
        (addition_path := cluster.directory / "addition.jsonl").write_text(ADDITION)
        cluster.run_command("region", "add", "--import", addition_path, "--reason", "dungeon")
        cluster.run_command("region", "remove", REMOVED_REGION, "--into", HEIR)
        cluster.run_command("border", "close", 0, 1)
    for node in BLOCKED_NODES:
        cluster.run_command("node", "drain", node)
    for index, region in enumerate(list_neighbors(cluster)):
        cluster.run_command("region", "move", region, *((index + i) % 6 for i in range(3)))
    for node in BLOCKED_NODES:
        cluster.run_command("node", "activate", node)
    cluster.run_command("region", "move", BLOCKED_REGION, *BLOCKED_NODES)
    return tokens


def list_neighbors(cluster: Cluster) -> dict[int, list[int]]:
    regions = cluster.read_resource("/v1/regions")["regions"]
    return {region["id"]: sorted(region["neighbors"]) for region in regions}


def read_settings(cluster: Cluster, has_topology: bool) -> dict[str, Any]:
    """Returns everything that the players do not change."""
    quantities = cluster.read_resource("/v1/world")["quantities"]
    settings = {
        "quantities": [[q.get(key) for key in ("name", "unit", "scale")] for q in quantities],
        "neighbors": list_neighbors(cluster),
        "tick_hz": cluster.read_resource("/v1/regions")["regions"][3]["tick_hz"],
    }
    for region in list_neighbors(cluster):
        path = f"/v1/regions/{region}"
        settings[f"{path}/cells"] = cluster.read_resource(f"{path}/cells?quantities=gold")["cells"]
        for key in (f"buildings-{region}", f"buildings-{REMOVED_REGION}"):
            status, body = cluster.send_request(f"{path}/state?key={key}")
            settings[f"{path}/{key}"] = [status, body.get("value"), body.get("version")]
    if has_topology:
        topology = cluster.read_resource("/v1/topology")
        settings["topology"] = [topology[key] for key in ("regions", "next_region_id")]
        status, body = cluster.send_request(f"/v1/regions/{REMOVED_REGION}/cells")
        settings["removed region"] = [status, body["code"]]
    accounts = range(INHERITED_ACCOUNT - REMOVED_REGION, ADDED_ACCOUNT + has_topology)
    return settings | {f"account {id}": read_account(cluster, str(id)) for id in accounts}


def read_account(cluster: Cluster, account_id: str) -> dict[str, Any]:
    body = cluster.read_resource(f"/v1/accounts/{account_id}")
    offer_keys = ("offer", "from_account", "to_account", "give", "take", "expiry_unix_ms")
    return {key: body[key] for key in ("region", "balances", "state")} | {
        name: sorted(str([offer.get(key) for key in offer_keys]) for offer in body.get(name, []))
        for name in ("offers", "made_offers")
    }


def write_world(cluster: Cluster, signal_number: signal.Signals) -> World:
    """Runs the load, takes backups, and stops the nodes with `signal_number` during the load."""
    usage = subprocess.check_output([cluster.binary, "--help"], text=True)
    has_trades = "border" in usage.split()
    tokens = create_world(cluster, has_trades)
    destinations = list_neighbors(cluster)
    if has_trades:
        destinations = {region: list(destinations) for region in destinations}
    players = [Player(index, list(destinations), has_trades) for index in range(PLAYER_COUNT)]
    world = World(has_trades, players, tokens, read_settings(cluster, has_trades), {})
    stop_event = threading.Event()
    with ThreadPoolExecutor(PLAYER_COUNT) as executor, ExitStack() as stack:
        stack.callback(stop_event.set)
        futures = [
            executor.submit(player.send_commands, cluster, destinations, stop_event)
            for player in players
        ]
        for step in (1, 2):
            count = step * COMMANDS_PER_PLAYER // 2
            wait_until("the load runs", lambda: min(len(p.commands) for p in players) > count)  # noqa: B023
            backup_path = cluster.directory.with_suffix(f".{step}.backup")
            world.backup_times[backup_path] = time.monotonic()
            cluster.run_command("backup", backup_path)
        cluster.run_command("audit", "--export", cluster.directory / "0.jsonl")
        cluster.stop_nodes(BLOCKED_NODES, signal_number)
        stop_time = time.monotonic()
        wait_until("carries are in transit", lambda: count_carries(players, stop_time) >= 3)
        cluster.stop_nodes(range(6), signal_number)
    cluster.stop_supervisor()
    for future in futures:
        future.result()
    unanswered_count = sum(not player.commands[-1].response for player in players)
    print(
        f"{sum(len(p.commands) for p in players)} commands, {unanswered_count} unanswered;"
        f" {count_carries(players, stop_time)} carries in transit;"
        f" {sum(len(a.offers) for player in players for a in player.accounts)} open offers"
    )
    return world


def count_carries(players: list[Player], after_time: float) -> int:
    """Counts the acknowledged carries to the blocked region."""
    return sum(
        command.operation.get("to_region") == BLOCKED_REGION
        and command.response_time > after_time
        and (command.response or [0])[0] == 200
        for player in players
        for command in player.commands
    )


def run_for_each(players: list[Player], run_player: Callable[[Player], None]) -> None:
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(run_player, players))


def check_settings(cluster: Cluster, world: World) -> bool:
    for name, value in read_settings(cluster, world.has_trades).items():
        expect_equal(name, value, world.settings.get(name))
    return True


def check_data_directories(cluster: Cluster, world: World) -> None:
    """Compares the world with the acknowledged commands, also after a kill of the new binary."""
    export_paths = [cluster.directory / "0.jsonl"]
    for start_count in (1, 2):
        cluster.start_nodes("--no-init")
        run_for_each(world.players, lambda player: player.repeat_commands(cluster, math.inf))
        run_for_each(world.players, lambda player: player.finish_last_command(cluster))
        run_for_each(world.players, lambda player: player.check_accounts(cluster))
        wait_until("the settings match", lambda: check_settings(cluster, world))
        for name, expected_status in (("reader", 200), ("revoked", 401)):
            status, _ = cluster.send_request("/v1/world", token=world.tokens[name])
            expect_equal(f"the status for token {name}", status, expected_status)
        export_paths.append(cluster.directory / f"{start_count}.jsonl")
        cluster.run_command("audit", "--export", export_paths[-1])
        command = [sys.executable, str(CLI_TESTS / "check_export.py"), *map(str, export_paths)]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        cluster.stop_nodes(range(9), signal.SIGKILL)
        cluster.stop_supervisor()


def check_backup(path: Path, world: World, previous: Cluster, current: Cluster) -> None:
    """Compares the worlds that both binaries restore from the backup."""
    for cluster in (previous, current):
        cluster.start_nodes("--restore", path, "--nodes", 3)

    def compare_account(account_id: str) -> bool:
        actual, expected = (read_account(cluster, account_id) for cluster in (current, previous))
        expect_equal(f"account {account_id} of {path.name}", actual, expected)
        return True

    # The second pass sees the deliveries that both worlds had in transit during the first.
    for account in [account for player in world.players for account in player.accounts] * 2:
        wait_until("the account matches", lambda: compare_account(account.id))  # noqa: B023
    wait_until("the settings match", lambda: check_settings(current, world))
    run_for_each(world.players, lambda p: p.repeat_commands(current, world.backup_times[path]))
    current.run_command("audit")


def check_release(
    directory: Path, previous_binary: Path, binary: Path, signal_number: signal.Signals
) -> None:
    with ExitStack() as stack:

        def create_cluster(name: str, cluster_binary: Path) -> Cluster:
            cluster = Cluster(directory / name, cluster_binary)
            stack.callback(cluster.stop_supervisor)
            return cluster

        world = write_world(create_cluster("world", previous_binary), signal_number)
        check_data_directories(create_cluster("world", binary), world)
        for index, path in enumerate(world.backup_times):
            previous = create_cluster(f"previous-{index}", previous_binary)
            check_backup(path, world, previous, create_cluster(f"current-{index}", binary))


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m tools.previous_data", description=__doc__)
    parser.add_argument("binary", type=Path, help="the new zinc-flux command")
    parser.add_argument("previous_binaries", type=Path, nargs="+", help="those of 0.1.0 to 0.3.0")
    arguments = parser.parse_args()
    for previous_binary in arguments.previous_binaries:
        for signal_number in (signal.SIGTERM, signal.SIGKILL):
            with tempfile.TemporaryDirectory() as directory:
                print(f"{previous_binary}, {signal_number.name}: ", end="", flush=True)
                binaries = previous_binary.resolve(), arguments.binary.resolve()
                check_release(Path(directory), *binaries, signal_number)
    print("PASSED")


main()
