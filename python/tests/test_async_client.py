"""`AsyncClient`, against the shared cluster and a scripted server."""

import asyncio
import inspect
import json
import threading
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np
import pytest
from test_retries import OK, ScriptedHandler, ScriptedServer, create_results
from test_retries import server as server

import coppice
from coppice import Field, _async_client
from local_cluster import LocalCluster


def create_client(server: ScriptedServer) -> coppice.AsyncClient:
    return coppice.AsyncClient(f"127.0.0.1:{server.server_port}")


def test_async_client_has_every_method() -> None:
    for name, _ in inspect.getmembers(coppice.Client, inspect.isfunction):
        if not name.startswith("_") and name != "get_collection":
            assert inspect.iscoroutinefunction(getattr(coppice.AsyncClient, name)), name


def test_concurrent_searches_equal_single_ones_and_fail_alone(cluster: LocalCluster) -> None:
    vectors = np.random.default_rng(0).standard_normal((300, 4), dtype=np.float32)
    option_sets: list[dict[str, Any]] = [
        {},
        {"k": 3, "max_distance": 0.1, "timeout_s": 60},
        {"filter": Field("drive") == 1},
        {"filter": Field("drive") == 2, "with_payload": ["drive"]},
    ]
    searches = [(vector, option_sets[row % 4]) for row, vector in enumerate(vectors[:40])]
    invalid_searches = [(vectors[0], {"filter": Field("undeclared") == 1}), (np.zeros(4), {}), (np.ones(5), {})]
    reference = coppice.Client(cluster.get_url()).get_collection("async_tiles")

    async def run_searches() -> None:
        async with coppice.AsyncClient(cluster.get_url()) as client:
            tiles = await client.create_collection("async_tiles", 4, metric="cosine", fields={"drive": "integer"})
            try:
                await tiles.upsert(np.arange(300), vectors, [{"drive": row % 3} for row in range(300)], timeout_s=60)
                for extra_searches in ([], invalid_searches):
                    calls = [tiles.search(vector, **options) for vector, options in [*searches, *extra_searches]]
                    results = await asyncio.gather(*calls, return_exceptions=True)
                    for (vector, options), result in zip(searches, results, strict=False):
                        expected = reference.search(vector, **options)
                        assert isinstance(result, coppice.SearchResult)
                        assert result.ids.tolist() == expected.ids.tolist()
                        assert (result.payloads, result.has_more) == (expected.payloads, expected.has_more)
                        assert result.next_cursor == expected.next_cursor
                    assert all(isinstance(error, coppice.InvalidArgumentError) for error in results[len(searches) :])
                assert (await tiles.search(vectors[:5], k=1)).ids.ravel().tolist() == list(range(5))
                assert await tiles.delete(filter=Field("drive") == 0) == 100
                assert await tiles.count_points() == 200
            finally:
                await client.delete_collection("async_tiles")

    asyncio.run(run_searches())


def test_searches_share_one_request_and_only_the_failed_one_is_repeated(server: ScriptedServer) -> None:
    error = {"index": 1, "error": {"code": "UNAVAILABLE", "message": "scripted"}}
    server.replies = [create_results([[10], [], [12], [13]], [error]), create_results([[11]], [])]

    async def run_searches() -> list[list[int]]:
        client = create_client(server)
        tasks = [asyncio.create_task(client.search([index], k=1)) for index in range(4)]
        await asyncio.sleep(0)
        tasks[0].cancel()
        return [result.ids.tolist() for result in await asyncio.gather(*tasks[1:])]

    assert asyncio.run(run_searches()) == [[11], [12], [13]]
    assert len(server.bodies) == 2


@pytest.mark.parametrize("arguments", [{"ids": [1]}, {"filter": {"has_id": [1]}}, {"ids": [1], "timeout_s": 60}])
def test_cancelled_write_uses_no_later_token(
    server: ScriptedServer, monkeypatch: pytest.MonkeyPatch, arguments: dict[str, Any]
) -> None:
    """The refusal has a token that is issued after the cancellation, with which a retry could replace a later write."""
    server.replies = [(409, json.dumps({"error": {"code": "STALE_WRITE_TOKEN", "message": "scripted"}}).encode()), OK]
    request_arrived, call_ended = threading.Event(), threading.Event()
    send_response = ScriptedHandler.do_POST

    def send_late_response(handler: ScriptedHandler) -> None:
        request_arrived.set()
        call_ended.wait(60)
        send_response(handler)

    async def cancel_write() -> None:
        task = asyncio.create_task(create_client(server).delete(**arguments))
        await asyncio.to_thread(request_arrived.wait, 60)
        task.cancel()
        with pytest.raises(asyncio.CancelledError):
            await task
        call_ended.set()

    monkeypatch.setattr(ScriptedHandler, "do_POST", send_late_response)
    with ThreadPoolExecutor() as executor:
        monkeypatch.setattr(_async_client, "ThreadPoolExecutor", lambda *_: executor)
        asyncio.run(cancel_write())
    assert len(server.bodies) == 1


def test_timeout_includes_the_wait_for_a_thread(server: ScriptedServer, monkeypatch: pytest.MonkeyPatch) -> None:
    calls_ended = threading.Event()

    async def run_calls() -> None:
        client = create_client(server)
        for call in (client.search([0], timeout_s=0.05), client.upsert(1, [0], timeout_s=0.05)):
            with pytest.raises(coppice.CoppiceError, match="DEADLINE_EXCEEDED"):
                await call

    with ThreadPoolExecutor(1) as executor:
        monkeypatch.setattr(_async_client, "ThreadPoolExecutor", lambda *_: executor)
        executor.submit(calls_ended.wait, 60)
        asyncio.run(run_calls())
        calls_ended.set()
    assert server.bodies == []
