"""Changes every node of a loopback cluster, one at a time and under load, and counts the failed requests.

The load comes from Java clients, whose history `coppice chaos check` verifies, and from a Python client. Each
node listens on its own loopback IP address, with TLS. The exit code is 1 if a request failed or an answer was wrong.
"""

import argparse
import json
import os
import re
import shutil
import socket
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Any
from unittest import mock

import numpy as np

import coppice
from local_cluster import LAUNCHER, find_base_port, run_command

CHANGES = ("addresses", "names", "certificates", "upgrade")
FAILED_OUTCOMES = "failed|partial|refused|unknown"
DIMENSION = 8
# The Python client only deletes absent ids, because the checker must know every stored point.
ABSENT_ID = 1 << 62


def wait_until(condition: Callable[[], bool], description: str) -> None:
    deadline = time.monotonic() + 120
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"timed out waiting until {description}")
        time.sleep(0.1)


class Cluster:
    """Nodes that advertise their IP address or, with `uses_names`, a name in a hosts file."""

    def __init__(self, directory: Path, node_count: int, port: int, uses_names: bool) -> None:
        self.directory = directory
        self.port = port
        self.uses_names = uses_names
        self.ip_addresses = [f"127.0.0.{10 + index}" for index in range(node_count)]
        self.jars: list[str | None] = [None] * node_count
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.environment = {**os.environ, "JDK_JAVA_OPTIONS": f"-Djdk.net.hosts.file={directory}/hosts"}
        hosts = ["*.coppice.test", *(f"127.0.0.{first + index}" for first in (10, 110) for index in range(node_count))]
        for name in ("old", "new"):
            run_command("credentials", directory / name, "--hosts", ",".join(hosts))
        self.client_ca = directory / "both.pem"
        self.client_ca.write_text("".join((directory / name / "ca.pem").read_text() for name in ("old", "new")))
        self.token_file = directory / "old" / "read-write.token"
        for index in range(node_count):
            shutil.copytree(directory / "old", directory / f"credentials-{index}")

    def get_host(self, index: int) -> str:
        return f"node{index}.coppice.test" if self.uses_names else self.ip_addresses[index]

    def get_seeds(self) -> str:
        return ",".join(f"{self.get_host(index)}:{self.port}" for index in range(3))

    def resolve_host(self, host: str) -> str:
        return {self.get_host(index): address for index, address in enumerate(self.ip_addresses)}.get(host, host)

    def start_node(self, index: int) -> None:
        lines = [f"{address} node{other}.coppice.test\n" for other, address in enumerate(self.ip_addresses)]
        (self.directory / "hosts.tmp").write_text("".join(lines))
        (self.directory / "hosts.tmp").replace(self.directory / "hosts")
        command = [str(LAUNCHER), "node", f"--data-dir={self.directory}/node-{index}", f"--seeds={self.get_seeds()}"]
        command += [f"--listen={self.ip_addresses[index]}:{self.port}", f"--dimension={DIMENSION}", "--id-shards=8"]
        command += [f"--advertise={self.get_host(index)}:{self.port}", "--max-cell-size=1000"]
        command += [f"--credentials={self.directory}/credentials-{index}"]
        jar = self.jars[index]
        environment = self.environment if jar is None else {**self.environment, "COPPICE_JAR": jar}
        with open(self.directory / f"node-{index}.log", "ab") as log:
            self.processes[index] = subprocess.Popen(command, stdout=log, stderr=log, env=environment)

    def stop_node(self, index: int) -> None:
        self.processes[index].terminate()
        self.processes.pop(index).wait()

    def kill_nodes(self) -> None:
        for process in self.processes.values():
            process.kill()
            process.wait()

    def is_healthy(self, index: int) -> bool:
        """Returns whether the node is ready, and lists all nodes as up at their current addresses."""
        context = ssl.create_default_context(cafile=self.client_ca)
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
        )
        opener.addheaders = [("Authorization", f"Bearer {self.token_file.read_text().strip()}")]
        url = f"https://{self.ip_addresses[index]}:{self.port + 1}"
        try:
            opener.open(f"{url}/readyz", timeout=5).close()
            with opener.open(f"{url}/v1/cluster", timeout=5) as response:
                status = json.load(response)
        except OSError:
            return False
        expected = {f"{self.get_host(other)}:{self.port}" for other in range(len(self.ip_addresses))}
        return bool(status["directory_available"]) and expected == {
            node["address"] for node in status["nodes"] if node["state"] == "UP"
        }

    def restart_nodes(self, change_node: Callable[[int], object]) -> None:
        for index in range(len(self.ip_addresses)):
            self.stop_node(index)
            change_node(index)
            self.start_node(index)
            self.wait_until_healthy(index)

    def wait_until_healthy(self, index: int) -> None:
        wait_until(lambda: self.is_healthy(index), f"node {index} is healthy; the logs are in {self.directory}")


