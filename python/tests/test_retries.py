"""The client's retries, against a server whose responses the test scripts."""

import json
import multiprocessing
import os
import pickle
import struct
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import coppice

Reply = tuple[int, bytes] | None
OK: Reply = (200, b"{}")
NO_ANSWER: Reply = None
# A reply with this message has no write token, like that of a node that is cut off.
ISOLATED_MESSAGE = "isolated"


def format_token(request_count: int) -> str:
    return f"1{request_count:047x}"


class ScriptedServer(ThreadingHTTPServer):
    """Answers each POST with the next of `replies`, and repeats the last one."""

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), ScriptedHandler)
        self.replies: list[Reply] = [OK]
        self.replies_by_sequence: dict[int, list[Reply]] = {}
        self.bodies: list[bytes] = []
        self.received_tokens: list[str] = []
        self.received_targets: list[tuple[str, str | None]] = []
        self.delay_s = 0.0
        self.token_date = ""
        # With None, a request for a collection's settings gets no answer.
        self.collection_dimension: int | None = None

    def connect_client(self, concurrency: int = 1) -> coppice.Client:
        url = f"127.0.0.1:{self.server_port}"
        return coppice.Client(url, timeout_s=2, concurrency=concurrency)

    def get_requests(self) -> list[dict[str, Any]]:
        return [json.loads(body) for body in self.bodies]


class ScriptedHandler(BaseHTTPRequestHandler):
    server: ScriptedServer

    def do_GET(self) -> None:
        if not self.path.startswith("/v1/collections/"):
            self.send_reply(200, b'{"settings": {"dimension": 1}, "nodes": []}')
        elif self.server.collection_dimension:
            info: dict[str, Any] = {"name": "tiles", "metric": "euclidean", "fields": {}, "aliases": []}
            info |= {"dimension": self.server.collection_dimension, "shard_count": 1, "partition_key": None}
            self.send_reply(200, json.dumps(info).encode())

    def do_POST(self) -> None:
        self.server.bodies.append(self.rfile.read(int(self.headers["Content-Length"])))
        self.server.received_tokens.append(self.headers.get("Coppice-Write-Token", ""))
        self.server.received_targets.append((self.path, self.headers.get("Coppice-Collection-Id")))
        if self.server.delay_s:
            time.sleep(self.server.delay_s)
        replies = self.server.replies
        if self.server.replies_by_sequence:
            replies = self.server.replies_by_sequence.get(json.loads(self.server.bodies[-1])["sequence"], replies)
        reply = replies.pop(0) if len(replies) > 1 else replies[0]
        if reply is not None:
            self.send_reply(*reply)

    def send_reply(self, status: int, body: bytes) -> None:
        self.send_response(status)
        if ISOLATED_MESSAGE.encode() not in body:
            self.send_header("Coppice-Write-Token", format_token(len(self.server.bodies)) + self.server.token_date)
        self.end_headers()
        self.wfile.write(body)


@pytest.fixture
def server() -> Iterator[ScriptedServer]:
    with ScriptedServer() as scripted_server:
        threading.Thread(target=scripted_server.serve_forever, args=(0.01,)).start()
        yield scripted_server
        scripted_server.shutdown()


def create_write_error(refused_ids: list[int], unknown_ids: list[int]) -> Reply:
    error = {
        "code": "OUTCOME_UNKNOWN" if unknown_ids else "UNAVAILABLE",
        "message": "scripted",
        "refused_ids": list(map(str, refused_ids)),
        "unknown_ids": list(map(str, unknown_ids)),
    }
    return (504 if unknown_ids else 503, json.dumps({"error": error}).encode())


def create_results(ids_by_query: list[list[int]], incomplete: list[dict[str, Any]]) -> Reply:
    ids = [point_id for query_ids in ids_by_query for point_id in query_ids]
    counts = [value for query_ids in ids_by_query for value in (len(query_ids), 1, 1)]
    layout = f"<4s3I{len(ids)}Q{len(ids)}d{len(counts)}I"
    body = struct.pack(layout, b"CPRE", 2, len(ids_by_query), len(ids), *ids, *ids, *counts)
    body += bytes([True] * len(ids_by_query))
    return (200, body + json.dumps(incomplete).encode())


