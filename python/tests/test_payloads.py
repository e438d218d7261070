"""Payloads, gets, counts, scrolls and deletes by filter on real processes, through Python, HTTP and the commands."""

import datetime
import decimal
import json
import os
import subprocess
import threading
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import urllib3

from coppice import Client, InvalidArgumentError
from local_cluster import LAUNCHER, LocalCluster

NAME = "payload-tests"
FIELDS = {"job": "integer", "tag": "keyword", "time": "datetime", "location": "geo"}
LARGE = 1_800_000_000_000_000_001


@pytest.fixture
def points(cluster: LocalCluster) -> Iterator[Client]:
    with Client(cluster.get_url()) as client:
        yield client.create_collection(NAME, 2, fields=FIELDS, shard_count=3)
        client.delete_collection(NAME)


def match(key: str, value: object) -> dict[str, Any]:
    return {"must": [{"key": key, "match": {"value": value}}]}


def post(cluster: LocalCluster, action: str, body: object, token: str | None = None) -> urllib3.BaseHTTPResponse:
    url = f"{cluster.get_url(1)}/v1/collections/{NAME}/points/{action}"
    return urllib3.request("POST", url, json=body, headers={"Coppice-Write-Token": token} if token else None)


def run_command(cluster: LocalCluster, *arguments: object) -> subprocess.CompletedProcess[str]:
    options = ["--seeds", cluster.get_nodes()[0]["address"], "--collection", NAME]
    return subprocess.run([LAUNCHER, *map(str, arguments), *options], capture_output=True, text=True, timeout=120)


def upsert_jobs(points: Client, ids: range, job: int, offset: float = 0) -> None:
    points.upsert(ids, [[point_id + offset, 0] for point_id in ids], [{"job": job}] * len(ids))


def list_ids(points: Client, filter: dict[str, Any] | None = None, limit: int = 10_000) -> list[int]:
    page = points.scroll_points(filter, limit=limit, with_vector=False)
    ids = page.ids.tolist()
    while page.next_cursor is not None:
        page = points.scroll_points(filter, limit=limit, cursor=page.next_cursor, with_payload=False)
        ids += page.ids.tolist()
    return list(ids)


def test_payloads_return_equal_and_updates_merge_keys(cluster: LocalCluster, points: Client) -> None:
    payload = {"job": LARGE, "text": '<b>=1+1</b> "é😀"\n\0', "nested": {"a": [1.5, None, -(2**63)]}, "k" * 2000: ""}
    largest = {"text": "x" * (65_536 - 11)}
    points.upsert([1, 2, 2**64 - 1], [[1, 0], [2, 0], [3, 0]], [payload, None, largest])

    found = points.get_points([2**64 - 1, 5, 1, 2, 1])
    assert (found.ids.tolist(), found.missing_ids.tolist()) == ([2**64 - 1, 1, 2], [5])
    assert found.payloads == [largest, payload, {}]
    np.testing.assert_array_equal(found.vectors, [[3, 0], [1, 0], [2, 0]])
    assert post(cluster, "get", {"ids": [1, 5], "with_vector": False, "with_payload": ["job"]}).json() == {
        "points": [{"id": "1", "payload": {"job": LARGE}}],
        "missing_ids": ["5"],
    }
    url = f"{cluster.get_url()}/v1/collections/{NAME}/points/"
    assert urllib3.request("GET", url + "1").json()["payload"] == payload
    assert urllib3.request("GET", url + "2").json() == {"id": "2", "vector": [2, 0]}

    updates = [{"nested": {"b": 1}, "job": 1}, {"tag": "a"}, {"tag": "b"}, {"job": None}]
    assert points.update_payloads([1, 2, 5, 1], updates).tolist() == [5]
    assert points.get_points([1, 2]).payloads == [{**payload, "nested": {"b": 1}, "job": None}, {"tag": "a"}]
    body = {"points": [{"id": 2, "payload": {"a": 1}}, {"id": 6, "payload": {}}, {"id": 2, "payload": {"b": 2}}]}
    assert post(cluster, "payload", body).json() == {"status": "ok", "missing_ids": ["6"]}
    assert points.get_points(2).payloads == [{"tag": "a", "a": 1, "b": 2}]

    points.upsert(2, [2, 0])
    assert points.get_points(2).payloads == [{}]
    assert points.get_points([]).ids.tolist() == []


