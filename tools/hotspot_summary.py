#!/usr/bin/env python3
"""Compares the hotspot steps in the output of query_benchmark.py with their targets.

Reads its JSON lines from the standard input, and prints a Markdown table. Exits with 1 if a target is missed.
"""

import json
import sys
from typing import Any

from query_benchmark import HOT_WRITE_RATE

REBALANCING_SECONDS = 3
MAX_QUERY_P99_MS = 25
MAX_WRITE_P99_MS = 50
MAX_WRITE_CPU_MS = 0.25
SATURATED_CORES = 0.95
EVEN_PHASES = ("uniform", "cool-down")
HEADER = (
    *("Step", "Phase", "Failed", "Slow seconds", "Worst second (ms)", "Write p99 (ms)", "CPU per write (ms)"),
    *("CPU", "Rows per query", "Splits", "Targets"),
)


def compute_cores(phase: dict[str, Any]) -> float:
    return float(phase["server_us_per_query"] * phase["achieved_qps"] / 1e6)


def create_row(phase: dict[str, Any], control: dict[str, Any] | None) -> tuple[object, ...]:
    """`control` is the same phase without the hot writes. Saturated nodes understate the CPU per write."""
    error_count = phase["error_count"] + phase["write_error_count"]
    latencies = phase["p99_ms_by_second"][REBALANCING_SECONDS:]
    slow_count = sum(latency > MAX_QUERY_P99_MS for latency in latencies)
    write_cpu_ms = None
    if control is not None and control["node_cpu_mean_cores"] <= SATURATED_CORES:
        write_cpu_ms = 1e3 * (compute_cores(phase) - compute_cores(control)) / HOT_WRITE_RATE
    bound_prefix = "at least " if phase["node_cpu_mean_cores"] > SATURATED_CORES else ""
    is_met = (
        error_count == slow_count == 0
        and phase["write_p99_ms"] <= MAX_WRITE_P99_MS
        and (write_cpu_ms is None or write_cpu_ms <= MAX_WRITE_CPU_MS)
    )
    return (
        *(phase["step"], phase["phase"], error_count, f"{slow_count} of {len(latencies)}", max(latencies, default=0)),
        *(round(phase["write_p99_ms"]), "" if write_cpu_ms is None else f"{bound_prefix}{write_cpu_ms:.2f}"),
        *(f"{phase['node_cpu_mean_cores']:.0%}", round(phase["vectors_scanned_mean"]), phase["split_count"]),
        "met" if is_met else "missed",
    )


def main() -> None:
    lines = map(json.loads, sys.stdin)
    phases = [line for line in lines if line["step"].startswith("hotspot") and line["phase"] not in EVEN_PHASES]
    controls = {phase["phase"]: phase for phase in phases if phase["step"] == "hotspot-control"}
    rows = [create_row(phase, controls.get(phase["phase"]) if phase["step"] == "hotspot" else None) for phase in phases]
    for row in (HEADER, ("---",) * len(HEADER), *rows):
        print("|", " | ".join(map(str, row)), "|")
    sys.exit(any(row[-1] == "missed" and row[0] != "hotspot-control" for row in rows))


if __name__ == "__main__":
    main()
