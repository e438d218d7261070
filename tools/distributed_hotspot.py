#!/usr/bin/env python3
"""Runs the hotspot test on many machines: a ramp, a jump, and then the death of 1% of the nodes.

The script opens no remote shell. Run each step on the machines that its help names, with the same
common options. It needs Linux and only the standard library. docs/benchmarks.md lists the steps.
"""

import argparse
import json
import os
import random
import signal
import statistics
import subprocess
import sys
import threading
import time
from contextlib import suppress
from datetime import datetime
from pathlib import Path
from typing import Any

import machine_monitor
from local_cluster import LAUNCHER

SEED_COUNT = 3
KILLED_SHARE = 0.01
PHASE_COUNT = 4  # Uniform load, the ramp, the jump and the faults.
MAX_WRITE_P99_MS = 500
JUMP_REACTION_SECONDS = 9
JOIN_TIMEOUT_SECONDS = 600
SETTLED_POLL_COUNT = 3  # Reports reach the planner with a delay.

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
    """With --rate-steps, the workload is uniform load at those rates."""
    if arguments.rate_steps:
        load = ["--generate=uniform", f"--rate-steps={arguments.rate_steps}"]
    else:
        load = ["--generate=hotspot-sequence", f"--query-rate={arguments.query_rate}"]
        load.append(f"--hot-write-rate={arguments.hot_write_rate}")
    data = (f"--family={arguments.family}", f"--count={arguments.count}", f"--seed={arguments.seed}")
    command = create_client_command(arguments, "bench", *load, *data, f"--duration={arguments.duration}", *options)
    subprocess.run([*command, *arguments.bench_option], check=True)


def get_generator_options(arguments: Arguments) -> tuple[str, str]:
    return f"--generator-index={arguments.index}", f"--generator-count={arguments.generator_count}"


def start_process(arguments: Arguments, name: str, command: list[str]) -> None:
    """Does nothing if an earlier step has started the process, and none has killed it."""
    pid_file = arguments.output_directory / f"{name}.pid"
    if pid_file.exists() and Path("/proc", pid_file.read_text()).exists():
        return
    with (arguments.output_directory / f"{name}.log").open("ab") as log:
        process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True)
    pid_file.write_text(str(process.pid))


def signal_process(pid_file: Path, signal_number: int) -> None:
    with suppress(ProcessLookupError):
        os.kill(int(pid_file.read_text()), signal_number)
    pid_file.unlink()


def start_monitor(arguments: Arguments, name: str, *options: str) -> None:
    arguments.data_directory.mkdir(parents=True, exist_ok=True)
    paths = (f"--data-directory={arguments.data_directory}", f"--output={arguments.output_directory / name}.jsonl")
    start_process(arguments, name, [sys.executable, machine_monitor.__file__, *paths, *options])


def start_nodes(arguments: Arguments) -> None:
    """On each node machine: start its stopped nodes, each pinned to its cores, and the echo server."""
    host = arguments.hosts[arguments.index]
    listen_host = arguments.listen_host or host
    cores = sorted(os.sched_getaffinity(0))
    for local_index in range(arguments.nodes_per_host):
        name = f"node-{arguments.index}-{local_index}"
        port = get_port(arguments, local_index)
        first_core = local_index * arguments.cores_per_node
        node_cores = [cores[(first_core + offset) % len(cores)] for offset in range(arguments.cores_per_node)]
        command = [
            *("taskset", "-c", ",".join(map(str, node_cores)), str(LAUNCHER), "node"),
            *(f"--data-dir={arguments.data_directory / name}", f"--credentials={arguments.credentials}"),
            *(f"--listen={listen_host}:{port}", f"--advertise={host}:{port}", f"--seeds={get_seeds(arguments)}"),
            *arguments.node_option,
        ]
        start_process(arguments, name, command)
    start_monitor(arguments, f"host-{arguments.index}", f"--host={listen_host}", f"--port={arguments.base_port}")


def get_status(arguments: Arguments) -> dict[str, Any]:
    result = subprocess.run(create_client_command(arguments, "status", "--json"), capture_output=True, check=False)
    return dict(json.loads(result.stdout)) if result.stdout else {"nodes": [], "events": []}


def wait_until_settled(arguments: Arguments) -> None:
    """On one machine: wait until all nodes are up, and no rebalancing is pending."""
    expected_count = len(arguments.hosts) * arguments.nodes_per_host
    deadline = time.monotonic() + JOIN_TIMEOUT_SECONDS
    settled_count = 0
    while settled_count < SETTLED_POLL_COUNT:
        status = get_status(arguments)
        up_count = sum(node["state"] == "UP" for node in status["nodes"])
        pending_count = status.get("pending_operation_count")
        progress = f"up_count={up_count} of {expected_count}, pending_operation_count={pending_count}"
        print(time.strftime("%X"), progress, flush=True)
        if time.monotonic() > deadline:
            sys.exit(f"{progress} after {JOIN_TIMEOUT_SECONDS} s")
        settled_count = settled_count + 1 if up_count >= expected_count and pending_count == 0 else 0
        time.sleep(1)


