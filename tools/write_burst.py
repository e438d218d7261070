"""Writes a workload directory in which 5,000 inserts/s split the cell that takes 40% of the queries.

docs/write-performance.md has the commands and derives the cost of a write from the report.
"""

import argparse
import json
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

DIMENSION = 64
INTRINSIC_DIMENSION = 8
CLUSTER_COUNT = 16
POINT_COUNT = 800_000
QUERY_COUNT = 100_000
HOT_QUERY_SHARE = 0.4
HOT_CLUSTER = 0
WARM_UP_CLUSTER = 1

# Name, seconds, queries/s and writes/s. The first two phases let the JIT compile the write path.
PHASES = [
    ("cold", 15, 2_500, 1_000),
    ("warm", 15, 15_000, 3_000),
    ("before", 15, 15_000, 0),
    ("burst", 45, 15_000, 5_000),
    ("after", 10, 15_000, 0),
]


class Clusters:
    """Well separated, noisy sheets."""

    def __init__(self, random: np.random.Generator) -> None:
        self.random = random
        self.centers = random.normal(size=(CLUSTER_COUNT, DIMENSION))
        self.bases = 0.1 * random.normal(size=(CLUSTER_COUNT, INTRINSIC_DIMENSION, DIMENSION))

    def sample_vectors(self, cluster_indexes: NDArray[np.int64]) -> NDArray[np.float32]:
        vectors = 0.015 * self.random.normal(size=(len(cluster_indexes), DIMENSION))
        for index in range(CLUSTER_COUNT):
            rows = np.flatnonzero(cluster_indexes == index)
            coordinates = self.random.normal(size=(len(rows), INTRINSIC_DIMENSION))
            vectors[rows] += self.centers[index] + coordinates @ self.bases[index]
        return vectors.astype(np.float32)


def write_workload(output_directory: Path, seed: int) -> None:
    def save_array(name: str, array: NDArray[np.generic]) -> str:
        np.save(output_directory / f"{name}.npy", array)
        return f"{name}.npy"

    random = np.random.default_rng(seed)
    clusters = Clusters(random)
    base_vectors = clusters.sample_vectors(random.integers(CLUSTER_COUNT, size=POINT_COUNT))
    query_clusters = random.integers(CLUSTER_COUNT, size=QUERY_COUNT)
    query_clusters[random.random(QUERY_COUNT) < HOT_QUERY_SHARE] = HOT_CLUSTER
    queries = save_array("queries", clusters.sample_vectors(query_clusters))
    phases = []
    next_id = POINT_COUNT
    for name, seconds, query_rate, write_rate in PHASES:
        phase = {"name": name, "duration_s": seconds, "query_rate": query_rate, "queries": queries}
        write_count = seconds * write_rate
        if write_count > 0:
            ids = np.arange(next_id, next_id + write_count)
            next_id += write_count
            if name != "burst":
                ids[::8] = random.permutation(POINT_COUNT)[: len(ids[::8])]
            cluster_index = HOT_CLUSTER if name == "burst" else WARM_UP_CLUSTER
            vectors = clusters.sample_vectors(np.full(write_count, cluster_index))
            phase |= {
                "write_rate": write_rate,
                "write_ids": save_array(f"{name}_ids", ids),
                "write_vectors": save_array(f"{name}_vectors", vectors),
                "write_ops": save_array(f"{name}_ops", np.zeros(write_count, np.uint8)),
            }
        phases.append(phase)
    base = {"vectors": save_array("base", base_vectors), "ids": save_array("base_ids", np.arange(POINT_COUNT))}
    manifest = {"dimension": DIMENSION, "k": 20, "base": base, "phases": phases}
    (output_directory / "manifest.json").write_text(json.dumps(manifest, indent=2))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    arguments.output_directory.mkdir(parents=True)
    write_workload(arguments.output_directory, arguments.seed)


if __name__ == "__main__":
    main()
