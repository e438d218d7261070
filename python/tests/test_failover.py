"""The client's choice of nodes and its timeouts, against servers that the tests script."""

import json
import socket
import struct
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import numpy as np
import pytest

import coppice
from coppice import _connections
from local_cluster import LocalCluster

OWN_ID = "00000000000000aa"
FOREIGN_ID = "00000000000000bb"


class FakeNode(ThreadingHTTPServer):
    """Checks the cluster id as a node does, and acknowledges every write."""

    def __init__(self, cluster_id: str) -> None:
        super().__init__(("127.0.0.1", 0), FakeHandler)
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 << 10)
        self.cluster_id = cluster_id
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.listed_urls: list[str] = []
        self.read_delay_s = 0.0
        self.write_count = 0
        self.is_isolated = False
        self.cell_timeout_s = 0.0
        self.other_server_status: int | None = None
        self.is_running = threading.Event()
        self.is_running.set()


class FakeHandler(BaseHTTPRequestHandler):
    server: FakeNode

    def parse_request(self) -> bool:
        self.server.is_running.wait()
        return super().parse_request()

    def do_POST(self) -> None:
        if self.path == "/v1/points/upsert":
            self.answer_upsert()
        else:
            self.answer_search()

    def answer_search(self) -> None:
        """Answers a search by id, or a binary batch of one search."""
        self.rfile.read(int(self.headers["Content-Length"]))
        partial = {"missing_cells": ["7"], "exact_within_distance": 0} if self.server.is_isolated else {}
        if partial:
            time.sleep(self.server.cell_timeout_s)
        if self.path == "/v1/search":
            self.send_reply({"neighbors": [], "has_more": bool(partial), **partial})
            return
        self.send_response(200)
        self.send_header("Coppice-Cluster-Id", self.server.cluster_id)
        self.end_headers()
        self.wfile.write(struct.pack("<4s6I?", b"CPRE", 2, 1, 0, 0, 1, 1, bool(partial)))
        self.wfile.write(json.dumps([{"index": 0, **partial}] if partial else []).encode())

    def do_GET(self) -> None:
        nodes = [{"http_url": url, "state": "UP"} for url in self.server.listed_urls]
        self.send_reply({"settings": {"dimension": 1024}, "nodes": nodes})

    def answer_upsert(self) -> None:
        time.sleep(self.server.read_delay_s)
        self.rfile.read(int(self.headers["Content-Length"]))
        self.server.write_count += self.is_own_cluster()
        self.send_reply({})

    def is_own_cluster(self) -> bool:
        return self.headers.get("Coppice-Cluster-Id") in (None, self.server.cluster_id)

    def send_reply(self, body: object) -> None:
        if self.server.other_server_status:
            self.send_response(self.server.other_server_status)
            self.end_headers()
            return
        error = {"error": {"code": "WRONG_CLUSTER", "message": "another cluster"}}
        self.send_response(200 if self.is_own_cluster() else 421)
        self.send_header("Coppice-Cluster-Id", self.server.cluster_id)
        self.end_headers()
        self.wfile.write(json.dumps(body if self.is_own_cluster() else error).encode())


NodeFactory = Callable[[str], FakeNode]


@pytest.fixture
def start_node() -> Iterator[NodeFactory]:
    with ExitStack() as stack:

        def start_server(cluster_id: str) -> FakeNode:
            node = stack.enter_context(FakeNode(cluster_id))
            threading.Thread(target=node.serve_forever, args=(0.01,)).start()
            stack.callback(node.shutdown)
            stack.callback(node.is_running.set)
            return node

        yield start_server


def test_discovered_node_of_another_cluster_gets_no_write(start_node: NodeFactory) -> None:
    own, foreign = start_node(OWN_ID), start_node(FOREIGN_ID)
    own.listed_urls = [own.url, foreign.url]
    client = coppice.Client(own.url)
    for point_id in range(10):
        client.upsert(point_id, np.zeros(1024))
    assert (own.write_count, foreign.write_count) == (10, 0)


