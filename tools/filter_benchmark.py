#!/usr/bin/env python3
"""Measures filtered searches per core at six selectivities, in Coppice, FAISS and pgvector.

`prepare` adds payloads and filters to a workload's vectors, `build` loads them into the chosen
systems, and `measure` prints one JSON line per system and case. Linux only. docs/filters.md has the
commands and the method.
"""

import argparse
import itertools
import json
import os
import statistics
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import coppice
import filter_peers
from filter_data import FIELD_TYPES, LAYOUTS, PERCENTAGES, Case, Dataset, K, prepare_dataset
from filter_peers import REPEAT_COUNT, Result
from local_cluster import LocalCluster, create_java_command
from query_benchmark import read_cpu_seconds

SYSTEMS = ("coppice", "faiss", "pgvector")
COLLECTION = "tiles"
UPSERT_ROW_COUNT = 50_000
IDLE_SECONDS = 4
IDLE_UTILIZATION = 0.1
WARM_UP_SECONDS = 2


@contextmanager
def run_node(dataset: Dataset, *options: object) -> Iterator[LocalCluster]:
    """Runs one node, and does not stop it before its background work has ended."""
    cluster = LocalCluster(dataset.directory / "coppice")
    try:
        cluster.start_nodes("--nodes=1", *options)
        yield cluster
        wait_until_idle(cluster)
    finally:
        cluster.stop_nodes()


def wait_until_idle(cluster: LocalCluster) -> None:
    pid = cluster.get_nodes()[0]["pid"]
    while True:
        earlier_seconds = read_cpu_seconds(pid)
        time.sleep(IDLE_SECONDS)
        if read_cpu_seconds(pid) - earlier_seconds < IDLE_UTILIZATION * IDLE_SECONDS:
            return


def build_coppice(dataset: Dataset, base_port: int) -> None:
    fields = {f"{layout}_{name}": kind for layout in LAYOUTS for name, kind in FIELD_TYPES.items()}
    with run_node(dataset, f"--base-port={base_port}") as cluster, coppice.Client(cluster.get_url()) as client:
        collection = client.create_collection(COLLECTION, dataset.base.shape[1], fields=fields)
        payloads = dataset.generate_payloads()
        for start in range(0, len(dataset.base), UPSERT_ROW_COUNT):
            vectors = dataset.base[start : start + UPSERT_ROW_COUNT]
            collection.upsert(range(start, start + len(vectors)), vectors, itertools.islice(payloads, len(vectors)))


def measure_coppice(dataset: Dataset, cases: list[Case], duration_seconds: float) -> Iterator[Result]:
    """The node runs on the first permitted core, and its whole process counts. The client has the others."""
    first_core, *client_cores = sorted(os.sched_getaffinity(0))
    filter_file = dataset.directory / "filters.jsonl"
    with run_node(dataset, "--cores-per-node=1", f"--first-core={first_core}") as cluster:
        node = cluster.get_nodes()[0]
        command = ["taskset", "-c", ",".join(map(str, client_cores))]
        command += create_java_command(Path(__file__).with_name("FilterLoad.java"))
        command += [node["address"], COLLECTION, str(dataset.directory / "queries.npy"), str(K)]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as load:

            def run_case(case: Case, seconds: float) -> tuple[int, list[list[int]]]:
                assert load.stdout is not None
                filter_file.write_text("".join(json.dumps(entry.to_json()) + "\n" for entry in case.filters))
                earlier_seconds = read_cpu_seconds(node["pid"])
                print(seconds, filter_file, file=load.stdin, flush=True)
                count, ids = load.stdout.readline().split(" ", 1)
                return round(int(count) / (read_cpu_seconds(node["pid"]) - earlier_seconds)), json.loads(ids)

            for case in [*cases, *cases]:
                run_case(case, WARM_UP_SECONDS)
            wait_until_idle(cluster)
            rounds = [[run_case(case, duration_seconds) for case in cases] for _ in range(REPEAT_COUNT)]
    for case, runs in zip(cases, zip(*rounds, strict=True), strict=True):
        recall = min(dataset.measure_recall(case, ids) for _, ids in runs)
        yield {"recall": recall, "qps_runs": [rate for rate, _ in runs]}


def measure_system(system: str, dataset: Dataset, arguments: argparse.Namespace) -> None:
    cases = [c for c in dataset.cases if c.layout in arguments.layouts and c.percentage in arguments.percentages]
    if system == "coppice":
        results = measure_coppice(dataset, cases, arguments.duration)
    elif system == "faiss":
        results = filter_peers.measure_faiss(dataset, cases, arguments.duration)
    else:
        results = filter_peers.measure_pgvector(dataset, cases, arguments.duration, arguments.postgres_bin)
    for case, result in zip(cases, results, strict=True):
        percentage = 100 * statistics.mean(case.match_counts) / len(dataset.base)
        row = {"system": system, "layout": case.layout, "case": case.percentage, "matching_percent": percentage}
        print(json.dumps(row | {"qps": statistics.median(result["qps_runs"] or [0])} | result), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("step", choices=("prepare", "build", "measure"))
    parser.add_argument("data_directory", type=Path, help="holds the data set and the files of each system")
    parser.add_argument("--workload", type=Path, help="for prepare: a directory that `coppice workload` wrote")
    parser.add_argument("--query-count", type=int, default=256)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--systems", nargs="+", choices=SYSTEMS, default=SYSTEMS)
    parser.add_argument("--layouts", nargs="+", choices=LAYOUTS, default=LAYOUTS)
    parser.add_argument("--percentages", nargs="+", choices=PERCENTAGES, default=PERCENTAGES)
    parser.add_argument("--duration", type=float, default=1.5, help="the seconds of each timed run")
    parser.add_argument("--base-port", type=int, default=7400)
    parser.add_argument("--postgres-bin", type=Path, help="the directory of initdb and pg_ctl")
    arguments = parser.parse_args()
    if arguments.step == "prepare":
        if arguments.workload is None:
            parser.error("prepare needs --workload")
        prepare_dataset(arguments.workload, arguments.data_directory, arguments.query_count, arguments.seed)
        return
    if "pgvector" in arguments.systems and arguments.postgres_bin is None:
        parser.error("pgvector needs --postgres-bin")
    if arguments.step == "measure" and "coppice" in arguments.systems and len(os.sched_getaffinity(0)) < 2:
        parser.error("coppice needs two cores: one for the node and one for the client")
    dataset = Dataset(arguments.data_directory)
    for system in arguments.systems:
        if arguments.step == "measure":
            measure_system(system, dataset, arguments)
        elif system == "coppice":
            build_coppice(dataset, arguments.base_port)
        elif system == "faiss":
            filter_peers.build_faiss(dataset)
        else:
            filter_peers.build_pgvector(dataset, arguments.postgres_bin)


if __name__ == "__main__":
    main()
