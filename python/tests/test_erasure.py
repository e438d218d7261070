"""A takedown is complete, or `purge` fails and says what remains."""

import time
from pathlib import Path

import numpy as np

import coppice
from local_cluster import run_cluster, run_command


def test_no_center_keeps_a_deleted_vector_that_was_duplicated(tmp_path: Path) -> None:
    vectors = np.repeat(np.random.default_rng(1).random((2, 8), np.float32), 200, axis=0)
    with run_cluster(tmp_path, 3, "--dimension", 8, "--id-shards", 1, "--max-cell-size", 300) as cluster:
        with coppice.Client(cluster.get_url()) as client:
            client.upsert(np.arange(400), vectors)
            deadline = time.monotonic() + 120
            while client.get_cluster()["totals"]["split_count"] == 0:
                assert time.monotonic() < deadline
                time.sleep(0.2)
            client.delete(np.arange(200))
        run_command("purge", "--seeds", cluster.get_nodes()[0]["address"])
    paths = [path for pattern in ("wal-*", "segment-*") for path in tmp_path.rglob(pattern)]
    assert [path.name for path in paths if vectors[0].tobytes() in path.read_bytes()] == []
