#!/usr/bin/env python3
"""Runs hotspots on a local cluster, and compares each phase with its targets.

Prints one line per phase, and exits with 1 if a target is missed. The generators' reports stay in
--data-dir. Linux only. docs/performance.md explains the tests.
"""

import argparse
import json
import re
import sys
import time
from collections.abc import Callable
from datetime import datetime
from functools import partial
from typing import Any
from urllib.request import urlopen

from node_faults import NodeProcess
from query_benchmark import (
    GENERATOR_START_SECONDS,
    HOT_WRITE_RATE,
    PEAK_LOAD,
    BenchRun,
    QueryBenchmark,
    create_parser,
    parse_arguments,
)

ONE_CELL_LOAD = 0.4
HOT_WRITES = f"--hot-write-rate={HOT_WRITE_RATE}"
ONE_CELL_HOTSPOT = ("--hot-query-share=0.8", HOT_WRITES)
MAX_QUERY_P99_MS = 25
MAX_FAULT_P99_MS = 100
MAX_WRITE_P99_MS = 100
MAX_SPLIT_SECONDS = 10
REACTION_SECONDS = 2
SECONDS_BEFORE_JUMP = 10
FAULT_SECOND = 10
FAULT_PHASE_SECONDS = 17
CYCLE_PHASE_COUNT = 2
LISTED_SECOND_COUNT = 8

Phase = dict[str, Any]


class HotspotTests(QueryBenchmark):
    def __init__(self, arguments: argparse.Namespace) -> None:
        super().__init__(arguments)
        self.miss_count = 0

    def prepare_cluster(self) -> None:
        """A given highest rate replaces the search, but not the warm-up, which compiles the nodes' code."""
        super().prepare_cluster()
        if self.arguments.max_rate:
            rate = f"--query-rate={round(PEAK_LOAD * self.max_rate)}"
            phase_count = self.arguments.warm_up / self.arguments.duration
            self.start_bench(
                "uniform", "--skip-load", "--warm-up=5", "--check-count=0", rate, phase_count=phase_count
            ).wait()

    def start_hotspot(self, scenario: str, load: float, *options: object, seconds: int = 0) -> BenchRun:
        rate = f"--query-rate={round(load * self.max_rate)}"
        all_options = ("--skip-load", "--warm-up=6", "--check-count=200", rate, *options)
        return self.start_bench(scenario, *all_options, phase_count=seconds / self.arguments.duration or 1)

    def report_phase(self, test: str, phase: Phase, latencies: dict[int, float], limit_ms: float, is_met: bool) -> None:
        """Reports a miss unless `is_met`, no request failed, and `latencies`, by second, are within `limit_ms`."""
        slow_seconds = [f"{second}:{latency:.0f}" for second, latency in latencies.items() if latency > limit_ms]
        is_met = is_met and not (slow_seconds or phase["error_count"] or phase["write_error_count"])
        self.miss_count += not is_met
        print(
            f"{'met ' if is_met else 'MISS'} {test}/{phase['name']} qps={phase['offered_qps']:.0f}",
            f"failed={phase['error_count']}+{phase['write_error_count']}",
            f"p50={phase['p50_ms']:.1f} p99={phase['p99_ms']:.0f}",
            f"worst={max(phase['p99_ms_by_second']):.0f} write_p99={phase['write_p99_ms']:.0f}",
            f"us={1e6 * phase['server_cpu_s'] / max(1, phase['achieved_qps'] * phase['duration_s']):.0f}",
            f"max_cpu={phase['node_cpu_max_cores']:.2f} copied_mb={phase['copied_bytes'] / 1e6:.0f}",
            f"splits={phase['split_count']} slow={len(slow_seconds)}/{len(latencies)}",
            ",".join(slow_seconds[:LISTED_SECOND_COUNT]),
            flush=True,
        )

    def report_seconds(self, test: str, phase: Phase, first_second: int, is_met: bool = True) -> None:
        latencies = dict(list(enumerate(phase["p99_ms_by_second"]))[first_second:])
        self.report_phase(test, phase, latencies, MAX_QUERY_P99_MS, is_met)

    def run_many_cells(self) -> None:
        """Needs --cluster-options="--max-cell-size=3000 --no-balancer", so that only stripes can spread the load."""
        for phase in self.start_hotspot("hotspot", PEAK_LOAD).read_phases():
            self.report_phase("many-cells", phase, {}, MAX_QUERY_P99_MS, phase["p99_ms"] <= MAX_QUERY_P99_MS)

    def run_peak(self) -> None:
        for phase in self.start_hotspot("hotspot", PEAK_LOAD, HOT_WRITES).read_phases():
            self.report_seconds("peak", phase, REACTION_SECONDS)

    def run_jump(self) -> None:
        seconds = self.arguments.jump_seconds
        phase = self.start_hotspot("hotspot-jump", ONE_CELL_LOAD, *ONE_CELL_HOTSPOT, seconds=seconds).read_phases()[-1]
        self.report_seconds("jump", phase, REACTION_SECONDS, phase["write_p99_ms"] <= MAX_WRITE_P99_MS)
        durations = self.read_split_seconds()
        is_met = max(durations, default=0) < MAX_SPLIT_SECONDS
        self.miss_count += not is_met
        print(f"{'met ' if is_met else 'MISS'} jump/splits seconds=" + ",".join(f"{value:.1f}" for value in durations))

    def read_split_seconds(self) -> list[float]:
        """Returns the time from the order to the end of each finished split of an oversized cell."""
        logs = self.cluster.data_directory.glob("node-*.log")
        order_times: dict[str, datetime] = {}
        durations = []
        for line in sorted(line for log in logs for line in log.read_text().splitlines()):
            if order := re.match(r"(\S+)Z .* SPLIT of cell (\d+): The cell holds", line):
                order_times[order[2]] = datetime.fromisoformat(order[1])
            elif (end := re.match(r"(\S+)Z .* Handoff from cell (\d+) .*: Finish", line)) and end[2] in order_times:
                durations.append((datetime.fromisoformat(end[1]) - order_times.pop(end[2])).total_seconds())
        return durations

    def run_ramp(self) -> None:
        run = self.start_hotspot("hotspot-ramp", ONE_CELL_LOAD, *ONE_CELL_HOTSPOT, seconds=self.arguments.ramp_seconds)
        *steps, last_phase = run.read_phases()[1:]
        self.report_seconds("ramp", merge_phases("rising", steps), 0)
        self.report_seconds("ramp", last_phase, 0)

    def run_alternating(self) -> None:
        """Has no hot writes, because their splits copy data too."""
        run = self.start_hotspot("hotspot-alternating", ONE_CELL_LOAD, ONE_CELL_HOTSPOT[0], seconds=40)
        phases = run.read_phases()[1:-1]
        self.report_phase("alternating", merge_phases("first", phases[:CYCLE_PHASE_COUNT]), {}, 0, is_met=True)
        later = merge_phases("later", phases[CYCLE_PHASE_COUNT:])
        self.report_phase("alternating", later, {}, 0, is_met=later["copied_bytes"] == 0)

    def run_fault(self, action: str, role: str) -> None:
        """Kills or pauses the node that has `role` for the hottest cell, until the hotspot ends."""
        start_seconds = time.time() + GENERATOR_START_SECONDS
        options = (*ONE_CELL_HOTSPOT, f"--start-at={round(1000 * start_seconds)}")
        run = self.start_hotspot("hotspot-jump", ONE_CELL_LOAD, *options, seconds=FAULT_PHASE_SECONDS)
        jump_seconds = start_seconds + SECONDS_BEFORE_JUMP
        time.sleep(jump_seconds + FAULT_SECOND - time.time())
        node = self.find_node(role)
        fault_second = int(time.time() - jump_seconds)
        node.apply_fault(action)
        time.sleep(jump_seconds + FAULT_PHASE_SECONDS + 1 - time.time())
        if action == "pause":
            node.apply_fault("resume")
        phase = run.read_phases()[-1]
        first_second = fault_second + (REACTION_SECONDS if role == "leader" else 0)
        latencies = dict(list(enumerate(phase["p99_ms_by_second"]))[first_second:])
        self.report_phase(f"{action}-{role}", phase, latencies, MAX_FAULT_P99_MS, is_met=True)
        self.start_nodes()

    def find_node(self, role: str) -> NodeProcess:
        """The first cache of a cell relays the log to the others."""
        with urlopen(f"{self.cluster.get_url()}/v1/cluster") as response:
            cell = max(json.load(response)["cells"], key=lambda cell: cell["scan_rate"] or 0)
        caches = cell["read_replicas"]
        addresses = {"leader": [cell["leader"]], "relay": caches[:1], "cache": caches[-1:]}[role]
        for node in self.cluster.get_nodes():
            if node["address"] in addresses:
                return NodeProcess(node["pid"])
        raise LookupError(f"the hottest cell has no node with role={role}: {cell}")


