#!/usr/bin/env python3
"""Measures a Linux machine beside a benchmark: its resource use, and the round trips of a TCP echo.

As a program, it serves the echo and appends one JSON line per second to a file.
"""

import argparse
import json
import shutil
import socket
import socketserver
import threading
import time
from itertools import pairwise
from pathlib import Path

ECHO_INTERVAL_SECONDS = 0.05

Sample = dict[str, float]


class EchoHandler(socketserver.BaseRequestHandler):
    def handle(self) -> None:
        while data := self.request.recv(64):
            self.request.sendall(data)


def read_counters(path: str) -> dict[str, list[str]]:
    """Parses a file of /proc whose lines start with a name."""
    return {name.rstrip(":"): values for name, *values in map(str.split, Path(path).read_text().splitlines())}


def take_sample(data_directory: Path) -> Sample:
    """The keys that end with _total are cumulative."""
    user, nice, system, idle, io_wait, irq, soft_irq, steal = map(int, read_counters("/proc/stat")["cpu"][:8])
    busy = user + nice + system + irq + soft_irq
    disk = shutil.disk_usage(data_directory)
    return {
        "time": round(time.time(), 2),
        "ticks_total": busy + idle + io_wait + steal,
        "busy_ticks_total": busy,
        "steal_ticks_total": steal,
        "major_faults_total": int(read_counters("/proc/vmstat")["pgmajfault"][0]),
        "available_memory_mib": int(read_counters("/proc/meminfo")["MemAvailable"][0]) >> 10,
        "used_disk_mib": disk.used >> 20,
        "free_disk_mib": disk.free >> 20,
    }


def read_samples(path: Path) -> list[Sample]:
    """Omits a last line that is still being written."""
    return [json.loads(line) for line in path.read_text().split("\n")[:-1]]


def compute_cpu_share(samples: list[Sample], key: str, start_time: float, end_time: float) -> float:
    """Returns the share of all cores' ticks that the counter `key` has between two epoch times."""
    pairs = [(old, new) for old, new in pairwise(samples) if start_time < new["time"] <= end_time]
    tick_count = sum(new["ticks_total"] - old["ticks_total"] for old, new in pairs)
    return sum(new[key] - old[key] for old, new in pairs) / tick_count if tick_count else 0


def measure_echo(address: tuple[str, int], round_trips: list[tuple[float, float]]) -> None:
    """Appends the epoch time and the milliseconds of each round trip, until the process ends."""
    with socket.create_connection(address) as connection:
        while True:
            start_time, start = time.time(), time.monotonic()
            connection.sendall(b"x")
            connection.recv(1)
            round_trips.append((round(start_time, 2), round(1000 * (time.monotonic() - start), 2)))
            time.sleep(ECHO_INTERVAL_SECONDS)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--host", default="127.0.0.1", help="the address of the echo server")
    parser.add_argument("--port", type=int, help="that of the echo server (default: no server)")
    parser.add_argument("--data-directory", type=Path, required=True, help="a directory on the measured disk")
    parser.add_argument("--output", type=Path, required=True)
    arguments = parser.parse_args()
    if arguments.port is not None:
        socketserver.ThreadingTCPServer.allow_reuse_address = True
        server = socketserver.ThreadingTCPServer((arguments.host, arguments.port), EchoHandler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
    with arguments.output.open("a", buffering=1) as output:
        while True:
            output.write(json.dumps(take_sample(arguments.data_directory), separators=(",", ":")) + "\n")
            time.sleep(1)


if __name__ == "__main__":
    main()
