"""The jar includes the native libraries that `coppice import` needs."""

from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import coppice
from local_cluster import LocalCluster, run_command


def test_parquet_with_brotli_is_imported(cluster: LocalCluster, tmp_path: Path) -> None:
    point_id = 9100
    vector = np.arange(8, dtype=np.float32)
    path = tmp_path / "points.parquet"
    pq.write_table(pa.table({"id": [point_id], "vector": [vector]}), path, compression="brotli")

    run_command("import", path, "--seeds", cluster.get_nodes()[0]["address"])

    with coppice.Client(cluster.get_url()) as client:
        stored_vector = client.get(point_id)
        client.delete(point_id)
    np.testing.assert_array_equal(stored_vector, vector)
