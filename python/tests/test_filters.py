"""Filtered searches, payloads in results and cursors, through Python, HTTP and the command line.

The cases follow faults that users have reported in other vector databases.
"""

import itertools
import json
import subprocess
import time
from collections.abc import Callable, Iterator, Mapping
from datetime import UTC, datetime
from typing import Any

import numpy as np
import pytest
import urllib3

import coppice
from coppice import Field, Filter
from local_cluster import LAUNCHER, LocalCluster

FIELDS = {"rare": "boolean", "t": "integer", "color": "keyword", "at": "datetime", "place": "geo"}
LINE_POINT_COUNT = 100_000
MIN_CELL_COUNT = 10
ORIGIN = [0, 0]
LARGE = 1_800_000_000_000_000_000

CreateCollection = Callable[[str], coppice.Client]


@pytest.fixture(scope="module")
def create_collection(cluster: LocalCluster) -> Iterator[CreateCollection]:
    names = []
    with coppice.Client(cluster.get_url()) as client:

        def create(name: str) -> coppice.Client:
            names.append(name)
            return client.create_collection(name, 2, fields=FIELDS)

        yield create
        for name in names:
            client.delete_collection(name)


@pytest.fixture(scope="module")
def line(create_collection: CreateCollection) -> coppice.Client:
    """Each id is at [id, 0], in many cells. Only the last seven are rare."""
    client = create_collection("line")
    ids = np.arange(LINE_POINT_COUNT)
    client.upsert(ids, np.column_stack([ids, 0 * ids]), [{"rare": i >= 99_993, "t": i} for i in ids.tolist()])
    deadline = time.monotonic() + 120
    while client.search(ORIGIN, filter=Field("t") < 0).stats.cells_visited < MIN_CELL_COUNT:
        assert time.monotonic() < deadline
        time.sleep(0.2)
    return client


@pytest.fixture(scope="module")
def samples(create_collection: CreateCollection) -> coppice.Client:
    """The ids 1 to 6, with values at the edges of each type."""
    columns: dict[str, list[Any]] = {
        "t": [LARGE, LARGE + 1, LARGE + 2, -(2**63), 2**63 - 1, []],
        "color": ["red", "blue", None, [], "", ["green", "blue"]],
        "at": [
            *("2026-03-01T00:30:00+02:00", "2026-02-28T22:30:00Z", "2026-02-28T23:00:00-05:00"),
            *("9999-12-31T00:00:00Z", "1600-01-01T00:00:00Z", None),
        ],
        "place": [{"lat": 0, "lon": lon} for lon in (175, -175, 180, -180, 0)] + [{"lat": 20, "lon": 175}],
    }
    payloads = [dict(zip(columns, values, strict=True)) for values in zip(*columns.values(), strict=True)]
    del payloads[3]["color"]
    client = create_collection("samples")
    client.upsert(range(1, 7), [[i, 0] for i in range(1, 7)], payloads)
    return client


def test_selective_filter_finds_its_distant_matches(line: coppice.Client) -> None:
    rare = Field("rare") == True  # noqa: E712
    assert line.search(ORIGIN, 5, filter=rare).ids.tolist() == list(range(99_993, 99_998))
    complete = line.search(ORIGIN, 10, filter=rare)
    assert (len(complete.ids), complete.partial, complete.has_more, complete.next_cursor) == (7, {}, False, None)
    assert line.search(ORIGIN, filter=rare, max_distance=99_994).ids.tolist() == [99_993, 99_994]


def test_new_row_obeys_the_filter_at_once(line: coppice.Client) -> None:
    line.upsert(200_000, ORIGIN, {"t": -2})
    results = line.search([ORIGIN] * 3, 3, filter=[Field("t") > 0, Field("t") == -2, Field("t") < -2], with_payload="t")
    line.delete(200_000)
    assert results.payloads == [[{"t": 1}, {"t": 2}, {"t": 3}], [{"t": -2}], []]


