#!/usr/bin/env python3
"""Writes the small data directory, export and backup that all later releases must open.

Run it on the commit of a release, after `mvn verify` and with the package `coppice` installed, and
commit the output. The Stored*IT classes and SchemaTest read every directory in cli/src/test/releases.
With --nodes it writes only the data directories of a larger cluster, for cli/src/test/clusters.
"""

import argparse
import json
import os
import shutil
import signal
import tempfile
import time
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

import coppice
from local_cluster import REPOSITORY, LocalCluster, run_cluster, run_command

DIMENSION = 8
MAX_CELL_SIZE = 400
TILE_COUNT = 20
CHECKPOINT_DELAY_S = 6
"""An idle node has flushed its write buffers to segments, and checkpointed, within this time."""

generator = np.random.default_rng(1)


class Writer:
    """Writes to the cluster, and keeps the points that it must then hold."""

    def __init__(self, cluster: LocalCluster) -> None:
        self.cluster = cluster
        self.client = coppice.Client(cluster.get_url())
        self.points: dict[int, NDArray[np.float32]] = {}

    def run_file_command(self, *arguments: object) -> None:
        run_command(*arguments, "--seeds", self.cluster.get_nodes()[0]["address"])

    def import_points(self, count: int, center: float) -> None:
        vectors = generate_vectors(count, center)
        path = self.cluster.data_directory / "vectors.npy"
        np.save(path, vectors)
        self.run_file_command("import", path)
        self.points.update(enumerate(vectors))

    def upsert_points(self, ids: list[int], center: float) -> None:
        vectors = generate_vectors(len(ids), center)
        self.client.upsert(np.array(ids, dtype=np.uint64), vectors)
        self.points.update(zip(ids, vectors, strict=True))

    def change_points(self, count: int, center: float) -> None:
        """Deletes `count` points, and moves as many to `center`."""
        ids = [list(self.points)[index] for index in generator.permutation(len(self.points))[: 2 * count]]
        self.upsert_points(ids[:count], center)
        self.client.delete(np.array(ids[count:], dtype=np.uint64))
        for point_id in ids[count:]:
            del self.points[point_id]

    def wait_for_splits(self) -> None:
        while max(cell["point_count"] for cell in self.client.get_cluster()["cells"]) > MAX_CELL_SIZE:
            time.sleep(0.1)

    def create_catalog(self) -> None:
        """Stores a deleted collection, and one with an alias, fields and payloads, which Stored*IT checks."""
        self.client.create_collection("deleted", 2).upsert(1, [1, 1])
        self.client.delete_collection("deleted")
        tiles = self.client.create_collection("tiles_v1", 2, metric="cosine", fields={"year": "integer"})
        payloads = [{"year": 2000 + index, "street": f"Straße {index}"} for index in range(TILE_COUNT)]
        tiles.upsert(np.arange(TILE_COUNT), [[1, index] for index in range(TILE_COUNT)], payloads=payloads)
        tiles.declare_field("street", "keyword")
        self.client.set_alias("tiles", "tiles_v1")


def generate_vectors(count: int, center: float) -> NDArray[np.float32]:
    return generator.normal(center, 1, (count, DIMENSION)).astype(np.float32)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="such as cli/src/test/releases/0.1.0")
    parser.add_argument("--nodes", type=int, default=1)
    arguments = parser.parse_args()
    output_directory: Path = arguments.output_directory
    node_count: int = arguments.nodes
    output_directory.mkdir(parents=True)

    options = ("--dimension", DIMENSION, "--max-cell-size", MAX_CELL_SIZE, "--id-shards", 2)
    with tempfile.TemporaryDirectory() as directory, run_cluster(Path(directory), node_count, *options) as cluster:
        writer = Writer(cluster)
        writer.import_points(450, center=0)
        writer.create_catalog()
        writer.upsert_points([2**64 - 1 - index for index in range(350)], center=5)
        time.sleep(CHECKPOINT_DELAY_S)
        writer.wait_for_splits()
        writer.change_points(30, center=5)
        time.sleep(CHECKPOINT_DELAY_S)
        # No checkpoint covers these changes, so recovery replays them from the log.
        writer.change_points(10, center=0)
        if node_count == 1:
            shutil.copy(REPOSITORY / "cli/target/schema.json", output_directory)
            writer.run_file_command("export", output_directory / "export.npy")
            writer.run_file_command("backup", "create", (output_directory / "backup").resolve())
        nodes = cluster.get_nodes()
        for node in nodes:
            os.kill(node["pid"], signal.SIGKILL)
        cluster.stop_nodes()
        for index, node in enumerate(nodes):
            shutil.copytree(node["data_dir"], output_directory / ("node" if node_count == 1 else f"node-{index}"))

    with (output_directory / "expected.jsonl").open("w") as output:
        for point_id, vector in writer.points.items():
            components = [float(str(component)) for component in vector]
            print(json.dumps({"id": str(point_id), "vector": components}, separators=(",", ":")), file=output)


if __name__ == "__main__":
    main()
