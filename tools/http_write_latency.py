#!/usr/bin/env python3
"""Times sequential HTTP upserts on a new local cluster, with the write token in the header and without one.

Prints one JSON line per batch size and mode. COPPICE_JAR selects the build.
"""

import argparse
import json
import random
import statistics
import tempfile
import time
from collections.abc import Iterator
from contextlib import closing
from http.client import HTTPConnection
from itertools import count
from pathlib import Path
from urllib.parse import urlsplit

from local_cluster import run_cluster

DIMENSION = 64
PATH = "/v1/points/upsert"
TOKEN_HEADER = "Coppice-Write-Token"
# The number of timed requests per mode, by row count. As many precede them as a warm-up.
REQUEST_COUNTS = {1: 1000, 100: 200, 10_000: 8}


class Writer:
    def __init__(self, connection: HTTPConnection) -> None:
        self.connection = connection
        self.token = ""

    def time_upsert(self, body: bytes, sends_token: bool) -> float:
        """Returns the seconds until the acknowledgment, including redirects and renewals of the token."""
        start_time = time.perf_counter()
        query = ""
        while True:
            self.connection.request("POST", PATH + query, body, {TOKEN_HEADER: self.token} if sends_token else {})
            response = self.connection.getresponse()
            text = response.read()
            self.token = response.headers[TOKEN_HEADER]
            if response.status == 200:
                return time.perf_counter() - start_time
            if response.status not in (307, 409):
                raise RuntimeError(f"the upsert failed with status={response.status}: {text[:200]!r}")
            query = response.headers.get("Location", "")


def create_body(ids: Iterator[int], row_count: int, generator: random.Random) -> bytes:
    vectors = ([round(generator.random(), 6) for _ in range(DIMENSION)] for _ in range(row_count))
    return json.dumps({"points": [{"id": next(ids), "vector": vector} for vector in vectors]}).encode()


def print_latencies(writer: Writer) -> None:
    ids, generator = count(), random.Random(0)
    for row_count, request_count in REQUEST_COUNTS.items():
        latencies_s: dict[bool, list[float]] = {False: [], True: []}
        for _ in range(2 * request_count):
            for sends_token, samples in latencies_s.items():
                samples.append(writer.time_upsert(create_body(ids, row_count, generator), sends_token))
        for sends_token, samples in latencies_s.items():
            median_ms = round(1000 * statistics.median(samples[request_count:]), 2)
            print(json.dumps({"row_count": row_count, "sends_token": sends_token, "median_ms": median_ms}), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=3)
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as directory,
        run_cluster(Path(directory), arguments.nodes, "--dimension", DIMENSION) as cluster,
        closing(HTTPConnection(urlsplit(cluster.get_url()).netloc)) as connection,
    ):
        print_latencies(Writer(connection))


if __name__ == "__main__":
    main()
