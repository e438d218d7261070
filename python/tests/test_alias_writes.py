"""A write through an alias applies once, to one collection, on real processes."""

import itertools
import json
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import Any

import numpy as np
import pytest
import urllib3
from test_collections import client as client

from coppice import Client, CoppiceError
from coppice._transport import Failure, Response, Transport
from local_cluster import LocalCluster

TOKEN_HEADER = "Coppice-Write-Token"
UNKNOWN_TOKEN = "0" * 48
POINT_COUNT = 8000


@pytest.fixture
def targets(client: Client) -> tuple[Client, Client]:
    """Two collections, of which the first has the alias `live`."""
    blue, green = (client.create_collection(name, 1, shard_count=2) for name in ("blue", "green"))
    client.set_alias("live", "blue")
    return blue, green


def send_upsert(url: str, token: str, name: str = "live", **identity: object) -> urllib3.BaseHTTPResponse:
    body = {"points": [{"id": point_id, "vector": [1]} for point_id in range(10)], **identity}
    path = f"/v1/collections/{name}/points/upsert"
    return urllib3.request("POST", url + path, json=body, headers={TOKEN_HEADER: token})


def upsert_with_renewals(url: str, token: str, first_token: str = "", **identity: Any) -> tuple[str, dict[str, Any]]:
    """Returns the token of the attempt that succeeds, and the body of its response."""
    for _ in range(5):
        response = send_upsert(url, f"{token}, {first_token}" if first_token else token, **identity)
        if response.status != 409:
            break
        token = response.headers[TOKEN_HEADER]
    assert response.status == 200, response.data
    return token, response.json()


def test_delayed_copy_is_stale_after_a_switch(
    cluster: LocalCluster, client: Client, targets: tuple[Client, Client]
) -> None:
    blue, green = targets
    # The node's later tokens cover this write, so only the name can make them stale.
    Client(cluster.get_url(), discover=False).get_collection("green").upsert(range(10), np.full((10, 1), 2))
    token, result = upsert_with_renewals(cluster.get_url(), UNKNOWN_TOKEN)
    client.set_alias("live", "green")

    assert [send_upsert(cluster.get_url(index), token).status for index in range(3)] == [409] * 3
    assert (result["collection"], blue.count_points()) == ("blue", 10)
    assert green.search([2], max_distance=0).ids.tolist() == list(range(10))


@pytest.mark.parametrize("has_first_attempt_arrived", [True, False])
def test_retry_stays_in_the_collection_of_its_first_attempt(
    cluster: LocalCluster, client: Client, targets: tuple[Client, Client], has_first_attempt_arrived: bool
) -> None:
    identity: dict[str, Any] = {"client_id": f"dated-{has_first_attempt_arrived}", "sequence": 1}
    if has_first_attempt_arrived:
        first_token, _ = upsert_with_renewals(cluster.get_url(), UNKNOWN_TOKEN, **identity)
    else:
        first_token = send_upsert(cluster.get_url(), UNKNOWN_TOKEN).headers[TOKEN_HEADER]
    client.set_alias("live", "green")

    for index in range(3):
        _, result = upsert_with_renewals(cluster.get_url(index), UNKNOWN_TOKEN, first_token, **identity)
        assert result["collection"] == ("blue" if has_first_attempt_arrived else "green")
    assert [target.count_points() for target in targets] == ([10, 0] if has_first_attempt_arrived else [0, 10])


@pytest.mark.parametrize("dimension", [1, 2])
def test_undated_retry_stays_in_the_collection_of_its_first_attempt(
    cluster: LocalCluster, client: Client, targets: tuple[Client, Client], dimension: int
) -> None:
    identity: dict[str, Any] = {"client_id": f"undated-{dimension}", "sequence": 1}
    upsert_with_renewals(cluster.get_url(), UNKNOWN_TOKEN, **identity)
    targets[0].delete(0)
    new_target = client.create_collection("new", dimension, shard_count=2)
    client.set_alias("live", "new")

    for index in range(3):
        _, result = upsert_with_renewals(cluster.get_url(index), UNKNOWN_TOKEN, **identity)
        assert result["collection"] == "blue"
    assert [targets[0].count_points(), new_target.count_points()] == [9, 0]
    if dimension == 1:
        identity["sequence"] = 2
        _, result = upsert_with_renewals(cluster.get_url(), UNKNOWN_TOKEN, **identity)
        assert result["collection"] == "new"


