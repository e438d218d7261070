"""A failed write lists exactly the ids that it has not stored."""

import asyncio
import json
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from test_async_client import create_client
from test_retries import NO_ANSWER, OK, ScriptedServer
from test_retries import server as server

import coppice
from coppice import _async_client


def test_invalid_row_does_not_refuse_later_batches(server: ScriptedServer) -> None:
    error = {"code": "INVALID_ARGUMENT", "message": "id=0", "refused_ids": ["0"], "unknown_ids": []}
    server.replies = [(400, json.dumps({"error": error}).encode()), OK]
    with pytest.raises(coppice.WriteError, match="id=0") as failure:
        server.connect_client().update_payloads(range(30_000), [{"a": 1}] * 30_000)
    assert (failure.value.refused_ids.tolist(), len(failure.value.unknown_ids)) == ([0], 0)


def test_delete_by_filter_with_a_lost_response_does_not_follow_the_alias(server: ScriptedServer) -> None:
    error = {"code": "STALE_WRITE_TOKEN", "message": "scripted"}
    alias_reply = (409, json.dumps({"error": error | {"collection": "blue", "collection_id": "7"}}).encode())
    direct_reply = (409, json.dumps({"error": error}).encode())
    server.replies = [alias_reply, NO_ANSWER, direct_reply, (200, b'{"deleted_count":1}')]

    assert server.connect_client().get_collection("live").delete(filter={"has_id": [1]}) == 1
    assert server.received_targets[2:] == [("/v1/collections/blue/points/delete", "7")] * 2


def test_async_write_that_gets_no_thread_lists_its_ids(server: ScriptedServer, monkeypatch: pytest.MonkeyPatch) -> None:
    calls_ended = threading.Event()

    async def run_calls() -> list[object]:
        client = create_client(server)
        calls = (
            client.upsert(1, [0], timeout_s=0.05),
            client.update_payloads(ids=[1], payloads=[{}], timeout_s=0.05),
            client.delete({1}, timeout_s=0.05),
        )
        return list(await asyncio.gather(*calls, return_exceptions=True))

    with ThreadPoolExecutor(1) as executor:
        monkeypatch.setattr(_async_client, "ThreadPoolExecutor", lambda *_: executor)
        executor.submit(calls_ended.wait, 60)
        errors = asyncio.run(run_calls())
        calls_ended.set()
    assert [error.refused_ids.tolist() for error in errors if isinstance(error, coppice.WriteError)] == [[1]] * 3
