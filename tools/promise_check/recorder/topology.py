"""A client that adds and removes regions and borders, while traders move through them."""

import time
from functools import partial

from ..history import JsonObject
from .accounts import AccountClient, run_concurrently
from .session import Response, generate_key, retry_request, wait_until

CELL_AMOUNT = 5
INITIAL_BALANCE = 1000
OCCUPIED_HZ = 90


class TopologyClient(AccountClient):
    """Is the only client that changes the topology, or puts gold into cells."""

    def run_step(self) -> None:
        """Adds a region with an account, changes its borders, and removes it into an heir."""
        workload = self._workload
        region, account = (
            self._get_json("/v1/topology")["next_region_id"],
            workload.allocate_account(),
        )
        neighbor, other_neighbor = self._rng.sample(list(workload.neighbors), 2)
        self._add_region(region, account, [neighbor, other_neighbor])
        self._regions[account] = region
        workload.added_regions[:] = [region]
        for change, is_open in (("close_border", False), ("open_border", True)):
            self._change_topology({change: [region, neighbor]})
            status, body = self._carry_account(account, neighbor)
            self._session.history.append_event(
                "crossing", is_open=is_open, status=status, body=body
            )
        run_concurrently(
            partial(self._carry_account, account, region),
            partial(self._change_topology, {"remove_border": [region, neighbor]}),
        )
        self._carry_account(account, region)
        time.sleep(self._rng.uniform(0, 1))
        if self._session.has_format_4:
            self._record_rate(region)
        self._remove_region(region, account, self._choose_region())

    def _add_region(self, region: int, account: str, neighbors: list[int]) -> None:
        gold = self._workload.gold
        definition: JsonObject = {
            "id": region,
            "cell_count": 2,
            "tick_hz": self._rng.choice((0.1, 1, 60)),
            "cells": {gold: ["0", str(CELL_AMOUNT)]},
            "accounts": [{"id": account, "balances": {gold: str(INITIAL_BALANCE)}}],
        }
        if self._session.has_format_4:
            definition["wake"] = {"occupied_hz": OCCUPIED_HZ}
        borders = [{"regions": [peer, region], "cell_pairs": [[9, 0]]} for peer in neighbors]
        self._change_topology(
            {"add": {"reason": "promise_check", "regions": [definition], "borders": borders}}
        )

    def _record_rate(self, region: int) -> None:
        """Records the status of the occupied `region`, once it shows a tick after the carry."""
        tick = self._get_json(f"/v1/regions/{region}/cells")["tick"]
        statuses: list[JsonObject] = []

        def has_later_status() -> bool:
            regions = self._get_json("/v1/regions")["regions"]
            statuses[:] = [status for status in regions if status["id"] == region]
            return any(status["tick"] > tick for status in statuses)

        wait_until(has_later_status, f"a tick of the occupied region {region}")
        self._session.history.append_event("wake", expected_hz=OCCUPIED_HZ, body=statuses[0])

    def _remove_region(self, region: int, account: str, heir: int) -> None:
        """Credits `account` one unit at a time until the removal stops that, and repeats each."""
        session, workload = self._session, self._workload
        source = workload.build_operation("source", 1, credit={"account": account})
        operations = [source | {"quantity": workload.gold}]
        commands: list[JsonObject] = []

        def is_credit_rejected() -> bool:
            commands.append(
                {
                    "region": region,
                    "key": generate_key(),
                    "operations": operations,
                    "is_modeled": False,
                }
            )
            return retry_request(partial(session.send_command, commands[-1])).status not in (
                200,
                409,
            )

        removal: JsonObject = {"region": region, "heir": heir}
        # Earlier releases take no destination, and keep the cell's index.
        cell = 1
        if session.has_format_4:
            path = f"/v1/topology/changes?key={generate_key()}"
            status, body = retry_request(
                partial(session.send_request, path, {"remove_region": removal})
            )
            session.history.append_event("removal_without_destination", status=status, body=body)
            cell = self._rng.randrange(2, 10)
            removal["destination"] = self._rng.choice([{"cell": cell}, {"cell_map": [0, cell]}])

        is_credit_rejected()
        run_concurrently(
            partial(wait_until, is_credit_rejected, f"region {region} to reject commands", 0),
            partial(self._change_topology, {"remove_region": removal}),
        )
        for command in commands[-5:]:
            retry_request(partial(session.send_command, command))
        amounts = {"initial_balance": INITIAL_BALANCE, "cell_amount": CELL_AMOUNT, "cell": cell}
        self._look_up_account("inheritance", account, region=region, heir=heir, **amounts)

    def _get_json(self, path: str) -> JsonObject:
        return require_success(retry_request(partial(self._session.send_request, path)), path)

    def _change_topology(self, change: JsonObject, is_repeated: bool = False) -> None:
        send = partial(
            self._session.send_request, f"/v1/topology/changes?key={generate_key()}", change
        )
        response = retry_request(send)

        def is_complete() -> bool:
            nonlocal response
            if response.status == 200:
                path = f"/v1/topology/changes/{response.body['version']}"
                response = retry_request(partial(self._session.send_request, path))
            if response.status == 409 and "a salvage has interrupted" in response.body["detail"]:
                self._change_topology(change, is_repeated=True)
                return True
            # A salvage removes a border whose removal has reached one end.
            if is_repeated and response.status == 404 and "remove_border" in change:
                return True
            return bool(require_success(response, change)["is_complete"])

        wait_until(is_complete, f"the change {change}")


def require_success(response: Response, request: object) -> JsonObject:
    """Returns the body of `response`, and raises `ValueError` unless its status is 200."""
    if response.status != 200:
        raise ValueError(f"{request} got {response}")
    return dict(response.body)