def test_retry_repeats_identity_and_next_write_increases_it(server: ScriptedServer) -> None:
    server.replies = [NO_ANSWER, create_write_error([1], []), OK]
    client = server.connect_client()
    client.delete(1)
    client.delete(1)
    assert [request["sequence"] for request in server.get_requests()] == [1, 1, 1, 2]
    assert len({request["client_id"] for request in server.get_requests()}) == 1


@pytest.mark.parametrize(
    ("replies", "expected_refused", "expected_unknown"),
    [
        ([create_write_error([1, 2], [])], [1, 2], []),
        ([NO_ANSWER, create_write_error([1, 2], [])], [], [1, 2]),
        ([(502, b"proxy"), create_write_error([1], [])], [], [1]),
        ([create_write_error([1], [2]), create_write_error([1, 2, 3], [])], [1], [2]),
        ([create_write_error([1], []), NO_ANSWER], [], [1]),
    ],
)
def test_outcome_combines_all_attempts(
    server: ScriptedServer,
    replies: list[Reply],
    expected_refused: list[int],
    expected_unknown: list[int],
) -> None:
    server.replies = list(replies)
    with pytest.raises(coppice.WriteError) as failure:
        server.connect_client().delete([1, 2, 3])
    error = pickle.loads(pickle.dumps(failure.value))
    assert error.refused_ids.tolist() == expected_refused
    assert error.unknown_ids.tolist() == expected_unknown
    assert error.code == ("OUTCOME_UNKNOWN" if expected_unknown else "UNAVAILABLE")


def test_unsent_batches_are_refused(server: ScriptedServer) -> None:
    server.replies = [OK, (503, b'{"error": {"code": "UNAVAILABLE", "message": "scripted"}}')]
    with pytest.raises(coppice.WriteError) as failure:
        server.connect_client().delete(np.arange(20_002))
    assert failure.value.refused_ids.tolist() == list(range(10_000, 20_002))
    assert {request["sequence"] for request in server.get_requests()} == {1, 2}


def test_only_the_first_batch_waits_for_a_lost_cell(server: ScriptedServer) -> None:
    lost_ids = list(range(20_001))
    server.replies = [create_write_error(lost_ids, [])]
    with pytest.raises(coppice.WriteError) as failure:
        server.connect_client().delete(np.arange(30_001))
    assert failure.value.refused_ids.tolist() == lost_ids
    assert [request["sequence"] for request in server.get_requests() if request["sequence"] > 1] == [2, 2, 3, 3, 4]


@pytest.mark.parametrize(("code", "message"), [("OVERLOADED", "scripted"), ("UNAVAILABLE", ISOLATED_MESSAGE)])
def test_later_batch_outlasts_nodes_that_reach_no_shard(server: ScriptedServer, code: str, message: str) -> None:
    error = {"code": code, "message": message, "refused_ids": ["10000"], "unknown_ids": []}
    server.replies_by_sequence[1] = [create_write_error([0], [])]
    server.replies = [*[(503, json.dumps({"error": error}).encode())] * 2, OK]
    with pytest.raises(coppice.WriteError) as failure:
        server.connect_client().delete(np.arange(10_001))
    assert failure.value.refused_ids.tolist() == [0]


@pytest.mark.parametrize("lists_ids", [False, True])
def test_outcome_lists_every_unwritten_id_after_an_overloaded_batch(server: ScriptedServer, lists_ids: bool) -> None:
    """The third batch is sent only if the failure of the second concerns its ids."""
    id_fields = {"refused_ids": list(map(str, range(10_000, 20_000))), "unknown_ids": []} if lists_ids else {}
    error = {"code": "OVERLOADED", "message": "scripted", **id_fields}
    server.replies_by_sequence[2] = [(429, json.dumps({"error": error}).encode())]
    with pytest.raises(coppice.WriteError) as failure:
        server.connect_client().delete(np.arange(20_001))
    assert (failure.value.code, failure.value.unknown_ids.tolist()) == ("OVERLOADED", [])
    assert failure.value.refused_ids.tolist() == list(range(10_000, 20_000 if lists_ids else 20_001))
    assert server.get_requests()[-1]["sequence"] == (3 if lists_ids else 2)


