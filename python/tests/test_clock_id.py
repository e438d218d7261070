"""The client reveals that its wall clock was set back, which could conceal a node's pause."""

import time
from collections.abc import Callable
from typing import Any

import pytest
import urllib3

from coppice._transport import JSON_MEDIA_TYPE, Transport

URL = "http://127.0.0.1:1"
HeaderSource = Callable[[], dict[str, str]]


@pytest.fixture
def send_request(monkeypatch: pytest.MonkeyPatch) -> HeaderSource:
    """Returns a function that makes a request without a socket, and returns its headers."""
    sent_headers: list[dict[str, str]] = []

    def record_request(*_: Any, headers: dict[str, str], **__: Any) -> urllib3.HTTPResponse:
        sent_headers.append(headers)
        return urllib3.HTTPResponse(b"{}", status=200)

    monkeypatch.setattr(urllib3.PoolManager, "request", record_request)
    transport = Transport([URL], None, None, 10, 1, None)

    def send_search() -> dict[str, str]:
        transport.send_to_node(URL, "POST", "/v1/search", b"{}", JSON_MEDIA_TYPE, 10)
        return sent_headers[-1]

    return send_search


@pytest.mark.parametrize(("step_ms", "expects_new_id"), [(-1000, True), (-50, True), (0, False), (1000, False)])
def test_clock_id_changes_only_when_the_clock_is_set_back(
    send_request: HeaderSource, monkeypatch: pytest.MonkeyPatch, step_ms: int, expects_new_id: bool
) -> None:
    monkeypatch.setattr(time, "monotonic", lambda: 5.0)
    monkeypatch.setattr(time, "time_ns", lambda: 100_000 * 1_000_000)
    before = send_request()
    monkeypatch.setattr(time, "monotonic", lambda: 7.0)
    monkeypatch.setattr(time, "time_ns", lambda: (102_000 + step_ms) * 1_000_000)

    after = send_request()

    assert after["Coppice-Time"] == str(102_000 + step_ms)
    assert (after["Coppice-Clock-Id"] != before["Coppice-Clock-Id"]) == expects_new_id
    assert send_request()["Coppice-Clock-Id"] == after["Coppice-Clock-Id"]


def test_preemption_between_clock_readings_is_no_step(
    send_request: HeaderSource, monkeypatch: pytest.MonkeyPatch
) -> None:
    before = send_request()
    read_time_ns = time.time_ns

    def read_time_slowly() -> int:
        time.sleep(0.1)
        now_ns = read_time_ns()
        time.sleep(0.1)
        return now_ns

    monkeypatch.setattr(time, "time_ns", read_time_slowly)

    assert {send_request()["Coppice-Clock-Id"] for _ in range(2)} == {before["Coppice-Clock-Id"]}