def merge_phases(name: str, phases: list[Phase]) -> Phase:
    """Adds up the counts of `phases`, and keeps the highest of their rates and latencies."""
    counts = ("error_count", "write_error_count", "copied_bytes", "split_count", "server_cpu_s", "duration_s")
    maxima = ("offered_qps", "achieved_qps", "p50_ms", "p99_ms", "write_p99_ms", "node_cpu_max_cores")
    return {
        "name": name,
        "p99_ms_by_second": [latency for phase in phases for latency in phase["p99_ms_by_second"]],
        **{field: sum(phase[field] for phase in phases) for field in counts},
        **{field: max(phase[field] for phase in phases) for field in maxima},
    }


TESTS: dict[str, Callable[[HotspotTests], None]] = {
    "many-cells": HotspotTests.run_many_cells,
    "jump": HotspotTests.run_jump,
    "ramp": HotspotTests.run_ramp,
    "peak": HotspotTests.run_peak,
    "alternating": HotspotTests.run_alternating,
    **{
        f"{action}-{role}": partial(HotspotTests.run_fault, action=action, role=role)
        for action in ("pause", "kill")
        for role in ("cache", "relay", "leader")
    },
}


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--tests", nargs="+", choices=TESTS, required=True)
    parser.add_argument("--jump-seconds", type=int, default=120)
    parser.add_argument("--ramp-seconds", type=int, default=60)
    arguments = parse_arguments(parser)
    tests = HotspotTests(arguments)
    try:
        tests.prepare_cluster()
        if not tests.max_rate:
            sys.exit(f"no rate met the latency limit, so tests={arguments.tests} have no base rate")
        for name in arguments.tests:
            TESTS[name](tests)
    finally:
        tests.run_cluster_command("stop")
    sys.exit(tests.miss_count > 0)


if __name__ == "__main__":
    main()
