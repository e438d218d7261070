"""A node whose heap is smaller than in its previous run."""

import os
import signal
from pathlib import Path

import numpy as np
import pytest

import coppice
from local_cluster import run_cluster


def test_node_replays_its_wal_with_a_smaller_heap(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    """Upserts of unchanged points write 80 MiB to the WAL, for a state of 1 MiB."""
    vectors = np.random.default_rng(1).random((32, 4096), np.float32)
    monkeypatch.setenv("COPPICE_JAVA_OPTIONS", "-Xmx512m")
    with run_cluster(tmp_path, 1, "--dimension", 4096, "--id-shards", 1) as cluster:
        with coppice.Client(cluster.get_url()) as client:
            for _ in range(160):
                client.upsert(np.arange(32), vectors)
        os.kill(cluster.get_nodes()[0]["pid"], signal.SIGKILL)
        cluster.stop_nodes()
        monkeypatch.setenv("COPPICE_JAVA_OPTIONS", "-Xms80m -Xmx80m")
        cluster.start_nodes()
        with coppice.Client(cluster.get_url()) as client:
            assert client.search(vectors[7], k=1).ids.tolist() == [7]
            assert client.count_points() == 32
