"""Changes every node of a loopback cluster, one at a time and under load, and checks every answer.

Java and Python clients of each release send the load, and `coppice chaos check` verifies their histories together.
The exit code is 1 if a request failed or an answer was wrong. docs/operations.md describes the test of an upgrade.
"""

import argparse
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Sequence
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import python_recorder
from local_cluster import LAUNCHER, find_base_port
from rolling_cluster import CURRENT_RELEASE, WAIT_TIMEOUT_S, Cluster, Release, wait_until

CHANGES = ("addresses", "names", "certificates", "upgrade")
FAULTS = ("kill", "pause", "isolate")
FAILED_OUTCOMES = "failed|partial|refused|unknown"
DEFAULT_REQUEST_RATE = 200
# Exceeds an election timeout , so that a paused leader wakes up deposed.
PAUSE_S = 3
# Exceeds an election timeout, so that the others replace an isolated leader.
ISOLATION_S = 1.5
NAMESPACE_VARIABLE = "COPPICE_HAS_NETWORK_NAMESPACE"
# The time for which each combination of releases serves the load, and the planner spreads the leaders again.
STEP_S = 5


def print_step(description: str) -> None:
    print(f"{time.time():.3f} {description}", file=sys.stderr, flush=True)


def replace_certificates(cluster: Cluster) -> None:
    def install_file(source: Path, index: int, name: str) -> None:
        shutil.copy(source, cluster.directory / f"credentials-{index}" / name)

    def replace_certificate(index: int) -> None:
        for name in ("node.pem", "node-key.pem"):
            install_file(cluster.directory / "new" / name, index, name)

    cluster.restart_nodes(lambda index: install_file(cluster.client_ca, index, "ca.pem"))
    cluster.restart_nodes(replace_certificate)
    cluster.restart_nodes(lambda index: install_file(cluster.directory / "new" / "ca.pem", index, "ca.pem"))


def move_nodes(cluster: Cluster) -> None:
    def move_node(index: int) -> None:
        cluster.ip_addresses[index] = f"127.0.0.{110 + index}"

    cluster.restart_nodes(move_node)


def count_leaderships(cluster: Cluster, index: int) -> int:
    status = cluster.get_status(index) or {"nodes": []}
    return sum(node["leader_count"] or 0 for node in status["nodes"] if node["address"] == cluster.get_address(index))


def find_top_leader(cluster: Cluster, indexes: Sequence[int]) -> tuple[int, int]:
    """Returns the most leaderships that one of the nodes has, and the index of that node."""
    return max((count_leaderships(cluster, index), index) for index in indexes)


def interrupt_leader(cluster: Cluster, release: Release, fault: str) -> None:
    """Applies `fault` to the node of `release` that leads the most groups, and waits until it has recovered."""
    candidates = [index for index in cluster.node_indexes if cluster.releases[index] == release]

    def has_leader() -> bool:
        if find_top_leader(cluster, candidates)[0] > 0:
            return True
        # A node that stops hands its leaderships to the others.
        cluster.restart_node(find_top_leader(cluster, cluster.node_indexes)[1], lambda _: None)
        return False

    wait_until(has_leader, f"a node of the {release.name} release leads a group")
    leader_count, index = find_top_leader(cluster, candidates)
    print_step(f"{fault} node {index}, which runs the {release.name} release and leads {leader_count} groups")
    if fault == "kill":
        cluster.stop_node(index, signal.SIGKILL)
        cluster.start_node(index)
    elif fault == "isolate":
        with cluster.isolate_node(index):
            time.sleep(ISOLATION_S)
    else:
        cluster.processes[index].send_signal(signal.SIGSTOP)
        time.sleep(PAUSE_S)
        cluster.processes[index].send_signal(signal.SIGCONT)
    cluster.wait_until_healthy(index)
    time.sleep(STEP_S)