@pytest.mark.parametrize("client_id", ["replaced", "dated-replaced"])
def test_retry_does_not_enter_a_collection_that_has_taken_the_name_of_the_alias(
    cluster: LocalCluster, client: Client, targets: tuple[Client, Client], client_id: str
) -> None:
    identity: dict[str, Any] = {"client_id": client_id, "sequence": 1}
    first_token, _ = upsert_with_renewals(cluster.get_url(), UNKNOWN_TOKEN, **identity)
    client.delete_alias("live")
    live = client.create_collection("live", 1, shard_count=2)

    for index in range(3):
        upsert_with_renewals(cluster.get_url(index), UNKNOWN_TOKEN, first_token, **identity)
    assert [targets[0].count_points(), live.count_points()] == [10, 0]
    upsert_with_renewals(cluster.get_url(), UNKNOWN_TOKEN, client_id=client_id, sequence=2)
    assert live.count_points() == 10


@pytest.mark.parametrize("last_target", ["green", "red"])
def test_retry_through_a_gateway_that_has_missed_two_switches(
    cluster: LocalCluster, client: Client, last_target: str
) -> None:
    # All catalog changes bypass the gateway of node 1, which caches `red` as the target.
    admin = Client(cluster.get_url(), discover=False)
    red, blue, green = (admin.create_collection(name, 1, shard_count=2) for name in ("red", "blue", "green"))
    alias = f"missed-{last_target}"
    admin.set_alias(alias, "red")
    upsert_with_renewals(cluster.get_url(1), UNKNOWN_TOKEN, name=alias)
    red.delete(range(10))
    admin.set_alias(alias, "blue")
    request: dict[str, Any] = {"name": alias, "client_id": f"dated-{alias}", "sequence": 1}
    first_token, _ = upsert_with_renewals(cluster.get_url(), UNKNOWN_TOKEN, **request)
    admin.set_alias(alias, last_target)
    # It returns once the ID shards of `last_target` have committed a record with the last binding.
    admin.get_collection(last_target).declare_field("drive", "integer")
    admin.get_collection(alias).count_points()
    token = send_upsert(cluster.get_url(), UNKNOWN_TOKEN, name=alias).headers[TOKEN_HEADER]

    # A gateway that has learned only the first switch answers 503 if `red` refuses the retry with the second.
    response = send_upsert(cluster.get_url(1), f"{token}, {first_token}", **request)
    assert response.status in (200, 409, 503), response.data
    _, result = upsert_with_renewals(cluster.get_url(1), token, first_token, **request)

    assert result["collection"] == "blue"
    assert [target.count_points() for target in (red, blue, green)] == [0, 10, 0]


def test_retry_is_checked_against_the_collection_of_its_first_attempt(
    cluster: LocalCluster, client: Client, targets: tuple[Client, Client]
) -> None:
    first_token, _ = upsert_with_renewals(cluster.get_url(), UNKNOWN_TOKEN, client_id="dated-wide", sequence=1)
    client.create_collection("wide", 2, shard_count=1)
    client.set_alias("live", "wide")
    Client(cluster.get_url(), discover=False).get_collection("live").count_points()
    assert send_upsert(cluster.get_url(), UNKNOWN_TOKEN).status == 400

    _, result = upsert_with_renewals(cluster.get_url(), UNKNOWN_TOKEN, first_token, client_id="dated-wide", sequence=1)
    assert result["collection"] == "blue"
    response = send_upsert(cluster.get_url(), f"{first_token}, {first_token}", client_id="dated-wide", sequence=2)
    assert response.status == 400


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the rows are checked against the current target")
@pytest.mark.usefixtures("targets")
def test_retry_without_a_token_succeeds_after_a_switch_to_another_dimension(
    client: Client, cluster: LocalCluster
) -> None:
    url = cluster.get_url() + "/v1/collections/live/points/upsert"
    body = {"points": [{"id": 1, "vector": [1]}], "client_id": "tokenless", "sequence": 1}
    first_status = urllib3.request("POST", url, json=body).status
    client.create_collection("wide", 2, shard_count=1)
    client.set_alias("live", "wide")
    # The gateway learns of the switch.
    urllib3.request("POST", url.removesuffix("upsert") + "get", json={"ids": [1]})

    retry_status = urllib3.request("POST", url, json=body).status

    if first_status != 200 or retry_status not in (200, 400):
        pytest.fail(f"first_status={first_status}, retry_status={retry_status}")
    assert retry_status == 200


