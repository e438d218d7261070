#!/usr/bin/env python3
"""Compares the search rates of the HTTP API and the Java client on a loaded cluster.

The load is closed-loop. Bodies are encoded beforehand and responses are only checked for errors.
The nodes' CPU time per search does not depend on whether the generator saturates them. Requires
the package `coppice`.
"""

import argparse
import json
import re
import ssl
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing, contextmanager
from dataclasses import dataclass
from functools import partial
from http.client import HTTPConnection, HTTPSConnection
from itertools import cycle, islice
from multiprocessing import get_context
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import numpy as np
from numpy.typing import NDArray

import coppice
from coppice import _binary
from local_cluster import REPOSITORY, create_java_command

BATCH_SIZE = 256
MAX_QUERY_COUNT = 40 * BATCH_SIZE
CONNECTIONS_PER_PROCESS = 16
"""For single searches. A batch process has one connection."""

JSON_MEDIA_TYPE = "application/json"

Load = Callable[[float], int]
"""Sends searches for the given seconds, and returns how many succeeded."""


@dataclass(frozen=True)
class Node:
    url: str
    credentials: Path | None

    def connect(self) -> HTTPConnection:
        address = urlsplit(self.url).netloc
        if self.credentials is None:
            return HTTPConnection(address)
        return HTTPSConnection(address, context=ssl.create_default_context(cafile=self.credentials / "ca.pem"))

    def read_token(self) -> str | None:
        return (self.credentials / "read-only.token").read_text().strip() if self.credentials else None

    def create_headers(self) -> dict[str, str]:
        return {"Authorization": f"Bearer {self.read_token()}"} if self.credentials else {}

    def read_cpu_seconds(self) -> float:
        with closing(self.connect()) as connection:
            connection.request("GET", "/metrics", headers=self.create_headers())
            metrics = connection.getresponse().read().decode()
        return float(re.findall(r"^coppice_cpu_seconds_total (.*)", metrics, re.MULTILINE)[0])


@dataclass(frozen=True)
class Requests:
    path: str
    media_type: str
    searches_per_body: int
    bodies: list[bytes]


def create_requests(queries: NDArray[np.float32], ids: NDArray[np.uint64], k: int) -> dict[str, Requests]:
    by_vector = [{"vector": vector, "k": k} for vector in queries.tolist()]
    by_id = [{"id": point_id, "k": k} for point_id in ids.tolist()]
    batches = [slice(end - BATCH_SIZE, end) for end in range(BATCH_SIZE, len(queries) + 1, BATCH_SIZE)]

    def create_singles(searches: list[dict[str, Any]]) -> Requests:
        return Requests("/v1/search", JSON_MEDIA_TYPE, 1, [json.dumps(search).encode() for search in searches])

    def create_batches(searches: list[dict[str, Any]]) -> Requests:
        bodies = [json.dumps({"searches": searches[rows]}).encode() for rows in batches]
        return Requests("/v1/search/batch", JSON_MEDIA_TYPE, BATCH_SIZE, bodies)

    binary_bodies = [_binary.encode_queries(queries[rows], k, False, 0) for rows in batches]
    return {
        "HTTP batch, binary": Requests("/v1/search/batch", _binary.MEDIA_TYPE, BATCH_SIZE, binary_bodies),
        "HTTP batch, JSON": create_batches(by_vector),
        "HTTP single": create_singles(by_vector),
        "HTTP batch, by id": create_batches(by_id),
        "HTTP single, by id": create_singles(by_id),
    }


def send_requests(requests: Requests, duration_s: float, node: Node) -> int:
    """Runs in one process, and returns the number of successful searches."""
    connection_count = CONNECTIONS_PER_PROCESS if requests.searches_per_body == 1 else 1
    connections = [node.connect() for _ in range(connection_count)]
    headers = node.create_headers() | {"Content-Type": requests.media_type}
    bodies = cycle(np.random.default_rng().permutation(len(requests.bodies)).tolist())
    success_count = 0
    deadline = time.monotonic() + duration_s
    for connection in connections:
        connection.request("POST", requests.path, requests.bodies[next(bodies)], headers)
    while connections:
        connection = connections.pop(0)
        response = connection.getresponse()
        error_count = response.read().count(b'"error"')
        if response.status == 200:
            success_count += requests.searches_per_body - error_count
        if time.monotonic() < deadline:
            connection.request("POST", requests.path, requests.bodies[next(bodies)], headers)
            connections.append(connection)
        else:
            connection.close()
    return success_count


