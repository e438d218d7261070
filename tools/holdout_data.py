#!/usr/bin/env python3
"""Writes a workload directory from a clustered data family that Coppice was not tuned on.

Both families imitate 64-dimensional embeddings of map imagery. Queries are fresh samples that are
distributed like the base. Half of the writes insert points into new clusters, a quarter move base
points, and a quarter delete base points. docs/benchmarks.md describes the directory.
"""

import argparse
import json
from pathlib import Path
from typing import Protocol

import numpy as np
from numpy.typing import NDArray

DIMENSION = 64
NEIGHBOR_COUNT = 20
QUERY_COUNT = 100_000
QUERY_RATE = 2000
WRITE_RATE = 580
CHUNK_ROW_COUNT = 100_000
NEW_CLUSTER_COUNT = 4
UPSERT, DELETE = 0, 1

Vectors = NDArray[np.float32]
Indexes = NDArray[np.int64]


class Family(Protocol):
    """A distribution of vectors. The last NEW_CLUSTER_COUNT clusters receive only inserts."""

    cluster_weights: NDArray[np.float64]

    def sample_vectors(self, cluster_indexes: Indexes, random: np.random.Generator) -> Vectors: ...


class Landcover:
    """Unit vectors without negative components, as a ReLU layer with normalization produces.

    A tile is a convex combination of the sparse prototypes of the land-cover classes that it
    shows. A cluster is a landscape with 5 classes, and so a simplex that is densest near its
    faces. Common classes occur in many landscapes, so the simplices meet at vertices and edges.
    """

    POINTS_PER_CLUSTER = 8000
    CLASSES_PER_CLUSTER = 5
    ACTIVE_COMPONENT_SHARE = 0.25
    CONCENTRATION = 0.9
    NOISE_DEVIATION = 0.004

    def __init__(self, point_count: int, random: np.random.Generator) -> None:
        cluster_count = max(1, point_count // self.POINTS_PER_CLUSTER) + NEW_CLUSTER_COUNT
        shape = (2 * cluster_count, DIMENSION)
        activations = random.gamma(2, size=shape) * (random.random(shape) < self.ACTIVE_COMPONENT_SHARE)
        prototypes = normalize_rows(activations)
        frequencies = 1 / np.sqrt(np.arange(1, len(prototypes) + 1))
        frequencies /= frequencies.sum()
        self.vertices = np.stack(
            [
                random.choice(prototypes, self.CLASSES_PER_CLUSTER, replace=False, p=frequencies)
                for _ in range(cluster_count)
            ]
        )
        self.cluster_weights = random.lognormal(sigma=0.8, size=cluster_count)

    def sample_vectors(self, cluster_indexes: Indexes, random: np.random.Generator) -> Vectors:
        shares = random.dirichlet(np.full(self.CLASSES_PER_CLUSTER, self.CONCENTRATION), len(cluster_indexes))
        vectors = np.einsum("nc,ncd->nd", shares, self.vertices[cluster_indexes])
        vectors += random.normal(scale=self.NOISE_DEVIATION, size=vectors.shape)
        return normalize_rows(np.maximum(vectors, 0))


class Revisits:
    """Integer vectors, as int8 quantization produces, of sites that were photographed repeatedly.

    A capture is the sum of an offset for each level of a hierarchy (region, district, site), the
    offset of one of 4 seasons, a displacement along one global illumination axis, and noise. A
    cluster is a district. All districts share the seasons, so each appears as 4 translated copies.
    """

    POINTS_PER_CLUSTER = 2500
    DISTRICTS_PER_REGION = 12
    SITES_PER_DISTRICT = 40
    SEASON_PROBABILITIES = (0.45, 0.3, 0.2, 0.05)
    REGION_DEVIATION = 30.0
    DISTRICT_DEVIATION = 16.0
    SEASON_DEVIATION = 9.0
    SITE_DEVIATION = 5.0
    ILLUMINATION_DEVIATION = 2.5
    NOISE_DEVIATION = 2.0

    def __init__(self, point_count: int, random: np.random.Generator) -> None:
        cluster_count = max(1, point_count // self.POINTS_PER_CLUSTER) + NEW_CLUSTER_COUNT
        # The variance decreases with the component's index, as after a principal component analysis.
        scales = (1 + np.arange(DIMENSION) / 8) ** -0.5

        def draw_offsets(deviation: float, *shape: int) -> NDArray[np.float64]:
            return random.normal(scale=deviation, size=(*shape, DIMENSION)) * scales

        regions = draw_offsets(self.REGION_DEVIATION, 1 + cluster_count // self.DISTRICTS_PER_REGION)
        districts = random.choice(regions, cluster_count) + draw_offsets(self.DISTRICT_DEVIATION, cluster_count)
        self.sites = districts[:, np.newaxis] + draw_offsets(
            self.SITE_DEVIATION, cluster_count, self.SITES_PER_DISTRICT
        )
        self.seasons = draw_offsets(self.SEASON_DEVIATION, len(self.SEASON_PROBABILITIES))
        self.illumination_axis = draw_offsets(self.ILLUMINATION_DEVIATION)
        self.cluster_weights = random.gamma(2, size=cluster_count)

    def sample_vectors(self, cluster_indexes: Indexes, random: np.random.Generator) -> Vectors:
        row_count = len(cluster_indexes)
        # The square makes the first sites of a district the most frequently captured.
        site_indexes = (self.SITES_PER_DISTRICT * random.random(row_count) ** 2).astype(np.int64)
        vectors = self.sites[cluster_indexes, site_indexes]
        vectors += random.choice(self.seasons, row_count, p=self.SEASON_PROBABILITIES)
        vectors += random.normal(size=(row_count, 1)) * self.illumination_axis
        vectors += random.normal(scale=self.NOISE_DEVIATION, size=vectors.shape)
        return np.asarray(np.clip(np.rint(vectors), -128, 127), np.float32)


FAMILIES: dict[str, type[Landcover | Revisits]] = {"landcover": Landcover, "revisits": Revisits}


def normalize_rows(vectors: NDArray[np.float64]) -> Vectors:
    return np.asarray(vectors / np.linalg.norm(vectors, axis=1, keepdims=True), np.float32)


def sample_base_clusters(family: Family, row_count: int, random: np.random.Generator) -> Vectors:
    weights = family.cluster_weights[:-NEW_CLUSTER_COUNT]
    cluster_indexes = random.choice(len(weights), row_count, p=weights / weights.sum())
    chunks = np.array_split(cluster_indexes, 1 + row_count // CHUNK_ROW_COUNT)
    return np.concatenate([family.sample_vectors(chunk, random) for chunk in chunks])


def create_writes(
    family: Family, point_count: int, write_count: int, random: np.random.Generator
) -> dict[str, NDArray[np.generic]]:
    """Returns the write arrays of a phase by their manifest keys. No id is written twice."""
    delete_count = move_count = min(write_count // 4, point_count // 2)
    insert_count = write_count - delete_count - move_count
    base_ids = random.choice(point_count, delete_count + move_count, replace=False)
    ids = np.concatenate([base_ids, point_count + np.arange(insert_count)])
    new_clusters = len(family.cluster_weights) - 1 - random.integers(NEW_CLUSTER_COUNT, size=insert_count)
    vectors = np.concatenate(
        [sample_base_clusters(family, len(base_ids), random), family.sample_vectors(new_clusters, random)]
    )
    operations = np.where(np.arange(write_count) < delete_count, DELETE, UPSERT).astype(np.uint8)
    order = random.permutation(write_count)
    return {"write_ids": ids[order], "write_vectors": vectors[order], "write_ops": operations[order]}


def write_workload(
    family: Family, point_count: int, duration_seconds: int, output_directory: Path, random: np.random.Generator
) -> None:
    output_directory.mkdir(parents=True)
    np.save(output_directory / "base.npy", sample_base_clusters(family, point_count, random))
    phase = {"name": "uniform", "duration_s": duration_seconds, "query_rate": QUERY_RATE, "write_rate": WRITE_RATE}
    arrays = create_writes(family, point_count, WRITE_RATE * duration_seconds, random)
    arrays["queries"] = sample_base_clusters(family, QUERY_COUNT, random)
    for key, array in arrays.items():
        np.save(output_directory / f"{key}.npy", array)
        phase[key] = f"{key}.npy"
    manifest = {"dimension": DIMENSION, "k": NEIGHBOR_COUNT, "base": {"vectors": "base.npy"}, "phases": [phase]}
    (output_directory / "manifest.json").write_text(json.dumps(manifest, indent=2) + "\n")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("family", choices=FAMILIES)
    parser.add_argument("output_directory", type=Path, help="a new directory")
    parser.add_argument("--count", type=int, default=1_000_000, help="the number of base points")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--duration", type=int, default=20, help="the seconds of the only phase")
    arguments = parser.parse_args()
    if arguments.count < 1 or arguments.duration < 1 or arguments.seed < 0:
        parser.error(
            f"count={arguments.count} and duration={arguments.duration} must be positive,"
            f" and seed={arguments.seed} must not be negative"
        )
    if arguments.output_directory.exists():
        parser.error(f"output_directory={arguments.output_directory} exists already")
    random = np.random.default_rng(arguments.seed)
    family = FAMILIES[arguments.family](arguments.count, random)
    write_workload(family, arguments.count, arguments.duration, arguments.output_directory, random)


if __name__ == "__main__":
    main()
