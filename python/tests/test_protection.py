"""What a real node with credentials and a 256 MiB heap refuses, while it serves other clients."""

import json
import ssl
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from http.client import HTTPSConnection
from pathlib import Path
from urllib.parse import urlsplit

import numpy as np
import pytest
import urllib3

import coppice
from local_cluster import LAUNCHER, LocalCluster, find_base_port, run_cluster, run_command

DIMENSION = 8


@pytest.fixture
def token(credentials: Path) -> str:
    return (credentials / "read-write.token").read_text().strip()


@pytest.fixture
def client(secure_cluster: LocalCluster, credentials: Path, token: str) -> coppice.Client:
    return coppice.Client(secure_cluster.get_url(), token=token, ca_certificate=credentials / "ca.pem")


@pytest.mark.parametrize(
    ("has_credentials", "expected_message"), [(True, "the TLS handshake failed"), (False, "the node requires TLS")]
)
def test_foreign_node_is_refused(
    secure_cluster: LocalCluster, client: coppice.Client, tmp_path: Path, has_credentials: bool, expected_message: str
) -> None:
    command = [str(LAUNCHER), "node", f"--data-dir={tmp_path}/data", f"--listen=127.0.0.1:{find_base_port(2)}"]
    command += ["--seeds", secure_cluster.get_nodes()[0]["address"]]
    if has_credentials:
        run_command("credentials", tmp_path / "foreign")
        command += [f"--credentials={tmp_path}/foreign"]
    with subprocess.Popen(["timeout", "60", *command], stderr=subprocess.PIPE, text=True) as node:
        try:
            assert node.stderr
            assert any(expected_message in line for line in node.stderr)
            assert len(client.get_cluster()["nodes"]) == 1
        finally:
            node.terminate()


def test_oversized_and_slow_requests_leave_the_node_serving(
    secure_cluster: LocalCluster, client: coppice.Client, credentials: Path, token: str
) -> None:
    context = ssl.create_default_context(cafile=credentials / "ca.pem")

    def send_upsert(body: bytes, announced_bytes: int) -> int:
        headers = {"Authorization": f"Bearer {token}", "Content-Length": str(announced_bytes)}
        with closing(HTTPSConnection(urlsplit(secure_cluster.get_url()).netloc, context=context)) as connection:
            connection.request("PUT", "/v1/points", body, headers)
            return connection.getresponse().status

    # Zeros take two bytes each in the body, and more than the heap once all bodies are decoded.
    dense_body = json.dumps({"points": [{"id": 1, "vector": [0] * 120}] * 100_000}, separators=(",", ":")).encode()
    query = np.full(DIMENSION, 100)
    client.upsert(7, query)
    with ThreadPoolExecutor(100) as executor:
        slow = [executor.submit(send_upsert, b'{"points": [', 1 << 20) for _ in range(50)]
        oversized = [executor.submit(send_upsert, b"", 1 << 40) for _ in range(10)]
        dense = [executor.submit(send_upsert, dense_body, len(dense_body)) for _ in range(8)]
        while not all(future.done() for future in slow + oversized + dense):
            assert client.search(query, k=1).ids.tolist() == [7]
    assert {future.result() for future in slow} == {408}
    assert {future.result() for future in oversized + dense} == {413}
    client.delete(7)


def test_old_and_new_token_are_valid_during_a_replacement(tmp_path: Path) -> None:
    credentials = tmp_path / "credentials"
    run_command("credentials", credentials)
    token_path = credentials / "read-only.token"
    old_token = token_path.read_text().strip()
    options = ("--credentials", credentials)
    with run_cluster(tmp_path / "data", 1, "--dimension", 2, "--id-shards", 1, *options) as cluster:
        cluster.stop_nodes()
        token_path.write_text(f"{old_token}\n{old_token[::-1]}\n")
        cluster.start_nodes(*options)
        with urllib3.PoolManager(ca_certs=str(credentials / "ca.pem")) as pool:
            statuses = [
                pool.request("GET", cluster.get_url() + "/metrics", headers={"Authorization": f"Bearer {token}"}).status
                for token in (old_token, old_token[::-1])
            ]
        assert statuses == [200, 200]