@contextmanager
def start_java_loads(
    seed: str, queries: NDArray[np.float32], ids: NDArray[np.uint64], arguments: argparse.Namespace
) -> Iterator[dict[str, Load]]:
    with tempfile.TemporaryDirectory() as directory:
        np.save(f"{directory}/queries.npy", queries)
        np.save(f"{directory}/ids.npy", ids)
        command = create_java_command(REPOSITORY / "tools/ClientLoad.java")
        command += [seed, f"{directory}/queries.npy", f"{directory}/ids.npy"]
        command += [str(arguments.k), str(arguments.processes)]
        if arguments.credentials:
            command += [str(arguments.credentials / name) for name in ("ca.pem", "read-only.token")]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:

            def run_mode(mode: str, duration_s: float) -> int:
                assert process.stdin
                assert process.stdout
                print(mode, duration_s, file=process.stdin, flush=True)
                return int(process.stdout.readline())

            yield {"Java client": partial(run_mode, "vector"), "Java client, by id": partial(run_mode, "id")}


def measure_load(load: Load, nodes: list[Node], duration_s: float) -> tuple[float, float]:
    """Returns the searches per second, and the nodes' CPU microseconds per search."""
    start_cpu_s = sum(node.read_cpu_seconds() for node in nodes)
    start_time = time.monotonic()
    search_count = load(duration_s)
    elapsed_s = time.monotonic() - start_time
    cpu_s = sum(node.read_cpu_seconds() for node in nodes) - start_cpu_s
    return search_count / elapsed_s, 1e6 * cpu_s / search_count


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("url", help="the HTTP address of any node; all nodes get requests")
    parser.add_argument("queries", help=f"a .npy file with at least {BATCH_SIZE} queries")
    parser.add_argument("-k", type=int, default=20)
    parser.add_argument("--credentials", type=Path, help="the output of `coppice credentials`")
    parser.add_argument("--processes", type=int, default=4, help="the HTTP load generators, and Java clients")
    parser.add_argument("--duration", type=float, default=5, help="seconds per path and round")
    parser.add_argument("--warm-up-rounds", type=int, default=2)
    parser.add_argument("--rounds", type=int, default=3)
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    queries = np.load(arguments.queries)[:MAX_QUERY_COUNT]
    if len(queries) < BATCH_SIZE:
        raise SystemExit(f"queries has {len(queries)} rows; expected at least {BATCH_SIZE}")
    client = coppice.Client(
        arguments.url,
        token=Node(arguments.url, arguments.credentials).read_token(),
        ca_certificate=arguments.credentials and arguments.credentials / "ca.pem",
    )
    members = [member for member in client.get_cluster()["nodes"] if member["state"] == "UP"]
    nodes = [Node(member["http_url"], arguments.credentials) for member in members]
    # The points nearest to the queries, so that both kinds of search scan the same cells.
    ids = client.search(queries, k=1).ids[:, 0]

    with (
        ProcessPoolExecutor(arguments.processes, get_context("spawn")) as executor,
        start_java_loads(members[0]["address"], queries, ids, arguments) as loads,
    ):

        def run_requests(requests: Requests, duration_s: float) -> int:
            targets = islice(cycle(nodes), arguments.processes)
            return sum(executor.map(partial(send_requests, requests, duration_s), targets))

        for name, requests in create_requests(queries, ids, arguments.k).items():
            loads[name] = partial(run_requests, requests)
        rounds = [
            {name: measure_load(load, nodes, arguments.duration) for name, load in loads.items()}
            for _ in range(arguments.warm_up_rounds + arguments.rounds)
        ]

    print(f"{'path':20}{'searches/s (median, range)':>32}{'node CPU us':>14}")
    for name in loads:
        rates, costs = zip(*(results[name] for results in rounds[arguments.warm_up_rounds :]), strict=True)
        rate_text = f"{statistics.median(rates):,.0f} ({min(rates):,.0f}-{max(rates):,.0f})"
        print(f"{name:20}{rate_text:>32}{statistics.median(costs):>14.0f}")


if __name__ == "__main__":
    main()
