"""The client against real clusters."""

import json
import os
import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from numpy.typing import NDArray

import coppice
from local_cluster import LAUNCHER, LocalCluster, run_cluster

DIMENSION = 8


@pytest.fixture
def client(cluster: LocalCluster) -> Iterator[coppice.Client]:
    with coppice.Client(cluster.get_url()) as connected_client:
        yield connected_client


def generate_vectors(seed: int, row_count: int) -> NDArray[np.float32]:
    return np.random.default_rng(seed).standard_normal((row_count, DIMENSION), dtype=np.float32)


def assert_exact(client: coppice.Client, ids: NDArray[Any], vectors: NDArray[Any], queries: NDArray[Any]) -> None:
    result = client.search(queries, k=10)
    assert not result.partial
    for row, query in enumerate(queries):
        distances = np.linalg.norm(vectors.astype(np.float64) - query, axis=1)
        expected_rows = np.argsort(distances)[:10]
        np.testing.assert_array_equal(result.ids[row], ids[expected_rows])
        np.testing.assert_allclose(result.distances[row], distances[expected_rows], rtol=1e-12)


def test_max_distance_is_inclusive_on_every_path(client: coppice.Client, cluster: LocalCluster) -> None:
    vectors = np.zeros((5, DIMENSION))
    vectors[:, 0] = [0, 1, 2, 3, 100]
    client.upsert(np.arange(5), vectors)
    result = client.search(vectors[[0, 4]], max_distance=2)
    assert result.distances.tolist() == [[0, 1, 2], [0, np.inf, np.inf]]
    assert client.search(vectors[0] + 50, max_distance=1).ids.tolist() == []
    assert client.search_by_id(1, max_distance=0).ids.tolist() == [1]
    assert len(client.search_by_id(1, max_distance=np.inf).ids) == 5
    for invalid in (-1, np.nan):
        with pytest.raises(coppice.InvalidArgumentError, match="max_distance"):
            client.search(vectors[0], max_distance=invalid)
    seeds = cluster.get_nodes()[0]["address"]
    output = subprocess.check_output([LAUNCHER, "query", "--id=0", "--max-distance=1", "--json", "--seeds", seeds])
    assert [neighbor["id"] for neighbor in json.loads(output)["neighbors"]] == ["0", "1"]
    client.delete(np.arange(5))


def test_search_by_id_includes_its_point_among_identical_vectors(client: coppice.Client) -> None:
    client.upsert(np.arange(5), np.ones((5, DIMENSION)))
    results = [client.search_by_id(point_id, k=3).ids.tolist() for point_id in (1, 4)]
    client.delete(np.arange(5))
    assert results == [[0, 1, 2], [0, 1, 4]]


def test_search_matches_brute_force(client: coppice.Client) -> None:
    ids = np.random.default_rng(1).integers(2**64, size=50_000, dtype=np.uint64)
    vectors = generate_vectors(2, len(ids))
    client.upsert(ids, np.asfortranarray(vectors, dtype=np.float64))
    assert_exact(client, ids, vectors, generate_vectors(3, 300))

    client.delete(ids[100:])
    assert_exact(client, ids[:100], vectors[:100], generate_vectors(4, 10))
    client.delete(ids[:100])
    assert client.search(vectors[:2]).ids.shape == (2, 0)


def test_ids_stay_exact_and_last_row_wins(client: coppice.Client) -> None:
    ids = [2**64 - 1, 2**53 + 1, 2**64 - 1]
    vectors = generate_vectors(5, 3)
    client.upsert(ids, vectors)

    np.testing.assert_array_equal(client.get(ids[0]), vectors[2])
    assert client.search(vectors[1]).ids.tolist() == [ids[1], ids[0]]
    assert client.search_by_id(ids[0], k=1).ids.tolist() == [ids[0]]

    client.delete(ids)
    assert client.get(ids[0]) is None
    with pytest.raises(coppice.NotFoundError):
        client.search_by_id(ids[0])


def test_empty_arguments_do_nothing(client: coppice.Client) -> None:
    client.upsert([], np.empty((0, DIMENSION)))
    client.delete([])
    assert client.search(np.empty((0, DIMENSION))).ids.shape == (0, 0)


