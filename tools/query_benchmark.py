#!/usr/bin/env python3
"""Measures a local cluster under steady load, hotspots, overload, interference and faults.

Loads the data, finds its highest rate, and runs the chosen steps relative to that rate. Prints one
JSON line per phase. Linux only. docs/performance.md explains the steps.
"""

import argparse
import json
import math
import os
import shlex
import subprocess
import sys
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from local_cluster import LAUNCHER, LocalCluster
from node_faults import (
    DEFAULT_SCHEDULE,
    DEFAULT_SCHEDULE_SECONDS,
    Fault,
    NodeProcess,
    inject_faults,
    parse_schedule,
    summarize_faults,
)

PEAK_LOAD = 0.7
INTERFERENCE_LOAD = 0.3
SATURATION_LOADS = (1, 1.15, 1.3, 1.6, 2, 3)
HOT_WRITE_RATE = 5000
FLOOD_WRITE_RATE = 40_000
IMPORT_ROW_COUNT = 200_000
FIRST_IMPORTED_ID = 1 << 50
GENERATOR_START_SECONDS = 20
IDLE_SECONDS = 3
IDLE_UTILIZATION = 0.15
MAX_IDLE_WAIT_SECONDS = 150
REPORTED_FIELDS = (
    *("offered_qps", "achieved_qps", "p50_ms", "p99_ms", "write_p99_ms", "write_max_ms"),
    *("error_count", "write_error_count", "wrong_count", "cell_count", "cells_visited_mean", "nodes_visited_p99"),
    *("vectors_scanned_mean", "node_cpu_mean_cores", "node_cpu_max_cores", "split_count", "max_rate_qps"),
    *("read_replica_change_count", "answered_p99_ms"),
)


@dataclass(frozen=True)
class BenchRun:
    process: subprocess.Popen[bytes]
    report_file: Path

    def wait(self) -> None:
        if self.process.wait() != 0:
            raise subprocess.CalledProcessError(self.process.returncode, self.process.args)

    def read_phases(self) -> list[dict[str, Any]]:
        self.wait()
        return list(json.loads(self.report_file.read_text())["phases"])


