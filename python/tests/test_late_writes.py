"""A proxy holds a write until its caller has given up and another client has deleted the point."""

import http.client
import json
import threading
from collections.abc import Iterator
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import urlsplit

import numpy as np
import pytest

import coppice
from local_cluster import LocalCluster

TOKEN_HEADER = "Coppice-Write-Token"
POINT_ID = 9001
DIMENSION = 8


@dataclass(frozen=True)
class Message:
    headers: dict[str, str]
    body: bytes


def send_request(url: str, method: str, path: str, request: Message) -> tuple[int, Message]:
    connection = http.client.HTTPConnection(urlsplit(url).netloc, timeout=30)
    try:
        connection.request(method, path, request.body, request.headers)
        response = connection.getresponse()
        return response.status, Message(dict(response.headers), response.read())
    finally:
        connection.close()


class HoldingProxy(ThreadingHTTPServer):
    """Forwards each GET to `target_url`, and keeps each POST without an answer."""

    def __init__(self, target_url: str) -> None:
        super().__init__(("127.0.0.1", 0), HoldingHandler)
        self.target_url = target_url
        self.held_requests: list[Message] = []


class HoldingHandler(BaseHTTPRequestHandler):
    server: HoldingProxy

    def do_GET(self) -> None:
        status, response = send_request(self.server.target_url, "GET", self.path, Message({}, b""))
        self.send_response(status)
        for name, value in response.headers.items():
            if name.lower() != "connection":
                self.send_header(name, value)
        self.end_headers()
        self.wfile.write(response.body)

    def do_POST(self) -> None:
        body = self.rfile.read(int(self.headers["Content-Length"]))
        self.server.held_requests.append(Message(dict(self.headers), body))


@pytest.fixture
def proxy(cluster: LocalCluster) -> Iterator[HoldingProxy]:
    with HoldingProxy(cluster.get_url(0)) as holding_proxy:
        threading.Thread(target=holding_proxy.serve_forever, args=(0.01,)).start()
        yield holding_proxy
        holding_proxy.shutdown()


@pytest.fixture
def client(cluster: LocalCluster) -> Iterator[coppice.Client]:
    with coppice.Client(cluster.get_url(1)) as other_client:
        yield other_client
        other_client.delete([POINT_ID])


def is_stored(cluster: LocalCluster) -> bool:
    return send_request(cluster.get_url(), "GET", f"/v1/points/{POINT_ID}", Message({}, b""))[0] != 404


@pytest.mark.parametrize("node_index", [0, 2])
def test_delayed_upsert_of_the_client_does_not_undo_a_delete(
    cluster: LocalCluster, proxy: HoldingProxy, client: coppice.Client, node_index: int
) -> None:
    with (
        coppice.Client(f"127.0.0.1:{proxy.server_port}", discover=False, timeout_s=1) as delayed_client,
        pytest.raises(coppice.WriteError),
    ):
        delayed_client.upsert([POINT_ID], np.ones((1, DIMENSION)))
    client.delete([POINT_ID])

    status, _ = send_request(cluster.get_url(node_index), "POST", "/v1/points/upsert", proxy.held_requests[-1])

    assert status == 409
    assert not is_stored(cluster)


@pytest.mark.parametrize("has_token", [True, False])
@pytest.mark.parametrize("has_client_id", [False, True])
def test_delayed_http_upsert_does_not_undo_a_delete(
    cluster: LocalCluster, client: coppice.Client, has_token: bool, has_client_id: bool
) -> None:
    token = send_request(cluster.get_url(), "GET", "/healthz", Message({}, b""))[1].headers[TOKEN_HEADER]
    identity = {"client_id": token, "sequence": 1} if has_client_id else {}
    body = json.dumps({"points": [{"id": POINT_ID, "vector": [1] * DIMENSION}], **identity}).encode()
    client.delete([POINT_ID])

    send_request(cluster.get_url(), "PUT", "/v1/points", Message({TOKEN_HEADER: token} if has_token else {}, body))

    assert not is_stored(cluster)


@pytest.mark.parametrize("node_index", [0, 2])
def test_delayed_request_after_a_redirect_does_not_undo_a_delete(
    cluster: LocalCluster, client: coppice.Client, node_index: int
) -> None:
    request = Message({}, json.dumps({"points": [{"id": POINT_ID, "vector": [1] * DIMENSION}]}).encode())
    location = send_request(cluster.get_url(), "POST", "/v1/points/upsert", request)[1].headers["location"]
    client.delete([POINT_ID])

    status, _ = send_request(cluster.get_url(node_index), "POST", "/v1/points/upsert" + location, request)

    assert status == 307
    assert not is_stored(cluster)


def test_clients_overwrite_each_others_point_although_their_tokens_are_stale(
    cluster: LocalCluster, client: coppice.Client
) -> None:
    with coppice.Client(cluster.get_url(2)) as other_client:
        for _ in range(5):
            client.upsert([POINT_ID], np.ones((1, DIMENSION)))
            assert is_stored(cluster)
            other_client.delete([POINT_ID])
            assert not is_stored(cluster)


def test_repeated_put_does_not_list_a_stored_id_as_refused(cluster: LocalCluster, client: coppice.Client) -> None:
    """The caller sees only the second response, as behind a proxy that has lost the first."""
    token = send_request(cluster.get_url(), "GET", "/healthz", Message({}, b""))[1].headers[TOKEN_HEADER]
    body = json.dumps({"points": [{"id": POINT_ID, "vector": [1] * DIMENSION}]}).encode()
    for node_index in range(2):
        _, response = send_request(
            cluster.get_url(node_index), "PUT", "/v1/points", Message({TOKEN_HEADER: token}, body)
        )

    assert client.get(POINT_ID) is None or not json.loads(response.body).get("error", {}).get("refused_ids")