@pytest.mark.parametrize("status", [200, 404])
def test_other_server_at_the_address_of_a_node_acknowledges_nothing(start_node: NodeFactory, status: int) -> None:
    own, replaced = start_node(OWN_ID), start_node(OWN_ID)
    client = coppice.Client([own.url, replaced.url], cluster_id=OWN_ID)
    replaced.other_server_status = status
    for point_id in range(10):
        client.upsert(point_id, np.zeros(1024))
    assert own.write_count == 10


def test_client_does_not_choose_among_clusters(start_node: NodeFactory) -> None:
    urls = [start_node(cluster_id).url for cluster_id in (FOREIGN_ID, OWN_ID, OWN_ID)]
    assert {coppice.Client(urls[1:]).cluster_id for _ in range(10)} == {OWN_ID}
    for _ in range(10):
        with pytest.raises(coppice.InvalidArgumentError, match="different clusters"):
            coppice.Client(urls)
    with pytest.raises(coppice.InvalidArgumentError, match="different clusters"):
        coppice.Client(urls[:2])
    assert coppice.Client(urls[:2], cluster_id=OWN_ID).cluster_id == OWN_ID
    with pytest.raises(coppice.CoppiceError, match="another cluster"):
        coppice.Client(urls[0], cluster_id=OWN_ID, timeout_s=0.2)


def test_client_asks_every_url_for_its_cluster(start_node: NodeFactory) -> None:
    urls = [start_node(cluster_id).url for cluster_id in [FOREIGN_ID] * 5 + [OWN_ID] * 6]
    with pytest.raises(coppice.InvalidArgumentError, match="different clusters"):
        coppice.Client(urls)


def test_client_waits_for_the_cluster_of_paused_urls(start_node: NodeFactory) -> None:
    nodes = [start_node(cluster_id) for cluster_id in (FOREIGN_ID, OWN_ID, OWN_ID)]
    for node in nodes[1:]:
        node.is_running.clear()
        threading.Timer(3, node.is_running.set).start()
    with pytest.raises(coppice.InvalidArgumentError, match="different clusters"):
        coppice.Client([node.url for node in nodes])


@pytest.mark.parametrize("row_count", [0, 1, 1024], ids=["search", "small_write", "large_write"])
def test_request_leaves_a_paused_node_within_the_timeout(start_node: NodeFactory, row_count: int) -> None:
    nodes = [start_node(OWN_ID) for _ in range(2)]
    client = coppice.Client([node.url for node in nodes], timeout_s=8, concurrency=2)
    nodes[0].is_running.clear()
    for _ in range(2):
        if row_count:
            client.upsert(np.arange(row_count), np.zeros((row_count, 1024)))
        else:
            client.search(np.zeros(1024))
    assert (nodes[1].write_count > 0) == (row_count > 0)


def test_call_leaves_a_paused_node_within_its_own_timeout(start_node: NodeFactory) -> None:
    nodes = [start_node(OWN_ID) for _ in range(2)]
    client = coppice.Client([node.url for node in nodes], concurrency=2)
    nodes[0].is_running.clear()
    for _ in range(2):
        client.upsert(1, np.zeros(1024), timeout_s=4)
    assert nodes[1].write_count == 2


def test_request_leaves_a_paused_node_for_one_that_has_failed_recently(start_node: NodeFactory) -> None:
    paused, restarted = start_node(OWN_ID), start_node(OWN_ID)
    client = coppice.Client([paused.url, restarted.url], timeout_s=8, concurrency=2)
    restarted.other_server_status = 503
    for _ in range(2):
        client.upsert(1, np.zeros(1024))
    restarted.other_server_status = None
    paused.is_running.clear()
    client.search(np.zeros(1024))


def test_slow_request_stays_on_a_node_that_answers_probes(start_node: NodeFactory) -> None:
    nodes = [start_node(OWN_ID) for _ in range(2)]
    for node in nodes:
        node.read_delay_s = 3
    coppice.Client([node.url for node in nodes], timeout_s=8).upsert(1, np.zeros(1024))
    assert sum(node.write_count for node in nodes) == 1


