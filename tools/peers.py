#!/usr/bin/env python3
"""Measures FAISS and hnswlib on a workload directory, in process and on one pinned core.

Prints JSON with the queries/s of exact flat search, and of each approximate index at the smallest
search parameter that reaches each recall target. Indexes are built on all permitted cores. The
workload's writes are not applied. docs/benchmarks.md describes the installation and the output.
"""

import argparse
import json
import math
import os
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from functools import cache
from pathlib import Path
from typing import Any

import faiss
import hnswlib
import numpy as np
from numpy.typing import NDArray

RECALL_TARGETS = (0.99, 0.999)
BATCH_SIZES = (1, 500)
REPEAT_COUNT = 3
HNSW_DEGREE = 32
HNSW_EF_CONSTRUCTION = 200
HNSW_MAX_EF = 5120
IVF_TRAINING_POINTS_PER_LIST = 48
PARAMETER_RESOLUTION = 1.05
EXTRA_CANDIDATE_COUNT = 100
TIE_TOLERANCE = 1e-12

Vectors = NDArray[np.float32]
RowIndexes = NDArray[np.int64]
Search = Callable[[Vectors], RowIndexes]
"""Returns the base rows of the k neighbors of each query; -1 marks a missing neighbor."""
Result = dict[str, Any]


@dataclass(frozen=True)
class Peer:
    """A built index. create_search takes a parameter from parameter_range and a thread count."""

    name: str
    build_seconds: float | None
    parameter_name: str
    parameter_range: range
    create_search: Callable[[int, int], Search]