def test_rows_are_sent_after_a_last_attempt_without_an_answer(server: ScriptedServer) -> None:
    server.replies_by_sequence[1] = [create_write_error([0], []), NO_ANSWER]
    with pytest.raises(coppice.WriteError) as failure:
        server.connect_client().delete(np.arange(10_001))
    assert (failure.value.refused_ids.tolist(), failure.value.unknown_ids.tolist()) == ([], [0])


def test_retry_has_the_token_of_a_refusal_for_a_lost_cell(server: ScriptedServer) -> None:
    server.replies = [create_write_error([1, 2], []), OK]
    server.connect_client().delete([1, 2])
    assert server.received_tokens == [format_token(0), format_token(1)]


def test_retry_with_a_new_token_names_the_token_of_the_unanswered_attempt(server: ScriptedServer) -> None:
    server.token_date = "-" + "1" * 32
    server.replies = [create_write_error([1], []), NO_ANSWER, create_write_error([1], []), OK]
    server.connect_client().delete(1)
    first, renewed = (format_token(count) + server.token_date for count in (1, 3))
    assert server.received_tokens[1] == first
    assert server.received_tokens[-1] == f"{renewed}, {first}"


@pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
def test_retry_does_not_name_the_initial_token_of_a_forked_process(server: ScriptedServer) -> None:
    server.replies = [NO_ANSWER, create_write_error([1], []), NO_ANSWER, create_write_error([1], []), OK]
    child = multiprocessing.get_context("fork").Process(target=server.connect_client().delete, args=(1,))
    child.start()
    child.join()
    assert server.received_tokens[0] == "0" * 48
    assert server.received_tokens[-1] == f"{format_token(4)}, {format_token(2)}"


def test_write_has_the_token_of_the_last_write_and_not_of_a_later_search(server: ScriptedServer) -> None:
    server.replies = [OK, create_results([[1]], []), OK]
    client = server.connect_client()
    client.delete(1)
    client.search([0.0])
    client.delete(1)
    assert server.received_tokens == [format_token(0), "", format_token(1)]


def test_rows_after_a_lost_cell_are_sent(server: ScriptedServer) -> None:
    server.replies = [create_write_error([0], [])]
    with pytest.raises(coppice.WriteError) as failure:
        server.connect_client().delete(np.arange(10_001))
    assert failure.value.refused_ids.tolist() == [0]


def test_stuck_write_does_not_block_another_thread(server: ScriptedServer) -> None:
    server.replies = [create_write_error([], [1])]
    client = server.connect_client()
    with ThreadPoolExecutor(1) as executor:
        stuck_write = executor.submit(client.delete, 1)
        while not server.bodies:
            time.sleep(0.001)
        client.delete(2)
        assert isinstance(stuck_write.exception(), coppice.WriteError)
    requests = server.get_requests()
    assert requests[-1]["ids"] == [1]
    assert len({request["client_id"] for request in requests}) == 2


def test_stale_token_is_renewed_without_a_backoff(server: ScriptedServer) -> None:
    error = {"code": "STALE_WRITE_TOKEN", "message": "scripted", "refused_ids": ["1"], "unknown_ids": []}
    server.replies = [*[(409, json.dumps({"error": error}).encode())] * 15, OK]
    server.connect_client().delete(1)
    assert len(server.bodies) == 16


