"""The streams of one write, against a server whose request memory holds only one batch."""

import json
import math
import threading
import time
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import numpy as np
import pytest

import coppice

TIMEOUT_S = 5
BATCH_DURATION_S = 0.25
# Each of two streams has 30 batches, which last longer than TIMEOUT_S.
ID_COUNT = 600_000
# A stream that sends its next batch within this time regains the memory before any retry of another.
RELEASE_DELAY_S = 0.5


class MemoryLimitedServer(ThreadingHTTPServer):
    """Refuses the second client id while the first keeps sending. Once it has admitted both, it has no limit."""

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), MemoryLimitedHandler)
        self.lock = threading.Lock()
        self.admitted_client_ids: set[str] = set()
        self.release_time = -math.inf
        self.release_delay_s = RELEASE_DELAY_S
        self.refusal_count = 0
        self.deleted_ids: list[int] = []

    def admit_batch(self, client_id: str, ids: list[int]) -> bool:
        with self.lock:
            if client_id not in self.admitted_client_ids and time.monotonic() < self.release_time:
                self.refusal_count += 1
                return False
            self.admitted_client_ids.add(client_id)
            self.deleted_ids += ids
            is_limited = len(self.admitted_client_ids) == 1
            if is_limited:
                self.release_time = time.monotonic() + BATCH_DURATION_S + self.release_delay_s
        if is_limited:
            time.sleep(BATCH_DURATION_S)
        return True

    def connect_client(self, timeout_s: float) -> coppice.Client:
        return coppice.Client(f"127.0.0.1:{self.server_port}", timeout_s=timeout_s, concurrency=2)


class MemoryLimitedHandler(BaseHTTPRequestHandler):
    server: MemoryLimitedServer

    def do_GET(self) -> None:
        self.send_reply(200, b'{"settings": {"dimension": 1}, "nodes": []}')

    def do_POST(self) -> None:
        request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        if self.server.admit_batch(request["client_id"], list(map(int, request["ids"]))):
            self.send_reply(200, b"{}")
        else:
            self.send_reply(413, b'{"error": {"code": "TOO_LARGE", "message": "no free request memory"}}')

    def send_reply(self, status: int, body: bytes) -> None:
        self.send_response(status)
        self.send_header("Coppice-Write-Token", "1" * 48)
        if status == 413:
            self.send_header("Retry-After", "1")
        self.end_headers()
        self.wfile.write(body)


@pytest.fixture
def server() -> Iterator[MemoryLimitedServer]:
    with MemoryLimitedServer() as limited_server:
        threading.Thread(target=limited_server.serve_forever, args=(0.01,)).start()
        yield limited_server
        limited_server.shutdown()


def test_stream_is_not_starved_by_other_streams_of_its_write(server: MemoryLimitedServer) -> None:
    with server.connect_client(TIMEOUT_S) as client:
        client.delete(np.arange(ID_COUNT))
    assert server.refusal_count > 0
    assert sorted(server.deleted_ids) == list(range(ID_COUNT))


def test_write_ends_if_the_memory_is_never_released(server: MemoryLimitedServer) -> None:
    server.release_delay_s = math.inf
    with server.connect_client(timeout_s=1) as client, pytest.raises(coppice.WriteError) as failure:
        client.delete(np.arange(ID_COUNT))
    assert failure.value.code == "TOO_LARGE"
    assert len(failure.value.unknown_ids) == 0
    assert sorted(server.deleted_ids + failure.value.refused_ids.tolist()) == list(range(ID_COUNT))