class Benchmark:
    """The base and queries of a workload, with their ground truth."""

    def __init__(self, directory: Path, phase_index: int, query_count: int, duration_seconds: float) -> None:
        manifest = json.loads((directory / "manifest.json").read_text())
        queries = np.load(directory / manifest["phases"][phase_index]["queries"], mmap_mode="r")
        self.base: Vectors = np.ascontiguousarray(np.load(directory / manifest["base"]["vectors"]), np.float32)
        self.queries: Vectors = np.array(queries[:query_count], np.float32, order="C")
        self.k: int = min(manifest["k"], len(self.base))
        self.duration_seconds = duration_seconds
        self.cores = os.sched_getaffinity(0)
        # Float32 search can misorder near ties, so extra candidates are ranked again in float64.
        candidates = faiss.knn(self.queries, self.base, self.k + EXTRA_CANDIDATE_COUNT)[1]
        self.squared_radii = np.sort(self.compute_squared_distances(candidates), axis=1)[:, self.k - 1]

    def compute_squared_distances(self, rows: RowIndexes) -> NDArray[np.float64]:
        differences = self.base[rows].astype(np.float64) - self.queries[:, np.newaxis]
        return np.where(rows >= 0, np.einsum("qnd,qnd->qn", differences, differences), np.inf)

    def measure_recall(self, search: Search) -> float:
        """Returns the share of results within the true k-th distance, so that ties are correct."""
        distances = self.compute_squared_distances(search(self.queries))
        return float(np.mean(distances <= self.squared_radii[:, np.newaxis] * (1 + TIE_TOLERANCE)))

    @contextmanager
    def pin_to_one_core(self) -> Iterator[None]:
        os.sched_setaffinity(0, {max(self.cores)})
        faiss.omp_set_num_threads(1)
        try:
            yield
        finally:
            os.sched_setaffinity(0, self.cores)
            faiss.omp_set_num_threads(len(self.cores))

    def measure_rate(self, search: Search, batch_size: int) -> float:
        """Returns queries per CPU-second of this thread, so other load on the core does not count."""
        query_count = 0
        start_seconds = time.thread_time()
        while (elapsed_seconds := time.thread_time() - start_seconds) < self.duration_seconds or query_count == 0:
            first_row = query_count % len(self.queries)
            query_count += len(search(self.queries[first_row : first_row + batch_size]))
        return query_count / elapsed_seconds

    def measure_throughput(self, search: Search) -> Result:
        """Returns the median rate of the best batch size, and the rate of every run."""
        with self.pin_to_one_core():
            rates = {
                size: sorted(round(self.measure_rate(search, size), 1) for _ in range(REPEAT_COUNT))
                for size in BATCH_SIZES
            }
        return {"qps": max(runs[REPEAT_COUNT // 2] for runs in rates.values()), "qps_by_batch_size": rates}

    def measure_flat(self) -> Result:
        def search(queries: Vectors) -> RowIndexes:
            return np.asarray(faiss.knn(queries, self.base, self.k)[1])

        return {"peer": "faiss-flat", "recall": self.measure_recall(search)} | self.measure_throughput(search)

    def measure_peer(self, peer: Peer) -> Iterator[Result]:
        @cache
        def get_recall(parameter: int) -> float:
            return self.measure_recall(peer.create_search(parameter, len(self.cores)))

        for target in RECALL_TARGETS:
            parameter = find_min_parameter(get_recall, target, peer.parameter_range)
            result: Result = {
                "peer": peer.name,
                "build_s": peer.build_seconds,
                "recall_target": target,
                "recall": get_recall(parameter),
                peer.parameter_name: parameter,
            }
            is_reached = get_recall(parameter) >= target
            yield result | (self.measure_throughput(peer.create_search(parameter, 1)) if is_reached else {"qps": None})


def find_min_parameter(get_recall: Callable[[int], float], target: float, parameters: range) -> int:
    """Returns the smallest parameter, within 5%, that reaches target, or else the largest one."""
    insufficient, sufficient = parameters[0] - 1, parameters[0]
    while get_recall(sufficient) < target:
        if sufficient == parameters[-1]:
            return sufficient
        insufficient, sufficient = sufficient, min(2 * sufficient, parameters[-1])
    while sufficient > max(insufficient + 1, insufficient * PARAMETER_RESOLUTION):
        middle = (insufficient + sufficient) // 2
        if get_recall(middle) >= target:
            sufficient = middle
        else:
            insufficient = middle
    return sufficient


def build_ivf(benchmark: Benchmark, list_count: int) -> Peer:
    start_seconds = time.perf_counter()
    index = faiss.index_factory(benchmark.base.shape[1], f"IVF{list_count},Flat")
    index.cp.max_points_per_centroid = IVF_TRAINING_POINTS_PER_LIST
    index.train(benchmark.base)
    index.add(benchmark.base)

    def create_search(probe_count: int, _thread_count: int) -> Search:
        index.nprobe = probe_count
        return lambda queries: np.asarray(index.search(queries, benchmark.k)[1])

    build_seconds = round(time.perf_counter() - start_seconds, 1)
    return Peer(f"faiss-ivf{list_count}", build_seconds, "nprobe", range(1, list_count + 1), create_search)


def build_hnswlib(benchmark: Benchmark, cache_file: Path | None) -> Peer:
    index = hnswlib.Index("l2", benchmark.base.shape[1])
    build_seconds = None
    if cache_file is not None and cache_file.exists():
        index.load_index(str(cache_file))
        rows = np.linspace(0, len(benchmark.base) - 1, 100, dtype=np.int64)
        if index.element_count != len(benchmark.base) or (index.get_items(rows) != benchmark.base[rows]).any():
            sys.exit(f"hnswlib_cache={cache_file} was built from another base")
    else:
        start_seconds = time.perf_counter()
        index.init_index(len(benchmark.base), M=HNSW_DEGREE, ef_construction=HNSW_EF_CONSTRUCTION)
        index.add_items(benchmark.base, num_threads=len(benchmark.cores))
        build_seconds = round(time.perf_counter() - start_seconds, 1)
        if cache_file is not None:
            index.save_index(str(cache_file))

    def create_search(ef: int, thread_count: int) -> Search:
        index.set_ef(ef)
        return lambda queries: np.asarray(index.knn_query(queries, benchmark.k, thread_count)[0], np.int64)

    return Peer("hnswlib", build_seconds, "ef", range(benchmark.k, max(benchmark.k, HNSW_MAX_EF) + 1), create_search)


def measure_peers(benchmark: Benchmark, names: list[str], hnswlib_cache: Path | None) -> Iterator[Result]:
    if "flat" in names:
        yield benchmark.measure_flat()
    if "ivf" in names:
        # The power of two nearest to sqrt(n), and four times that.
        list_count = 2 ** round(math.log2(len(benchmark.base)) / 2)
        for factor in (1, 4):
            yield from benchmark.measure_peer(build_ivf(benchmark, min(factor * list_count, len(benchmark.base))))
    if "hnswlib" in names:
        yield from benchmark.measure_peer(build_hnswlib(benchmark, hnswlib_cache))


def find_best_rate(results: list[Result], recall_target: float) -> float | None:
    return max(
        (result["qps"] for result in results if result["qps"] is not None and result["recall"] >= recall_target),
        default=None,
    )


def main() -> None:
    peer_names = ["flat", "ivf", "hnswlib"]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload_directory", type=Path)
    parser.add_argument("--peers", nargs="+", choices=peer_names, default=peer_names)
    parser.add_argument("--phase-index", type=int, default=0, help="the phase whose queries are used")
    parser.add_argument("--query-count", type=int, default=2000)
    parser.add_argument("--duration", type=float, default=1.5, help="the CPU-seconds of each timed run")
    parser.add_argument("--hnswlib-cache", type=Path, help="a file that keeps the hnswlib index between runs")
    arguments = parser.parse_args()
    if not (arguments.workload_directory / "manifest.json").is_file():
        parser.error(f"workload_directory={arguments.workload_directory} has no manifest.json")
    if arguments.query_count < 1:
        parser.error(f"query_count={arguments.query_count} is less than 1")
    compile_options = faiss.get_compile_options().strip()
    if "GENERIC" in compile_options:
        parser.error(f"FAISS with compile_options={compile_options!r} is not vectorized and would understate its speed")

    benchmark = Benchmark(
        arguments.workload_directory, arguments.phase_index, arguments.query_count, arguments.duration
    )
    results = []
    for result in measure_peers(benchmark, arguments.peers, arguments.hnswlib_cache):
        print(json.dumps(result), file=sys.stderr, flush=True)
        results.append(result)
    report = {
        "workload": str(arguments.workload_directory),
        "point_count": len(benchmark.base),
        "query_count": len(benchmark.queries),
        "k": benchmark.k,
        "faiss": f"{faiss.__version__} {compile_options}",
        "build_core_count": len(benchmark.cores),
        "best_qps_by_recall": {target: find_best_rate(results, target) for target in RECALL_TARGETS},
        "results": results,
    }
    print(json.dumps(report, indent=2))


if __name__ == "__main__":
    main()
