"""Ordinary HTTP clients, which send no write token and follow the redirect of a write."""

import json
import os
import shutil
import signal
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import pytest
import urllib3

import coppice
from local_cluster import LocalCluster, run_cluster

DIMENSION = 8
FIRST_ID = 5_000_000
# Its body exceeds 1 MiB, above which curl sends "Expect: 100-continue".
LARGE_ROW_COUNT = 20_000

FETCH_SOURCE = """
const [method, url, file, authorization] = process.argv.slice(1);
fetch(url, {method, body: require("fs").readFileSync(file, "utf8"), headers: {authorization}})
  .then(response => process.exit(response.status === 200 ? 0 : 1));
"""
PYTHON_SOURCE = """
import sys, {module}
method, url, file, authorization = sys.argv[1:]
headers = {{"Authorization": authorization}}
response = {module}.request(method, url, {body_name}=open(file, "rb").read(), headers=headers)
sys.exit(response.{status_name} != 200)
"""


@dataclass(frozen=True)
class Target:
    """A cluster, with the credentials that it needs."""

    url: str
    client: coppice.Client
    token: str = "unused"
    ca_file: Path | None = None

    def run_client(self, name: str, method: str, path: str, body_file: Path) -> subprocess.CompletedProcess[str]:
        command = create_command(name, method, self.url + path, body_file, f"Bearer {self.token}")
        environment = dict(os.environ)
        if self.ca_file:
            ca_names = ("CURL_CA_BUNDLE", "REQUESTS_CA_BUNDLE", "SSL_CERT_FILE", "NODE_EXTRA_CA_CERTS")
            environment.update(dict.fromkeys(ca_names, str(self.ca_file)))
            command += [f"--ca-certificate={self.ca_file}"] if name == "wget" else []
        if not shutil.which(command[0]):
            pytest.skip(f"{command[0]} is not installed")
        return subprocess.run(command, env=environment, capture_output=True, text=True, timeout=120)


def create_command(name: str, method: str, url: str, body_file: Path, authorization: str) -> list[str]:
    header = f"Authorization: {authorization}"
    arguments = [method, url, str(body_file), authorization]
    if name.startswith("curl"):
        return [*name.split(), "-X", method, "-H", header, "--data-binary", f"@{body_file}", url]
    if name == "wget":
        return ["wget", "-O-", f"--method={method}", f"--header={header}", f"--body-file={body_file}", url]
    if name == "fetch":
        return ["node", "-e", FETCH_SOURCE, *arguments]
    pytest.importorskip(name)
    body_name, status_name = ("data", "status_code") if name == "requests" else ("body", "status")
    source = PYTHON_SOURCE.format(module=name, body_name=body_name, status_name=status_name)
    return [sys.executable, "-c", source, *arguments]


@pytest.fixture(params=["plaintext", "credentials"])
def target(request: pytest.FixtureRequest) -> Iterator[Target]:
    if request.param == "plaintext":
        url = request.getfixturevalue("cluster").get_url()
        cluster_target = Target(url, coppice.Client(url))
    else:
        url = request.getfixturevalue("secure_cluster").get_url()
        credentials: Path = request.getfixturevalue("credentials")
        token, ca_file = (credentials / "read-write.token").read_text().strip(), credentials / "ca.pem"
        cluster_target = Target(url, coppice.Client(url, token=token, ca_certificate=ca_file), token, ca_file)
    with cluster_target.client:
        yield cluster_target


def write_points_file(path: Path, ids: range) -> Path:
    points = [{"id": point_id, "vector": [point_id + 0.5] * DIMENSION} for point_id in ids]
    path.write_text(json.dumps({"points": points}))
    return path