@pytest.mark.parametrize("is_by_id", [False, True])
def test_partial_result_of_an_isolated_node_is_replaced(start_node: NodeFactory, is_by_id: bool) -> None:
    nodes = [start_node(OWN_ID) for _ in range(3)]
    client = coppice.Client([node.url for node in nodes])

    def is_partial() -> bool:
        if is_by_id:
            return bool(client.search_by_id(1, allow_partial=True).partial)
        return bool(client.search(np.zeros(1024), allow_partial=True).partial)

    nodes[0].is_isolated = True
    assert not any(is_partial() for _ in range(6))
    for node in nodes:
        node.is_isolated = True
    assert is_partial()


def test_partial_result_is_replaced_although_the_other_nodes_failed_recently(start_node: NodeFactory) -> None:
    nodes = [start_node(OWN_ID) for _ in range(3)]
    client = coppice.Client([node.url for node in nodes])
    for node in nodes[1:]:
        node.other_server_status = 502
    for point_id in range(6):
        client.upsert(point_id, np.zeros(1024))
    for node in nodes[1:]:
        node.other_server_status = None

    nodes[0].is_isolated = True
    assert not any(client.search(np.zeros(1024), allow_partial=True).partial for _ in range(6))


def test_partial_result_is_replaced_although_the_node_with_the_oldest_failure_is_silent(
    start_node: NodeFactory,
) -> None:
    isolated, paused, returned = (start_node(OWN_ID) for _ in range(3))
    client = coppice.Client([isolated.url, paused.url, returned.url])
    for node in (paused, returned):
        client._transport.record_failure(node.url)
    paused.is_running.clear()
    isolated.is_isolated = True

    assert not client.search(np.zeros(1024), allow_partial=True).partial


def test_partial_result_waits_only_once_for_a_lost_cell(start_node: NodeFactory) -> None:
    nodes = [start_node(OWN_ID) for _ in range(2)]
    for node in nodes:
        node.is_isolated = True
        node.cell_timeout_s = 3
    client = coppice.Client([node.url for node in nodes])
    start_time = time.monotonic()
    client.search(np.zeros(1024), allow_partial=True)
    assert time.monotonic() - start_time < 5


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a second node gets another second")
def test_partial_result_keeps_the_wait_of_one_node(start_node: NodeFactory) -> None:
    nodes = [start_node(OWN_ID) for _ in range(2)]
    for node in nodes:
        node.is_isolated = True
        node.cell_timeout_s = 1
    client = coppice.Client([node.url for node in nodes])
    start_time = time.monotonic()
    client.search(np.zeros(1024), allow_partial=True)
    assert time.monotonic() - start_time < 1.5


def test_sending_may_take_longer_than_connecting(start_node: NodeFactory, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(_connections, "_CONNECT_TIMEOUT_S", 0.3)
    node = start_node(OWN_ID)
    node.read_delay_s = 1
    coppice.Client(node.url, timeout_s=0.1, concurrency=1).upsert(np.arange(1024), np.zeros((1024, 1024)))
    assert node.write_count == 1


def test_node_that_the_certificate_does_not_list_is_skipped(secure_cluster: LocalCluster, credentials: Path) -> None:
    token = (credentials / "read-only.token").read_text()
    url = secure_cluster.get_url()
    # This name is another spelling of 127.0.0.1.
    unlisted_url = url.replace("127.0.0.1", "127.1")
    client = coppice.Client([unlisted_url, url], token=token, ca_certificate=credentials / "ca.pem")
    assert [client.get(point_id) for point_id in range(100, 110)] == [None] * 10
    with pytest.raises(coppice.CoppiceError, match="CERTIFICATE_VERIFY_FAILED"):
        coppice.Client(unlisted_url, token=token, ca_certificate=credentials / "ca.pem")