@pytest.mark.parametrize(
    ("point_filter", "expected_ids"),
    [
        (Field("t") == LARGE + 1, [2]),
        (Field("t") > LARGE + 1, [3, 5]),
        (Field("t") < -(2**63) + 1, [4]),
        (Field("t") > 2**63 - 1, []),
        (Field("t").between(-0.5, np.int64(LARGE)), [1]),
        (Field("color") == "red", [1]),
        (Field("color") == "", [5]),
        (Field("color") != "red", [2, 3, 4, 5, 6]),
        (~Field("color").is_in(["red"]), [2, 3, 4, 5, 6]),
        (~(Field("color") != "red"), [1]),
        (Field("color").is_in([]), []),
        (Field("color").is_empty() | Filter.has_id({1}) | (Field("color") == "green"), [1, 3, 4, 6]),
        (Field("at") == "2026-02-28T22:30:00Z", [1, 2]),
        (Field("at") >= datetime(2026, 3, 1, tzinfo=UTC), [3, 4]),
        (Field("at") < "1970-01-01T00:00:00Z", [5]),
        (Field("place").within_box(north=10, west=170, south=-10, east=-170), [1, 2, 3, 4]),
        (Field("place").within_box(north=10, west=-170, south=-10, east=170), [5]),
        (Field("place").within_box(north=90, west=-180, south=-90, east=180), [1, 2, 3, 4, 5, 6]),
        (Field("place").within_radius(0, -180, 0) & (Field("t") > 0), [3]),
        ({"must": []}, [1, 2, 3, 4, 5, 6]),
        ({"should": []}, []),
    ],
    ids=repr,
)
def test_conditions(samples: coppice.Client, point_filter: Mapping[str, Any], expected_ids: list[int]) -> None:
    assert samples.search(ORIGIN, filter=point_filter).ids.tolist() == expected_ids
    assert sorted(samples.search_by_id(1, filter=point_filter).ids.tolist()) == expected_ids
    assert samples.count_points(point_filter) == len(expected_ids)


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"filter": Field("url") == "a"}, "not a declared field"),
        ({"filter": Field("at") > "2026-03-01T00:00:00"}, "with an offset"),
        ({"filter": {"mus": []}}, "unknown name"),
        ({"filter": [{}, {}]}, "2 elements for 1 queries"),
        ({"cursor": "abc"}, "not the next_cursor"),
        ({"max_cells": 1}, "needs allow_partial"),
    ],
)
def test_invalid_options_are_refused(samples: coppice.Client, options: dict[str, Any], message: str) -> None:
    with pytest.raises(coppice.InvalidArgumentError, match=message):
        samples.search(ORIGIN, **options)


def test_operators_refuse_what_would_change_a_filter_silently() -> None:
    with pytest.raises(TypeError, match="no truth value"):
        _ = 1 < Field("t") < 2
    with pytest.raises(coppice.InvalidArgumentError, match="is_empty"):
        _ = Field("t") < None


def test_long_chain_stays_within_the_depth_limit(samples: coppice.Client) -> None:
    point_filter = Field("t") == LARGE
    for value in range(500):
        point_filter |= Field("t") == value
    assert samples.search(ORIGIN, filter=point_filter).ids.tolist() == [1]


