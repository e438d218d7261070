"""The `timeout_s` of one call. The upper bounds allow for a loaded machine, and are far below the client's timeout."""

import threading
import time
from collections import UserDict
from collections.abc import Callable
from contextlib import suppress
from typing import Any

import numpy as np
import pytest
from test_retries import NO_ANSWER, ScriptedHandler, ScriptedServer
from test_retries import server as server

import coppice

TIMEOUT_S = 0.2
MAX_ELAPSED_S = 5.0


@pytest.mark.parametrize(
    "run_call",
    [
        lambda client: client.search(np.zeros((600, 1)), timeout_s=TIMEOUT_S),
        lambda client: client.search_by_id(1, timeout_s=TIMEOUT_S),
        lambda client: client.count_points(timeout_s=TIMEOUT_S),
        lambda client: client.delete(filter={"has_id": [1]}, timeout_s=TIMEOUT_S),
        lambda client: client.set_alias("alias", "target", timeout_s=TIMEOUT_S),
        lambda client: client.get_collection("tiles").upsert(np.arange(8), np.zeros((8, 1)), timeout_s=TIMEOUT_S),
    ],
)
@pytest.mark.parametrize("has_slow_body", [False, True])
def test_call_ends_at_its_deadline(
    server: ScriptedServer, monkeypatch: pytest.MonkeyPatch, run_call: Callable[[Any], object], has_slow_body: bool
) -> None:
    test_ended = threading.Event()

    def send_slow_response(handler: ScriptedHandler) -> None:
        with suppress(OSError):
            if has_slow_body:
                handler.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: 1000\r\n\r\n")
            while not test_ended.wait(0.02):
                handler.wfile.write(b" " if has_slow_body else b"")

    monkeypatch.setattr(ScriptedHandler, "do_POST", send_slow_response)
    monkeypatch.setattr(ScriptedHandler, "do_PUT", send_slow_response, raising=False)
    client = coppice.Client(f"127.0.0.1:{server.server_port}")
    start_time = time.monotonic()
    try:
        with pytest.raises(coppice.CoppiceError, match=f"timeout_s={TIMEOUT_S}"):
            run_call(client)
    finally:
        test_ended.set()
    assert TIMEOUT_S <= time.monotonic() - start_time < MAX_ELAPSED_S


def test_expired_write_lists_sent_ids_as_unknown_and_others_as_refused(server: ScriptedServer) -> None:
    server.replies = [NO_ANSWER]
    client = server.connect_client()
    start_time = time.monotonic()
    with pytest.raises(coppice.WriteError) as failure:
        client.delete(np.arange(10_002), timeout_s=2.5)
    assert time.monotonic() - start_time >= 2.5, "the call's timeout_s replaces the client's timeout_s=2"
    assert failure.value.unknown_ids.tolist() == list(range(10_000))
    assert failure.value.refused_ids.tolist() == [10_000, 10_001]


def test_deadline_ends_the_encoding_of_payloads(server: ScriptedServer) -> None:
    class SlowPayload(UserDict[str, int]):
        def __getitem__(self, key: str) -> int:
            time.sleep(0.001)
            return 1

    client = server.connect_client().get_collection("tiles")
    start_time = time.monotonic()
    with pytest.raises(coppice.WriteError, match="timeout_s") as failure:
        client.upsert(np.arange(20_000)[::-1], np.zeros((20_000, 1)), [SlowPayload(a=1)] * 20_000, timeout_s=TIMEOUT_S)
    assert time.monotonic() - start_time < MAX_ELAPSED_S
    assert (failure.value.refused_ids.tolist(), len(failure.value.unknown_ids)) == (list(range(20_000)), 0)
    assert server.bodies == []


def test_deadline_does_not_outlast_its_call(server: ScriptedServer) -> None:
    client = server.connect_client()
    with pytest.raises(coppice.WriteError) as failure:
        client.delete(1, timeout_s=1e-9)
    assert (failure.value.code, failure.value.refused_ids.tolist()) == ("DEADLINE_EXCEEDED", [1])
    client.delete(2)
    assert [request["ids"] for request in server.get_requests()] == [[2]]


@pytest.mark.parametrize("timeout_s", [0, -1, float("nan"), "1"])
def test_invalid_timeout_is_refused(server: ScriptedServer, timeout_s: Any) -> None:
    with pytest.raises(coppice.InvalidArgumentError, match="timeout_s"):
        server.connect_client().delete(1, timeout_s=timeout_s)
    assert server.bodies == []
