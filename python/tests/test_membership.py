"""Founding, addresses and pauses, on real processes."""

import json
import os
import signal
import subprocess
import time
from collections.abc import Iterator
from contextlib import closing
from http.client import HTTPConnection
from pathlib import Path

import pytest

import coppice
import rolling_change
from local_cluster import LAUNCHER, LocalCluster, find_base_port, run_command
from rolling_change import wait_until


class Nodes:
    """Starts nodes that resolve names with the file `hosts` of their directory."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.processes: list[subprocess.Popen[bytes]] = []
        # Nothing listens on the first address of the name.
        (directory / "hosts").write_text("127.0.0.9 seed.test\n127.0.0.1 seed.test\n")

    def start_node(self, name: str, port: int, *options: str, host: str = "127.0.0.1") -> subprocess.Popen[bytes]:
        command = [str(LAUNCHER), "node", f"--data-dir={self.directory}/{name}", f"--listen={host}:{port}"]
        environment = {**os.environ, "JDK_JAVA_OPTIONS": f"-Djdk.net.hosts.file={self.directory}/hosts"}
        with open(self.directory / f"{name}.log", "wb") as log:
            self.processes.append(subprocess.Popen([*command, *options], stderr=log, env=environment))
        return self.processes[-1]

    def wait_for_log(self, name: str, text: str) -> None:
        wait_until(lambda: text in (self.directory / f"{name}.log").read_text(), f"{name} logs {text!r}")


@pytest.fixture
def nodes(tmp_path: Path) -> Iterator[Nodes]:
    started_nodes = Nodes(tmp_path)
    yield started_nodes
    for process in started_nodes.processes:
        process.kill()
        process.wait()


def test_only_seed_waits_for_init_and_others_reach_it_by_name(nodes: Nodes) -> None:
    port = find_base_port(4)
    seeds = f"--seeds=127.0.0.1:{port}"
    nodes.start_node("seed", port, seeds, "--id-shards=1")
    nodes.wait_for_log("seed", "coppice init")
    run_command("init", "--data-dir", nodes.directory / "seed")
    cluster_id = coppice.Client(f"127.0.0.1:{port + 1}", timeout_s=60).cluster_id

    assert nodes.start_node("conflict", port + 2, seeds, f"--advertise=127.0.0.1:{port}").wait(60) == 2
    nodes.wait_for_log("conflict", f"already advertises 127.0.0.1:{port}")
    nodes.start_node("second", port + 2, f"--seeds=seed.test:{port}")
    nodes.wait_for_log("second", f"The cluster has id {cluster_id}")


def test_connection_follows_a_name_that_led_to_another_node(nodes: Nodes) -> None:
    port = find_base_port(4)
    (nodes.directory / "hosts").write_text("127.0.0.9 seed.test\n")
    run_command("init", "--data-dir", nodes.directory / "seed")
    nodes.start_node("seed", port, f"--seeds=127.0.0.1:{port}", "--id-shards=1")
    nodes.start_node("other", port, f"--seeds=127.0.0.9:{port}", host="127.0.0.9")
    nodes.wait_for_log("other", "coppice init")
    nodes.start_node("second", port + 2, f"--seeds=seed.test:{port}")
    nodes.wait_for_log("second", "Waiting for")

    (nodes.directory / "hosts").write_text("127.0.0.1 seed.test\n")

    nodes.wait_for_log("second", "The cluster has id")


def test_write_that_waited_on_a_paused_node_stores_nothing(cluster: LocalCluster) -> None:
    paused = cluster.get_nodes()[0]
    client = coppice.Client(cluster.get_url(1), discover=False)
    with closing(HTTPConnection(paused["http_url"].removeprefix("http://"))) as connection:
        os.kill(paused["pid"], signal.SIGSTOP)
        try:
            connection.request("PUT", "/v1/points", json.dumps({"points": [{"id": 1, "vector": [1] * 8}]}))
            time.sleep(1.5)
            client.upsert(1, [2] * 8)
        finally:
            os.kill(paused["pid"], signal.SIGCONT)
        assert connection.getresponse().status in (307, 504)
    vector = client.get(1)
    assert vector is not None
    assert vector.tolist() == [2] * 8
    client.delete(1)


def test_rolling_restart_to_new_addresses_fails_no_request(tmp_path: Path) -> None:
    cluster = rolling_change.Cluster(tmp_path, 3, find_base_port(2), uses_names=False)
    report = rolling_change.run_change(cluster, "addresses", None, duration_s=60)
    assert report["counts"]["acknowledged_writes"] > 0
    assert rolling_change.count_failures(report) == 0, report