@pytest.mark.parametrize(
    ("payload", "message"),
    [
        ({"job": "one"}, "job"),
        ({"job": 2**63}, "job"),
        ({"time": "2026-03-01T00:30:00"}, "offset"),
        ({"location": {"lat": 91, "lon": 0}}, "location"),
        ({"text": "x" * 65_536}, "limit"),
        ([1], "mapping|object"),
    ],
)
def test_one_invalid_payload_stores_no_point(cluster: LocalCluster, points: Client, payload: Any, message: str) -> None:
    with pytest.raises(InvalidArgumentError, match=message):
        points.upsert(1, [1, 0], [payload])
    rows = [{"id": point_id, "vector": [1, 0], "payload": {} if point_id < 9 else payload} for point_id in range(10)]
    response = post(cluster, "upsert", {"points": rows})
    assert (response.status, "id=9" in response.json()["error"]["message"]) == (400, True)
    assert points.count_points() == 0


def test_http_accepts_exactly_the_json_that_nodes_can_read(cluster: LocalCluster, points: Client) -> None:
    for value in (float("nan"), float("-inf")):
        response = post(cluster, "upsert", {"points": [{"id": 9, "vector": [1, 0], "payload": {"x": [value]}}]})
        assert (response.status, "id=9" in response.json()["error"]["message"]) == (400, True)
    payload = {"k" * 60_000: 1, "large": 10**400}
    assert post(cluster, "upsert", {"points": [{"id": 9, "vector": [1, 0], "payload": payload}]}).status == 200
    assert points.get_points([9]).payloads == [payload]


def test_json_vectors_survive_a_reader_that_parses_float64(cluster: LocalCluster, points: Client) -> None:
    vectors = np.array([[0, 0], [0.1, 1e-45]], np.float32)
    vectors[0] = np.array([0x15AE43FD, 0x95AE43FD], np.uint32).view(np.float32)
    points.upsert([1, 2], vectors)
    returned = [point["vector"] for point in post(cluster, "get", {"ids": [1, 2]}).json()["points"]]
    assert np.array(returned, np.float32).tolist() == vectors.tolist()
    assert returned[1][0] == 0.1


def test_arrow_columns_are_input(points: Client) -> None:
    time = datetime.datetime(2026, 3, 1, 0, 30, tzinfo=datetime.UTC)
    table = pa.table(
        {"id": [1, 2], "vector": [[1.0, 0.0], [2.0, 0.0]], "job": [LARGE, None], "time": [time, None], "x": [np.nan, 1]}
    )
    points.upsert(table["id"], table["vector"], table.select(["job", "time", "x"]))
    assert points.get_points([1, 2]).payloads == [
        {"job": LARGE, "time": "2026-03-01T00:30:00+00:00", "x": None},
        {"job": None, "time": None, "x": 1},
    ]
    assert list_ids(points, match("job", np.int64(LARGE))) == [1]
    assert points.count_points(match("job", LARGE - 1)) == 0
    assert points.count_points(match("time", time)) == 1


@pytest.mark.parametrize("duration", [np.timedelta64(5, "ns"), np.array([5], "timedelta64[Y]")])
def test_a_numpy_duration_is_refused(points: Client, duration: object) -> None:
    with pytest.raises(InvalidArgumentError, match="timedelta64"):
        points.upsert([1], [[1, 0]], [{"age": duration}])
    with pytest.raises(InvalidArgumentError, match="missing value"):
        points.count_points({"must": [{"key": "job", "range": {"gte": 1, "lt": np.timedelta64("NaT", "ns")}}]})


def test_arrow_maps_become_objects(points: Client) -> None:
    map_type = pa.map_(pa.string(), pa.int8())
    maps = pa.array([{"a": 1}], map_type)
    table = pa.table({"tags": maps, "nested": pa.array([[{"b": 2}]], pa.list_(map_type))})
    points.upsert([1], [[1, 0]], table)
    points.upsert([2], [[1, 0]], maps)
    assert points.get_points([1, 2]).payloads == [{"tags": {"a": 1}, "nested": [{"b": 2}]}, {"a": 1}]
    with pytest.raises(InvalidArgumentError, match="duplicate"):
        points.upsert([3], [[1, 0]], pa.array([[("a", 1), ("a", 2)]], map_type))


