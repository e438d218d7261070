"""Collections, aliases, cosine and fields on real processes, through Python, HTTP and the commands."""

import json
import subprocess
import threading
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import urllib3
from test_health import wait_until

from coppice import Client, CollectionInfo, ConflictError, InvalidArgumentError, NotFoundError
from local_cluster import LocalCluster, run_command


@pytest.fixture
def client(cluster: LocalCluster) -> Iterator[Client]:
    """Deletes the collections that the test has created."""
    with Client(cluster.get_url()) as connected_client:
        yield connected_client
        for collection in connected_client.list_collections():
            for alias in collection.aliases:
                connected_client.delete_alias(alias)
            if collection.name != "default":
                connected_client.delete_collection(collection.name)


def connect_to_each_node(cluster: LocalCluster, name: str) -> list[Client]:
    return [Client(cluster.get_url(index), discover=False).get_collection(name) for index in range(3)]


def test_settings_and_errors(client: Client) -> None:
    tiles = client.create_collection("tiles", 3, metric="cosine", fields={"drive": "integer"}, shard_count=4)
    tiles.declare_field("a/b é+%", "keyword")
    client.set_alias("live", "tiles")
    client.create_collection("tiles", 3, metric="cosine", fields={"drive": "integer"})

    expected = CollectionInfo("tiles", 3, "cosine", {"a/b é+%": "keyword", "drive": "integer"}, 4, ["live"])
    assert client.get_collection("live").describe_collection() == expected
    assert client.list_collections()[1:] == [expected]
    assert tiles.dimension == 3
    with pytest.raises(ConflictError, match="dimension=3"):
        client.create_collection("tiles", 4)
    with pytest.raises(ConflictError, match="type=integer"):
        tiles.declare_field("drive", "float")
    with pytest.raises(ConflictError, match="live"):
        client.delete_collection("tiles")
    with pytest.raises(InvalidArgumentError, match="dimension=3"):
        tiles.upsert(1, [1, 2])
    with pytest.raises(InvalidArgumentError, match="zero"):
        tiles.upsert([1, 2], [[0.0, 0.0, 0.0], [-0.0, 0.0, 0.0]])
    with pytest.raises(NotFoundError, match="absent"):
        client.get_collection("absent").get(1)
    with pytest.raises(NotFoundError, match="absent"):
        client.get_collection("absent").upsert(1, [1])


@pytest.mark.parametrize(
    ("path", "body", "message"),
    [
        ("/v1/collections/c", {}, "dimension"),
        ("/v1/collections/c", {"dimension": 0}, "dimension=0"),
        ("/v1/collections/c", {"dimension": 2, "metric": "dot"}, "metric=dot"),
        ("/v1/collections/c", {"dimension": 2, "fields": {"a": "text"}}, "text"),
        ("/v1/collections/c", {"dimension": 2, "fields": {"a": "float"}, "partition_key": "a"}, "partition_key=a"),
        ("/v1/collections/c", {"dimension": 2, "partition_key": "a"}, "partition_key=a"),
        ("/v1/collections/c%20d", {"dimension": 2}, "name="),
        ("/v1/collections/default/fields/" + "x" * 256, {"type": "geo"}, "256 bytes"),
        ("/v1/aliases/a", {"collection": 7}, "collection"),
    ],
)
def test_invalid_change_gets_400(cluster: LocalCluster, path: str, body: object, message: str) -> None:
    response = urllib3.request("PUT", cluster.get_url() + path, json=body)
    assert response.status == 400
    assert message in response.json()["error"]["message"]


