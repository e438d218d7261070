"""A takedown is complete, or `purge` fails and says what remains."""

import subprocess
import time
from pathlib import Path

import numpy as np

import coppice
from local_cluster import LAUNCHER, LocalCluster, run_cluster, run_command


def wait_for_split(client: coppice.Client) -> None:
    deadline = time.monotonic() + 120
    while client.get_cluster()["totals"]["split_count"] == 0:
        assert time.monotonic() < deadline
        time.sleep(0.2)


def run_purge(cluster: LocalCluster) -> subprocess.CompletedProcess[str]:
    command = [str(LAUNCHER), "purge", "--seeds", cluster.get_nodes()[0]["address"]]
    return subprocess.run(command, capture_output=True, text=True, timeout=120)


def test_no_center_keeps_a_deleted_vector_that_was_duplicated(tmp_path: Path) -> None:
    vectors = np.repeat(np.random.default_rng(1).random((2, 8), np.float32), 200, axis=0)
    with run_cluster(tmp_path, 3, "--dimension", 8, "--id-shards", 1, "--max-cell-size", 300) as cluster:
        with coppice.Client(cluster.get_url()) as client:
            client.upsert(np.arange(400), vectors)
            wait_for_split(client)
            client.delete(np.arange(200))
        run_command("purge", "--seeds", cluster.get_nodes()[0]["address"])
    paths = [path for pattern in ("wal-*", "segment-*") for path in tmp_path.rglob(pattern)]
    assert [path.name for path in paths if vectors[0].tobytes() in path.read_bytes()] == []


def test_purge_fails_while_a_diverged_store_has_a_deleted_vector(tmp_path: Path) -> None:
    vectors = np.random.default_rng(1).random((1, 8), np.float32)
    # An evicted node keeps its former store under this name.
    diverged_wal = tmp_path / "node-0/store.diverged-1/wal-000000000000000001.log"
    diverged_wal.parent.mkdir(parents=True)
    diverged_wal.write_bytes(vectors.tobytes())
    run_command("init", "--data-dir", tmp_path / "node-0")
    with run_cluster(tmp_path, 1, "--dimension", 8, "--id-shards", 1) as cluster:
        with coppice.Client(cluster.get_url()) as client:
            client.upsert([1], vectors)
            client.delete([1])

        result = run_purge(cluster)

        assert result.returncode == 1
        assert "store.diverged" in result.stderr
        diverged_wal.unlink()
        diverged_wal.parent.rmdir()
        assert run_purge(cluster).returncode == 0


def test_purge_fails_while_a_center_equals_a_deleted_vector(tmp_path: Path) -> None:
    # No center can have an offset between adjacent floats. Release 0.7.0 gave none to any.
    vectors = np.ones((400, 2), np.float32) * 1.5
    vectors[200:, 0] = np.nextafter(np.float32(1.5), np.float32(2))
    options = ("--dimension", 2, "--id-shards", 1, "--max-cell-size", 300)
    with run_cluster(tmp_path, 1, *options) as cluster, coppice.Client(cluster.get_url()) as client:
        client.upsert(np.arange(400), vectors)
        wait_for_split(client)
        assert run_purge(cluster).returncode == 0
        client.delete(np.arange(200))

        result = run_purge(cluster)

        assert result.returncode == 1
        assert "collection default has 1 center" in result.stderr