def test_a_scroll_keeps_its_position_and_its_collection(cluster: LocalCluster, points: Client) -> None:
    upsert_jobs(points, range(1, 102), 1)
    assert list_ids(points, limit=7) == list(range(1, 102))
    first_page = points.scroll_points(limit=7)
    points.delete([3, 9])
    assert points.scroll_points(limit=3, cursor=first_page.next_cursor).ids.tolist() == [8, 10, 11]
    assert post(cluster, "scroll", {"limit": 99}).json()["next_cursor"] is None
    with Client(cluster.get_url()) as client, pytest.raises(InvalidArgumentError, match="another collection"):
        client.scroll_points(cursor=first_page.next_cursor)
    assert post(cluster, "scroll", {"cursor": "page 2"}).status == 400


def test_a_repeated_delete_by_filter_spares_later_writes(cluster: LocalCluster, points: Client) -> None:
    upsert_jobs(points, range(1, 10_001), 1)
    body = {"filter": match("job", 1), "client_id": "takedown", "sequence": 1}
    token = post(cluster, "delete", body, "0" * 48).headers["Coppice-Write-Token"]
    assert post(cluster, "delete", body, token).json() == {"status": "ok", "deleted_count": 10_000}
    upsert_jobs(points, range(1, 101), 1)

    error = post(cluster, "delete", body, token).json()["error"]
    assert (error["code"], error["deleted_count"], len(error["refused_ids"])) == ("STALE_WRITE_TOKEN", 0, 100)
    assert list_ids(points) == list(range(1, 101))
    assert post(cluster, "delete", body).json()["deleted_count"] == 100


def test_a_delete_by_filter_spares_points_that_stop_matching(points: Client) -> None:
    upsert_jobs(points, range(1, 10_001), 1)
    writer = threading.Thread(target=upsert_jobs, args=(points, range(5001, 6001), 2, 1e6))
    writer.start()
    deleted_count = points.delete(filter=match("job", 1))
    writer.join()
    assert 9000 <= deleted_count <= 10_000
    assert list_ids(points) == list(range(5001, 6001))
    assert sorted(points.search([0, 0], 2000).ids.tolist()) == list(range(5001, 6001))


def test_a_delete_needs_a_condition(cluster: LocalCluster, points: Client) -> None:
    upsert_jobs(points, range(1, 11), 1)
    assert points.delete(filter={"must": [{"key": "tag", "match": {"any": []}}]}) == 0
    filters: list[object] = [None, {}, {"must": []}, {"must": [{}]}, {"musts": []}, match("undeclared", 1)]
    for body in [{}, {"ids": [1], "filter": match("job", 1)}, *({"filter": each} for each in filters)]:
        assert post(cluster, "delete", body).status == 400, body
    assert points.count_points() == 10


@pytest.mark.parametrize("bound", [None, np.datetime64("NaT", "us")], ids=repr)
def test_a_missing_bound_deletes_nothing(points: Client, bound: object) -> None:
    points.upsert(1, [1, 0], {"job": 1, "time": "2026-03-01T00:30:00Z"})
    conditions = {"must": [match("job", 1), {"key": "time", "range": {"lt": bound}}]}
    with pytest.raises(InvalidArgumentError, match=r"null as a bound|missing value"):
        points.delete(filter=conditions)
    assert points.count_points() == 1
    if bound is not None:
        with pytest.raises(InvalidArgumentError, match="missing value"):
            points.count_points(conditions)
        with pytest.raises(InvalidArgumentError, match="missing value"):
            points.search([0, 0], filter=conditions)


def test_numbers_that_a_float_would_round_keep_their_digits(cluster: LocalCluster, points: Client) -> None:
    text = f'{{"job": {LARGE}.0000000000, "list": [0.1, 1.50, 0.12345678901234567890123, 1e400, 1e-400]}}'
    expected = {
        "job": LARGE,
        "list": [0.1, 1.5, *map(decimal.Decimal, ["0.12345678901234567890123", "1e400", "1e-400"])],
    }
    url = f"{cluster.get_url()}/v1/collections/{NAME}/points/upsert"
    body = f'{{"points": [{{"id": 1, "vector": [1, 0], "payload": {text}}}]}}'
    assert urllib3.request("POST", url, body=body).status == 200

    payloads = points.scroll_points().payloads
    assert payloads == [expected]
    points.upsert([2, 3], [[2, 0], [3, 0]], [payloads[0], {}])
    points.update_payloads([3, 3], [payloads[0], {}])
    assert points.search([0, 0], 3, with_payload=True).payloads == [expected] * 3
    below = {"key": "job", "range": {"lt": decimal.Decimal(f"{LARGE}.5")}}
    assert points.search_by_id(1, 3, filter=below, with_payload=True).payloads == [expected] * 3