def test_late_requests_change_nothing(cluster: LocalCluster, client: Client) -> None:
    collection_url = cluster.get_url() + "/v1/collections/replayed"
    alias_url = cluster.get_url() + "/v1/aliases/late_alias"
    # The first change of a name needs no redirect, and neither does one with nothing to do.
    for _ in range(2):
        assert urllib3.request("PUT", collection_url, json={"dimension": 1}, redirect=False).status == 200
        assert urllib3.request("PUT", alias_url, json={"collection": "replayed"}, redirect=False).status == 200
    client.set_alias("late_alias", "default")
    late_requests: list[tuple[str, str, object]] = [
        ("DELETE", collection_url, None),
        ("PUT", alias_url, {"collection": "replayed"}),
        ("DELETE", alias_url, None),
    ]
    responses = [urllib3.request(method, url, json=body, redirect=False) for method, url, body in late_requests]
    assert [response.status for response in responses] == [307] * 3

    client.create_collection("replayed", 1).upsert(1, [1])
    client.set_alias("late_alias", "default")
    for (method, url, body), response in zip(late_requests, responses, strict=True):
        assert urllib3.request(method, url + response.headers["Location"], json=body, redirect=False).status == 307

    assert client.get_collection("replayed").count_points() == 1
    assert client.get_collection("late_alias").describe_collection().name == "default"
    assert urllib3.request("DELETE", collection_url).status == 200


def test_cosine_matches_brute_force(client: Client) -> None:
    generator = np.random.default_rng(1)
    vectors = (generator.normal(size=(2000, 16)) * 10.0 ** generator.uniform(-30, 30, (2000, 1))).astype(np.float32)
    queries = generator.normal(size=(20, 16)).astype(np.float32)
    collection = client.create_collection("cosine", 16, metric="cosine")
    collection.upsert(np.arange(len(vectors)), vectors)

    unit_vectors = vectors / np.linalg.norm(vectors.astype(np.float64), axis=1, keepdims=True)
    expected = 1 - queries @ unit_vectors.T / np.linalg.norm(queries.astype(np.float64), axis=1, keepdims=True)
    result = collection.search(queries, k=10)
    np.testing.assert_array_equal(result.ids, np.argsort(expected)[:, :10])
    np.testing.assert_allclose(result.distances, np.sort(expected)[:, :10], atol=1e-6)
    within = collection.search(queries[0], k=100, max_distance=0.4)
    assert len(within.ids) == np.count_nonzero(expected[0] <= 0.4) > 0
    stored = collection.get(5)
    assert stored is not None
    np.testing.assert_allclose(stored, unit_vectors[5], atol=1e-7)


def test_import_plans_the_cells_of_a_cosine_collection_for_unit_vectors(
    cluster: LocalCluster, client: Client, tmp_path: Path
) -> None:
    options = ("--collection", "planned", "--seeds", cluster.get_nodes()[0]["address"])
    collection = client.create_collection("planned", 3, metric="cosine")
    vectors = np.random.default_rng(3).uniform(100, 200, (40_000, 3)).astype(np.float32)
    np.save(tmp_path / "valid.npy", vectors)
    vectors[-1] = 0
    np.save(tmp_path / "zero.npy", vectors)

    with pytest.raises(subprocess.CalledProcessError):
        run_command("import", tmp_path / "zero.npy", *options)
    assert collection.get(0) is None
    run_command("import", tmp_path / "valid.npy", *options)

    def has_points_in_every_cell() -> bool:
        sizes = [cell["point_count"] for cell in client.get_cluster()["cells"] if cell["collection"] == "planned"]
        return len(sizes) > 1 and all(sizes)

    wait_until(has_points_in_every_cell, "points in every cell")


def test_search_for_one_partition_key_reads_few_cells(cluster: LocalCluster, client: Client, tmp_path: Path) -> None:
    seeds = ("--seeds", cluster.get_nodes()[0]["address"])
    options = ("--dimension", 2, "--field", "tenant=integer", "--partition-key", "tenant")
    run_command("collection", "create", "keyed", *options, *seeds)
    collection = client.create_collection("keyed", 2, fields={"tenant": "integer"}, partition_key="tenant")
    rows = [{"id": index, "vector": [index, 0], "payload": {"tenant": index % 100}} for index in range(40_000)]
    (tmp_path / "rows.jsonl").write_text("\n".join(map(json.dumps, rows)))
    run_command("import", tmp_path / "rows.jsonl", "--collection", "keyed", *seeds)
    collection.update_payloads(107, {"tenant": 8})

    def search_tenants(*tenants: int) -> Any:
        body = {"vector": [0, 0], "k": 3, "filter": {"must": [{"key": "tenant", "match": {"any": tenants}}]}}
        return urllib3.request("POST", cluster.get_url() + "/v1/collections/keyed/search", json=body).json()

    assert [int(neighbor["id"]) for neighbor in search_tenants(8)["neighbors"]] == [8, 107, 108]
    assert [int(neighbor["id"]) for neighbor in search_tenants(7)["neighbors"]] == [7, 207, 307]
    assert search_tenants(7)["stats"]["cells_visited"] == 1 < search_tenants(*range(100))["stats"]["cells_visited"]
    assert collection.describe_collection().partition_key == "tenant"
    with pytest.raises(InvalidArgumentError, match="partition_key"):
        collection.upsert(1, [0, 0], {"tenant": [1]})
    with pytest.raises(ConflictError, match="partition_key=tenant"):
        client.create_collection("keyed", 2, fields={"tenant": "integer"})


