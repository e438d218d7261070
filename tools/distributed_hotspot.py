#!/usr/bin/env python3
"""Runs the hotspot test on many machines: a ramp, a jump, and then the death of 1% of the nodes.

The script opens no remote shell. Run each step on the machines that its help names, with the same
common options. It needs Linux and only the standard library. docs/benchmarks.md lists the steps.
"""

import argparse
import json
import math
import os
import random
import signal
import socket
import socketserver
import subprocess
import sys
import threading
import time
from contextlib import suppress
from pathlib import Path
from typing import Any

from local_cluster import LAUNCHER

SEED_COUNT = 3
KILLED_SHARE = 0.01
PHASE_COUNT = 4  # Uniform load, the ramp, the jump and the faults.
MAX_P99_RATIO = 2.5
MAX_WRITE_P99_MS = 500
JUMP_REACTION_SECONDS = 9
JOIN_TIMEOUT_SECONDS = 600
ECHO_INTERVAL_SECONDS = 0.05

Arguments = argparse.Namespace


def get_port(arguments: Arguments, local_index: int) -> int:
    """The echo server has the base port, and each node two further ones."""
    return int(arguments.base_port + 1 + 2 * local_index)


def get_seeds(arguments: Arguments) -> str:
    host_count = len(arguments.hosts)
    return ",".join(
        f"{arguments.hosts[index % host_count]}:{get_port(arguments, index // host_count)}"
        for index in range(SEED_COUNT)
    )


def create_client_command(arguments: Arguments, command: str, *options: object) -> list[str]:
    credentials = arguments.credentials
    access = (f"--ca-certificate={credentials / 'ca.pem'}", f"--token-file={credentials / 'admin.token'}")
    return [str(LAUNCHER), command, f"--seeds={get_seeds(arguments)}", *access, *map(str, options)]


def run_bench(arguments: Arguments, *options: object) -> None:
    workload = (
        *("--generate=hotspot-sequence", f"--family={arguments.family}", f"--count={arguments.count}"),
        *(f"--seed={arguments.seed}", f"--duration={arguments.duration}", f"--query-rate={arguments.query_rate}"),
        f"--hot-write-rate={arguments.hot_write_rate}",
    )
    subprocess.run(create_client_command(arguments, "bench", *workload, *options), check=True)


def get_generator_options(arguments: Arguments) -> tuple[str, str]:
    return f"--generator-index={arguments.index}", f"--generator-count={arguments.generator_count}"


def start_process(arguments: Arguments, name: str, command: list[str]) -> None:
    with (arguments.output_directory / f"{name}.log").open("ab") as log:
        process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True)
    (arguments.output_directory / f"{name}.pid").write_text(str(process.pid))


def signal_process(pid_file: Path, signal_number: int) -> None:
    with suppress(ProcessLookupError):
        os.kill(int(pid_file.read_text()), signal_number)
    pid_file.unlink()


def start_nodes(arguments: Arguments) -> None:
    """On each node machine: start its nodes, each pinned to a core, and an echo server."""
    host = arguments.hosts[arguments.index]
    listen_host = arguments.listen_host or host
    cores = sorted(os.sched_getaffinity(0))
    for local_index in range(arguments.nodes_per_host):
        name = f"node-{arguments.index}-{local_index}"
        port = get_port(arguments, local_index)
        command = [
            *("taskset", "-c", str(cores[local_index % len(cores)]), str(LAUNCHER), "node"),
            *(f"--data-dir={arguments.data_directory / name}", f"--credentials={arguments.credentials}"),
            *(f"--listen={listen_host}:{port}", f"--advertise={host}:{port}", f"--seeds={get_seeds(arguments)}"),
            *arguments.node_option,
        ]
        start_process(arguments, name, command)
    echo_options = [f"--hosts={listen_host}", f"--base-port={arguments.base_port}"]
    start_process(arguments, f"echo-{arguments.index}", [sys.executable, __file__, "echo", *echo_options])


