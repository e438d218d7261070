"""Input that `coppice import` refuses or misreads; see the README's known issues."""

import io
import os
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import h5py
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import coppice
from local_cluster import LAUNCHER, LocalCluster, run_cluster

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


@pytest.fixture(scope="module")
def node(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    with run_cluster(tmp_path_factory.mktemp("node"), 1, "--dimension", 2, "--id-shards", 1) as running_cluster:
        yield running_cluster


def run_import(node: LocalCluster, path: Path) -> subprocess.CompletedProcess[str]:
    command = [str(LAUNCHER), "import", str(path), "--row-ids", "--seeds", node.get_nodes()[0]["address"]]
    return subprocess.run(command, capture_output=True, text=True, timeout=120)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="jhdf cannot read opaque attributes")
def test_hdf5_file_with_an_opaque_attribute_is_imported(node: LocalCluster, tmp_path: Path) -> None:
    with h5py.File(tmp_path / "points.h5", "w") as file:
        file["train"] = np.ones((3, 2), np.float32)
        file.attrs["distance"] = np.void(b"euclidean")

    result = run_import(node, tmp_path / "points.h5")

    assert "cannot read HDF5" not in result.stderr
    result.check_returncode()


def test_hdf5_ids_in_an_unreadable_group_are_not_ignored(tmp_path: Path) -> None:
    path = tmp_path / "points.h5"
    with h5py.File(path, "w") as file:
        file.update({"train": np.ones((3, 2), np.float32), "meta/ids": [7, 8, 9], "meta/thumbnail": np.void(b"abc")})

    # Ids that other tests store would prevent an import by row index.
    with run_cluster(tmp_path, 1, "--dimension", 2, "--id-shards", 1) as empty_node:
        command = [str(LAUNCHER), "import", str(path), "--seeds", empty_node.get_nodes()[0]["address"]]
        result = subprocess.run(command, capture_output=True, text=True, timeout=120)

    assert result.returncode == 2
    assert "could hold the ids" in result.stderr


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a column chunk is limited to 2 GiB")
def test_parquet_column_of_over_2_gibibytes_is_read(node: LocalCluster, tmp_path: Path) -> None:
    """Once the first row is read, the import ends early, because its dimension is not the cluster's."""
    dimension = 1024
    chunk = pa.FixedSizeListArray.from_arrays(np.zeros(1024 * dimension), dimension)
    table = pa.table({"vector": pa.chunked_array([chunk] * 257)})
    with SparseFile(tmp_path / "points.parquet", "w") as file:
        pq.write_table(table, file, compression="none", use_dictionary=False)

    result = run_import(node, tmp_path / "points.parquet")

    assert "Column chunk too large" not in result.stderr


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="such a header is also a valid point")
def test_csv_header_of_decimal_numbers_is_not_stored(node: LocalCluster, tmp_path: Path) -> None:
    (tmp_path / "points.csv").write_text("0.5,1.5\n3.25,-4.75\n")

    assert "Imported 2 points" not in run_import(node, tmp_path / "points.csv").stdout


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="such a file is also a valid one without a final newline")
def test_csv_file_truncated_inside_its_last_number_stores_no_wrong_vector(node: LocalCluster, tmp_path: Path) -> None:
    (tmp_path / "points.csv").write_text("x,y\n1.25,2.25\n3.25,-4.75\n".removesuffix(".75\n"))

    result = run_import(node, tmp_path / "points.csv")

    if result.returncode not in (0, 2):
        pytest.fail(f"import exited with {result.returncode}: {result.stderr}")
    with coppice.Client(node.get_url()) as client:
        vector = client.get(1)
    assert vector is None or vector.tolist() != [3.25, -4]
