"""Whether k has cut off a search, in every interface."""

import json
import subprocess
from collections.abc import Iterator

import numpy as np
import pytest
import urllib3

import coppice
from local_cluster import LAUNCHER, LocalCluster

DIMENSION = 8
FIRST_ID = 6_000_000
POINT_COUNT = 10_002
# The point FIRST_ID + index is at distance index from it, and far from the points of other tests.
CENTER = [1e6] + [0.0] * (DIMENSION - 1)

# k, and the number of points within max_distance.
CASES = [(1, 1), (1, 2), (5, 4), (5, 5), (5, 6), (10_000, 9_999), (10_000, 10_000), (10_000, 10_001)]


@pytest.fixture(scope="module")
def client(cluster: LocalCluster) -> Iterator[coppice.Client]:
    ids = FIRST_ID + np.arange(POINT_COUNT)
    vectors = np.tile(CENTER, (POINT_COUNT, 1))
    vectors[:, 1] = np.arange(POINT_COUNT)
    with coppice.Client(cluster.get_url()) as loaded_client:
        loaded_client.upsert(ids, vectors)
        yield loaded_client
        loaded_client.delete(ids)


@pytest.mark.parametrize(("k", "point_count"), CASES)
def test_python_client(client: coppice.Client, k: int, point_count: int) -> None:
    max_distance = point_count - 1
    single_results = [
        client.search(CENTER, k, max_distance=max_distance),
        client.search_by_id(FIRST_ID, k, max_distance=max_distance),
    ]
    batch = client.search([CENTER, [-value for value in CENTER]], k, max_distance=max_distance)

    for result in single_results:
        assert result.has_more is (point_count > k)
        assert (result.ids - FIRST_ID).tolist() == list(range(min(k, point_count)))
    assert np.array_equal(batch.has_more, [point_count > k, False])
    assert batch.ids.shape == (2, min(k, point_count))


@pytest.mark.usefixtures("client")
@pytest.mark.parametrize(("k", "point_count"), CASES)
def test_json_bodies(cluster: LocalCluster, k: int, point_count: int) -> None:
    options = {"k": k, "max_distance": point_count - 1}
    searches = [{"vector": CENTER, **options}, {"id": FIRST_ID, **options}]
    results = [
        urllib3.request("POST", cluster.get_url() + "/v1/search", json=searches[0]).json(),
        *urllib3.request("POST", cluster.get_url() + "/v1/search/batch", json={"searches": searches}).json()["results"],
    ]

    expected = (point_count > k, min(k, point_count))
    assert [(result["has_more"], len(result["neighbors"])) for result in results] == [expected] * 3


@pytest.mark.usefixtures("client")
@pytest.mark.parametrize("point_count", [5, 6])
def test_query_command(cluster: LocalCluster, point_count: int) -> None:
    command = [str(LAUNCHER), "query", "--seeds", cluster.get_nodes()[0]["address"], "--id", str(FIRST_ID), "-k", "5"]
    command += ["--max-distance", str(point_count - 1)]

    assert ("MORE:" in subprocess.check_output(command, text=True)) == (point_count > 5)
    assert json.loads(subprocess.check_output([*command, "--json"]))["has_more"] == (point_count > 5)


def test_full_result_without_max_distance_has_more(client: coppice.Client) -> None:
    assert client.search(CENTER, k=5).has_more is True


def test_search_by_id_keeps_its_point_among_identical_ones(client: coppice.Client) -> None:
    ids = [FIRST_ID - 3, FIRST_ID - 2, FIRST_ID - 1]
    client.upsert(ids, np.tile(CENTER, (3, 1)))
    result = client.search_by_id(FIRST_ID, k=2, max_distance=0)
    client.delete(ids)

    assert (result.ids.tolist(), result.has_more) == ([FIRST_ID - 3, FIRST_ID], True)