def check_status_command(cluster: Cluster, release: Release) -> None:
    """The load never asks for the status, which a client decodes more strictly than any other reply."""
    output = cluster.run_command(release, "status", f"--seeds={cluster.get_seeds()}", *cluster.get_credential_options())
    if not output.startswith("The cluster is"):
        raise RuntimeError(f"`coppice status` of the {release.name} release has failed, with output={output!r}")


def upgrade_nodes(cluster: Cluster, faults: Sequence[str]) -> None:
    """Upgrades each node, after the first has gone back once. Then it checks that no node can go back."""
    previous_release = cluster.releases[0]

    def install_release(index: int, release: Release) -> None:
        print_step(f"restart node {index} with the {release.name} release")
        cluster.releases[index] = release
        cluster.restart_node(index, lambda _: None)
        time.sleep(STEP_S)

    install_release(0, CURRENT_RELEASE)
    install_release(0, previous_release)
    for index in cluster.node_indexes:
        install_release(index, CURRENT_RELEASE)
        for release in (previous_release, CURRENT_RELEASE):
            check_status_command(cluster, release)
        for release in dict.fromkeys(cluster.releases):
            for fault in faults:
                interrupt_leader(cluster, release, fault)
    wait_until(lambda: "upgrade has taken effect" in cluster.get_log_file(0).read_text(), "the upgrade is in effect")
    print_step("start node 0 with the previous release, which must exit")
    cluster.stop_node(0)
    cluster.releases[0] = previous_release
    cluster.start_node(0)
    exit_code = cluster.processes[0].wait(WAIT_TIMEOUT_S)
    # It decodes its whole log before it checks the feature level, so a record of a new kind stops it earlier.
    has_unknown_record = "only a later release knows" in cluster.get_log_file(0).read_text()
    if exit_code != (1 if has_unknown_record else 2):
        raise RuntimeError(f"the previous release ended with exit_code={exit_code}; see {cluster.get_log_file(0)}")
    install_release(0, CURRENT_RELEASE)


def start_recorders(
    cluster: Cluster, release: Release, duration_s: int, request_rate: int, seed: int
) -> list[subprocess.Popen[bytes]]:
    """Starts the Java and the Python recorder of `release`. They end after their standard input."""
    java_command = [str(LAUNCHER), "chaos", "record", f"{cluster.directory}/java-{release.name}.jsonl", "--until-eof"]
    java_command += [f"--duration={duration_s}", "--points=5000", f"--seeds={cluster.get_seeds()}"]
    java_command += [f"--rate={request_rate}"]
    python_command = [sys.executable, python_recorder.__file__, f"{cluster.directory}/python-{release.name}.jsonl"]
    python_command += [f"--url=https://{cluster.get_host(0)}:{cluster.port + 1}", f"--hosts-file={cluster.hosts_file}"]
    return [
        subprocess.Popen(
            [*command, f"--seed={seed}", *cluster.get_credential_options()],
            env=release.create_environment(cluster.hosts_file),
            stdin=subprocess.PIPE,
        )
        for command in (python_command, java_command)
    ]