@pytest.mark.parametrize(("id_count", "stream_count"), [(1000, 1), (1001, 2), (5000, 4)])
def test_only_a_large_write_is_divided_among_streams(server: ScriptedServer, id_count: int, stream_count: int) -> None:
    server.connect_client(concurrency=4).delete(np.arange(id_count))
    requests = server.get_requests()
    assert sorted(int(point_id) for request in requests for point_id in request["ids"]) == list(range(id_count))
    assert len({request["client_id"] for request in requests}) == stream_count


@pytest.mark.parametrize(("dimension", "request_count"), [(2, 1), (2048, 2), (None, 4)])
def test_updates_and_deletes_are_divided_by_the_stored_vectors(
    server: ScriptedServer, dimension: int | None, request_count: int
) -> None:
    server.collection_dimension = dimension
    client = server.connect_client().get_collection("tiles")
    client.delete(np.arange(1024))
    client.update_payloads(np.arange(1024), [{"a": 1}] * 1024)
    assert len(server.bodies) == 2 * request_count


@pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
def test_forked_process_gets_its_own_client_id(server: ScriptedServer) -> None:
    client = server.connect_client()
    child = multiprocessing.get_context("fork").Process(target=client.delete, args=(1,))
    child.start()
    child.join()
    client.delete(1)
    assert len({request["client_id"] for request in server.get_requests()}) == 2


def run_program(server: ScriptedServer, source: str) -> None:
    """Runs `source` in a new interpreter, in which `client` is connected to `server`."""
    prelude = f"import coppice\nclient = coppice.Client('127.0.0.1:{server.server_port}')\n"
    environment = {**os.environ, "PYTHONPATH": str(Path(coppice.__file__).parent.parent)}
    subprocess.run([sys.executable, "-c", prelude + source], env=environment, check=True, timeout=60)


def test_descendant_with_the_same_pid_gets_its_own_client_id(server: ScriptedServer) -> None:
    source = """
import os
process_id = os.getpid()
os.getpid = lambda: process_id
if os.fork():
    os.wait()
client.delete(1)
"""
    run_program(server, source)
    assert len({request["client_id"] for request in server.get_requests()}) == 2


def test_threads_of_a_forked_process_keep_their_client_ids(server: ScriptedServer) -> None:
    source = """
import os, threading
if os.fork():
    raise SystemExit(os.wait()[1])
open_transport = client._open_transport
first_has_written, second_is_opening = threading.Event(), threading.Event()

def open_transport_late(*arguments):
    client._open_transport = open_transport
    second_is_opening.set()
    first_has_written.wait()
    return open_transport(*arguments)

client._open_transport = open_transport_late
second = threading.Thread(target=client.delete, args=(1,))
second.start()
second_is_opening.wait()
client.delete(1)
first_has_written.set()
second.join()
"""
    run_program(server, source)
    assert len(server.bodies) == 2
    assert len({request["client_id"] for request in server.get_requests()}) == 1


@pytest.mark.parametrize(
    "source",
    [
        "import threading as t\nt.Thread(target=lambda: (t.main_thread().join(), client.delete(range(100)))).start()",
        "import atexit\natexit.register(client.delete, range(100))",
    ],
    ids=["thread", "atexit"],
)
def test_client_works_after_the_main_thread_has_returned(server: ScriptedServer, source: str) -> None:
    run_program(server, source)
    assert sorted(point_id for request in server.get_requests() for point_id in request["ids"]) == list(range(100))


def test_interrupt_in_a_lock_does_not_block_later_calls(server: ScriptedServer) -> None:
    source = """
import sys, threading

def interrupt_locked_condition(frame, event, _):
    if frame.f_code is threading.Condition.__enter__.__code__ and event == "return":
        raise KeyboardInterrupt
    return interrupt_locked_condition

sys.settrace(interrupt_locked_condition)
try:
    client.delete(1)
except KeyboardInterrupt:
    pass
sys.settrace(None)
client.delete(2)
"""
    run_program(server, source)
    assert server.get_requests()[-1]["ids"] == [2]


