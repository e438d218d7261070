"""The refresh of the node list, against scripted nodes."""

import json
import threading
import time
from collections.abc import Callable, Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from types import SimpleNamespace

import pytest

import coppice


class ScriptedNode(ThreadingHTTPServer):
    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), ScriptedHandler)
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.states_by_url = {self.url: "UP"}
        self.summary_count = 0
        self.summary_lock = threading.Lock()
        self.point_paths: set[str] = set()
        self.on_write: Callable[[], None] = lambda: None
        threading.Thread(target=self.serve_forever, args=(0.01,)).start()

    def stop_server(self) -> None:
        self.shutdown()
        self.server_close()


class ScriptedHandler(BaseHTTPRequestHandler):
    server: ScriptedNode

    def do_GET(self) -> None:
        if self.path.endswith("/summary"):
            with self.server.summary_lock:
                self.server.summary_count += 1
        elif "/points/" in self.path:
            self.server.point_paths.add(self.path)
        nodes = [{"http_url": url, "state": state} for url, state in self.server.states_by_url.items()]
        self.send_response(200)
        self.end_headers()
        self.wfile.write(json.dumps({"settings": {"dimension": 1}, "nodes": nodes, "vector": [1]}).encode())

    def do_POST(self) -> None:
        self.rfile.read(int(self.headers["Content-Length"]))
        self.server.on_write()
        self.do_GET()


class OffsetClock:
    offset_s = 0.0

    def get_time(self) -> float:
        return time.monotonic() + self.offset_s


@pytest.fixture
def clock(monkeypatch: pytest.MonkeyPatch) -> OffsetClock:
    offset_clock = OffsetClock()
    monkeypatch.setattr("coppice._client.time", SimpleNamespace(monotonic=offset_clock.get_time))
    return offset_clock


@pytest.fixture
def nodes() -> Iterator[list[ScriptedNode]]:
    scripted_nodes = [ScriptedNode(), ScriptedNode()]
    yield scripted_nodes
    wait_for_refresh()
    for node in scripted_nodes:
        node.stop_server()


def wait_for_refresh() -> None:
    for thread in threading.enumerate():
        if thread.name == "coppice-discovery":
            thread.join()


@pytest.mark.parametrize("reported_states", [["UP"], ["UP", "UNKNOWN"]])
def test_client_without_failures_discovers_added_node(
    nodes: list[ScriptedNode], clock: OffsetClock, reported_states: list[str]
) -> None:
    seed, added = nodes
    client = coppice.Client(seed.url, timeout_s=5)
    for state in reported_states:
        seed.states_by_url[added.url] = state
        clock.offset_s += 21
        client.get(1)
        wait_for_refresh()
    seed.stop_server()
    assert client.get(1) is not None


def test_idle_client_discovers_added_node(nodes: list[ScriptedNode], monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("coppice._client._MIN_PERIODIC_DISCOVERY_INTERVAL_S", 0.05)
    monkeypatch.setattr("coppice._client._PERIODIC_DISCOVERY_INTERVAL_PER_NODE_S", 0.05)
    seed, added = nodes
    client = coppice.Client(seed.url, timeout_s=1)
    seed.states_by_url[added.url] = "UP"
    time.sleep(1)
    seed.stop_server()
    assert client.get(1) is not None


def test_closed_or_discarded_client_sends_no_refresh(nodes: list[ScriptedNode], clock: OffsetClock) -> None:
    closed_client = coppice.Client(nodes[0].url)
    closed_client.close()
    coppice.Client(nodes[0].url)
    clock.offset_s += 21
    time.sleep(1)
    assert nodes[0].summary_count == 0


def test_call_does_not_wait_for_refresh(nodes: list[ScriptedNode], clock: OffsetClock) -> None:
    client = coppice.Client(nodes[0].url)
    clock.offset_s += 21
    with nodes[0].summary_lock:
        assert client.get(1) is not None
        assert "coppice-discovery" in [thread.name for thread in threading.enumerate()]


def test_refresh_of_large_cluster_is_rare_and_keeps_selected_nodes(
    nodes: list[ScriptedNode], clock: OffsetClock
) -> None:
    node = nodes[0]
    node.states_by_url = {f"{node.url}/{index}": "UP" for index in range(400)}
    client = coppice.Client(node.url, concurrency=4)
    for _ in range(60):
        clock.offset_s += 60
        client.get(1)
        wait_for_refresh()
    assert node.summary_count == 4
    assert len(node.point_paths) == 4


def test_long_call_discovers_added_node(nodes: list[ScriptedNode], clock: OffsetClock) -> None:
    """The node is added during the first of two batches."""
    seed, added = nodes
    client = coppice.Client(seed.url, timeout_s=1, concurrency=1)

    def add_node() -> None:
        seed.states_by_url[added.url] = "UP"
        clock.offset_s += 21

    seed.on_write = add_node
    client.delete(range(10_001))
    wait_for_refresh()
    seed.stop_server()
    assert client.get(1) is not None
