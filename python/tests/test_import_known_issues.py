"""Input that `coppice import` misreads; see the README's known issues."""

import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

import coppice
from local_cluster import LAUNCHER, LocalCluster, run_cluster


@pytest.fixture(scope="module")
def node(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    with run_cluster(tmp_path_factory.mktemp("node"), 1, "--dimension", 2, "--id-shards", 1) as running_cluster:
        yield running_cluster


def run_import(node: LocalCluster, path: Path) -> subprocess.CompletedProcess[str]:
    command = [str(LAUNCHER), "import", str(path), "--row-ids", "--seeds", node.get_nodes()[0]["address"]]
    return subprocess.run(command, capture_output=True, text=True, timeout=120)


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
