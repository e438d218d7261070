"""Each row of a matrix search has its own pages and profile, and the request of all rows fits a node."""

import json
import struct

import numpy as np
import pytest
from test_collections import client as client
from test_retries import ScriptedServer, create_results
from test_retries import server as server

import coppice
from coppice import Field
from coppice._results import PartialInfo, QueryResult, stack_results


def create_result(partial: PartialInfo | None, **details: object) -> QueryResult:
    return QueryResult(np.empty(0, np.uint64), np.empty(0), partial, True, 0, 0, details)


def test_row_that_has_ended_does_not_restart(client: coppice.Client) -> None:
    collection = client.create_collection("pages", 2, fields={"drive": "integer"})
    ids_by_drive = [list(range(3)), list(range(10, 15))]
    for drive, ids in enumerate(ids_by_drive):
        collection.upsert(ids, [[point_id, 0] for point_id in ids], [{"drive": drive}] * len(ids))

    found_ids: list[list[int]] = [[], []]
    cursor = None
    for _ in range(3):
        page = collection.search([[0, 0], [0, 0]], 2, filter=[Field("drive") == 0, Field("drive") == 1], cursor=cursor)
        for row, ids in enumerate(found_ids):
            ids += page.ids[row][np.isfinite(page.distances[row])].tolist()
        cursor = page.next_cursor
    assert (found_ids, cursor) == (ids_by_drive, [None, None])
    assert not np.any(page.has_more)


def test_partial_row_does_not_restart(server: ScriptedServer) -> None:
    results = [create_result(None, next_cursor="abc"), create_result(PartialInfo((1,), 0))]
    cursor = stack_results(results, has_payloads=False, has_profile=False).next_cursor
    with pytest.raises(coppice.InvalidArgumentError, match=r"cursor\[1\] belongs to a partial result"):
        server.connect_client().search([[0], [0]], cursor=cursor)


def test_row_without_a_scan_has_an_empty_profile(server: ScriptedServer) -> None:
    server.replies = [create_results([[1], [2]], [])]
    assert server.connect_client().search([[0], [0]], profile=True).profile == [[], []]
    results = [create_result(None), create_result(None, profile=["scan"])]
    assert stack_results(results, has_payloads=False, has_profile=True).profile == [[], ["scan"]]


def test_request_that_is_too_large_is_halved(server: ScriptedServer) -> None:
    too_large = (413, json.dumps({"error": {"code": "TOO_LARGE", "message": "scripted"}}).encode())
    server.replies = [too_large, create_results([[1], [2]], []), create_results([[3], [4]], []), too_large]
    connected_client = server.connect_client()
    assert connected_client.search(np.zeros((4, 1)), 1).ids.tolist() == [[1], [2], [3], [4]]
    with pytest.raises(coppice.CoppiceError, match="TOO_LARGE"):
        connected_client.search(np.zeros((2, 1)), 1)
    assert [struct.unpack_from("<I", body, 8)[0] for body in server.bodies] == [4, 2, 2, 2, 1]