@pytest.mark.parametrize(("client_id", "is_retry"), [("dual", False), ("dual", True), ("dated-dual", True)])
def test_write_through_an_alias_is_no_retry_of_a_write_to_its_former_target(
    cluster: LocalCluster, client: Client, targets: tuple[Client, Client], client_id: str, is_retry: bool
) -> None:
    client.set_alias("live", "green")
    token, _ = upsert_with_renewals(cluster.get_url(), UNKNOWN_TOKEN)
    targets[1].delete(range(10))
    identity: dict[str, Any] = {"client_id": client_id, "sequence": 1}
    upsert_with_renewals(cluster.get_url(), UNKNOWN_TOKEN, name="blue", **identity)

    upsert_with_renewals(cluster.get_url(), token, token if is_retry else "", **identity)

    assert [target.count_points() for target in targets] == [10, 10]


@pytest.mark.parametrize("is_old_target_deleted", [False, True])
def test_batches_of_one_call_reach_one_collection(
    client: Client, targets: tuple[Client, Client], monkeypatch: pytest.MonkeyPatch, is_old_target_deleted: bool
) -> None:
    send_to_node = Transport.send_to_node
    first_results: list[object] = []

    def switch_after_first_batch(
        transport: Transport, url: str, method: str, path: str, *arguments: Any
    ) -> Response | Failure:
        reply = send_to_node(transport, url, method, path, *arguments)
        if path.endswith("/upsert") and isinstance(reply, Response) and not first_results:
            first_results.append(json.loads(reply.body))
            client.set_alias("live", "green")
            if is_old_target_deleted:
                client.delete_collection("blue")
        return reply

    monkeypatch.setattr(Transport, "send_to_node", switch_after_first_batch)
    monkeypatch.setattr("coppice._client._MAX_POINTS_PER_BATCH", 500)
    client.get_collection("live").upsert(range(POINT_COUNT), np.zeros((POINT_COUNT, 1)))

    blue, green = targets
    assert green.count_points() == (POINT_COUNT if is_old_target_deleted else 0)
    assert is_old_target_deleted or blue.count_points() == POINT_COUNT


