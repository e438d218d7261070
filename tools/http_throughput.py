#!/usr/bin/env python3
"""Measures the query rate of the HTTP API of a loaded cluster without credentials.

The load is closed-loop. Bodies are encoded beforehand and responses are only checked for errors,
so that the figures describe the cluster. Requires the package `coppice`.
"""

import argparse
import json
import time
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from http.client import HTTPConnection
from itertools import cycle, islice, repeat
from urllib.parse import urlsplit

import numpy as np
from numpy.typing import NDArray

import coppice
from coppice import _binary

BATCH_SIZE = 256
MAX_QUERY_COUNT = 80 * BATCH_SIZE


@dataclass(frozen=True)
class Mode:
    name: str
    path: str
    media_type: str
    queries_per_body: int
    bodies: list[bytes]


def create_modes(queries: NDArray[np.float32], k: int) -> list[Mode]:
    searches = [{"vector": vector, "k": k} for vector in queries.tolist()]
    starts = range(0, len(queries) - BATCH_SIZE + 1, BATCH_SIZE)
    rows = [slice(start, start + BATCH_SIZE) for start in starts]
    singles = [json.dumps(search).encode() for search in searches]
    json_batches = [json.dumps({"searches": searches[batch]}).encode() for batch in rows]
    binary_batches = [_binary.encode_queries(queries[batch], k, False, 0) for batch in rows]
    return [
        Mode("single, JSON", "/v1/search", "application/json", 1, singles),
        Mode("batch, JSON", "/v1/search/batch", "application/json", BATCH_SIZE, json_batches),
        Mode("batch, binary", "/v1/search/batch", _binary.MEDIA_TYPE, BATCH_SIZE, binary_batches),
    ]


def measure_rate(url: str, mode: Mode, duration_s: float) -> float:
    """Returns the successful queries per second on one connection."""
    connection = HTTPConnection(urlsplit(url).netloc)
    generator = np.random.default_rng()
    query_count = 0
    start_time = time.monotonic()
    while time.monotonic() - start_time < duration_s:
        body = mode.bodies[generator.integers(len(mode.bodies))]
        connection.request("POST", mode.path, body, {"Content-Type": mode.media_type})
        response = connection.getresponse()
        error_count = response.read().count(b'"error"')
        if response.status == 200:
            query_count += mode.queries_per_body - error_count
    return query_count / (time.monotonic() - start_time)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("url", help="the HTTP address of any node; all nodes get requests")
    parser.add_argument("queries", help=f"a .npy file with at least {BATCH_SIZE} queries")
    parser.add_argument("-k", type=int, default=20)
    parser.add_argument("--connections", type=int, default=4, help="one process each")
    parser.add_argument("--duration", type=float, default=10, help="seconds per mode and round")
    parser.add_argument("--rounds", type=int, default=4, help="the first round warms up")
    arguments = parser.parse_args()

    nodes = coppice.Client(arguments.url).get_cluster()["nodes"]
    node_urls = [node["http_url"] for node in nodes if node["state"] == "UP"]
    urls = list(islice(cycle(node_urls), arguments.connections))
    queries = np.load(arguments.queries)[:MAX_QUERY_COUNT]
    if len(queries) < BATCH_SIZE:
        parser.error(f"queries has {len(queries)} rows; expected at least {BATCH_SIZE}")
    modes = create_modes(queries, arguments.k)
    with ProcessPoolExecutor(arguments.connections) as executor:
        for round_index in range(arguments.rounds):
            for mode in modes:
                rates = executor.map(measure_rate, urls, repeat(mode), repeat(arguments.duration))
                print(f"round {round_index}: {mode.name}: {sum(rates):,.0f} queries/s", flush=True)


if __name__ == "__main__":
    main()