def test_pages_neither_skip_nor_repeat_ties(create_collection: CreateCollection, line: coppice.Client) -> None:
    client = create_collection("ties")
    corners = itertools.cycle([[1, 0], [0, 1], [-1, 0], [0, -1]])
    client.upsert(range(1, 102), [*itertools.islice(corners, 100), [2, 0]])

    def read_pages(search: Callable[[Any], coppice.SearchResult]) -> list[list[int]]:
        results = [search(None)]
        while results[-1].next_cursor:
            results.append(search(results[-1].next_cursor))
        return [result.ids.tolist() for result in results]

    pages = read_pages(lambda cursor: client.search(ORIGIN, 7, cursor=cursor, max_distance=2))
    assert (list(itertools.chain(*pages)), pages[-1]) == (list(range(1, 102)), [99, 100, 101])
    # The first page has the point itself, although 24 identical ones precede it.
    pages = read_pages(lambda cursor: client.search_by_id(97, 7, cursor=cursor))
    assert (pages[0][-1], sorted(itertools.chain(*pages))) == (97, list(range(1, 102)))

    cursor = client.search(ORIGIN, 7).next_cursor
    client.delete(3)
    assert client.search(ORIGIN, 7, cursor=cursor).ids[0] == 8
    with pytest.raises(coppice.InvalidArgumentError, match="another collection"):
        line.search(ORIGIN, cursor=cursor)


def test_max_cells_bounds_the_work(line: coppice.Client) -> None:
    # The second cell may have any points, because its region can include empty space near the query.
    ids = range(0, LINE_POINT_COUNT, 100)
    first, result = (
        line.search(ORIGIN, len(ids), filter=Filter.has_id(ids), allow_partial=True, max_cells=count, profile=True)
        for count in (1, 2)
    )
    assert (first.stats.cells_visited, result.stats.cells_visited, result.next_cursor) == (1, 2, None)
    distance = result.partial[0].exact_within_distance
    assert first.partial[0].exact_within_distance <= distance
    assert {point_id for point_id in ids if point_id < distance} <= set(result.ids.tolist()) < set(ids)
    assert first.ids[0] == 0
    assert len({scan["cell"] for scan in result.profile or []}) >= 2
    assert 0 < distance < 99_990
    assert not line.search(ORIGIN, 1, allow_partial=True, max_cells=2).partial


def test_new_field_works_at_once_on_every_node(cluster: LocalCluster, create_collection: CreateCollection) -> None:
    client = create_collection("late")
    client.upsert(range(5000), [[i, 0] for i in range(5000)], [{"level": i % 1000} for i in range(5000)])
    search = {"vector": ORIGIN, "filter": {"key": "level", "match": {"value": 7}}, "with_payload": True, "k": 2}
    urls = [cluster.get_url(index) + "/v1/collections/late/search" for index in range(3)]
    assert [urllib3.request("POST", url, json=search).status for url in urls] == [400] * 3
    client.declare_field("level", "integer")
    expected = [{"id": str(i), "distance": i, "payload": {"level": 7}} for i in (7, 1007)]
    for url in urls:
        assert urllib3.request("POST", url, json=search).json()["neighbors"] == expected
        batch = urllib3.request("POST", url + "/batch", json={"searches": [search]}).json()
        assert batch["results"][0]["neighbors"] == expected


def test_payloads_past_the_limit_are_refused(create_collection: CreateCollection) -> None:
    client = create_collection("large")
    client.upsert(range(600), [[i, 0] for i in range(600)], [{"text": "x" * 60_000, "t": 1}] * 600)
    with pytest.raises(coppice.CoppiceError, match="lower k"):
        client.search(ORIGIN, 600, with_payload=True)
    assert client.search(ORIGIN, 600, with_payload=["t"]).payloads == [{"t": 1}] * 600


@pytest.mark.usefixtures("samples")
def test_query_command(cluster: LocalCluster) -> None:
    command = [str(LAUNCHER), "query", "--seeds", cluster.get_nodes()[0]["address"], "--collection", "samples"]
    command += ["--vector", "0,0", "-k", "1", "--filter", json.dumps(dict(Field("t") > LARGE))]
    first = json.loads(subprocess.check_output([*command, "--with-payload", "t", "--json"]))
    assert first["neighbors"] == [{"id": "2", "distance": 2, "payload": {"t": LARGE + 1}}]
    table = subprocess.check_output(
        [*command, "--cursor", first["next_cursor"], "--with-payload", "--profile"], text=True
    )
    assert str(LARGE + 2) in table
    assert "SCAN MS" in table
