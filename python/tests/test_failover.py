"""The client's choice of nodes and its timeouts, against servers that the tests script."""

import json
import socket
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


class FakeHandler(BaseHTTPRequestHandler):
    server: FakeNode

    def do_GET(self) -> None:
        nodes = [{"http_url": url, "state": "UP"} for url in self.server.listed_urls]
        self.send_reply({"settings": {"dimension": 1024}, "nodes": nodes})

    def do_PUT(self) -> None:
        time.sleep(self.server.read_delay_s)
        self.rfile.read(int(self.headers["Content-Length"]))
        self.server.write_count += self.is_own_cluster()
        self.send_reply({})

    def is_own_cluster(self) -> bool:
        return self.headers.get("Coppice-Cluster-Id") in (None, self.server.cluster_id)

    def send_reply(self, body: object) -> None:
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
            return node

        yield start_server


def test_discovered_node_of_another_cluster_gets_no_write(start_node: NodeFactory) -> None:
    own, foreign = start_node(OWN_ID), start_node(FOREIGN_ID)
    own.listed_urls = [own.url, foreign.url]
    client = coppice.Client(own.url)
    for point_id in range(10):
        client.upsert(point_id, np.zeros(1024))
    assert (own.write_count, foreign.write_count) == (10, 0)


def test_client_uses_the_cluster_of_most_urls(start_node: NodeFactory) -> None:
    urls = [start_node(cluster_id).url for cluster_id in (FOREIGN_ID, OWN_ID, OWN_ID)]
    assert {coppice.Client(urls).cluster_id for _ in range(10)} == {OWN_ID}
    with pytest.raises(coppice.InvalidArgumentError, match="different clusters"):
        coppice.Client(urls[:2])
    assert coppice.Client(urls[:2], cluster_id=OWN_ID).cluster_id == OWN_ID
    with pytest.raises(coppice.CoppiceError, match="another cluster"):
        coppice.Client(urls[0], cluster_id=OWN_ID, timeout_s=0.2)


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
