"""Tests against real nodes. The variable ZINC_FLUX is the path of the binary."""

import asyncio
import json
import multiprocessing
import os
import re
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import httpx
import pytest
from throttling_proxy import start_throttling_proxy

import zinc_flux as zf

TIMEOUT_S = 120
WORLD = """
name = "test"
grid = { topology = "grid", column_count = 2, row_count = 2, region_width = 4, region_height = 4 }
ticks = { default_hz = 1 }
quantities = [{ name = "ore", initial_cell_value = 1000 }]
"""


def wait_until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_S
    while not condition():
        assert time.monotonic() < deadline, f"the condition is false after {TIMEOUT_S} s"
        time.sleep(0.02)


@pytest.fixture
def up_options() -> list[str]:
    return []


@pytest.fixture
def cluster_path(tmp_path: Path, up_options: list[str]) -> Iterator[Path]:
    (tmp_path / "world.toml").write_text(WORLD)
    command = [os.environ.get("ZINC_FLUX", "zinc-flux"), "up", "world.toml", "--nodes", "3"]
    path = tmp_path / "zinc-flux-data" / "cluster.json"
    with subprocess.Popen(command + up_options, cwd=tmp_path) as process:
        try:
            wait_until(lambda: path.exists() or process.poll() is not None)
            yield path
        finally:
            process.terminate()


@pytest.fixture
def client(cluster_path: Path) -> Iterator[zf.Client]:
    with zf.Client.from_cluster_file(cluster_path, retry_timeout_s=TIMEOUT_S) as client:
        yield client


def find_leader_pid(client: zf.Client, cluster_path: Path) -> int:
    leader = None

    def has_leader() -> bool:
        """The list may lag, and names no leader during an election."""
        nonlocal leader
        leader = client.list_regions()[0].leader
        return leader is not None

    wait_until(has_leader)
    return int(json.loads(cluster_path.read_bytes())["nodes"][leader]["pid"])


def test_every_operation_round_trips_exactly(client: zf.Client) -> None:
    amount = 2**63 + 1
    operations: list[zf.Operation] = [
        zf.Source(zf.Account(42), "ore", amount, "quest_reward"),
        zf.Move(zf.Cell(1), zf.Account(42), "ore", 5),
        zf.Sink(zf.Account(42), "ore", 3, "crafting"),
        zf.RequireAccount(42),
        zf.Put("sword", b"\xff\x00", account=42, expected_version=0),
        zf.Put("weather/é?", b"rain"),
        zf.Delete("shield", account=42),
        zf.Get("sword", account=42),
        zf.Carry(42, to_region=1),
    ]
    assert client.execute_command(0, operations).outputs[-1].value == b"\xff\x00"
    assert [entry.operations for entry in client.iterate_feed(0)] == [operations]
    assert client.read_cells(0, "ore", cell_count=2).cells == {"ore": [1000, 995]}
    assert client.read_state(0, "weather/é?").value == b"rain"
    wait_until(lambda: client.locate_account(42).region == 1)
    assert client.get_account(1, 42).balances == {"ore": amount + 2}

    with pytest.raises(zf.RefusedError, match="in region 1") as refusal:
        client.execute_command(0, [zf.RequireAccount(42)])
    assert refusal.value.problem.to_region == 1
    audit = client.run_audit()
    assert (audit.verdict, audit.quantities["ore"].sources) == ("balanced", amount)
    assert audit in client.list_audits()


def test_streamed_reads_equal_plain_ones(client: zf.Client) -> None:
    mines = [zf.Move(zf.Cell(1), zf.Account(account), "ore", 5) for account in (1, 2)]
    put, offer = zf.Put("épée", b"\xff\x00", account=1), zf.Offer(1, 9, 2, {"ore": 2})
    client.execute_command(0, [*mines, put, zf.Put("empty", b""), offer])
    wait_until(lambda: bool(client.locate_account(2).offers))
    accounts = client.get_accounts([(0, 1), (0, 2)] * 1500)
    assert accounts == [client.locate_account(1), client.locate_account(2)] * 1500

    errors = client.get_accounts([(0, 3), (1, 1), (0, -1)])
    entries = client.read_states([(0, 1, "épée"), (0, None, "empty"), (0, 2, "épée"), (1, 1, "")])
    assert [each.value for each in entries if isinstance(each, zf.StateEntry)] == [put.value, b""]
    codes = [each.problem.code for each in [*errors, *entries] if isinstance(each, zf.ApiError)]
    assert codes == [
        "account_not_found",
        "account_moved",
        "bad_request",
        "not_found",
        "account_moved",
    ]
    assert client.read_state(0, "épée", account=1) == entries[0]


@pytest.mark.parametrize("up_options", [["--hosts", "2"]])
def test_lists_the_remote_hosts_that_run_the_regions(client: zf.Client) -> None:
    wait_until(lambda: [host.region_count for host in client.list_hosts()] == [2, 2])
    host_ids = {host.id for host in client.list_hosts()}
    assert {region.host for region in client.list_regions()} == host_ids