def serve_echo(arguments: Arguments) -> None:
    """Started by `start`: return each byte, which measures the network without Coppice."""

    class EchoHandler(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            while data := self.request.recv(64):
                self.request.sendall(data)

    socketserver.ThreadingTCPServer.allow_reuse_address = True
    socketserver.ThreadingTCPServer((arguments.hosts[0], arguments.base_port), EchoHandler).serve_forever()


def get_status(arguments: Arguments) -> dict[str, Any]:
    result = subprocess.run(create_client_command(arguments, "status", "--json"), capture_output=True, check=False)
    return dict(json.loads(result.stdout)) if result.stdout else {"nodes": [], "events": []}


def prepare_cluster(arguments: Arguments) -> None:
    """On one machine: create the cluster, wait for all nodes, and plan the cells."""
    subprocess.run(create_client_command(arguments, "init", "--timeout=60"), check=True)
    expected_count = len(arguments.hosts) * arguments.nodes_per_host
    deadline = time.monotonic() + JOIN_TIMEOUT_SECONDS
    while (up_count := sum(node["state"] == "UP" for node in get_status(arguments)["nodes"])) < expected_count:
        if time.monotonic() > deadline:
            sys.exit(f"up_count={up_count} after {JOIN_TIMEOUT_SECONDS} s, expected {expected_count}")
        time.sleep(2)
    run_bench(arguments, "--partition-only")


def load_points(arguments: Arguments) -> None:
    """For each generator: load its share of the points."""
    run_bench(arguments, *get_generator_options(arguments), "--load-only")


def measure_echo(arguments: Arguments, round_trips_ms: list[float]) -> None:
    time.sleep(max(0, arguments.start_at / 1000 - time.time()))
    host = arguments.hosts[arguments.index % len(arguments.hosts)]
    with socket.create_connection((host, arguments.base_port)) as connection:
        while time.time() < arguments.start_at / 1000 + PHASE_COUNT * arguments.duration:
            start = time.monotonic()
            connection.sendall(b"x")
            connection.recv(1)
            round_trips_ms.append(1000 * (time.monotonic() - start))
            time.sleep(ECHO_INTERVAL_SECONDS)


def run_generator(arguments: Arguments) -> None:
    """For each generator: warm up, and send its share of the load from --start-at on."""
    round_trips_ms: list[float] = []
    threading.Thread(target=measure_echo, args=(arguments, round_trips_ms), daemon=True).start()
    output = arguments.output_directory
    try:
        run_bench(
            arguments,
            *get_generator_options(arguments),
            *("--skip-load", f"--clients={arguments.clients}", f"--check-count={arguments.check_count}"),
            *(f"--warm-up={arguments.warm_up}", f"--start-at={arguments.start_at}"),
            f"--record={output / f'record-{arguments.index}.gz'}",
        )
    finally:
        (output / f"round-trips-{arguments.index}.json").write_text(json.dumps(round_trips_ms))
        if arguments.index == 0:
            (output / "status.json").write_text(json.dumps(get_status(arguments)))


def choose_killed_nodes(arguments: Arguments) -> list[tuple[int, int]]:
    """Returns pairs of a host index and a local index. All machines draw the same ones."""
    nodes = [(host, local) for host in range(len(arguments.hosts)) for local in range(arguments.nodes_per_host)]
    return random.Random(arguments.seed).sample(nodes, math.ceil(KILLED_SHARE * len(nodes)))


def kill_nodes(arguments: Arguments) -> None:
    """On each node machine, beside the generators: wait for the last phase, and kill its share of the nodes."""
    for host_index, local_index in choose_killed_nodes(arguments):
        if host_index == arguments.index:
            time.sleep(max(0, arguments.start_at / 1000 + (PHASE_COUNT - 1) * arguments.duration - time.time()))
            signal_process(arguments.output_directory / f"node-{host_index}-{local_index}.pid", signal.SIGKILL)


def stop_nodes(arguments: Arguments) -> None:
    """On each node machine: kill the processes that `start` has started."""
    for pattern in (f"node-{arguments.index}-*.pid", f"echo-{arguments.index}.pid"):
        for pid_file in arguments.output_directory.glob(pattern):
            signal_process(pid_file, signal.SIGKILL)


def report_phase(phase: dict[str, Any], limit_ms: float) -> bool:
    """Prints a line, and returns whether the phase has met its targets. The faults may take time."""
    latencies = phase["p99_ms_by_second"]
    first_second = {"jump": JUMP_REACTION_SECONDS, "faults": len(latencies)}.get(phase["name"], 0)
    slow_seconds = [
        f"{second + 1}:{latency:.0f}"
        for second, latency in enumerate(latencies)
        if second >= first_second and latency > limit_ms
    ]
    is_met = phase["write_p99_ms"] < MAX_WRITE_P99_MS and not (
        slow_seconds or phase["error_count"] or phase["write_error_count"] or phase["wrong_count"]
    )
    keys = ("offered_qps", "p99_ms", "write_p99_ms", "error_count", "write_error_count", "wrong_count")
    print(
        f"{'met ' if is_met else 'MISS'} {phase['name']}",
        *(f"{key}={phase[key]:.0f}" for key in (*keys, "checked_count", "server_cpu_s", "client_cpu_s")),
        f"slow_seconds={','.join(slow_seconds)}",
    )
    return bool(is_met)


def report_results(arguments: Arguments) -> None:
    """On one machine, with all output directories copied below its own: compare the run with the targets."""
    output = arguments.output_directory
    report_file = output / "report.json"
    merge = subprocess.run(
        [LAUNCHER, "bench-merge", f"--report={report_file}", *output.rglob("record-*.gz")], check=False
    )
    phases = json.loads(report_file.read_text())["phases"]
    results = [report_phase(phase, MAX_P99_RATIO * phases[0]["p99_ms"]) for phase in phases]

    round_trips_ms = sorted(ms for file in output.rglob("round-trips-*.json") for ms in json.loads(file.read_text()))
    for percent in (50, 99) if round_trips_ms else ():
        print(f"echo_p{percent}_ms={round_trips_ms[len(round_trips_ms) * percent // 100]:.1f}")
    killed_addresses = {
        f"{arguments.hosts[host]}:{get_port(arguments, local)}" for host, local in choose_killed_nodes(arguments)
    }
    # The directory's leader logs each change of a node's state.
    down_addresses = {
        line.split()[-3]
        for log_file in output.rglob("node-*.log")
        for line in log_file.read_text(errors="replace").splitlines()
        if "NODE_STATE" in line and line.endswith(" is DOWN.")
    }
    print(f"killed={sorted(killed_addresses)} others_marked_down={sorted(down_addresses - killed_addresses)}")
    sys.exit(0 if merge.returncode == 0 and all(results) and down_addresses <= killed_addresses else 1)


STEPS = {
    "start": start_nodes,
    "prepare": prepare_cluster,
    "load": load_points,
    "run": run_generator,
    "kill": kill_nodes,
    "report": report_results,
    "stop": stop_nodes,
    "echo": serve_echo,
}


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__,
        epilog="\n".join(f"{name:8} {step.__doc__}" for name, step in STEPS.items()),
        formatter_class=argparse.RawDescriptionHelpFormatter,
        fromfile_prefix_chars="@",
    )
    parser.add_argument("step", choices=STEPS)
    parser.add_argument("--hosts", type=lambda text: text.split(","), required=True, help="the node machines")
    parser.add_argument("--index", type=int, default=0, help="of this machine in --hosts, or of this generator")
    parser.add_argument("--nodes-per-host", type=int, default=7)
    parser.add_argument("--base-port", type=int, default=7400)
    parser.add_argument("--listen-host", help="the address that nodes bind (default: their entry of --hosts)")
    parser.add_argument("--node-option", action="append", default=[], help="an argument for `coppice node`")
    parser.add_argument("--credentials", type=Path, default=Path("secrets"), help="the output of `coppice credentials`")
    parser.add_argument("--data-directory", type=Path, default=Path("data"))
    parser.add_argument("--output-directory", type=Path, default=Path("."), help="for logs, records and the report")
    parser.add_argument("--generator-count", type=int, default=128)
    parser.add_argument("--clients", type=int, default=2000)
    parser.add_argument("--family", default="drives")
    parser.add_argument("--count", type=int, default=50_000_000, help="the points")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--query-rate", type=int, default=250_000)
    parser.add_argument("--hot-write-rate", type=int, default=5000)
    parser.add_argument("--duration", type=int, default=60, help="the seconds of each phase")
    parser.add_argument("--warm-up", type=int, default=75, help="in seconds")
    parser.add_argument("--check-count", type=int, default=2000)
    parser.add_argument("--start-at", type=int, help="the start of the first phase, in ms since the epoch")
    arguments = parser.parse_args()
    if arguments.step in ("run", "kill") and arguments.start_at is None:
        parser.error(f"step={arguments.step} needs --start-at")
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    STEPS[arguments.step](arguments)


if __name__ == "__main__":
    main()
