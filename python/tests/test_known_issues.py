"""Open bugs of operation; see the known issues in README.md and docs/known-issues.md."""

import os
import signal
import time
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import urllib3

import coppice
from local_cluster import LocalCluster, run_cluster, run_command

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")


def wait_until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + 120
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError("condition is false after 120 s")
        time.sleep(0.2)


def get_summary(url: str) -> Any:
    return urllib3.request("GET", url + "/v1/cluster/summary", timeout=30).json()


def test_history_survives_the_loss_of_the_directory_leader(tmp_path: Path) -> None:
    with run_cluster(tmp_path, 3, "--dimension", 2, "--id-shards", 1) as cluster:
        wait_until(lambda: len(get_summary(cluster.get_url()).get("history", [])) > 2)
        with coppice.Client(cluster.get_url()) as client:
            leader_address = client.get_cluster()["directory"]["leader"]
        leader, follower, _ = sorted(cluster.get_nodes(), key=lambda node: node["address"] != leader_address)
        kill_time_ms = time.time() * 1000
        os.kill(leader["pid"], signal.SIGKILL)
        history: list[Any] = []

        def has_new_sample() -> bool:
            history[:] = get_summary(follower["http_url"]).get("history", [])
            return any(sample["time_ms"] > kill_time_ms + 2000 for sample in history)

        wait_until(has_new_sample)
        assert history[0]["time_ms"] < kill_time_ms


def test_purge_erases_a_location_that_all_points_of_a_cluster_had(tmp_path: Path) -> None:
    vectors = np.random.default_rng(1).random((400, 4), np.float32)
    # The first coordinate of the location (0, 0) in the routing space of dimension 4.
    coordinate = np.float32(6_371_008.8 * 2 * 22_000 * 2 / 10).tobytes()
    with run_cluster(tmp_path, 1, "--dimension", 4, "--id-shards", 1, "--max-cell-size", 300) as cluster:
        with coppice.Client(cluster.get_url()) as client:
            tiles = client.create_collection("tiles", 4, fields={"location": "geo"}, partition_key="location")
            tiles.upsert(np.arange(400), vectors, [{"location": {"lat": row // 200, "lon": 0}} for row in range(400)])
            wait_until(lambda: client.get_cluster()["totals"]["split_count"] > 0)
            tiles.delete(np.arange(200))
        run_command("purge", "--seeds", cluster.get_nodes()[0]["address"])
    paths = [path for pattern in ("wal-*", "segment-*") for path in tmp_path.rglob(pattern)]
    assert [path.name for path in paths if coordinate in path.read_bytes()] == []


def test_redirect_that_a_proxy_follows_after_the_timeout_does_not_undo_a_later_delete(cluster: LocalCluster) -> None:
    point_id = 9_000_000

    class RedirectFollowingProxy(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            body = self.rfile.read(int(self.headers["Content-Length"]))
            statuses.append(urllib3.request("POST", cluster.get_url() + self.path, body=body, timeout=30).status)

    statuses: list[int] = []
    with coppice.Client(cluster.get_url()) as client, HTTPServer(("127.0.0.1", 0), RedirectFollowingProxy) as proxy:
        client.upsert([point_id], np.zeros((1, 8), np.float32))
        url = f"http://127.0.0.1:{proxy.server_port}/v1/points/upsert"
        request = {"points": [{"id": point_id, "vector": [1] * 8}]}
        # The request stays in the proxy's socket buffer until handle_request.
        with pytest.raises(urllib3.exceptions.ReadTimeoutError):
            urllib3.request("POST", url, json=request, timeout=urllib3.Timeout(30, read=0.1), retries=False)
        client.delete([point_id])

        proxy.handle_request()

        vector = client.get(point_id)
        client.delete([point_id])
    if statuses not in ([200], [409], [428]):
        pytest.fail(f"the proxy got statuses={statuses}")
    assert vector is None