def check_histories(cluster: Cluster) -> dict[str, Any]:
    histories = sorted(cluster.directory.glob("*.jsonl"))
    python_recorder.restore_squared_distances(list(cluster.directory.glob("python-*.jsonl")), histories)
    options = ["--max-clock-skew-ms=1", "--json"]
    report = json.loads(cluster.run_command(CURRENT_RELEASE, "chaos", "check", *histories, *options))
    durations_ns = {
        path.stem: [
            event["end_nanos"] - event["start_nanos"] for event in list(python_recorder.read_events(path))[1:-1]
        ]
        for path in histories
    }
    clients = {name: {"requests": len(times), "max_ms": max(times) // 10**6} for name, times in durations_ns.items()}
    return {"clients": clients, **report}


def run_change(
    cluster: Cluster, change: str, duration_s: int, faults: Sequence[str] = (), request_rate: int = DEFAULT_REQUEST_RATE
) -> dict[str, Any]:
    """Returns the checker's report, with the requests of each client and the time of the change."""
    releases = list(dict.fromkeys([cluster.releases[0], CURRENT_RELEASE]))

    def has_load_started(release: Release) -> bool:
        history = cluster.directory / f"java-{release.name}.jsonl"
        return history.exists() and history.read_bytes().count(b"\n") > 1000

    with ExitStack() as stack:
        stack.callback(cluster.destroy_nodes)
        cluster.create_cluster()
        recorders = []
        for seed, release in enumerate(releases):
            for recorder in start_recorders(cluster, release, duration_s, request_rate, seed):
                recorders.append(stack.enter_context(recorder))
                stack.callback(recorder.kill)
        wait_until(lambda: all(map(has_load_started, releases)), "the load has started")
        start_time = time.monotonic()
        if change == "upgrade":
            upgrade_nodes(cluster, faults)
        elif change == "certificates":
            replace_certificates(cluster)
        else:
            move_nodes(cluster)
        change_s = round(time.monotonic() - start_time, 1)
        for recorder in recorders:
            if recorder.poll() is not None:
                raise RuntimeError(f"{recorder.args!r} ended during the change, with {recorder.returncode}")
        for recorder in recorders:
            recorder.communicate(timeout=duration_s + WAIT_TIMEOUT_S)
    return {"change": change, "change_s": change_s, **check_histories(cluster)}


def count_failures(report: dict[str, Any]) -> int:
    failed_counts = [count for name, count in report["counts"].items() if re.search(FAILED_OUTCOMES, name)]
    return int(sum(failed_counts) + sum(report["violation_counts"].values()))


def enter_network_namespace() -> None:
    """Restarts this program with its own loopback interface, so that its packet filter affects nothing else."""
    if NAMESPACE_VARIABLE not in os.environ:
        os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], {**os.environ, NAMESPACE_VARIABLE: "1"})
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("change", choices=CHANGES)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--duration", type=int, default=60, help="the minimum seconds of load")
    parser.add_argument("--rate", type=int, default=DEFAULT_REQUEST_RATE, help="requests/s of each Java recorder")
    parser.add_argument("--port", type=int, help="the binary port of every node; HTTP is on the next one")
    parser.add_argument("--previous", type=Path, help="a built checkout of the release to upgrade from")
    parser.add_argument(
        "--fault",
        choices=FAULTS,
        action="append",
        default=[],
        help="hits a leader of each release after each upgraded node; may be repeated; isolate needs root and nft",
    )
    parser.add_argument("--node-option", action="append", default=[], help="such as --node-option=--cpu-capacity=1")
    arguments = parser.parse_args()
    is_upgrade = arguments.change == "upgrade"
    if is_upgrade != (arguments.previous is not None) or (arguments.fault and not is_upgrade):
        parser.error("the change 'upgrade' needs --previous, and no other takes --previous or --fault")
    if arguments.nodes < 3:
        parser.error(f"--nodes={arguments.nodes} is below 3, the least that serves while a node restarts")
    allows_isolation = "isolate" in arguments.fault
    if allows_isolation:
        enter_network_namespace()
    release = Release("previous", arguments.previous.resolve()) if is_upgrade else CURRENT_RELEASE
    directory = Path(tempfile.mkdtemp(prefix="coppice-rolling-"))
    print_step(f"the logs and histories are in {directory}, which is kept after a failure")
    port = arguments.port or find_base_port(2)
    uses_names = arguments.change == "names"
    cluster = Cluster(directory, arguments.nodes, port, uses_names, release, arguments.node_option, allows_isolation)
    report = run_change(cluster, arguments.change, arguments.duration, arguments.fault, arguments.rate)
    print(json.dumps(report))
    if count_failures(report):
        return 1
    shutil.rmtree(directory)
    return 0


if __name__ == "__main__":
    sys.exit(main())
