"""Measures what many small, idle collections cost a local cluster, and the time of each change.

With --points, it measures one large collection instead.
It prints one JSON object. Run it with PYTHONPATH=python/src. See docs/collections.md.
"""

import argparse
import json
import os
import re
import statistics
import subprocess
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import urllib3

from coppice import Client
from local_cluster import LocalCluster, delete_commit_positions, run_command

DIMENSION = 64
NODE_COUNT = 3


def measure_seconds(action: Callable[[], object]) -> float:
    start_time = time.perf_counter()
    action()
    return time.perf_counter() - start_time


def summarize_ms(durations_s: list[float]) -> dict[str, float]:
    return {"median": round(1e3 * statistics.median(durations_s), 2), "max": round(1e3 * max(durations_s), 2)}


def read_metric(cluster: LocalCluster, name: str) -> float:
    """Returns the mean over the nodes."""
    texts = [urllib3.request("GET", node["http_url"] + "/metrics").data.decode() for node in cluster.get_nodes()]
    return statistics.mean(float(re.findall(rf"^coppice_{name} (\S+)", text, re.MULTILINE)[0]) for text in texts)


def measure_idle_node(cluster: LocalCluster, client: Client, duration_s: float) -> dict[str, Any]:
    """Returns the mean costs of a node, and the latency of searches in the default collection."""
    time.sleep(duration_s)
    start_cpu_s = read_metric(cluster, "cpu_seconds_total")
    time.sleep(duration_s)
    cores = (read_metric(cluster, "cpu_seconds_total") - start_cpu_s) / duration_s
    for node in cluster.get_nodes():
        jcmd = Path(f"/proc/{node['pid']}/exe").resolve().with_name("jcmd")
        subprocess.run([jcmd, str(node["pid"]), "GC.run"], check=True, capture_output=True)
    heap_bytes = read_metric(cluster, "heap_used_bytes")
    file_bytes = sum(path.stat().st_size for path in cluster.data_directory.glob("*/store/[ws]*"))
    durations_s = [measure_seconds(partial(client.search, np.zeros(DIMENSION))) for _ in range(6000)][3000:]
    return {
        "cores": round(cores, 4),
        "heap_mib": round(heap_bytes / 2**20, 1),
        "disk_mib": round(file_bytes / NODE_COUNT / 2**20, 1),
        "search_ms": summarize_ms(durations_s) | {"p99": round(1e3 * float(np.quantile(durations_s, 0.99)), 2)},
    }


def measure_small_collections(cluster: LocalCluster, collection_count: int, idle_s: float) -> dict[str, Any]:
    client = Client(cluster.get_url())
    ids = np.arange(100)
    vectors = np.random.default_rng().normal(size=(len(ids), DIMENSION))
    names = [f"c{index}" for index in range(collection_count)]

    def measure_each(action: Callable[[str], object], selected_names: list[str]) -> dict[str, float]:
        return summarize_ms([measure_seconds(partial(action, name)) for name in selected_names])

    def check_points(name: str) -> None:
        assert sorted(client.get_collection(name).search(vectors[0], k=200).ids) == list(ids)

    client.upsert(ids, vectors)
    report: dict[str, Any] = {"before": measure_idle_node(cluster, client, idle_s)}
    report["create_ms"] = measure_each(lambda name: client.create_collection(name, DIMENSION), names)
    report["first_upsert_ms"] = measure_each(lambda name: client.get_collection(name).upsert(ids, vectors), names)
    report["first_search_ms"] = measure_each(check_points, names)
    report["declare_ms"] = measure_each(lambda name: client.get_collection(name).declare_field("a", "geo"), names[:50])
    report["switch_alias_ms"] = measure_each(partial(client.set_alias, "live"), names[:50])
    client.delete_alias("live")
    report["after"] = measure_idle_node(cluster, client, idle_s)
    cluster.stop_nodes()
    report["restart_s"] = round(measure_seconds(cluster.start_nodes), 1)
    report["search_after_restart_ms"] = measure_each(check_points, names)
    purge = partial(run_command, "purge", "--seeds", cluster.get_nodes()[0]["address"])
    report["purge_s"] = round(measure_seconds(purge), 1)
    report["delete_ms"] = measure_each(client.delete_collection, names)
    return report


def measure_large_collection(cluster: LocalCluster, point_count: int) -> dict[str, Any]:
    """Stores the same unit vectors in the default collection and in a cosine one, which gets an alias."""
    client = Client(cluster.get_url())
    generator = np.random.default_rng(1)
    centers = generator.normal(size=(1000, DIMENSION))
    vectors = centers[generator.integers(len(centers), size=point_count)]
    vectors += 0.1 * generator.normal(size=vectors.shape)
    vectors = (vectors / np.linalg.norm(vectors, axis=1, keepdims=True)).astype(np.float32)
    payloads = [{"drive": index // 1000, "camera": f"c{index % 8}"} for index in range(point_count)]
    large = client.create_collection("large", DIMENSION, metric="cosine")
    for collection in (client, large):
        collection.upsert(np.arange(point_count), vectors, payloads)
    while client.get_cluster()["pending_operation_count"]:
        time.sleep(1)
    client.set_alias("live", "large")
    clients = {"default": client, "cosine": large, "alias": client.get_collection("live")}
    durations_s = [
        [measure_seconds(partial(each.search, vector)) for each in clients.values()] for vector in vectors[:6000]
    ][3000:]
    report: dict[str, Any] = {
        f"search_{name}_ms": summarize_ms([row[index] for row in durations_s]) for index, name in enumerate(clients)
    }
    report["cell_count"] = client.get_cluster()["cell_count"] // 2
    report["declare_s"] = round(measure_seconds(partial(large.declare_field, "drive", "integer")), 2)
    targets = ["default", "large"] * 20
    report["switch_alias_ms"] = summarize_ms([measure_seconds(partial(client.set_alias, "live", t)) for t in targets])
    client.delete_alias("live")
    report["delete_ms"] = round(1e3 * measure_seconds(partial(client.delete_collection, "large")))
    return report


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("--collections", type=int, default=1000)
    parser.add_argument("--points", type=int, default=0)
    parser.add_argument("--idle-seconds", type=float, default=15)
    parser.add_argument("--base-port", type=int, default=7400)
    arguments = parser.parse_args()
    cluster = LocalCluster(arguments.data_directory)
    try:
        cores = ("--cores-per-node", 1, "--first-core", min(os.sched_getaffinity(0)))
        cluster.start_nodes("--nodes", NODE_COUNT, "--base-port", arguments.base_port, "--dimension", DIMENSION, *cores)
        if arguments.points:
            report = measure_large_collection(cluster, arguments.points)
        else:
            report = measure_small_collections(cluster, arguments.collections, arguments.idle_seconds)
        print(json.dumps(report))
    finally:
        cluster.stop_nodes()
        delete_commit_positions(arguments.data_directory)


if __name__ == "__main__":
    main()