def test_interrupt_in_the_start_of_a_thread_does_not_block_later_calls(server: ScriptedServer) -> None:
    """Python 3.14 can raise it just after `Thread.start` has taken the lock that every new thread needs."""
    source = """
import faulthandler, sys, threading

def interrupt_start(frame, event, _):
    if frame.f_code is threading.Thread.start.__code__:
        threading._active_limbo_lock.acquire()
        raise KeyboardInterrupt

faulthandler.dump_traceback_later(30, exit=True)
sys.settrace(interrupt_start)
try:
    client.delete(range(2000))
except KeyboardInterrupt:
    pass
sys.settrace(None)
client.delete(range(2000, 4000))
"""
    run_program(server, source)
    assert {point_id for request in server.get_requests() for point_id in request["ids"]} >= set(range(2000, 4000))


def test_repeated_id_has_one_outcome(server: ScriptedServer) -> None:
    server.replies = [OK, create_write_error([7], [])]
    with pytest.raises(coppice.WriteError) as failure:
        server.connect_client().delete([7, *range(100, 10_100), 7])
    assert failure.value.refused_ids.tolist() == [7]
    assert 7 not in server.get_requests()[0]["ids"]


def test_only_failed_queries_are_repeated(server: ScriptedServer) -> None:
    failure = {"index": 1, "error": {"code": "OVERLOADED", "message": "scripted"}}
    partial = {"index": 0, "missing_cells": ["7"], "exact_within_distance": 0.5}
    server.replies = [create_results([[1, 2], []], [failure]), create_results([[3]], [partial])]
    result = server.connect_client().search([[10.0], [20.0]], k=2, allow_partial=True)
    assert server.bodies[1][36:] == struct.pack("<f", 20.0)
    assert result.distances.tolist() == [[1, 2], [3, np.inf]]
    assert result.partial == {1: coppice.PartialInfo((7,), 0.5)}


@pytest.mark.parametrize("reply", [(200, struct.pack("<4s3I", b"CPRE", 1, 0, 0)), (200, b'{"neighbors": []}')])
def test_results_of_release_060_are_refused(server: ScriptedServer, reply: tuple[int, bytes]) -> None:
    server.replies = [reply]
    client = server.connect_client()
    with pytest.raises(coppice.CoppiceError, match=r"needs nodes of release 0\.7\.0"):
        client.search([1.0]) if reply[1].startswith(b"CPRE") else client.search_by_id(1)


def test_queries_that_time_out_together_are_repeated_in_smaller_batches(server: ScriptedServer) -> None:
    timeouts = [{"index": index, "error": {"code": "DEADLINE_EXCEEDED", "message": "scripted"}} for index in range(16)]
    answers = [create_results([[row], [row + 1]], []) for row in range(0, 16, 2)]
    server.replies = [create_results([[]] * 16, timeouts), *answers]
    result = server.connect_client().search(np.zeros((16, 1)), k=1)
    assert result.ids[:, 0].tolist() == list(range(16))


def test_search_without_progress_raises(server: ScriptedServer) -> None:
    server.replies = [create_results([[]], [{"index": 0, "error": {"code": "OVERLOADED", "message": "scripted"}}])]
    with pytest.raises(coppice.CoppiceError, match="OVERLOADED"):
        server.connect_client().search([1.0])


