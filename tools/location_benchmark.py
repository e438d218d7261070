#!/usr/bin/env python3
"""Measures searches by location in a collection of about 1,000 cells, on local one-core nodes.

It prints the cells that a search within 2 km reads, and the nodes' CPU time per search. One case has a filter that
nothing matches, and one sends all searches and concurrent writes to one place. Any failed search ends the run.
"""

import argparse
import json
import statistics
import subprocess
import tempfile
import threading
import time
from pathlib import Path
from typing import Any

import numpy as np

import coppice
from coppice import Field
from local_cluster import LocalCluster, create_java_command, run_cluster
from query_benchmark import read_cpu_seconds

POINT_COUNT = 110_000
MAX_CELL_SIZE = 150
DIMENSION = 32
CITY_COUNT = 100
CITY_DEVIATION_DEGREES = 0.06
QUERY_COUNT = 128
K = 10


def create_payloads(locations: Any, ids: Any) -> list[dict[str, Any]]:
    return [
        {"location": {"lat": lat, "lon": lon}, "time": 2 * point_id}
        for (lat, lon), point_id in zip(locations.tolist(), ids.tolist(), strict=True)
    ]


def wait_until_split(tiles: coppice.Client) -> None:
    counts = [0]
    while counts[-1] < POINT_COUNT / MAX_CELL_SIZE or counts[-1] != counts[-3]:
        time.sleep(2)
        counts.append(tiles.search(np.zeros(DIMENSION), filter=Field("time") == 1).stats.cells_visited)


def measure_cases(cluster: LocalCluster, directory: Path, has_key: bool, duration_s: float) -> None:
    random = np.random.default_rng(1)
    cities = random.uniform((-50, -170), (60, 170), (CITY_COUNT, 2))
    ids = np.arange(POINT_COUNT)
    locations = cities[ids % CITY_COUNT] + random.normal(0, CITY_DEVIATION_DEGREES, (POINT_COUNT, 2))
    centers = 4 * random.normal(size=(200, DIMENSION))
    vectors = (random.choice(centers, POINT_COUNT) + random.normal(size=(POINT_COUNT, DIMENSION))).astype(np.float32)
    queries = vectors[:QUERY_COUNT]
    np.save(directory / "queries.npy", queries)
    fields = {"location": "geo", "time": "integer"}
    tiles = coppice.Client(cluster.get_url()).create_collection(
        "tiles", DIMENSION, fields=fields, partition_key="location" if has_key else None
    )
    tiles.upsert(ids, vectors, create_payloads(locations, ids))
    wait_until_split(tiles)

    nearby = [Field("location").within_radius(lat=lat, lon=lon, radius_m=2000) for lat, lon in locations[:QUERY_COUNT]]
    cases: dict[str, list[Any]] = {
        "no filter": [None] * QUERY_COUNT,
        "within 2 km": nearby,
        # An odd time lies between the values of each cell, so that its bounds cannot exclude it.
        "no match": [Field("time") == 2 * row + 1 for row in random.integers(POINT_COUNT, size=QUERY_COUNT).tolist()],
        "one place, with writes": [nearby[0]] * QUERY_COUNT,
    }
    has_ended = threading.Event()

    def write_to_one_place() -> None:
        while not has_ended.wait(0.02):
            rows = random.integers(200, size=20)
            places = locations[0] + random.normal(0, 0.005, (len(rows), 2))
            tiles.upsert(POINT_COUNT + rows, vectors[rows], create_payloads(places, rows))

    nodes = cluster.get_nodes()
    command = create_java_command(Path(__file__).with_name("FilterLoad.java"))
    command += [nodes[0]["address"], "tiles", str(directory / "queries.npy"), str(K)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as load:

        def run_load() -> tuple[int, float]:
            """Returns the number of searches, and the CPU time of each in microseconds."""
            assert load.stdout is not None
            start_s = sum(read_cpu_seconds(node["pid"]) for node in nodes)
            print(duration_s, directory / "filters.jsonl", file=load.stdin, flush=True)
            count = int(load.stdout.readline().split(" ", 1)[0])
            return count, round(1e6 * (sum(read_cpu_seconds(node["pid"]) for node in nodes) - start_s) / count)

        for name, filters in cases.items():
            (directory / "filters.jsonl").write_text(
                "".join(f"{json.dumps(dict(f)) if f is not None else ''}\n" for f in filters)
            )
            cell_counts = [
                tiles.search(q, K, filter=f).stats.cells_visited for q, f in zip(queries[:33], filters, strict=False)
            ]
            writer = threading.Thread(target=write_to_one_place)
            if name.endswith("with writes"):
                writer.start()
            try:
                counts, cpu_us = zip(*(run_load() for _ in range(5)), strict=True)
            finally:
                if writer.ident is not None:
                    has_ended.set()
                    writer.join()
            row = {"case": name, "median_cell_count": statistics.median(cell_counts), "search_count": sum(counts)}
            print(json.dumps(row | {"cpu_us_runs": cpu_us[2:]}), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=1)
    parser.add_argument("--first-core", type=int, default=0)
    parser.add_argument("--key", action="store_true", help="make the location the partition key")
    parser.add_argument("--duration", type=float, default=2, help="the seconds of each run; two of five warm up")
    arguments = parser.parse_args()
    options = ("--max-cell-size", MAX_CELL_SIZE, "--cores-per-node", 1, "--first-core", arguments.first_core)
    with tempfile.TemporaryDirectory() as name, run_cluster(Path(name) / "data", arguments.nodes, *options) as cluster:
        measure_cases(cluster, Path(name), arguments.key, arguments.duration)


if __name__ == "__main__":
    main()