@pytest.mark.parametrize(
    ("ids", "vectors", "expected_message"),
    [
        ([1, 2], [[0.0] * 8, [1e40] * 8], r"vectors\[1, 0\]=1e\+40"),
        ([1, 2], [[0.0] * 8, [np.nan] * 8], r"vectors\[1, 0\]=nan"),
        ([1, 2], [[0.0] * 8, [0.0]], "rectangular"),
        ([1, 2], np.zeros((2, 7)), "dimension=8"),
        ([1, 2], np.zeros((2, 8), dtype=complex), "complex128"),
        ([1, 2], np.ma.masked_array(np.zeros((2, 8)), mask=np.eye(2, 8, dtype=bool)), "masked"),
        ([1], [], "0 rows"),
        ([1], np.zeros((2, 8)), "2 rows"),
        (np.array([1, -1]), np.zeros((2, 8)), r"ids\[1\]=-1"),
        ([1, 2**64], np.zeros((2, 8)), r"ids\[1\]=18446744073709551616"),
        (np.array([1.0, 2.0]), np.zeros((2, 8)), r"ids\[0\]=1.0"),
    ],
)
def test_invalid_upsert_stores_nothing(client: coppice.Client, ids: Any, vectors: Any, expected_message: str) -> None:
    with pytest.raises(coppice.InvalidArgumentError, match=expected_message):
        client.upsert(ids, vectors)
    assert client.get(1) is None


def test_empty_lists_and_sets_of_ids_are_accepted(client: coppice.Client) -> None:
    client.upsert([], [])
    assert len(client.search([]).ids) == 0
    client.upsert([1, 2], np.zeros((2, 8)))
    client.delete({1, 2})
    assert len(client.search(np.zeros(8)).ids) == 0


def test_wrong_address_names_its_cause(cluster: LocalCluster) -> None:
    with pytest.raises(coppice.InvalidArgumentError, match="port of the binary protocol"):
        coppice.Client(cluster.get_nodes()[0]["address"])
    with pytest.raises(coppice.InvalidArgumentError, match="as a list"):
        coppice.Client(f"{cluster.get_url(0)},{cluster.get_url(1)}")


def test_client_survives_one_failure_and_reports_two(tmp_path: Path) -> None:
    ids = np.arange(2000)
    vectors = generate_vectors(6, len(ids))
    with run_cluster(tmp_path, 3, "--dimension", DIMENSION) as cluster:
        client = coppice.Client(cluster.get_url(0))
        client.upsert(ids[:1000], vectors[:1000])
        os.kill(cluster.get_nodes()[0]["pid"], signal.SIGKILL)
        client.upsert(ids[1000:], vectors[1000:])
        assert_exact(client, ids, vectors, vectors[::100])

        short_timeout_client = coppice.Client(cluster.get_url(2), timeout_s=3, discover=False)
        os.kill(cluster.get_nodes()[1]["pid"], signal.SIGKILL)
        with pytest.raises(coppice.WriteError) as write_failure:
            short_timeout_client.delete([5000])
        assert [*write_failure.value.refused_ids, *write_failure.value.unknown_ids] == [5000]
        with pytest.raises(coppice.CoppiceError, match=r"UNAVAILABLE|DEADLINE_EXCEEDED"):
            short_timeout_client.search(vectors[0])
        assert client.search(vectors[:2], allow_partial=True).partial[1].missing_cells


def test_tokens_and_certificate_are_checked(secure_cluster: LocalCluster, credentials: Path) -> None:
    def connect(token: str) -> coppice.Client:
        url = secure_cluster.get_url()
        return coppice.Client(url, token=token, ca_certificate=credentials / "ca.pem")

    read_token = (credentials / "read-only.token").read_text()
    connect((credentials / "read-write.token").read_text()).upsert(1, np.ones(DIMENSION))
    assert connect(read_token).search(np.ones(DIMENSION)).ids.tolist() == [1]
    with pytest.raises(coppice.CoppiceError, match="PERMISSION_DENIED"):
        connect(read_token).delete(1)
    with pytest.raises(coppice.CoppiceError, match="UNAUTHENTICATED"):
        connect("invalid")
    with pytest.raises(coppice.CoppiceError, match="CERTIFICATE_VERIFY_FAILED"):
        coppice.Client(secure_cluster.get_url(), token=read_token)
    with pytest.raises(coppice.InvalidArgumentError, match="https://"):
        coppice.Client(secure_cluster.get_url().replace("https", "http"), token=read_token)