def test_each_call_reaches_one_collection_while_the_alias_keeps_switching(
    client: Client, targets: tuple[Client, Client], monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("coppice._client._MAX_POINTS_PER_BATCH", 5)
    alias = client.get_collection("live")
    row_count = 40
    first_ids = itertools.count(0, row_count)
    stop_event = threading.Event()

    def send_calls() -> None:
        while not stop_event.is_set():
            alias.upsert(next(first_ids) + np.arange(row_count), np.zeros((row_count, 1)))

    with ThreadPoolExecutor() as executor:
        writers = [executor.submit(send_calls) for _ in range(4)]
        try:
            for name in ["green", "blue"] * 10:
                client.set_alias("live", name)
                alias.upsert(next(first_ids) + np.arange(row_count), np.zeros((row_count, 1)))
        finally:
            stop_event.set()
    for writer in writers:
        writer.result()

    ids = np.arange(next(first_ids))
    blue_counts, green_counts = (
        np.isin(ids, target.get_points(ids).ids).reshape(-1, row_count).sum(axis=1).tolist() for target in targets
    )
    assert set(zip(blue_counts, green_counts, strict=True)) == {(row_count, 0), (0, row_count)}


def replace_blue(client: Client) -> Client:
    """Switches the alias to `green`, and returns a new collection with the name of its former target."""
    client.set_alias("live", "green")
    client.delete_collection("blue")
    return client.create_collection("blue", 1, shard_count=1)


@pytest.mark.parametrize("operation", ["upsert", "delete"])
def test_call_does_not_enter_a_new_collection_with_the_name_of_its_target(
    client: Client, targets: tuple[Client, Client], monkeypatch: pytest.MonkeyPatch, operation: str
) -> None:
    send_to_node = Transport.send_to_node
    new_collections: list[Client] = []
    for target in targets:
        target.upsert([0], [[0]])

    def replace_after_first_response(
        transport: Transport, url: str, method: str, path: str, *arguments: Any
    ) -> Response | Failure:
        reply = send_to_node(transport, url, method, path, *arguments)
        if not path.endswith(f"/live/points/{operation}") or isinstance(reply, Failure) or new_collections:
            return reply
        new_collections.append(replace_blue(client))
        new_collections[0].upsert([0], [[0]])
        if operation == "upsert":
            return reply
        # As a delete by filter that fails after its first page.
        error = CoppiceError("scripted", "UNAVAILABLE")
        return Failure(error, is_transient=True, is_unanswered=False, fields=json.loads(reply.body))

    monkeypatch.setattr(Transport, "send_to_node", replace_after_first_response)
    monkeypatch.setattr("coppice._client._MAX_POINTS_PER_BATCH", 500)
    live = client.get_collection("live")
    if operation == "upsert":
        live.upsert(range(POINT_COUNT), np.zeros((POINT_COUNT, 1)))
    else:
        live.delete(filter={"has_id": [0]})

    assert new_collections[0].count_points() == 1
    assert targets[1].count_points() == (POINT_COUNT if operation == "upsert" else 0)


def test_direct_call_does_not_enter_a_recreated_collection(client: Client, monkeypatch: pytest.MonkeyPatch) -> None:
    handle = client.create_collection("recreated", 1, shard_count=1)
    send_to_node = Transport.send_to_node
    lock = threading.Lock()
    new_collections: list[Client] = []

    def recreate_after_first_batch(
        transport: Transport, url: str, method: str, path: str, *arguments: Any
    ) -> Response | Failure:
        if not path.endswith("/upsert"):
            return send_to_node(transport, url, method, path, *arguments)
        with lock:
            reply = send_to_node(transport, url, method, path, *arguments)
            if isinstance(reply, Response) and not new_collections:
                client.delete_collection("recreated")
                new_collections.append(client.create_collection("recreated", 1, shard_count=1))
            return reply

    monkeypatch.setattr(Transport, "send_to_node", recreate_after_first_batch)
    monkeypatch.setattr("coppice._client._MAX_POINTS_PER_BATCH", 500)
    with suppress(CoppiceError):
        handle.upsert(range(POINT_COUNT), np.zeros((POINT_COUNT, 1)))

    assert new_collections[0].count_points() in (0, POINT_COUNT)


def test_call_stays_in_its_collection_after_a_lost_first_response(
    client: Client, targets: tuple[Client, Client], monkeypatch: pytest.MonkeyPatch
) -> None:
    send_to_node = Transport.send_to_node
    lost_responses: list[Response] = []

    def lose_first_response(
        transport: Transport, url: str, method: str, path: str, *arguments: Any
    ) -> Response | Failure:
        reply = send_to_node(transport, url, method, path, *arguments)
        if not path.endswith("/upsert") or isinstance(reply, Failure) or lost_responses:
            return reply
        lost_responses.append(reply)
        client.set_alias("live", "green")
        return Failure(CoppiceError("scripted", "UNAVAILABLE"), is_transient=True, is_unanswered=True, fields={})

    monkeypatch.setattr(Transport, "send_to_node", lose_first_response)
    client.get_collection("live").upsert(range(POINT_COUNT), np.zeros((POINT_COUNT, 1)))

    assert [target.count_points() for target in targets] == [POINT_COUNT, 0]


def switch_alias_and_drop_response(client: Client, monkeypatch: pytest.MonkeyPatch, next_target: str) -> None:
    """Drops the next successful response to a write through `live`, and switches that alias before the retry."""
    send_to_node = Transport.send_to_node
    has_switched = threading.Event()

    def drop_first_response(
        transport: Transport, url: str, method: str, path: str, *arguments: Any
    ) -> Response | Failure:
        previous_token = transport.get_write_token()
        reply = send_to_node(transport, url, method, path, *arguments)
        if not path.endswith(("/upsert", "/delete")) or isinstance(reply, Failure) or has_switched.is_set():
            return reply
        has_switched.set()
        # The token of a lost response does not reach the client.
        transport._write_token = previous_token
        client.set_alias("live", next_target)
        return Failure(CoppiceError("scripted", "UNAVAILABLE"), is_transient=True, is_unanswered=True, fields={})

    monkeypatch.setattr(Transport, "send_to_node", drop_first_response)


def test_delete_by_filter_stays_in_its_collection_after_a_lost_response(
    cluster: LocalCluster, client: Client, targets: tuple[Client, Client], monkeypatch: pytest.MonkeyPatch
) -> None:
    for target in targets:
        target.upsert([0], [[0]])
    # With one URL, the retry reaches the gateway that has cached the former target.
    live = Client(cluster.get_url(), discover=False).get_collection("live")
    switch_alias_and_drop_response(client, monkeypatch, "green")
    live.delete(filter={"has_id": [0]})
    assert [target.count_points() for target in targets] == [0, 1]


def test_delete_by_filter_with_a_lost_request_spares_the_target_that_a_gateway_has_cached(
    cluster: LocalCluster, client: Client, targets: tuple[Client, Client], monkeypatch: pytest.MonkeyPatch
) -> None:
    for target in targets:
        target.upsert([0], [[0]])
    live = Client(cluster.get_url(1), discover=False).get_collection("live")
    live.count_points()
    Client(cluster.get_url(), discover=False).set_alias("live", "green")
    send_to_node = Transport.send_to_node
    request_numbers = itertools.count(1)

    def drop_second_request(transport: Transport, *arguments: Any) -> Response | Failure:
        if transport is live._transport and next(request_numbers) == 2:
            return Failure(CoppiceError("scripted", "UNAVAILABLE"), is_transient=True, is_unanswered=True, fields={})
        return send_to_node(transport, *arguments)

    monkeypatch.setattr(Transport, "send_to_node", drop_second_request)

    assert live.delete(filter={"has_id": [0]}) == 1
    assert [target.count_points() for target in targets] == [1, 0]


def test_delete_by_filter_after_a_switch_reaches_the_new_target(
    cluster: LocalCluster, client: Client, targets: tuple[Client, Client]
) -> None:
    for target in targets:
        target.upsert([0], [[0]])
    live = Client(cluster.get_url(), discover=False).get_collection("live")
    live.count_points()
    client.set_alias("live", "green")

    assert live.delete(filter={"has_id": [0]}) == 1
    assert [target.count_points() for target in targets] == [1, 0]


def test_retry_succeeds_after_a_switch_to_another_dimension(
    cluster: LocalCluster, client: Client, targets: tuple[Client, Client], monkeypatch: pytest.MonkeyPatch
) -> None:
    wide = client.create_collection("wide", 2, shard_count=1)
    live = Client(cluster.get_url(), discover=False).get_collection("live")
    switch_alias_and_drop_response(client, monkeypatch, "wide")

    live.upsert([0], [[0]])

    assert [targets[0].count_points(), wide.count_points()] == [1, 0]


def test_batches_reach_one_collection_after_the_name_has_become_an_alias(
    client: Client, targets: tuple[Client, Client], monkeypatch: pytest.MonkeyPatch
) -> None:
    handle = client.create_collection("reused", 1, shard_count=1)
    handle.upsert([0], [[0]])
    client.delete_collection("reused")
    client.set_alias("reused", "blue")
    send_to_node = Transport.send_to_node
    lock = threading.Lock()
    has_switched = threading.Event()
    has_second_response = threading.Event()

    def switch_after_first_batch(
        transport: Transport, url: str, method: str, path: str, *arguments: Any
    ) -> Response | Failure:
        if not path.endswith("/upsert"):
            return send_to_node(transport, url, method, path, *arguments)
        with lock:
            reply = send_to_node(transport, url, method, path, *arguments)
            if isinstance(reply, Failure):
                return reply
            if has_switched.is_set():
                has_second_response.set()
                return reply
            has_switched.set()
            client.set_alias("reused", "green")
        # A concurrent batch has this long to reach the new target.
        has_second_response.wait(1)
        return reply

    monkeypatch.setattr(Transport, "send_to_node", switch_after_first_batch)
    handle.upsert(range(POINT_COUNT), np.zeros((POINT_COUNT, 1)))

    assert [target.count_points() for target in targets] == [POINT_COUNT, 0]