def test_every_gateway_follows_a_recreated_name(cluster: LocalCluster, client: Client) -> None:
    users = connect_to_each_node(cluster, "c")
    for dimension in (2, 3, 3):
        client.create_collection("c", dimension)
        for point_id, user in enumerate(users):
            user.upsert(point_id, [dimension] * dimension)
            assert user.search([0] * dimension).ids.tolist() == list(range(point_id + 1))
        client.delete_collection("c")
    for user in users:
        with pytest.raises(NotFoundError):
            user.search([0, 0, 0])


def test_alias_switches_under_load_without_a_failed_or_stale_request(cluster: LocalCluster, client: Client) -> None:
    names = ["blue", "green"]
    for position, name in enumerate(names):
        client.create_collection(name, 1).upsert(0, [position])
    client.set_alias("live", names[0])
    users = connect_to_each_node(cluster, "live")
    stop = threading.Event()
    errors: list[Exception] = []

    def send_requests(user: Client) -> None:
        try:
            while not stop.is_set():
                user.upsert(np.arange(1, 9), np.full((8, 1), 100))
                assert user.search([0], k=1).ids.tolist() == [0]
        except Exception as error:
            errors.append(error)

    threads = [threading.Thread(target=send_requests, args=(user,)) for user in users]
    for thread in threads:
        thread.start()
    try:
        for switch_index in range(1, 21):
            client.set_alias("live", names[switch_index % 2])
            assert [user.search([0], k=1).distances[0] for user in users] == [switch_index % 2] * 3
    finally:
        stop.set()
        for thread in threads:
            thread.join()
    assert errors == []


def test_export_and_import_copy_a_collection_and_purge_erases_a_deleted_one(
    cluster: LocalCluster, client: Client, tmp_path: Path
) -> None:
    seeds = ("--seeds", cluster.get_nodes()[0]["address"])
    vectors = np.random.default_rng(2).normal(size=(500, 5)).astype(np.float32)
    client.create_collection("source", 5, metric="cosine").upsert(np.arange(500), vectors)
    expected = client.get_collection("source").search(vectors[:9])

    run_command("export", tmp_path / "parts", "--collection", "source", *seeds)
    run_command("collection", "create", "copy", "--dimension", 5, "--metric", "cosine", "--id-shards", 3, *seeds)
    run_command("import", tmp_path / "parts", "--collection", "copy", *seeds)

    actual = client.get_collection("copy").search(vectors[:9])
    np.testing.assert_array_equal(actual.distances, expected.distances)
    assert {"source", "copy"} <= {collection["name"] for collection in client.get_cluster()["collections"]}
    assert 'coppice_collection_points{collection="copy"}' in urllib3.request(
        "GET", cluster.get_url() + "/metrics"
    ).data.decode("utf-8")

    stored = client.get_collection("copy").get(7)
    assert stored is not None

    def count_files_with_vector() -> int:
        paths = cluster.data_directory.glob("**/store/*")
        return sum(stored.tobytes() in path.read_bytes() for path in paths if path.suffix in (".log", ".seg"))

    assert count_files_with_vector() > 0
    client.delete_collection("source")
    client.delete_collection("copy")
    run_command("purge", *seeds)
    assert count_files_with_vector() == 0