@pytest.mark.parametrize("name", ["curl -fL", "wget", "requests", "urllib3", "fetch"])
@pytest.mark.parametrize(
    ("method", "path", "row_count"), [("POST", "/v1/points/upsert", LARGE_ROW_COUNT), ("PUT", "/v1/points", 1)]
)
def test_client_that_follows_redirects_writes(
    target: Target, tmp_path: Path, name: str, method: str, path: str, row_count: int
) -> None:
    ids = range(FIRST_ID, FIRST_ID + row_count)
    upsert = target.run_client(name, method, path, write_points_file(tmp_path / "points.json", ids))
    vector = target.client.get(ids[-1])
    (tmp_path / "ids.json").write_text(json.dumps({"ids": list(ids)}))
    delete = target.run_client(name, "POST", "/v1/points/delete", tmp_path / "ids.json")

    assert (upsert.returncode, delete.returncode) == (0, 0), (upsert, delete)
    assert vector is not None
    assert vector.tolist() == [ids[-1] + 0.5] * DIMENSION
    assert target.client.get(ids[-1]) is None


@pytest.mark.parametrize("name", ["curl", "curl -sf"])
@pytest.mark.parametrize("row_count", [1, LARGE_ROW_COUNT])
def test_curl_without_location_option_fails(target: Target, tmp_path: Path, name: str, row_count: int) -> None:
    body_file = write_points_file(tmp_path / "points.json", range(FIRST_ID, FIRST_ID + row_count))

    upsert = target.run_client(name, "POST", "/v1/points/upsert", body_file)

    assert upsert.returncode != 0
    assert "curl -L" in json.loads(upsert.stdout)["error"]["message"]
    assert target.client.get(FIRST_ID) is None


def create_writer(cluster: LocalCluster) -> Callable[[int, int], int]:
    """Returns a function that sets the point FIRST_ID to a value through a node, and returns the status."""
    pool = urllib3.PoolManager(maxsize=16, timeout=30)
    urls = [node["http_url"] + "/v1/points/upsert" for node in cluster.get_nodes()]

    def write_value(node_index: int, value: int) -> int:
        body = {"points": [{"id": FIRST_ID, "vector": [value] * DIMENSION}]}
        return pool.request("POST", urls[node_index % len(urls)], json=body).status

    return write_value


def test_repeated_writes_of_one_id_through_all_nodes_succeed(cluster: LocalCluster) -> None:
    write_value = create_writer(cluster)
    with coppice.Client(cluster.get_url()) as client:
        for value in range(60):
            assert write_value(value // 2, value) == 200
            vector = client.get(FIRST_ID)
            assert vector is not None
            assert vector[0] == value
        client.delete(FIRST_ID)


@pytest.mark.parametrize("has_equal_bodies", [False, True])
def test_concurrent_writes_of_one_id_succeed(cluster: LocalCluster, has_equal_bodies: bool) -> None:
    write_value = create_writer(cluster)
    with ThreadPoolExecutor(8) as executor:
        statuses = Counter(executor.map(lambda index: write_value(index, 0 if has_equal_bodies else index), range(200)))
    with coppice.Client(cluster.get_url()) as client:
        client.delete(FIRST_ID)
    assert statuses == {200: 200}


def test_writes_succeed_in_a_new_cluster_and_after_a_leader_change(tmp_path: Path) -> None:
    with run_cluster(tmp_path, 3, "--dimension", DIMENSION, "--id-shards", 1) as cluster:
        write_value = create_writer(cluster)
        assert [write_value(index, index) for index in range(3)] == [200] * 3
        with coppice.Client(cluster.get_url()) as client:
            leader_address = client.get_cluster()["id_shards"][0]["leader"]
        nodes = cluster.get_nodes()
        leader_index = [node["address"] for node in nodes].index(leader_address)

        os.kill(nodes[leader_index]["pid"], signal.SIGKILL)

        # A write during the election may fail, but not because of its token.
        deadline = time.monotonic() + 60
        while (status := write_value(leader_index + 1, 3)) != 200:
            assert status in (503, 504)
            assert time.monotonic() < deadline
        assert [write_value(leader_index + 1 + value % 2, value) for value in range(5, 15)] == [200] * 10