def test_lists_the_accounts_of_a_region_in_pages(client: zf.Client) -> None:
    sources = [zf.Source(zf.Account(account), "ore", account, "test") for account in range(1, 2501)]
    results = client.execute_commands([zf.Command(0, [source]) for source in sources])
    assert set(map(type, results)) == {zf.CommandResult}
    page = client.list_accounts(0, after=1, limit=2)
    assert ([each.account for each in page.accounts], page.next_after) == ([2, 3], 3)
    balances = [(each.account, each.balances["ore"]) for each in client.iterate_accounts(0)]
    assert balances == [(account, account) for account in range(1, 2501)]


def test_distant_accounts_trade_transfer_and_close(client: zf.Client) -> None:
    client.execute_command(0, [zf.Move(zf.Cell(1), zf.Account(2), "ore", 5), zf.Carry(2, 3)])
    offer = zf.Offer(1, 9, to_account=2, give_entries=[zf.Entry("sword")], take={"ore": 3})
    client.execute_command(0, [zf.Put("sword", b"\xff", account=1), offer])
    wait_until(lambda: bool(client.locate_account(2).offers))
    (received,) = client.locate_account(2).offers
    assert (received.take, received.give_entries["sword"].value) == ({"ore": 3}, b"\xff")
    assert [made.to_account for made in client.locate_account(1).made_offers] == [2]

    with pytest.raises(zf.RefusedError, match="has other terms"):
        client.execute_command(3, [zf.AcceptOffer(2, 1, offer=9, give={}, take={"ore": 3})])
    operations: list[zf.Operation] = [
        received.build_acceptance(2),
        zf.Transfer(2, 1, {"ore": 2}, [zf.Entry("sword")]),
        zf.CloseAccount(2),
    ]
    client.execute_command(3, operations, memo="sword for ore")
    wait_until(lambda: client.locate_account(1).balances == {"ore": 5})
    last_entry = list(client.iterate_feed(3))[-1]
    assert (last_entry.operations, last_entry.memo) == (operations, "sword for ore")
    notice = zf.Notice("transfer_arrived", 1, {"ore": 2}, ["sword"], counterparty=2)
    assert [notice] in [entry.operations for entry in client.iterate_feed(0)]
    with pytest.raises(zf.RefusedError, match="is not open"):
        client.execute_command(0, [zf.CancelOffer(1, 9)])


def test_duplicates_take_effect_once_across_a_leader_kill(
    client: zf.Client, cluster_path: Path
) -> None:
    leader_pid = find_leader_pid(client, cluster_path)
    keys = [zf.generate_command_key() for _ in range(100)]

    def mine_ore(index: int) -> zf.CommandResult:
        if index == 50:
            os.kill(leader_pid, signal.SIGKILL)
        mine = zf.Move(zf.Cell(1), zf.Account(42), "ore", 1)
        return client.execute_command(0, [mine], key=keys[index % 100])

    with ThreadPoolExecutor(8) as executor:
        results = list(executor.map(mine_ore, range(200)))
    assert results[:100] == results[100:]
    assert client.get_account(0, 42).balances == {"ore": 100}
    assert sorted(entry.key for entry in client.iterate_feed(0)) == sorted(keys)


def test_a_batch_reports_each_command_and_takes_effect_once(client: zf.Client) -> None:
    mine = zf.Move(zf.Cell(1), zf.Account(42), "ore", 1)
    commands = [zf.Command(0, [zf.RequireAccount(7)]), zf.Command(99, [mine])]
    commands += [
        zf.Command(region, [zf.Move(zf.Cell(1), zf.Account(region), "ore", 1)])
        for region in [0, 1, 2, 3] * 250
    ]
    results = client.execute_commands(commands)
    assert list(map(type, results[2:])) == [zf.CommandResult] * 1000
    assert type(results[0]) is zf.RefusedError
    # If a slow answer made the client repeat the command, a 404 covers only one attempt.
    error = results[1].__cause__ if type(results[1]) is zf.OutcomeUnknownError else results[1]
    assert type(error) is zf.ApiError
    assert error.problem.code == "unknown_region"
    assert client.execute_commands(commands)[2:] == results[2:]
    assert client.get_account(3, 3).balances == {"ore": 250}


def test_pipelined_commands_take_effect_once_while_the_leader_is_paused(
    client: zf.Client, cluster_path: Path
) -> None:
    mine = [zf.Move(zf.Cell(1), zf.Account(42), "ore", 1)]
    client.execute_command(0, mine)
    leader_pid = find_leader_pid(client, cluster_path)

    async def mine_concurrently() -> None:
        await asyncio.gather(*(client.execute_command_async(0, mine) for _ in range(400)))

    futures = [client.submit_command(0, mine) for _ in range(400)]
    os.kill(leader_pid, signal.SIGSTOP)
    try:
        asyncio.run(mine_concurrently())
        assert not any(future.exception() for future in futures)
    finally:
        os.kill(leader_pid, signal.SIGCONT)
    assert client.get_account(0, 42).balances == {"ore": 801}