def prepare_cluster(arguments: Arguments) -> None:
    """On one machine: create the cluster, and wait until its ID shards are spread over all nodes."""
    subprocess.run(create_client_command(arguments, "init", "--timeout=60"), check=True)
    wait_until_settled(arguments)


def load_points(arguments: Arguments) -> None:
    """For each generator: import its share of the points. Generator 0 also plans the cells."""
    run_bench(arguments, *get_generator_options(arguments), "--load-only")


def run_generator(arguments: Arguments) -> None:
    """For each generator: warm up, send its share of the load from --start-at on, and undo its writes."""
    round_trips: list[tuple[float, float]] = []
    echo_host = arguments.hosts[arguments.index * len(arguments.hosts) // arguments.generator_count]
    threading.Thread(
        target=machine_monitor.measure_echo, args=((echo_host, arguments.base_port), round_trips), daemon=True
    ).start()
    output = arguments.output_directory
    start_monitor(arguments, f"generator-{arguments.index}")
    try:
        run_bench(
            arguments,
            *get_generator_options(arguments),
            *("--skip-load", f"--clients={arguments.clients}", f"--check-count={arguments.check_count}"),
            *(f"--warm-up={arguments.warm_up}", f"--start-at={arguments.start_at}", "--undo-writes"),
            f"--record={output / f'record-{arguments.start_at}-{arguments.index}.gz'}",
        )
    finally:
        signal_process(output / f"generator-{arguments.index}.pid", signal.SIGKILL)
        (output / f"echo-{arguments.start_at}-{arguments.index}.json").write_text(json.dumps(round_trips))
        if arguments.index == 0:
            (output / f"status-{arguments.start_at}.json").write_text(json.dumps(get_status(arguments)))


def choose_killed_nodes(arguments: Arguments) -> list[tuple[int, int]]:
    """Returns pairs of a host index and a local index. All machines draw the same ones."""
    nodes = [(host, local) for host in range(len(arguments.hosts)) for local in range(arguments.nodes_per_host)]
    return random.Random(arguments.seed).sample(nodes, max(1, round(KILLED_SHARE * len(nodes))))


def kill_nodes(arguments: Arguments) -> None:
    """On each node machine, beside the generators: wait for the last phase, and kill its share of the nodes."""
    for host_index, local_index in choose_killed_nodes(arguments):
        if host_index == arguments.index:
            time.sleep(max(0, arguments.start_at / 1000 + (PHASE_COUNT - 1) * arguments.duration - time.time()))
            signal_process(arguments.output_directory / f"node-{host_index}-{local_index}.pid", signal.SIGKILL)


def stop_nodes(arguments: Arguments) -> None:
    """On each node machine: kill the processes that `start` has started."""
    for pattern in (f"node-{arguments.index}-*.pid", f"host-{arguments.index}.pid"):
        for pid_file in arguments.output_directory.glob(pattern):
            signal_process(pid_file, signal.SIGKILL)


def report_phase(arguments: Arguments, phase: dict[str, Any], limit_ms: float) -> bool:
    """Prints a line, and returns whether the phase has met its targets. The faults may take time."""
    latencies = phase["p99_ms_by_second"]
    first_second = {"jump": JUMP_REACTION_SECONDS, "faults": len(latencies)}.get(phase["name"], 0)
    slow_seconds = [
        f"{second + 1}:{latency:.0f}"
        for second, latency in enumerate(latencies)
        if second >= first_second and latency > limit_ms
    ]
    is_met = (
        phase["write_p99_ms"] < MAX_WRITE_P99_MS
        and phase["node_cpu_max_cores"] <= arguments.max_utilization * arguments.cores_per_node
        and not (slow_seconds or phase["error_count"] or phase["write_error_count"] or phase["wrong_count"])
    )
    keys = ("offered_qps", "p50_ms", "p99_ms", "write_p99_ms", "error_count", "write_error_count", "wrong_count")
    print(
        f"{'met ' if is_met else 'MISS'} {phase['name']}",
        *(f"{key}={phase[key]:.0f}" for key in (*keys, "checked_count", "server_cpu_s", "client_cpu_s")),
        f"node_cpu_max_cores={phase['node_cpu_max_cores']:.2f} slow_seconds={','.join(slow_seconds)}",
    )
    return bool(is_met)


def report_environment(output: Path, start_at: int, phases: list[dict[str, Any]]) -> None:
    """Prints, for each phase, the echo and the CPU use of whole machines."""
    round_trips = [pair for file in output.rglob(f"echo-{start_at}-*.json") for pair in json.loads(file.read_text())]
    machines_by_role = {
        role: [machine_monitor.read_samples(file) for file in output.rglob(f"{role}-*.jsonl")]
        for role in ("host", "generator")
    }
    end_time = start_at / 1000
    for phase in phases:
        start_time, end_time = end_time, end_time + phase["duration_s"]
        figures = []
        echo_ms = sorted(ms for sent_time, ms in round_trips if start_time <= sent_time < end_time)
        for percent in (50, 99) if echo_ms else ():
            figures.append(f"echo_p{percent}_ms={echo_ms[len(echo_ms) * percent // 100]:.1f}")
        for role, machines in machines_by_role.items():
            for kind in ("busy", "steal") if machines else ():
                key = f"{kind}_ticks_total"
                shares = [machine_monitor.compute_cpu_share(samples, key, start_time, end_time) for samples in machines]
                figures.append(f"{role}_{kind}_mean={statistics.mean(shares):.0%} {role}_{kind}_max={max(shares):.0%}")
        print(f"     {phase['name']}", *figures)


def find_down_addresses(output: Path, start_time: float, end_time: float) -> set[str]:
    """The directory's leader logs each change of a node's state."""
    return {
        line.split()[-3]
        for log_file in output.rglob("node-*.log")
        for line in log_file.read_text(errors="replace").splitlines()
        if "NODE_STATE" in line
        and line.endswith(" is DOWN.")
        and start_time <= datetime.fromisoformat(line.split()[0]).timestamp() <= end_time
    }


def report_results(arguments: Arguments) -> None:
    """On one machine, with all output directories copied below its own: check the run that had --start-at."""
    output = arguments.output_directory
    report_file = output / f"report-{arguments.start_at}.json"
    record_files = output.rglob(f"record-{arguments.start_at}-*.gz")
    merge = subprocess.run([LAUNCHER, "bench-merge", f"--report={report_file}", *record_files], check=False)
    phases = json.loads(report_file.read_text())["phases"]
    limit_ms = arguments.max_p99_ratio * phases[0]["p99_ms"]
    results = [report_phase(arguments, phase, limit_ms) for phase in phases]
    report_environment(output, arguments.start_at, phases)
    killed_addresses = {
        f"{arguments.hosts[host]}:{get_port(arguments, local)}" for host, local in choose_killed_nodes(arguments)
    }
    start_time = arguments.start_at / 1000
    down_addresses = find_down_addresses(output, start_time, start_time + sum(phase["duration_s"] for phase in phases))
    print(f"killed={sorted(killed_addresses)} others_marked_down={sorted(down_addresses - killed_addresses)}")
    sys.exit(0 if merge.returncode == 0 and all(results) and down_addresses <= killed_addresses else 1)


STEPS = {
    "start": start_nodes,
    "prepare": prepare_cluster,
    "load": load_points,
    "settle": wait_until_settled,
    "run": run_generator,
    "kill": kill_nodes,
    "report": report_results,
    "stop": stop_nodes,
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
    parser.add_argument("--cores-per-node", type=int, default=1)
    parser.add_argument("--base-port", type=int, default=7400)
    parser.add_argument("--listen-host", help="the address that nodes bind (default: their entry of --hosts)")
    parser.add_argument("--node-option", action="append", default=[], help="an argument for `coppice node`")
    parser.add_argument("--bench-option", action="append", default=[], help="an argument for `coppice bench`")
    parser.add_argument("--credentials", type=Path, default=Path("secrets"), help="the output of `coppice credentials`")
    parser.add_argument("--data-directory", type=Path, default=Path("data"))
    parser.add_argument("--output-directory", type=Path, default=Path("."), help="for logs, records and the report")
    parser.add_argument("--generator-count", type=int, default=128)
    parser.add_argument("--clients", type=int, default=2000)
    parser.add_argument("--family", default="drives")
    parser.add_argument("--count", type=int, default=50_000_000, help="the points")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--query-rate", type=int, default=250_000)
    parser.add_argument("--rate-steps", help="query rates, with commas: one phase of uniform load replaces the test")
    parser.add_argument("--hot-write-rate", type=int, default=5000)
    parser.add_argument("--duration", type=int, default=60, help="the seconds of each phase")
    parser.add_argument("--warm-up", type=int, default=75, help="in seconds")
    parser.add_argument("--check-count", type=int, default=2000)
    parser.add_argument("--max-p99-ratio", type=float, default=2.5, help="of each second to the first phase")
    parser.add_argument("--max-utilization", type=float, default=1, help="of the busiest node's cores")
    parser.add_argument("--start-at", type=int, help="the start of the first phase, in ms since the epoch")
    arguments = parser.parse_args()
    if arguments.step in ("run", "kill", "report") and arguments.start_at is None:
        parser.error(f"step={arguments.step} needs --start-at")
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    STEPS[arguments.step](arguments)


if __name__ == "__main__":
    main()
