#!/usr/bin/env python3
"""Measures the query path of a local cluster, and then the peers on the same data and cores.

Loads a workload with one phase, finds its highest rate, and runs the chosen steps relative to that
rate. Prints one JSON line per step. Linux only. docs/performance.md explains the steps.
"""

import argparse
import json
import os
import re
import shlex
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np

from local_cluster import LAUNCHER, REPOSITORY, LocalCluster

STEPS = ("tail", "overload", "wide", "pause", "kill", "peers")
TAIL_LOAD = 0.7
OVERLOAD = 2
WIDE_QUERY_INTERVAL = 1000
PAUSE_SECONDS = 4
FAULT_DELAY_SECONDS = 3
GENERATOR_START_SECONDS = 12
IDLE_SECONDS = 6
IDLE_UTILIZATION = 0.15
MAX_IDLE_WAIT_SECONDS = 150
REPORTED_FIELDS = (
    "offered_qps",
    "achieved_qps",
    "p50_ms",
    "p99_ms",
    "p999_ms",
    "max_p99_ms_by_second",
    "write_p99_ms",
    "error_count",
    "wrong_count",
    "cell_count",
    "cells_visited_mean",
    "vectors_scanned_mean",
)

Result = dict[str, Any]


class QueryBenchmark:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        self.directory: Path = arguments.data_dir
        self.cluster = LocalCluster(self.directory / "cluster")
        self.core_count: int = arguments.nodes * arguments.cores_per_node
        first_client_core = arguments.first_core + self.core_count
        self.node_cores = f"{arguments.first_core}-{first_client_core - 1}"
        self.client_cores = f"{first_client_core}-{first_client_core + arguments.client_cores - 1}"

    def start_nodes(self) -> float:
        """Starts the nodes that are down, and returns the seconds until they serve."""
        options = f"{os.environ.get('COPPICE_JAVA_OPTIONS', '')} -Xlog:gc:file={self.directory}/gc-%p.log"
        start_seconds = time.monotonic()
        subprocess.run(
            [
                *(LAUNCHER, "cluster", "start", f"--data-dir={self.cluster.data_directory}"),
                *(f"--nodes={self.arguments.nodes}", f"--cores-per-node={self.arguments.cores_per_node}"),
                *(f"--first-core={self.arguments.first_core}", f"--base-port={self.arguments.base_port}"),
                *shlex.split(self.arguments.cluster_options),
            ],
            env={**os.environ, "COPPICE_JAVA_OPTIONS": options},
            stdout=sys.stderr,
            check=True,
        )
        return time.monotonic() - start_seconds

    def stop_nodes(self) -> None:
        command = [str(LAUNCHER), "cluster", "stop", f"--data-dir={self.cluster.data_directory}"]
        subprocess.run(command, stdout=sys.stderr, check=False)

    def start_bench(self, *options: object, workload: Path | None = None) -> subprocess.Popen[bytes]:
        return subprocess.Popen(
            [
                *("taskset", "-c", self.client_cores, LAUNCHER, "bench", "--undo-writes", "--settle=10"),
                f"--workload={workload or self.arguments.workload_directory}",
                f"--seeds=127.0.0.1:{self.arguments.base_port}",
                f"--report={self.directory}/report.json",
                f"--threads={max(1, self.arguments.client_cores // 2)}",
                *map(str, options),
            ],
            stdout=sys.stderr,
        )

    def finish_bench(self, process: subprocess.Popen[bytes]) -> Result:
        if process.wait() != 0:
            raise subprocess.CalledProcessError(process.returncode, process.args)
        phase = json.loads((self.directory / "report.json").read_text())["phases"][0]
        result = {name: round(phase[name], 2) for name in REPORTED_FIELDS}
        answer_count = max(1, phase["achieved_qps"] * phase["duration_s"])
        for side in ("server", "client"):
            result[f"{side}_us_per_query"] = round(1e6 * phase[f"{side}_cpu_s"] / answer_count, 1)
        if phase.get("max_rate_qps") is not None:
            result["max_rate_qps"] = phase["max_rate_qps"]
            result["qps_per_core"] = round(phase["max_rate_qps"] / self.core_count)
        return result

    def find_max_rate(self) -> Result:
        options = ("--skip-load", "--find-max-rate", "--warm-up=35", "--check-count=500")
        return self.finish_bench(self.start_bench(*options))

    def load_base(self) -> Result:
        """Imports the base, and waits until the nodes have built the codes of its segments."""
        start_seconds = time.monotonic()
        process = self.start_bench("--load-only")
        if process.wait() != 0:
            raise subprocess.CalledProcessError(process.returncode, process.args)
        loaded_seconds = time.monotonic()
        pids = [node["pid"] for node in self.cluster.get_nodes()]
        while time.monotonic() - loaded_seconds < MAX_IDLE_WAIT_SECONDS:
            earlier_cpu_seconds = sum(map(read_cpu_seconds, pids))
            time.sleep(IDLE_SECONDS)
            if sum(map(read_cpu_seconds, pids)) - earlier_cpu_seconds < IDLE_UTILIZATION * IDLE_SECONDS * len(pids):
                break
        return {
            "seconds": round(loaded_seconds - start_seconds),
            "idle_after_seconds": round(time.monotonic() - loaded_seconds),
        }

    def run_at_rate(self, rate: float, workload: Path | None = None) -> Result:
        earlier_pause_counts = [len(pauses) for pauses in self.read_gc_pauses()]
        options = ("--skip-load", f"--query-rate={round(rate)}", "--warm-up=6", "--check-count=100")
        result = self.finish_bench(self.start_bench(*options, workload=workload))
        pauses = [
            pause
            for node_pauses, count in zip(self.read_gc_pauses(), earlier_pause_counts, strict=True)
            for pause in node_pauses[count:]
        ]
        return {**result, "gc_pause_count": len(pauses), "max_gc_pause_ms": max(pauses, default=0)}

    def read_gc_pauses(self) -> list[list[float]]:
        return [
            [float(millis) for millis in re.findall(r"Pause .* ([\d.]+)ms", log_file.read_text())]
            for log_file in sorted(self.directory.glob("gc-*.log"))
        ]

    def run_with_fault(self, rate: float, inject_fault: Callable[[int], None]) -> Result:
        """Passes the pid of the last node to `inject_fault` during the phase."""
        start_seconds = time.time() + GENERATOR_START_SECONDS
        process = self.start_bench(
            *("--skip-load", f"--query-rate={round(rate)}", "--warm-up=6", "--check-count=100"),
            f"--start-at={round(1000 * start_seconds)}",
        )
        time.sleep(GENERATOR_START_SECONDS + FAULT_DELAY_SECONDS)
        inject_fault(self.cluster.get_nodes()[-1]["pid"])
        return self.finish_bench(process)

    def create_wide_workload(self) -> Path:
        """Replaces a few queries by vectors far from all points, whose balls meet most cells."""
        source: Path = self.arguments.workload_directory.resolve()
        target = self.directory / "wide"
        target.mkdir()
        query_file = json.loads((source / "manifest.json").read_text())["phases"][0]["queries"]
        for path in source.iterdir():
            if path.name != query_file:
                (target / path.name).symlink_to(path)
        queries = np.load(source / query_file)
        replaced = queries[::WIDE_QUERY_INTERVAL]
        replaced[:] = np.random.default_rng(0).normal(queries.mean(axis=0), 10 * queries.std(), replaced.shape)
        np.save(target / query_file, queries)
        return target

    def measure_peers(self) -> Result:
        command = ["taskset", "-c", self.node_cores, sys.executable, REPOSITORY / "tools" / "peers.py"]
        command += [self.arguments.workload_directory, *shlex.split(self.arguments.peer_options)]
        results = json.loads(subprocess.check_output([str(part) for part in command]))["results"]
        return {f"{result['peer']}@{result.get('recall_target', 1)}": result.get("qps") for result in results}