def test_a_forked_process_can_use_the_client(client: zf.Client) -> None:
    mine = [zf.Move(zf.Cell(1), zf.Account(42), "ore", 1)]
    client.execute_command(0, mine)
    child = multiprocessing.get_context("fork").Process(
        target=client.execute_command, args=(0, mine), daemon=True
    )
    child.start()
    child.join(TIMEOUT_S)
    client.execute_command(0, mine)
    assert client.get_account(0, 42).balances == {"ore": 3}


def test_responses_match_the_openapi_document(client: zf.Client, cluster_path: Path) -> None:
    reward = zf.Source(zf.Account(42), "ore", 2**63, "quest_reward")
    client.execute_command(0, [reward, zf.Put("sword", b"iron", account=42)])
    client.run_audit()
    cluster = json.loads(cluster_path.read_bytes())
    document_url = f"{cluster['nodes'][0]['http_url']}/openapi.json"
    paths = httpx.get(document_url, trust_env=False).json()["paths"]
    for path in ["/v1/accounts/{account}", "/v1/regions/{region}/accounts/{account}"]:
        schemas = {each["name"]: each["schema"] for each in paths[path]["get"]["parameters"]}
        assert schemas["account"] == {"$ref": "#/components/schemas/AccountKey"}
    checks = "status_code_conformance,content_type_conformance,response_schema_conformance"
    options = {
        "--header": f"Authorization: Bearer {cluster['token']}",
        "--exclude-path-regex": "/(changes|stream|subscriptions)$",  # These never end.
        "--checks": checks,
        "--phases": "examples,fuzzing",
        "--max-examples": "4",
        "--mode": "positive",
        "--seed": "1",
        "--request-timeout": str(TIMEOUT_S),
        "--suppress-health-check": "all",
    }
    arguments = [f"{name}={value}" for name, value in options.items()]
    subprocess.run(
        ["schemathesis", "run", document_url, *arguments], cwd=cluster_path.parent, check=True
    )


def test_the_manual_example_runs(cluster_path: Path) -> None:
    manual = (Path(__file__).parents[3] / "docs" / "clients.md").read_text(encoding="utf-8")
    [example] = re.findall(r"```python\n(.*?)```", manual, re.DOTALL)
    output = subprocess.check_output(
        [sys.executable, "-c", example], cwd=cluster_path.parents[1], text=True
    )
    assert output.splitlines() == ["{'ore': 2}", "1 bootstrap", "2 bootstrap", "balanced"]


def test_adds_closes_and_removes_a_region(client: zf.Client) -> None:
    region = client.get_topology().next_region_id + 100
    account = zf.NewAccount(2**60, {"ore": 2**55 + 1}, {"name": b"\xff"})
    dungeon = zf.NewRegion(region, 2, 1, {"ore": [5, 6]}, [account], {"door": b"open"})
    assert client.add_regions(
        [dungeon], [zf.NewBorder((0, region), [(3, 1)])], reason="dungeon"
    ).is_complete
    assert client.read_state(region, "door").value == b"open"
    client.execute_command(region, [zf.Move(zf.Cell(1), zf.Account(account.id), "ore", 6)])

    client.close_border(0, region)
    assert client.get_topology().regions[-1].closed_neighbors == [0]
    with pytest.raises(zf.RefusedError) as refusal:
        client.execute_command(region, [zf.Carry(account.id, 0)])
    assert refusal.value.problem.code == "border_closed"
    client.open_border(0, region)
    assert client.get_topology().regions[-1].closed_neighbors == []
    client.remove_border(0, region)
    assert client.get_topology().regions[-1].neighbors == []

    with pytest.raises(zf.ApiError, match="no destination"):
        client.remove_region(region, heir=1)
    with pytest.raises(zf.ApiError, match="the cell map has 7 entries"):
        client.remove_region(region, heir=1, destination=range(7))
    assert client.remove_region(region, heir=1, destination=0).is_complete
    assert client.get_account(1, account.id).balances == {"ore": 2**55 + 7}
    with pytest.raises(zf.ApiError, match="never reused"):
        client.add_regions([zf.NewRegion(region, 1, 1)], reason="dungeon")
    assert client.run_audit().verdict == "balanced"


def test_a_slow_command_and_a_slow_reply_outlast_the_ping_timeout(cluster_path: Path) -> None:
    file, value = json.loads(cluster_path.read_bytes()), bytes(64 << 10)
    with (
        start_throttling_proxy(file["nodes"][0]["http_url"]) as url,
        zf.Client(url, file["token"], routes_to_leaders=False) as client,
    ):
        client.execute_command(0, [zf.Put("map", value)])
        assert client.read_state(0, "map").value == value
