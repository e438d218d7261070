#!/usr/bin/env python3
"""Pauses, kills and restarts one node during a run of `coppice bench`, and reports the effect of each fault.

Run `inject` on the node's machine with the `--start-at` of the generators, and `report` on their merged report.
Both take the same schedule. Linux only.
"""

import argparse
import json
import os
import select
import signal
import statistics
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

ACTIONS = ("pause", "resume", "kill", "start", "restart")
DEFAULT_SCHEDULE = "pause:10,resume:17,kill:30,start:42,restart:70"
DEFAULT_SCHEDULE_SECONDS = 100


class Fault(NamedTuple):
    action: str
    second: int


class NodeProcess:
    """A running node, which can be started again with the same command, environment, cores and log."""

    def __init__(self, pid: int) -> None:
        self.pid = pid
        directory = Path(f"/proc/{pid}")
        self.command = (directory / "cmdline").read_text().split("\0")[:-1]
        if "node" not in self.command:
            raise ValueError(f"pid={pid} is not a node: {' '.join(self.command)}")
        self.environment = dict(entry.split("=", 1) for entry in (directory / "environ").read_text().split("\0")[:-1])
        self.working_directory = (directory / "cwd").readlink()
        self.log_file = (directory / "fd" / "2").readlink()
        self.cores = ",".join(map(str, os.sched_getaffinity(pid)))

    def apply_fault(self, action: str) -> None:
        if action in ("pause", "resume"):
            os.kill(self.pid, signal.SIGSTOP if action == "pause" else signal.SIGCONT)
        if action in ("kill", "restart"):
            self.stop_process(signal.SIGKILL if action == "kill" else signal.SIGTERM)
        if action in ("start", "restart"):
            self.start_process()

    def stop_process(self, signal_number: int) -> None:
        with open(os.pidfd_open(self.pid), "rb") as exit_event:
            os.kill(self.pid, signal_number)
            select.select([exit_event], [], [])

    def start_process(self) -> None:
        with self.log_file.open("ab") as log:
            self.pid = subprocess.Popen(
                ["taskset", "--cpu-list", self.cores, *self.command],
                cwd=self.working_directory,
                env=self.environment,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            ).pid


def parse_schedule(text: str) -> list[Fault]:
    faults = [Fault(action, int(second)) for action, second in (entry.split(":") for entry in text.split(","))]
    seconds = [0, *(fault.second for fault in faults)]
    if any(fault.action not in ACTIONS for fault in faults) or seconds != sorted(set(seconds)):
        raise argparse.ArgumentTypeError(f"schedule={text} needs actions from {ACTIONS} at rising positive seconds")
    return faults


def inject_faults(node: NodeProcess, start_seconds: float, schedule: list[Fault]) -> None:
    for fault in schedule:
        time.sleep(max(0, start_seconds + fault.second - time.time()))
        node.apply_fault(fault.action)


def summarize_faults(phases: list[dict[str, Any]], schedule: list[Fault]) -> Iterator[dict[str, Any]]:
    """Yields a row for the time before the first fault, and one for the time from each fault to the next.

    A row starts one second early, because a fault also delays the requests that are in flight.
    """

    def get_values(name: str) -> list[float]:
        return [value for phase in phases for value in phase[name][: round(phase["duration_s"])]]

    starts = [0, *(fault.second - 1 for fault in schedule)]
    actions = ["none", *(fault.action for fault in schedule)]
    for action, start, end in zip(actions, starts, [*starts[1:], None], strict=True):
        p99_values = get_values("p99_ms_by_second")[start:end]
        yield {
            "fault": action,
            "failed_query_count": sum(get_values("error_count_by_second")[start:end]),
            "median_p99_ms": round(statistics.median(p99_values)),
            "max_p99_ms": round(max(p99_values)),
            "max_ms": round(max(get_values("max_ms_by_second")[start:end])),
            "write_max_ms": round(max(get_values("write_max_ms_by_second")[start:end])),
        }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--schedule",
        type=parse_schedule,
        default=DEFAULT_SCHEDULE,
        help=f"ACTION:SECOND,... (default: {DEFAULT_SCHEDULE}); restart is SIGTERM, then start",
    )
    commands = parser.add_subparsers(dest="command", required=True)
    inject = commands.add_parser("inject", help="apply the schedule, and print the node's last pid")
    inject.add_argument("pid", type=int, help="a node whose standard error goes to a file")
    inject.add_argument("--start-at", type=int, required=True, metavar="EPOCH_MS")
    commands.add_parser("report", help="print one JSON line per fault").add_argument("report_file", type=Path)
    arguments = parser.parse_args()
    if arguments.command == "inject":
        node = NodeProcess(arguments.pid)
        inject_faults(node, arguments.start_at / 1000, arguments.schedule)
        print(node.pid)
        return
    phases = json.loads(arguments.report_file.read_text())["phases"]
    for row in summarize_faults(phases, arguments.schedule):
        print(json.dumps(row))
    print(json.dumps({name: sum(phase[name] for phase in phases) for name in ("write_error_count", "wrong_count")}))


if __name__ == "__main__":
    main()
