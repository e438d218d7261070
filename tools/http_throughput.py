#!/usr/bin/env python3
"""Compares the search rates of the HTTP API and the Java client on a loaded cluster.

The load is closed-loop, with the same number of searches in flight on every path. Requests are
encoded beforehand and responses are only checked for errors. Nodes that are not saturated use more
CPU time per search, because their threads wake up more often. Requires the package `coppice`.
"""

import argparse
import json
import random
import re
import socket
import ssl
import statistics
import subprocess
import tempfile
import time
from collections import deque
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack, closing, contextmanager
from dataclasses import dataclass
from functools import partial
from http.client import HTTPConnection, HTTPSConnection
from itertools import cycle, islice
from multiprocessing import get_context
from pathlib import Path
from typing import Any, BinaryIO
from urllib.parse import urlsplit

import numpy as np
from numpy.typing import NDArray

import coppice
from coppice import _binary
from local_cluster import REPOSITORY, create_java_command

BATCH_SIZE = 256
MAX_QUERY_COUNT = 40 * BATCH_SIZE


JSON_MEDIA_TYPE = "application/json"

Load = Callable[[float], tuple[int, float]]
"""Sends searches for the given seconds, and returns how many succeeded and the seconds that this took."""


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


def read_response(stream: BinaryIO) -> tuple[int, bytes]:
    """Returns the status and the body. The parser of http.client costs more than a search does."""
    status = int(stream.readline().split()[1])
    body_length = 0
    while header := stream.readline().rstrip():
        if header.startswith(b"content-length:"):
            body_length = int(header.partition(b":")[2])
    return status, stream.read(body_length)


def send_requests(requests: Requests, node: Node, duration_s: float) -> tuple[int, float]:
    """Runs in one process, with BATCH_SIZE searches in flight. Returns what a `Load` does."""
    headers = {"Host": urlsplit(node.url).netloc, "Content-Type": requests.media_type} | node.create_headers()
    head = f"POST {requests.path} HTTP/1.1\r\n" + "".join(f"{name}: {value}\r\n" for name, value in headers.items())
    encoded = [f"{head}Content-Length: {len(body)}\r\n\r\n".encode() + body for body in requests.bodies]
    random.shuffle(encoded)
    messages = cycle(encoded)
    success_count = 0
    with ExitStack() as stack:
        connections: deque[tuple[socket.socket, BinaryIO]] = deque()
        for _ in range(BATCH_SIZE // requests.searches_per_body):
            http_connection = stack.enter_context(closing(node.connect()))
            http_connection.connect()
            connections.append((http_connection.sock, stack.enter_context(http_connection.sock.makefile("rb"))))
        start_time = time.monotonic()
        for connection, _stream in connections:
            connection.sendall(next(messages))
        while connections:
            connection, stream = connections.popleft()
            status, body = read_response(stream)
            if status == 200:
                success_count += requests.searches_per_body - body.count(b'"error"')
            if time.monotonic() < start_time + duration_s:
                connection.sendall(next(messages))
                connections.append((connection, stream))
        return success_count, time.monotonic() - start_time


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

            def run_mode(mode: str, duration_s: float) -> tuple[int, float]:
                assert process.stdin
                assert process.stdout
                start_time = time.monotonic()
                print(mode, duration_s, file=process.stdin, flush=True)
                return int(process.stdout.readline()), time.monotonic() - start_time

            yield {"Java client": partial(run_mode, "vector"), "Java client, by id": partial(run_mode, "id")}


def measure_load(load: Load, nodes: list[Node], duration_s: float) -> tuple[float, float]:
    """Returns the searches per second, and the nodes' CPU microseconds per search."""
    start_cpu_s = sum(node.read_cpu_seconds() for node in nodes)
    search_count, elapsed_s = load(duration_s)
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

        def run_requests(requests: Requests, duration_s: float) -> tuple[int, float]:
            targets = islice(cycle(nodes), arguments.processes)
            results = list(executor.map(partial(send_requests, requests, duration_s=duration_s), targets))
            return sum(count for count, _ in results), max(seconds for _, seconds in results)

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
