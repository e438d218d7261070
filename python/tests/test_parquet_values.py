"""Parquet values reach the payloads as PyArrow reads them, or the import is refused."""

import datetime
import itertools
import random
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from coppice import Client
from local_cluster import LAUNCHER, LocalCluster

NAME = "parquet-values"


@pytest.fixture
def points(cluster: LocalCluster) -> Iterator[Client]:
    with Client(cluster.get_url()) as client:
        yield client.create_collection(NAME, 2, shard_count=1)
        client.delete_collection(NAME)


def import_columns(
    cluster: LocalCluster, path: Path, columns: dict[str, Any], **options: Any
) -> subprocess.CompletedProcess[str]:
    row_count = len(next(iter(columns.values())))
    pq.write_table(pa.table({"id": range(row_count), "vector": [[0.5, 1.5]] * row_count, **columns}), path, **options)
    connection = ["--seeds", cluster.get_nodes()[0]["address"], "--collection", NAME]
    command = [str(LAUNCHER), "import", str(path), "--vector-column", "vector", "--store-other-columns", *connection]
    return subprocess.run(command, capture_output=True, text=True, timeout=120)


def create_type(nesting: tuple[str, ...]) -> Any:
    if not nesting:
        return pa.int64()
    child = create_type(nesting[1:])
    if nesting[0] == "struct":
        return pa.struct({"a": child, "b": pa.string()})
    return pa.list_(child) if nesting[0] == "list" else pa.map_(pa.string(), child)


def generate_value(nesting: tuple[str, ...], generator: random.Random) -> Any:
    if generator.random() < 0.2:
        return None
    if not nesting:
        return generator.randrange(1000)
    if nesting[0] == "struct":
        return {"a": generate_value(nesting[1:], generator), "b": generator.choice([None, "", "é\ufffd"])}
    children = [generate_value(nesting[1:], generator) for _ in range(generator.randrange(4))]
    return children if nesting[0] == "list" else {f"k{index}": child for index, child in enumerate(children)}


def test_nested_values_and_their_nulls_are_unchanged(cluster: LocalCluster, points: Client, tmp_path: Path) -> None:
    generator = random.Random(1)
    nestings = [each for depth in range(1, 5) for each in itertools.product(("list", "map", "struct"), repeat=depth)]
    # Hardwood 1.1.0.Beta3 misreads these.
    nestings = [each for each in nestings if each[:2] != ("map", "struct") or len(each) < 4 or "struct" in each[2:]]
    rows = [{"_".join(nesting): generate_value(nesting, generator) for nesting in nestings} for _ in range(100)]
    columns = {
        "_".join(nesting): pa.array([row["_".join(nesting)] for row in rows], create_type(nesting))
        for nesting in nestings
    }

    result = import_columns(cluster, tmp_path / "points.parquet", columns, row_group_size=60)

    assert result.returncode == 0, result.stderr
    payloads = points.scroll_points(limit=100).payloads or []
    assert {
        key for row, payload in zip(rows, payloads, strict=True) for key in row if row[key] != payload[key]
    } == set()


def test_int96_timestamp_gets_no_time_zone_that_it_lacks(cluster: LocalCluster, points: Client, tmp_path: Path) -> None:
    time = datetime.datetime.fromisoformat("2026-03-01T09:30:00")
    columns = {"local": [time], "times": [{"utc": time.replace(tzinfo=datetime.UTC), "local": [time]}]}

    import_columns(cluster, tmp_path / "points.parquet", columns, flavor="spark").check_returncode()

    text = time.isoformat()
    assert points.get_points(0).payloads == [{"local": text, "times": {"utc": text + "Z", "local": [text]}}]


@pytest.mark.parametrize(
    ("column", "message"),
    [
        (pa.array([[datetime.timedelta(seconds=90)]]), "would lose its unit"),
        (pa.array([b"M\xfcller"]).view(pa.string()), "not valid UTF-8"),
        (pa.array([[b"M\xfcller"]]).view(pa.list_(pa.string())), "not valid UTF-8"),
        (pa.array([{"k": None}], create_type(("map", "struct", "list", "list"))), "a map of structs"),
    ],
    ids=["duration", "latin-1", "latin-1 in a list", "map of structs"],
)
def test_value_that_would_change_is_refused(
    cluster: LocalCluster, points: Client, tmp_path: Path, column: Any, message: str
) -> None:
    result = import_columns(cluster, tmp_path / "points.parquet", {"value": column})

    assert (result.returncode, points.count_points()) == (2, 0)
    assert message in result.stderr


def test_large_payloads_pass_through_a_small_heap(
    cluster: LocalCluster, points: Client, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The last row is invalid, so that the import reads all rows and stores none."""
    monkeypatch.setenv("COPPICE_JAVA_OPTIONS", "-Xmx128m")
    texts = [f"{row:08}" * 7500 for row in range(3000)] + ["x" * 70_000]

    result = import_columns(cluster, tmp_path / "points.parquet", {"text": texts}, write_batch_size=16)

    assert (result.returncode, "row 3000" in result.stderr) == (2, True), result.stdout + result.stderr


def test_large_nested_text_passes_through_a_small_heap(
    cluster: LocalCluster, points: Client, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("COPPICE_JAVA_OPTIONS", "-Xmx128m")
    lists = [[f"{row:08}" * 7500] for row in range(3000)] + [["x" * 70_000]]

    result = import_columns(cluster, tmp_path / "points.parquet", {"texts": lists}, write_batch_size=16)

    assert (result.returncode, "row 3000" in result.stderr) == (2, True), result.stdout + result.stderr