def read_cpu_seconds(pid: int) -> float:
    fields_after_name = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    user_ticks, system_ticks = fields_after_name[11:13]
    return (int(user_ticks) + int(system_ticks)) / os.sysconf("SC_CLK_TCK")


def pause_process(pid: int) -> None:
    os.kill(pid, signal.SIGSTOP)
    try:
        time.sleep(PAUSE_SECONDS)
    finally:
        os.kill(pid, signal.SIGCONT)


def print_result(step: str, result: Result) -> None:
    print(json.dumps({"step": step, **result}), flush=True)


def run_cluster_steps(benchmark: QueryBenchmark, steps: list[str]) -> None:
    print_result("start", {"seconds": round(benchmark.start_nodes(), 1)})
    print_result("load", benchmark.load_base())
    result = benchmark.find_max_rate()
    print_result("max-rate", result)
    max_rate = result["max_rate_qps"]
    if max_rate == 0:
        return
    tail_rate = TAIL_LOAD * max_rate
    if "tail" in steps:
        print_result("tail", benchmark.run_at_rate(tail_rate))
    if "wide" in steps:
        print_result("wide", benchmark.run_at_rate(tail_rate, benchmark.create_wide_workload()))
    if "overload" in steps:
        print_result("overload", benchmark.run_at_rate(OVERLOAD * max_rate))
    if "pause" in steps:
        print_result("pause", benchmark.run_with_fault(tail_rate, pause_process))
    if "kill" in steps:
        print_result("kill", benchmark.run_with_fault(tail_rate, lambda pid: os.kill(pid, signal.SIGKILL)))
        print_result("restart", {"seconds": round(benchmark.start_nodes(), 1)})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload_directory", type=Path)
    parser.add_argument("--data-dir", type=Path, required=True, help="a new directory for the cluster and reports")
    parser.add_argument("--steps", nargs="*", choices=STEPS, default=STEPS)
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--cores-per-node", type=int, default=1)
    parser.add_argument("--first-core", type=int, default=0)
    parser.add_argument("--client-cores", type=int, default=4, help="the load generator's cores, after the nodes'")
    parser.add_argument("--base-port", type=int, default=7400)
    parser.add_argument("--cluster-options", default="", help="further options of `coppice cluster start`")
    parser.add_argument("--peer-options", default="", help="further options of peers.py")
    arguments = parser.parse_args()
    if not (arguments.workload_directory / "manifest.json").is_file():
        parser.error(f"workload_directory={arguments.workload_directory} has no manifest.json")
    if arguments.data_dir.exists():
        parser.error(f"--data-dir={arguments.data_dir} already exists")
    arguments.data_dir.mkdir(parents=True)

    benchmark = QueryBenchmark(arguments)
    try:
        run_cluster_steps(benchmark, arguments.steps)
    finally:
        benchmark.stop_nodes()
    if "peers" in arguments.steps:
        print_result("peers", benchmark.measure_peers())


if __name__ == "__main__":
    main()
