"""Sends load through the Python client until standard input ends, and records a history for `coppice chaos check`.

It is the counterpart of `coppice chaos record`, and writes the ids on which those recorders contend. PYTHONPATH
selects the release of the client.
"""

import argparse
import json
import math
import socket
import sys
import threading
import time
from collections import defaultdict
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any
from unittest import mock

import numpy as np
from numpy.typing import NDArray

import coppice

Event = dict[str, Any]
Vector = NDArray[np.float32]

HEADER = {"format": "coppice-history", "version": 1}
TRAILER = {"type": "end"}
# The contended ids and the clusters of the vectors are those of RequestMix.java.
POINT_IDS = range(2**63 - 100, 2**63 + 100)
CLUSTER_COUNT = 12
K = 10
THREAD_COUNT = 2
ROUND_INTERVAL_S = 0.05


def to_signed(ids: Sequence[int] | NDArray[np.uint64]) -> list[int]:
    return list(np.array(ids, np.uint64).view(np.int64).tolist())


def record_write(client: coppice.Client, point_id: int, vector: Vector | None) -> Event:
    """Upserts the point, or deletes it if `vector` is None."""
    event: Event = {"type": "write", "start_nanos": time.time_ns(), "client": 0, "ids": to_signed([point_id])}
    event |= {"vectors": [] if vector is None else vector.tolist(), "refused_ids": [], "unknown_ids": [], "error": ""}
    try:
        if vector is None:
            client.delete(point_id)
        else:
            client.upsert(point_id, vector)
    except coppice.CoppiceError as error:
        is_refused = isinstance(error, coppice.WriteError) and len(error.refused_ids) > 0
        event |= {"refused_ids" if is_refused else "unknown_ids": event["ids"], "error": str(error)}
    return event | {"end_nanos": time.time_ns()}


def record_read(client: coppice.Client, target: int | Vector) -> Event:
    """Gets the id `target`, or searches at the vector `target`."""
    start_nanos = time.time_ns()
    try:
        if isinstance(target, int):
            vector = client.get(target)
            event: Event = {"type": "get", "id": to_signed([target])[0]}
            event["vector"] = [] if vector is None else vector.tolist()
        else:
            result = client.search(target, k=K)
            event = {"type": "search", "vector": target.tolist(), "k": K, "ids": to_signed(result.ids)}
            event |= {"distances": result.distances.tolist()}
            event |= {"allow_partial": False, "partial": False, "exact_within_distance": 0}
    except coppice.CoppiceError as error:
        event = {"type": "failed_read", "error": str(error)}
    return event | {"start_nanos": start_nanos, "end_nanos": time.time_ns()}


def send_requests(client: coppice.Client, seed: int, stop: threading.Event) -> list[Event]:
    """Follows each write with the reads that show whether it has taken effect."""
    random = np.random.default_rng(seed)
    events = []
    while not stop.wait(ROUND_INTERVAL_S):
        point_id = POINT_IDS[random.integers(len(POINT_IDS))]
        vector = random.normal(2 * random.integers(CLUSTER_COUNT), 1, client.dimension).astype(np.float32)
        events += [record_write(client, point_id, vector), record_read(client, vector), record_read(client, point_id)]
        if random.integers(3) == 0:
            events += [record_write(client, point_id, None), record_read(client, vector)]
    return events


def write_events(path: Path, events: list[Event]) -> None:
    path.write_text("".join(json.dumps(event, separators=(",", ":")) + "\n" for event in events))


def read_events(path: Path) -> Iterator[Event]:
    return map(json.loads, path.read_text().splitlines())


def compute_squared_distance(first: Vector, second: Vector) -> float:
    return float(np.cumsum((first.astype(np.float64) - second) ** 2)[-1])


def restore_squared_distances(python_histories: list[Path], all_histories: list[Path]) -> None:
    """Completes the searches of `python_histories`, once all recorders have ended.

    The checker compares squared distances exactly, but the client returns their rounded roots. Each root is replaced by
    the squared distance of a written vector of its id that has this root. If there is none, the checker finds it wrong.
    """
    vectors_by_id: dict[int, list[Vector]] = defaultdict(list)
    for path in all_histories:
        for event in read_events(path):
            if event.get("type") == "write" and event["vectors"]:
                vectors = np.array(event["vectors"], np.float32).reshape(len(event["ids"]), -1)
                for point_id, vector in zip(event["ids"], vectors, strict=True):
                    vectors_by_id[point_id].append(vector)

    def find_squared_distance(query: Vector, point_id: int, distance: float) -> float:
        candidates = (compute_squared_distance(query, vector) for vector in vectors_by_id[point_id])
        return next((squared for squared in candidates if math.sqrt(squared) == distance), distance**2)

    for path in python_histories:
        events = list(read_events(path))
        for event in events:
            if event.get("type") == "search":
                query = np.array(event["vector"], np.float32)
                neighbors = zip(event["ids"], event.pop("distances"), strict=True)
                event["squared_distances"] = [find_squared_distance(query, *neighbor) for neighbor in neighbors]
        write_events(path, events)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("history", type=Path)
    parser.add_argument("--url", required=True)
    parser.add_argument("--token-file", type=Path, required=True)
    parser.add_argument("--ca-certificate", type=Path, required=True)
    parser.add_argument("--hosts-file", type=Path, required=True, help="resolves the names of the nodes")
    parser.add_argument("--seed", type=int, required=True)
    arguments = parser.parse_args()
    get_addresses = socket.getaddrinfo

    def resolve_host(host: str, *other_arguments: Any) -> Any:
        addresses = {name: address for address, name in map(str.split, arguments.hosts_file.read_text().splitlines())}
        return get_addresses(addresses.get(host, host), *other_arguments)

    stop = threading.Event()
    token = arguments.token_file.read_text()
    with (
        mock.patch("socket.getaddrinfo", resolve_host),
        coppice.Client(arguments.url, token=token, ca_certificate=arguments.ca_certificate) as client,
        ThreadPoolExecutor() as executor,
    ):
        seeds = range(arguments.seed * THREAD_COUNT, (arguments.seed + 1) * THREAD_COUNT)
        futures = [executor.submit(send_requests, client, seed, stop) for seed in seeds]
        try:
            sys.stdin.read()
        finally:
            stop.set()
        write_events(arguments.history, [HEADER, *(event for future in futures for event in future.result()), TRAILER])


if __name__ == "__main__":
    main()
