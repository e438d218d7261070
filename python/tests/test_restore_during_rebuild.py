"""The directory aborts an import into a collection whose routing tree is being rebuilt."""

import re
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np
import numpy.typing as npt
import urllib3

import coppice
from local_cluster import run_cluster, run_command

DIMENSION = 32
POINT_COUNT = 20_000
MAX_CELL_SIZE = 1000


def sample_vectors(seed: int) -> npt.NDArray[np.float32]:
    """Returns Gaussian vectors in a random subspace of dimension 4."""
    generator = np.random.default_rng(seed)
    basis = np.linalg.qr(generator.standard_normal((DIMENSION, 4)))[0].T
    return np.asarray(generator.standard_normal((POINT_COUNT, 4)) @ basis, np.float32)


def wait_until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + 180
    while not condition():
        assert time.monotonic() < deadline, "condition is false after 180 s"
        time.sleep(0.1)


def test_restore_waits_for_the_rebuild_of_an_emptied_collection(tmp_path: Path) -> None:
    options = ("--dimension", DIMENSION, "--id-shards", 1, "--max-cell-size", MAX_CELL_SIZE)
    with run_cluster(tmp_path / "data", 1, *options) as cluster, coppice.Client(cluster.get_url()) as client:
        arguments = (tmp_path / "backups", "--seeds", cluster.get_nodes()[0]["address"])

        def has_rebuild_started() -> bool:
            metrics = urllib3.request("GET", cluster.get_url() + "/metrics", timeout=30).data.decode()
            return re.search(r"^coppice_leaves_forwarded_total [1-9]", metrics, re.MULTILINE) is not None

        ids = np.arange(POINT_COUNT)
        client.upsert(ids, sample_vectors(seed=1))
        wait_until(lambda: client.get_cluster()["cell_count"] >= POINT_COUNT // MAX_CELL_SIZE)
        run_command("backup", "create", *arguments)
        client.upsert(ids, sample_vectors(seed=2))
        wait_until(has_rebuild_started)
        client.delete(ids)

        run_command("backup", "restore", *arguments)

        assert client.count_points() == POINT_COUNT