class QueryBenchmark:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        self.directory: Path = arguments.data_dir
        self.cluster = LocalCluster(self.directory / "cluster")
        cores = sorted(core for core in os.sched_getaffinity(0) if core >= arguments.first_core)
        self.client_cores = cores[arguments.nodes * arguments.cores_per_node :][: arguments.client_cores]
        self.max_rate: float = arguments.max_rate
        self.run_count = 0

    def start_nodes(self) -> None:
        """Starts the nodes that are down."""
        self.run_cluster_command(
            *("start", f"--nodes={self.arguments.nodes}", f"--cores-per-node={self.arguments.cores_per_node}"),
            *(f"--first-core={self.arguments.first_core}", f"--base-port={self.arguments.base_port}"),
            *shlex.split(self.arguments.cluster_options),
        )

    def run_cluster_command(self, *options: str) -> None:
        command = [self.arguments.launcher, "cluster", *options, f"--data-dir={self.cluster.data_directory}"]
        subprocess.run(command, stdout=sys.stderr, check=True)

    def pin_to_client_cores(self) -> list[str]:
        """Returns the prefix of a command that runs on the generator's cores."""
        return ["taskset", "-c", ",".join(map(str, self.client_cores))]

    def start_bench(self, scenario: str, *options: object, phase_count: float = 1) -> BenchRun:
        """Starts a generator. A workload directory stands for every scenario."""
        self.run_count += 1
        report_file = self.directory / f"report-{self.run_count}.json"
        data = shlex.split(self.arguments.data)
        has_directory = any(option.startswith("--workload") for option in data)
        duration = f"--duration={phase_count * self.arguments.duration}"
        command = [
            *(*self.pin_to_client_cores(), self.arguments.launcher, "bench", "--undo-writes", "--settle=10"),
            *(data if has_directory else [f"--generate={scenario}", duration, *data]),
            *(f"--seeds=127.0.0.1:{self.arguments.base_port}", f"--report={report_file}"),
            *(f"--threads={max(1, self.arguments.client_cores // 2)}", f"--clients={self.arguments.clients}"),
            *map(str, options),
        ]
        return BenchRun(subprocess.Popen(command, stdout=sys.stderr), report_file)

    def start_load(self, scenario: str, load: float, *options: object, check_count: int = 300) -> BenchRun:
        rate = f"--query-rate={round(load * self.max_rate)}"
        return self.start_bench(scenario, "--skip-load", rate, "--warm-up=8", f"--check-count={check_count}", *options)

    def report_run(self, step: str, run: BenchRun) -> list[dict[str, Any]]:
        phases = run.read_phases()
        for phase in phases:
            result = {name: round(phase[name], 2) for name in REPORTED_FIELDS if phase.get(name) is not None}
            answer_count = max(1, phase["achieved_qps"] * phase["duration_s"])
            for side in ("server", "client"):
                result[f"{side}_us_per_query"] = round(1e6 * phase[f"{side}_cpu_s"] / answer_count, 1)
            for name in ("p99_ms_by_second", "answered_p99_ms_by_second", "error_count_by_second"):
                result[name] = [round(value) for value in phase.get(name, [])]
            print(json.dumps({"step": step, "phase": phase["name"], **result}), flush=True)
        return phases

    def prepare_cluster(self) -> None:
        """Starts, loads and warms up the cluster, and finds its highest rate unless that is given."""
        self.start_nodes()
        self.load_base()
        self.compile_write_path()
        if not self.max_rate:
            self.max_rate = self.find_max_rate("uniform", self.arguments.first_rate, self.arguments.warm_up)

    def load_base(self) -> None:
        """Imports the base, and waits until the nodes have built the codes of its segments."""
        self.start_bench("uniform", "--load-only").wait()
        pids = [node["pid"] for node in self.cluster.get_nodes()]
        for _ in range(MAX_IDLE_WAIT_SECONDS // IDLE_SECONDS):
            earlier_cpu_seconds = sum(map(read_cpu_seconds, pids))
            time.sleep(IDLE_SECONDS)
            if sum(map(read_cpu_seconds, pids)) - earlier_cpu_seconds < IDLE_UTILIZATION * IDLE_SECONDS * len(pids):
                break

    def compile_write_path(self) -> None:
        """Sends real writes once. A warm-up only rewrites points, so the first deletes would start compilations."""
        rate = round((self.max_rate or self.arguments.first_rate) / 2)
        self.start_bench("uniform", "--skip-load", "--warm-up=5", "--check-count=0", f"--query-rate={rate}").wait()

    def find_max_rate(self, scenario: str, first_rate: float, warm_up_seconds: int) -> float:
        options = ("--skip-load", "--find-max-rate", f"--warm-up={warm_up_seconds}", "--check-count=500")
        run = self.start_bench(scenario, *options, f"--query-rate={round(first_rate)}")
        return float(self.report_run("max-rate", run)[0]["max_rate_qps"])

    def run_steady(self) -> None:
        self.report_run("steady", self.start_load("uniform", PEAK_LOAD))

    def run_hotspots(self, scenario: str) -> None:
        self.report_run(scenario, self.start_load(scenario, PEAK_LOAD, f"--hot-write-rate={HOT_WRITE_RATE}"))

    def run_hotspot_control(self) -> None:
        """Runs the same hotspots without their writes, which shows what the writes cost."""
        self.report_run("hotspot-control", self.start_load("hotspot", PEAK_LOAD))

    def run_overloads(self, scenario: str, max_rate: float) -> None:
        """One warm generator runs all overloads, each between two steps of a load that the cluster can take."""
        loads = [PEAK_LOAD, *(load for factor in self.arguments.overload_factors for load in (factor, PEAK_LOAD))]
        self.run_rate_steps("overload", scenario, [load * max_rate for load in loads])

    def run_rate_steps(self, step: str, scenario: str, rates: list[float]) -> list[dict[str, Any]]:
        rate_steps = "--rate-steps=" + ",".join(str(round(rate)) for rate in rates)
        options = ("--skip-load", "--warm-up=8", "--check-count=300", "--timeout=2", rate_steps)
        return self.report_run(step, self.start_bench(scenario, *options, phase_count=len(rates)))

    def run_saturation(self) -> None:
        """Compares the highest rate with the most answers per second at any load."""
        phases = self.run_rate_steps("saturation", "uniform", [load * self.max_rate for load in SATURATION_LOADS])
        saturated_rate = max(phase["achieved_qps"] for phase in phases)
        result = {"saturated_qps": round(saturated_rate), "max_rate_share": round(self.max_rate / saturated_rate, 2)}
        print(json.dumps({"step": "saturation", **result}), flush=True)

    def run_far_overloads(self) -> None:
        self.run_overloads("far-queries", self.find_max_rate("far-queries", self.max_rate / 8, warm_up_seconds=8))

    def run_interference(self) -> None:
        """Runs cheap queries beside more far queries or large results than the cluster can take."""
        for name, scenario, *options in (("far", "far-queries"), ("large-k", "uniform", "--k=10000")):
            start = f"--start-at={round(1000 * (time.time() + GENERATOR_START_SECONDS))}"
            expensive = self.start_load(scenario, 0.1, start, "--write-rate=0", *options, check_count=0)
            self.report_run(f"beside-{name}", self.start_load("uniform", INTERFERENCE_LOAD, start))
            self.report_run(name, expensive)

    def run_write_flood(self) -> None:
        """Half of the queries come from a second generator, since the flooding one pauses to collect garbage."""
        start = f"--start-at={round(1000 * (time.time() + 2 * GENERATOR_START_SECONDS))}"
        flood = self.start_load("uniform", INTERFERENCE_LOAD / 2, start, f"--write-rate={FLOOD_WRITE_RATE}")
        queries = self.start_load("uniform", INTERFERENCE_LOAD / 2, start, "--write-rate=0", check_count=0)
        self.report_run("beside-write-flood", queries)
        self.report_run("write-flood", flood)

    def run_import(self) -> None:
        """Runs cheap queries during and after an import of generated points, which stay in the cluster."""
        directory = self.directory / "import"
        generate = ("workload", "drives", directory, f"--count={IMPORT_ROW_COUNT}", "--duration=1")
        subprocess.run([self.arguments.launcher, *generate], stdout=sys.stderr, check=True)
        id_file = directory / "ids.txt"
        id_file.write_text("".join(f"{FIRST_IMPORTED_ID + row}\n" for row in range(IMPORT_ROW_COUNT)))
        start = f"--start-at={round(1000 * (time.time() + GENERATOR_START_SECONDS))}"
        options = ("--skip-load", f"--query-rate={round(INTERFERENCE_LOAD * self.max_rate)}", "--warm-up=8", start)
        run = self.start_bench("uniform", *options, "--write-rate=0", "--check-count=0", phase_count=6)
        time.sleep(GENERATOR_START_SECONDS)
        load = ("import", directory / "base.npy", f"--ids={id_file}", f"--seeds=127.0.0.1:{self.arguments.base_port}")
        start_seconds = time.time()
        subprocess.run([*self.pin_to_client_cores(), self.arguments.launcher, *load], stdout=sys.stderr, check=True)
        print(json.dumps({"step": "import", "import_s": round(time.time() - start_seconds, 1)}), flush=True)
        self.report_run("beside-import", run)

    def run_faults(self, scenario: str, phase_index: int) -> None:
        """Applies the default schedule of node_faults.py to the last node, during one phase of `scenario`."""
        phase_count = math.ceil(DEFAULT_SCHEDULE_SECONDS / self.arguments.duration)
        offset_seconds = phase_index * phase_count * self.arguments.duration
        schedule = [Fault(action, offset_seconds + second) for action, second in parse_schedule(DEFAULT_SCHEDULE)]
        start_seconds = time.time() + GENERATOR_START_SECONDS
        options = ("--skip-load", "--warm-up=8", "--check-count=300", f"--start-at={round(1000 * start_seconds)}")
        rates = (f"--query-rate={round(PEAK_LOAD * self.max_rate)}", f"--hot-write-rate={HOT_WRITE_RATE}")
        run = self.start_bench(scenario, *options, *rates, phase_count=phase_count)
        node = NodeProcess(self.cluster.get_nodes()[-1]["pid"])
        try:
            inject_faults(node, start_seconds, schedule)
            phases = self.report_run(f"faults-{scenario}", run)
        finally:
            node.apply_fault("kill")  # `coppice cluster` does not know the restarted process.
        self.start_nodes()
        for row in summarize_faults(phases[: phase_index + 1], schedule):
            print(json.dumps({"step": f"faults-{scenario}", **row}), flush=True)


STEPS: dict[str, Callable[[QueryBenchmark], None]] = {
    "steady": QueryBenchmark.run_steady,
    "saturation": QueryBenchmark.run_saturation,
    "hotspot": lambda benchmark: benchmark.run_hotspots("hotspot"),
    "hotspot-control": QueryBenchmark.run_hotspot_control,
    "alternating": lambda benchmark: benchmark.run_hotspots("hotspot-alternating"),
    "arriving": lambda benchmark: benchmark.run_hotspots("hotspot-arriving"),
    "overload": lambda benchmark: benchmark.run_overloads("uniform", benchmark.max_rate),
    "far-overload": QueryBenchmark.run_far_overloads,
    "interference": QueryBenchmark.run_interference,
    "write-flood": QueryBenchmark.run_write_flood,
    "faults": lambda benchmark: benchmark.run_faults("uniform", phase_index=0),
    "faults-hotspot": lambda benchmark: benchmark.run_faults("hotspot", phase_index=1),
    "import": QueryBenchmark.run_import,
}


def read_cpu_seconds(pid: int) -> float:
    fields_after_name = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    user_ticks, system_ticks = fields_after_name[11:13]
    return (int(user_ticks) + int(system_ticks)) / os.sysconf("SC_CLK_TCK")


def create_parser(description: str | None) -> argparse.ArgumentParser:
    """Returns a parser of the options that `QueryBenchmark` reads."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--data", required=True, help="the data options of `coppice bench`, or --workload=DIRECTORY")
    parser.add_argument("--data-dir", type=Path, required=True, help="a new directory for the cluster and reports")
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--cores-per-node", type=int, default=1)
    parser.add_argument("--first-core", type=int, default=0, help="the index of the first node's first core")
    parser.add_argument("--client-cores", type=int, default=4, help="the load generator's cores, after the nodes'")
    parser.add_argument("--clients", type=int, default=4)
    parser.add_argument("--duration", type=int, default=20, help="the seconds of a phase")
    parser.add_argument("--first-rate", type=int, default=2000, help="where the search for the highest rate starts")
    parser.add_argument("--warm-up", type=int, default=60, help="the seconds of load before that search")
    parser.add_argument("--max-rate", type=int, default=0, help="a known highest rate, which replaces the search")
    parser.add_argument("--base-port", type=int, default=7400)
    parser.add_argument("--cluster-options", default="", help="further options of `coppice cluster start`")
    parser.add_argument("--launcher", default=str(LAUNCHER), help="the build to measure")
    return parser


def parse_arguments(parser: argparse.ArgumentParser) -> argparse.Namespace:
    arguments = parser.parse_args()
    if arguments.data_dir.exists():
        parser.error(f"--data-dir={arguments.data_dir} already exists")
    arguments.data_dir.mkdir(parents=True)
    return arguments


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--steps", nargs="*", choices=STEPS, default=list(STEPS))
    parser.add_argument("--overload-factors", type=float, nargs="+", default=[2, 5, 10])
    arguments = parse_arguments(parser)
    benchmark = QueryBenchmark(arguments)
    try:
        benchmark.prepare_cluster()
        if arguments.steps and not benchmark.max_rate:
            sys.exit(f"no rate met the latency limit, so steps={arguments.steps} have no base rate")
        for step in arguments.steps:
            STEPS[step](benchmark)
    finally:
        benchmark.run_cluster_command("stop")


if __name__ == "__main__":
    main()