def test_worker_sends_nothing_after_an_interrupt_has_ended_the_call(
    server: ScriptedServer, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The interrupt arrives while the caller joins a worker that is backing off."""
    client = server.connect_client(concurrency=2)
    caller = threading.current_thread()
    workers: list[threading.Thread] = []
    is_backing_off = threading.Event()
    has_call_ended = threading.Event()
    join_thread = threading.Thread.join

    def sleep(_: float) -> None:
        if threading.current_thread() is caller:
            assert is_backing_off.wait(60)
            server.replies = [OK]
        else:
            workers.append(threading.current_thread())
            is_backing_off.set()
            has_call_ended.wait(60)

    def interrupt_join(_: threading.Thread) -> None:
        raise KeyboardInterrupt

    server.replies = [NO_ANSWER]
    with monkeypatch.context() as patches:
        patches.setattr(time, "sleep", sleep)
        patches.setattr(threading.Thread, "join", interrupt_join)
        with pytest.raises(KeyboardInterrupt):
            client.delete(np.arange(2000))
    request_count = len(server.bodies)
    has_call_ended.set()
    join_thread(workers[0])

    assert len(server.bodies) == request_count


def test_upsert_uses_a_method_that_proxies_do_not_repeat(server: ScriptedServer) -> None:
    """The server takes no PUT."""
    client = server.connect_client()
    child = multiprocessing.get_context("fork").Process(target=client.upsert, args=(1, [0.0]))
    child.start()
    child.join()
    client.upsert(1, [0.0])
    assert len(server.bodies) == 2


def test_calls_import_no_module(server: ScriptedServer) -> None:
    """A process that is forked during an import inherits the module's lock as held."""
    server.replies = [create_results([[1]], []), NO_ANSWER, create_write_error([1], [2]), OK]
    source = """
import sys
modules = set(sys.modules)
client.search([0.0], k=1)
client.upsert([1, 2], [[0.0], [1.0]])
client.delete([1])
assert set(sys.modules) == modules, set(sys.modules) - modules
"""
    run_program(server, source)


def test_timeout_restarts_when_a_batch_makes_progress(server: ScriptedServer) -> None:
    """The backoffs between the attempts add up to more than `timeout_s`."""
    server.replies = [*(create_write_error(list(range(count)), []) for count in range(10, 0, -1)), OK]
    server.connect_client().delete(np.arange(11))
    assert len(server.bodies) == 11


def create_stale_error(refused_ids: list[int]) -> Reply:
    error = {"code": "STALE_WRITE_TOKEN", "message": "scripted", "refused_ids": refused_ids, "unknown_ids": []}
    return (409, json.dumps({"error": error}).encode())


@pytest.mark.parametrize(
    ("earlier_replies", "expected_sequences", "expected_ids"),
    [
        ([], [1, 2, 2, 3], [2]),
        ([NO_ANSWER], [1, 1, 1, 1, 2], [1, 2, 3]),
        ([create_write_error([], [2])], [1, 1, 1, 1, 2], [1, 2, 3]),
        ([create_write_error([2], [1])], [1, 1, 2, 2, 3], [2]),
    ],
)
def test_slow_stale_batch_is_reduced_to_its_certainly_refused_ids(
    server: ScriptedServer, earlier_replies: list[Reply], expected_sequences: list[int], expected_ids: list[int]
) -> None:
    server.delay_s = 0.35
    server.replies = [*earlier_replies, create_stale_error([2]), create_stale_error([2]), OK]
    client = coppice.Client(f"127.0.0.1:{server.server_port}", concurrency=1)
    client.delete([1, 2, 3])
    client.delete(4)
    assert [request["sequence"] for request in server.get_requests()] == expected_sequences
    assert server.get_requests()[-2]["ids"] == expected_ids


def test_reduced_batch_reports_only_its_own_ids(server: ScriptedServer) -> None:
    server.delay_s = 0.35
    server.replies = [create_stale_error([2]), NO_ANSWER]
    with pytest.raises(coppice.WriteError) as failure:
        server.connect_client().delete([1, 2, 3])
    assert (failure.value.refused_ids.tolist(), failure.value.unknown_ids.tolist()) == ([], [2])


def test_request_takes_no_lock(server: ScriptedServer) -> None:
    """Python 3.14 can raise an interrupt between `__enter__` and the block of `with`, which leaves the lock held."""
    server.replies = [NO_ANSWER, OK]
    source = """
import sys, threading

lock_types = (type(threading.Lock()), type(threading.RLock()))
locations = set()

def record_lock(frame, event, function):
    if event == "c_call" and isinstance(getattr(function, "__self__", None), lock_types):
        locations.add((frame.f_code.co_filename, frame.f_lineno))

client._discover = False
sys.setprofile(record_lock)
client.delete(1)
client.close()
sys.setprofile(None)
assert not locations, locations
"""
    run_program(server, source)
