"""Founding, addresses and pauses, on real processes."""

import json
import os
import shutil
import signal
import socket
import subprocess
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from http.client import HTTPConnection
from pathlib import Path

import pytest

import coppice
import rolling_change
from local_cluster import (
    LAUNCHER,
    LocalCluster,
    create_java_command,
    delete_commit_positions,
    find_base_port,
    run_command,
)
from rolling_cluster import Cluster, wait_until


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


def test_cluster_start_grows_a_single_node(tmp_path: Path) -> None:
    cluster = LocalCluster(tmp_path)
    port = find_base_port(4)
    try:
        cluster.start_nodes("--nodes=1", "--base-port", port, "--dimension=1", "--id-shards=1")
        coppice.Client(cluster.get_url()).upsert(1, [1])

        with socket.create_server(("127.0.0.1", port + 2)), pytest.raises(subprocess.CalledProcessError):
            cluster.start_nodes("--nodes=2")
        assert list(coppice.Client(cluster.get_url()).search([0], k=1).ids) == [1]

        cluster.start_nodes("--nodes=2")

        assert list(coppice.Client(cluster.get_url(1), discover=False).search([0], k=1).ids) == [1]
    finally:
        cluster.stop_nodes()
        delete_commit_positions(tmp_path)


def run_init(*options: object) -> subprocess.CompletedProcess[str]:
    return subprocess.run([LAUNCHER, "init", *map(str, options)], capture_output=True, text=True, check=False)


def test_copy_of_an_initialized_directory_founds_no_cluster(nodes: Nodes) -> None:
    port = find_base_port(4)
    options = (f"--seeds=127.0.0.1:{port}", "--id-shards=1")
    run_command("init", "--data-dir", nodes.directory / "seed")
    shutil.copytree(nodes.directory / "seed", nodes.directory / "copy")
    founder = nodes.start_node("seed", port, *options)
    nodes.wait_for_log("seed", "The cluster has id")
    founder.kill()
    founder.wait()

    nodes.start_node("copy", port + 2, f"--seeds=127.0.0.1:{port + 2}")

    nodes.wait_for_log("copy", "Waiting for a cluster: no seed has one")


def test_repeated_init_of_a_stopped_member_leaves_no_permission_for_its_next_disk(nodes: Nodes) -> None:
    port = find_base_port(2)
    options = (f"--seeds=127.0.0.1:{port}", "--id-shards=1")
    data_directory = nodes.directory / "seed"

    def run_node_until(expected_text: str) -> None:
        node = nodes.start_node("seed", port, *options)
        nodes.wait_for_log("seed", expected_text)
        node.kill()
        node.wait()

    run_node_until("no seed has one")
    assert "creates a cluster" in run_init("--data-dir", data_directory).stdout
    run_node_until("The cluster has id")

    result = run_init("--data-dir", data_directory)

    assert result.returncode == 0
    assert "already has a cluster" in result.stdout
    shutil.rmtree(data_directory)
    run_node_until("no seed has one")


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root, to start a node as another user")
def test_init_as_root_permits_one_founding_by_the_user_of_the_node(nodes: Nodes) -> None:
    port = find_base_port(2)
    with tempfile.TemporaryDirectory() as directory_name:
        # The checkout may be private to root.
        directory = Path(directory_name)
        shutil.chown(directory, "nobody")
        java, _, _, jar, _ = create_java_command(directory)
        if subprocess.run(["test", "-x", java], user="nobody", check=False).returncode != 0:
            pytest.skip(f"the user nobody cannot run {java}")
        launcher = shutil.copytree(LAUNCHER.parent, directory / "bin") / LAUNCHER.name
        environment = {"COPPICE_JAVA_HOME": str(Path(java).parents[1]), "COPPICE_JAR": shutil.copy(jar, directory_name)}
        options = (f"--data-dir={directory}/data", f"--listen=127.0.0.1:{port}", f"--seeds=127.0.0.1:{port}")

        def run_node_until(expected_text: str) -> None:
            with open(nodes.directory / "seed.log", "wb") as log:
                command = [str(launcher), "node", *options, "--id-shards=1"]
                node = subprocess.Popen(command, stderr=log, env=os.environ | environment, user="nobody", cwd=directory)
            nodes.processes.append(node)
            nodes.wait_for_log("seed", expected_text)
            node.kill()
            node.wait()

        run_command("init", "--data-dir", directory / "data")
        shutil.chown(directory / "data", "nobody")
        run_node_until("The cluster has id")
        shutil.rmtree(directory / "data")
        run_node_until("no seed has one")


def test_init_asks_running_nodes_and_needs_the_admin_token(nodes: Nodes, credentials: Path) -> None:
    port = find_base_port(4)
    seeds = f"--seeds=127.0.0.1:{port},127.0.0.1:{port + 2}"
    connection = (f"--seeds=127.0.0.1:{port + 2}", f"--ca-certificate={credentials}/ca.pem")
    admin_connection = (*connection, f"--token-file={credentials}/admin.token")
    nodes.start_node("second", port + 2, seeds, f"--credentials={credentials}", "--id-shards=1")
    nodes.wait_for_log("second", "Waiting for")

    result = run_init(*admin_connection, "--timeout=3")
    assert (result.returncode, result.stdout) == (1, "")
    assert f"no cluster was created: every seed must answer that it is empty (127.0.0.1:{port}:" in result.stderr
    assert "requires TLS" in run_init(connection[0]).stderr
    assert "needs role ADMIN" in run_init(*connection, f"--token-file={credentials}/read-write.token").stderr

    nodes.start_node("first", port, seeds, f"--credentials={credentials}", "--id-shards=1")
    with ThreadPoolExecutor() as executor:
        results = list(executor.map(lambda _: run_init(*admin_connection), range(3)))

    assert [result.returncode for result in results] == [0, 0, 0]
    [created] = [result.stdout for result in results if result.stdout.startswith("Created")]
    cluster_id = created.split()[-1].rstrip(".")
    assert all(cluster_id in result.stdout for result in results)
    nodes.wait_for_log("second", f"The cluster has id {cluster_id}")


@pytest.mark.parametrize("options", [(), ("--seeds=127.0.0.1:1", "--data-dir=unused")])
def test_init_needs_either_seeds_or_a_data_directory(options: tuple[str, ...]) -> None:
    result = run_init(*options)
    assert result.returncode == 2
    assert "either --seeds or --data-dir" in result.stderr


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
    cluster = Cluster(tmp_path, 3, find_base_port(2), uses_names=False)
    report = rolling_change.run_change(cluster, "addresses", duration_s=60)
    assert report["counts"]["acknowledged_writes"] > 0
    assert rolling_change.count_failures(report) == 0, report
