"""Calls of several requests, between which another client changes the catalog."""

import threading
from collections.abc import Callable
from typing import Any

import numpy as np
import pytest
from test_collections import client as client

from coppice import Client, CoppiceError
from coppice._transport import Failure, Response, Transport

POINT_COUNT = 5000
LOST_RESPONSE = Failure(CoppiceError("the response was lost", "UNAVAILABLE"), True, is_unanswered=True, fields={})

Handler = Callable[[Response], Response | Failure]


def intercept_responses(monkeypatch: pytest.MonkeyPatch, path_part: str, handlers: list[Handler]) -> None:
    """Sends the matching requests one at a time, and passes each success to the next of `handlers`, if one is left."""
    send_to_node = Transport.send_to_node
    lock = threading.RLock()

    def send_intercepted(transport: Transport, url: str, method: str, path: str, *arguments: Any) -> Response | Failure:
        if path_part not in path:
            return send_to_node(transport, url, method, path, *arguments)
        with lock:
            reply = send_to_node(transport, url, method, path, *arguments)
            return handlers.pop(0)(reply) if handlers and isinstance(reply, Response) else reply

    monkeypatch.setattr(Transport, "send_to_node", send_intercepted)


def lose_response(monkeypatch: pytest.MonkeyPatch, path_part: str, change_catalog: Callable[[], None]) -> None:
    def handle_response(_: Response) -> Failure:
        change_catalog()
        return LOST_RESPONSE

    intercept_responses(monkeypatch, path_part, [handle_response])


@pytest.mark.parametrize(("green_dimension", "is_deleted"), [(1, False), (2, False), (1, True)])
def test_get_reads_one_collection(
    client: Client, monkeypatch: pytest.MonkeyPatch, green_dimension: int, is_deleted: bool
) -> None:
    ids = np.arange(POINT_COUNT)
    for value, (name, dimension) in enumerate([("blue", 1), ("green", green_dimension), ("red", 1)]):
        client.create_collection(name, dimension, shard_count=1).upsert(ids, np.full((POINT_COUNT, dimension), value))
    client.set_alias("live", "blue")

    def switch_alias(response: Response) -> Response:
        client.set_alias("live", "green")
        return response

    def delete_targets(response: Response) -> Response:
        client.set_alias("live", "red")
        client.delete_collection("blue")
        client.delete_collection("green")
        return response

    intercept_responses(monkeypatch, "/points/get", [switch_alias, delete_targets] if is_deleted else [switch_alias])
    points = client.get_collection("live").get_points(ids)

    assert points.ids.tolist() == ids.tolist()
    assert points.vectors is not None
    assert np.unique(points.vectors).tolist() in ([[2]] if is_deleted else [[0], [1]])


def test_retried_first_switch_keeps_a_later_one(client: Client, monkeypatch: pytest.MonkeyPatch) -> None:
    # A target whose name has had a deletion would cause a redirect anyway.
    client.create_collection("first_target", 1, shard_count=1)
    lose_response(monkeypatch, "/aliases/", lambda: client.set_alias("first_alias", "default"))

    client.set_alias("first_alias", "first_target")

    assert client.get_collection("first_alias").describe_collection().name == "default"


def test_retried_first_creation_keeps_a_later_deletion(client: Client, monkeypatch: pytest.MonkeyPatch) -> None:
    lose_response(monkeypatch, "/first_collection", lambda: client.delete_collection("first_collection"))

    with pytest.raises(CoppiceError, match="created and deleted during this request"):
        client.create_collection("first_collection", 1, shard_count=1)

    assert "first_collection" not in [collection.name for collection in client.list_collections()]


def test_retried_declaration_stays_in_its_collection(client: Client, monkeypatch: pytest.MonkeyPatch) -> None:
    targets = [client.create_collection(name, 1, shard_count=1) for name in ("blue", "green")]
    client.set_alias("live", "blue")
    lose_response(monkeypatch, "/fields/", lambda: client.set_alias("live", "green"))

    client.get_collection("live").declare_field("drive", "integer")

    assert [target.describe_collection().fields for target in targets] == [{"drive": "integer"}, {}]
