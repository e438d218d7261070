"""Valid files that the libraries behind `coppice import` do not read by themselves, and empty exports."""

import io
import os
import subprocess
from pathlib import Path
from typing import Any

import h5py
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from test_parquet_values import NAME
from test_parquet_values import points as points

from coppice import Client
from local_cluster import LAUNCHER, LocalCluster

BLOCK_BYTES = 1 << 14


class SparseFile(io.FileIO):
    """Leaves a hole for each block of only zeros."""

    def write(self, content: Any) -> int:
        values = np.frombuffer(content, np.uint8)
        for block in np.split(values, range(BLOCK_BYTES, len(values), BLOCK_BYTES)):
            if block.any():
                super().write(block.data)
            else:
                self.seek(len(block), os.SEEK_CUR)
        return len(values)


def run_cli(cluster: LocalCluster, *arguments: object, collection: str = NAME) -> subprocess.CompletedProcess[str]:
    connection = ["--seeds", cluster.get_nodes()[0]["address"], "--collection", collection]
    return subprocess.run([LAUNCHER, *map(str, arguments), *connection], capture_output=True, text=True, timeout=120)


def test_hdf5_file_with_opaque_attributes_is_imported(cluster: LocalCluster, points: Client, tmp_path: Path) -> None:
    with h5py.File(tmp_path / "points.h5", "w") as file:
        file["train"] = np.ones((3, 2), np.float32)
        file.attrs["distance"] = file["train"].attrs["model"] = np.void(b"euclidean")

    result = run_cli(cluster, "import", tmp_path / "points.h5")

    assert (result.returncode, points.count_points()) == (0, 3), result.stderr


def test_hdf5_ids_in_an_unreadable_group_are_not_ignored(cluster: LocalCluster, points: Client, tmp_path: Path) -> None:
    with h5py.File(tmp_path / "points.h5", "w") as file:
        file.update({"train": np.ones((3, 2), np.float32), "meta/ids": [7, 8, 9]})
        layout = h5py.VirtualLayout((3, 2), np.float32)
        layout[:] = h5py.VirtualSource(file["train"])
        file.create_virtual_dataset("meta/view", layout)

    result = run_cli(cluster, "import", tmp_path / "points.h5")

    assert result.returncode == 2
    assert "meta/*' could hold the ids" in result.stderr


@pytest.mark.parametrize(("distance", "expects_warning"), [("angular", False), ("euclidean", True)])
def test_hdf5_distance_is_compared_with_the_metric(
    cluster: LocalCluster, points: Client, tmp_path: Path, distance: str, expects_warning: bool
) -> None:
    with h5py.File(tmp_path / "points.h5", "w") as file:
        file["train"] = np.ones((3, 2), np.float32)
        file.attrs["distance"] = distance
    points.create_collection(distance, 2, metric="cosine", shard_count=1)

    result = run_cli(cluster, "import", tmp_path / "points.h5", collection=distance)

    points.delete_collection(distance)
    assert (result.returncode, "is meant for" in result.stderr) == (0, expects_warning), result.stderr


def test_parquet_column_of_over_2_gibibytes_is_read(cluster: LocalCluster, points: Client, tmp_path: Path) -> None:
    """The last row is invalid, so that the import reads all rows and stores none."""
    dimension = 1024
    chunk = pa.FixedSizeListArray.from_arrays(np.zeros(1024 * dimension), dimension)
    last_chunk = pa.FixedSizeListArray.from_arrays(pa.nulls(dimension, pa.float64()), dimension)
    table = pa.table({"vector": pa.chunked_array([chunk] * 257 + [last_chunk])})
    with SparseFile(tmp_path / "points.parquet", "w") as file:
        pq.write_table(table, file, compression="none", use_dictionary=False)
    points.create_collection("wide-rows", dimension, shard_count=1)

    result = run_cli(cluster, "import", tmp_path / "points.parquet", collection="wide-rows")

    points.delete_collection("wide-rows")
    assert f"row {257 * 1024}: column vector: 'null' is not a number" in result.stderr


@pytest.mark.parametrize("name", ["points.csv", "points.parquet"])
def test_empty_export_is_imported(cluster: LocalCluster, points: Client, tmp_path: Path, name: str) -> None:
    run_cli(cluster, "export", tmp_path / name).check_returncode()

    assert "Imported 0 points" in run_cli(cluster, "import", tmp_path / name).stdout