def apply_change(cluster: Cluster, change: str, next_jar: str | None) -> None:
    def install_file(source: Path, index: int, name: str) -> None:
        shutil.copy(source, cluster.directory / f"credentials-{index}" / name)

    def move_node(index: int) -> None:
        cluster.ip_addresses[index] = f"127.0.0.{110 + index}"

    def upgrade_node(index: int) -> None:
        cluster.jars[index] = next_jar

    def replace_certificate(index: int) -> None:
        for name in ("node.pem", "node-key.pem"):
            install_file(cluster.directory / "new" / name, index, name)

    if change == "certificates":
        cluster.restart_nodes(lambda index: install_file(cluster.client_ca, index, "ca.pem"))
        cluster.restart_nodes(replace_certificate)
        cluster.restart_nodes(lambda index: install_file(cluster.directory / "new" / "ca.pem", index, "ca.pem"))
    else:
        cluster.restart_nodes(upgrade_node if change == "upgrade" else move_node)


def send_python_load(client: coppice.Client, stop: threading.Event) -> Counter[str]:
    counts = Counter({"python_requests": 0, "python_failures": 0})
    while not stop.wait(0.02):
        counts["python_requests"] += 2
        try:
            client.search(np.zeros(DIMENSION))
            client.delete(ABSENT_ID)
        except coppice.CoppiceError as error:
            counts["python_failures"] += 1
            print(error, file=sys.stderr)
    return counts


def run_change(cluster: Cluster, change: str, next_jar: str | None, duration_s: int) -> dict[str, Any]:
    """Returns the checker's report, with the counts of the Python client and the time of the change."""
    history = cluster.directory / "history.jsonl"
    get_addresses = socket.getaddrinfo
    with ExitStack() as stack:
        stack.callback(cluster.kill_nodes)
        stack.enter_context(
            mock.patch("socket.getaddrinfo", lambda host, *rest: get_addresses(cluster.resolve_host(host), *rest))
        )
        run_command("init", "--data-dir", cluster.directory / "node-0")
        for index in range(len(cluster.ip_addresses)):
            cluster.start_node(index)
        cluster.wait_until_healthy(0)
        command = [str(LAUNCHER), "chaos", "record", str(history), f"--duration={duration_s}", "--points=5000"]
        command += [f"--seeds={cluster.get_seeds()}", f"--ca-certificate={cluster.client_ca}"]
        command += [f"--token-file={cluster.token_file}", "--until-eof"]
        environment = cluster.environment if next_jar is None else {**cluster.environment, "COPPICE_JAR": next_jar}
        recorder = subprocess.Popen(command, env=environment, stdin=subprocess.PIPE)
        stack.callback(recorder.kill)
        url = f"https://{cluster.get_host(0)}:{cluster.port + 1}"
        client = coppice.Client(url, token=cluster.token_file.read_text(), ca_certificate=cluster.client_ca)
        stop = threading.Event()
        python_counts = stack.enter_context(ThreadPoolExecutor()).submit(send_python_load, client, stop)
        stack.callback(stop.set)
        wait_until(lambda: history.exists() and history.read_bytes().count(b"\n") > 1000, "the load has started")
        start_time = time.monotonic()
        apply_change(cluster, change, next_jar)
        change_s = round(time.monotonic() - start_time, 1)
        if recorder.poll() is not None:
            raise RuntimeError(f"the load ended during the change, with returncode={recorder.returncode}")
        recorder.communicate(timeout=120)
    command = [str(LAUNCHER), "chaos", "check", str(history), "--json"]
    checker = subprocess.run(command, env=environment, capture_output=True, check=False)
    return {"change": change, "change_s": change_s, **python_counts.result(), **json.loads(checker.stdout)}


def count_failures(report: dict[str, Any]) -> int:
    failed_counts = [count for name, count in report["counts"].items() if re.search(FAILED_OUTCOMES, name)]
    return int(sum(failed_counts) + report["python_failures"] + sum(report["violation_counts"].values()))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("change", choices=CHANGES)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--duration", type=int, default=120, help="the minimum seconds of load")
    parser.add_argument("--port", type=int, help="the binary port of every node; HTTP is on the next one")
    parser.add_argument("--next-jar", help="the build to upgrade to, which also sends and checks the load")
    arguments = parser.parse_args()
    if (arguments.change == "upgrade") != (arguments.next_jar is not None):
        parser.error("--next-jar goes with the change 'upgrade'")
    directory = Path(tempfile.mkdtemp(prefix="coppice-rolling-"))
    cluster = Cluster(directory, arguments.nodes, arguments.port or find_base_port(2), arguments.change == "names")
    report = run_change(cluster, arguments.change, arguments.next_jar, arguments.duration)
    print(json.dumps(report))
    if count_failures(report):
        print(f"the logs and the history are in {directory}", file=sys.stderr)
        return 1
    shutil.rmtree(directory)
    return 0


if __name__ == "__main__":
    sys.exit(main())