def test_commands_keep_text_in_any_locale(cluster: LocalCluster, points: Client) -> None:
    def run_in_locale(variables: dict[str, str], *arguments: str | bytes) -> subprocess.CompletedProcess[bytes]:
        environment = {name: value for name, value in os.environ.items() if not name.startswith(("LANG", "LC_"))}
        options = ["--seeds", cluster.get_nodes()[0]["address"], "--collection", NAME]
        return subprocess.run([LAUNCHER, *arguments, *options], env={**environment, **variables}, capture_output=True)

    points.upsert([1, 2], [[1, 0], [2, 0]], [{"tag": "München"}, {"tag": "Berlin"}])
    others = json.dumps({"must_not": [match("tag", "München")]}, ensure_ascii=False)
    refusal = run_in_locale({"LANG": "C.UTF-8"}, "delete", "--filter", others.encode("latin-1"))
    assert (refusal.returncode, points.count_points()) == (2, 2)

    arabic = {"COPPICE_JAVA_OPTIONS": "-Duser.language=ar -Duser.country=EG"}
    assert run_in_locale(arabic, "delete", "--filter", others.encode(), "--json").stdout == b'{"deleted_count":1}\n'

    partly_missing = {"LANG": "C.UTF-8", "LC_TIME": "xx_XX.UTF-8", "COPPICE_JAVA_OPTIONS": "-Dstdout.encoding=latin1"}
    scroll = run_in_locale(partly_missing, "scroll", "--filter", f'{{"must_not": [{others}]}}'.encode())
    assert json.loads(scroll.stdout)["payload"] == {"tag": "München"}


def test_commands_import_export_and_delete(cluster: LocalCluster, points: Client, tmp_path: Path) -> None:
    time = datetime.datetime(2026, 3, 1, 0, 30, 0, 1, tzinfo=datetime.UTC)
    columns = {
        "id": [1, 2],
        "embedding": [[1.0, 0.0], [2.0, 0.0]],
        "job": [LARGE, None],
        "time": [time, None],
        "lat": [48.5, None],
        "lon": [11.25, None],
        "tag": [["=1+1", "00123"], []],
        "size": pa.array([2**64 - 1, 0], pa.uint64()),
        "camera": [{"day": time.date(), "price": decimal.Decimal("1.50")}, None],
        "counts": pa.array([[("a", 1)], []], pa.map_(pa.string(), pa.int32())),
    }
    pq.write_table(pa.table(columns), tmp_path / "drive.parquet")
    options = ("--vector-column", "embedding", "--store-other-columns", "--geo-column", "location=lat,lon")
    run_command(cluster, "import", tmp_path / "drive.parquet", *options).check_returncode()
    expected = [
        {
            "location": {"lat": 48.5, "lon": 11.25},
            "job": LARGE,
            "time": "2026-03-01T00:30:00.000001Z",
            "tag": ["=1+1", "00123"],
            "size": 2**64 - 1,
            "camera": {"day": "2026-03-01", "price": 1.5},
            "counts": {"a": 1},
        },
        {"location": None, "job": None, "time": None, "tag": [], "size": 0, "camera": None, "counts": {}},
    ]
    assert points.get_points([1, 2]).payloads == expected

    job_filter = json.dumps(match("job", LARGE))
    run_command(cluster, "export", tmp_path / "job.parquet", "--filter", job_filter).check_returncode()
    (row,) = pq.read_table(tmp_path / "job.parquet").to_pylist()
    assert (row["id"], row["vector"], json.loads(row["payload"])) == (1, [1, 0], expected[0])
    run_command(cluster, "export", tmp_path / "backup").check_returncode()

    assert run_command(cluster, "delete", "--filter", job_filter).stdout == "Deleted 1 point.\n"
    update = run_command(cluster, "update-payload", 1, 2, "--payload", '{"job": 5}')
    assert (update.returncode != 0, update.stdout, "id=1" in update.stderr) == (True, "Updated 1 point.\n", True)
    assert run_command(cluster, "count", "--filter", json.dumps(match("job", 5))).stdout == "1\n"

    run_command(cluster, "import", tmp_path / "backup").check_returncode()
    assert [json.loads(line)["payload"] for line in run_command(cluster, "scroll").stdout.splitlines()] == expected
    line = run_command(cluster, "get", 1, "--no-vector", "--with-payload", "job").stdout
    assert line == f'{{"id":"1","payload":{{"job":{LARGE}}}}}\n'
