"""A loopback cluster whose nodes can be restarted with another address, certificate or release."""

import itertools
import json
import os
import shutil
import signal
import ssl
import subprocess
import time
import urllib.request
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from local_cluster import LAUNCHER, REPOSITORY, delete_commit_positions, run_command

DIMENSION = 8
WAIT_TIMEOUT_S = 120
# All connections on loopback have one source address, so the packet filter tells the nodes apart by their group ids.
FIRST_GROUP_ID = 50_000


def wait_until(condition: Callable[[], bool], description: str) -> None:
    deadline = time.monotonic() + WAIT_TIMEOUT_S
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"timed out waiting until {description}")
        time.sleep(0.1)


@dataclass(frozen=True)
class Release:
    """A built checkout. The jar of this repository is the one that the launcher chooses."""

    name: str
    checkout: Path

    def create_environment(self, hosts_file: Path) -> dict[str, str]:
        environment = {**os.environ, "JDK_JAVA_OPTIONS": f"-Djdk.net.hosts.file={hosts_file}"}
        environment["PYTHONPATH"] = str(self.checkout / "python" / "src")
        if self.checkout != REPOSITORY:
            environment["COPPICE_JAR"] = str(self.checkout / "cli" / "target" / "coppice.jar")
        return environment


CURRENT_RELEASE = Release("current", REPOSITORY)


class Cluster:
    """Nodes with TLS that advertise their own IP address or, with `uses_names`, a name in a hosts file."""

    def __init__(
        self,
        directory: Path,
        node_count: int,
        port: int,
        uses_names: bool,
        release: Release = CURRENT_RELEASE,
        node_options: Sequence[str] = (),
        allows_isolation: bool = False,
    ) -> None:
        self.directory = directory
        self.port = port
        self.uses_names = uses_names
        self.node_options = node_options
        self.allows_isolation = allows_isolation
        self.node_indexes = range(node_count)
        self.ip_addresses = [f"127.0.0.{10 + index}" for index in self.node_indexes]
        self.releases = [release] * node_count
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.hosts_file = directory / "hosts"
        hosts = ["*.coppice.test", *(f"127.0.0.{first + index}" for first in (10, 110) for index in self.node_indexes)]
        for name in ("old", "new"):
            run_command("credentials", directory / name, "--hosts", ",".join(hosts))
        self.client_ca = directory / "both.pem"
        self.client_ca.write_text("".join((directory / name / "ca.pem").read_text() for name in ("old", "new")))
        self.token_file = directory / "old" / "read-write.token"
        for index in self.node_indexes:
            shutil.copytree(directory / "old", directory / f"credentials-{index}")

    def get_host(self, index: int) -> str:
        return f"node{index}.coppice.test" if self.uses_names else self.ip_addresses[index]

    def get_address(self, index: int) -> str:
        return f"{self.get_host(index)}:{self.port}"

    def get_seeds(self) -> str:
        return ",".join(map(self.get_address, range(3)))

    def get_credential_options(self) -> list[str]:
        return [f"--ca-certificate={self.client_ca}", f"--token-file={self.token_file}"]

    def get_log_file(self, index: int) -> Path:
        return self.directory / f"node-{index}.log"

    def run_command(self, release: Release, *arguments: object) -> str:
        """Returns the standard output of a command, whatever its exit code."""
        environment = release.create_environment(self.hosts_file)
        command = [str(LAUNCHER), *map(str, arguments)]
        return subprocess.run(command, env=environment, stdout=subprocess.PIPE, text=True, check=False).stdout

    def create_cluster(self) -> None:
        self.run_command(self.releases[0], "init", "--data-dir", self.directory / "node-0")
        for index in self.node_indexes:
            self.start_node(index)
        for index in self.node_indexes:
            self.wait_until_healthy(index)

    def start_node(self, index: int) -> None:
        lines = [f"{address} node{other}.coppice.test\n" for other, address in enumerate(self.ip_addresses)]
        (self.directory / "hosts.tmp").write_text("".join(lines))
        (self.directory / "hosts.tmp").replace(self.hosts_file)
        command = [str(LAUNCHER), "node", f"--data-dir={self.directory}/node-{index}", f"--seeds={self.get_seeds()}"]
        command += [f"--listen={self.ip_addresses[index]}:{self.port}", f"--dimension={DIMENSION}", "--id-shards=8"]
        command += [f"--advertise={self.get_address(index)}", "--max-cell-size=1000"]
        command += [f"--credentials={self.directory}/credentials-{index}", *self.node_options]
        environment = self.releases[index].create_environment(self.hosts_file)
        group_id = FIRST_GROUP_ID + index if self.allows_isolation else None
        with open(self.get_log_file(index), "ab") as log:
            self.processes[index] = subprocess.Popen(command, stdout=log, stderr=log, env=environment, group=group_id)

    def stop_node(self, index: int, signal_number: int = signal.SIGTERM) -> None:
        self.processes[index].send_signal(signal_number)
        self.processes.pop(index).wait()

    @contextmanager
    def isolate_node(self, index: int) -> Iterator[None]:
        """Resets the connections between the node and the other nodes. Clients still reach all of them."""
        rules = [
            f"meta skgid {FIRST_GROUP_ID + source} ip daddr {self.ip_addresses[destination]} tcp dport {self.port}"
            " reject with tcp reset;"
            for source, destination in itertools.permutations(self.node_indexes, 2)
            if index in (source, destination)
        ]
        chain = f"chain output {{ type filter hook output priority 0; {' '.join(rules)} }};"
        subprocess.run(["nft", f"table inet coppice {{ {chain} }}"], check=True)
        try:
            yield
        finally:
            subprocess.run(["nft", "delete table inet coppice"], check=True)

    def destroy_nodes(self) -> None:
        for index in list(self.processes):
            self.stop_node(index, signal.SIGKILL)
        delete_commit_positions(self.directory)

    def get_status(self, index: int) -> dict[str, Any] | None:
        """Returns the cluster's status from a node, or None unless that node is ready."""
        context = ssl.create_default_context(cafile=self.client_ca)
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
        )
        opener.addheaders = [("Authorization", f"Bearer {self.token_file.read_text().strip()}")]
        url = f"https://{self.ip_addresses[index]}:{self.port + 1}"
        try:
            opener.open(f"{url}/readyz", timeout=5).close()
            with opener.open(f"{url}/v1/cluster", timeout=5) as response:
                return dict(json.load(response))
        except OSError:
            return None

    def is_healthy(self, index: int) -> bool:
        """Returns whether the node is ready, and lists all nodes as up at their current addresses."""
        for other, process in self.processes.items():
            if process.poll() is not None:
                raise RuntimeError(f"node {other} has exited with {process.returncode}; see {self.get_log_file(other)}")
        status = self.get_status(index)
        return (
            status is not None
            and bool(status["directory_available"])
            and set(map(self.get_address, self.node_indexes))
            == {node["address"] for node in status["nodes"] if node["state"] == "UP"}
        )

    def wait_until_healthy(self, index: int) -> None:
        wait_until(lambda: self.is_healthy(index), f"node {index} is healthy; the logs are in {self.directory}")

    def restart_node(self, index: int, change_node: Callable[[int], object]) -> None:
        self.stop_node(index)
        change_node(index)
        self.start_node(index)
        self.wait_until_healthy(index)

    def restart_nodes(self, change_node: Callable[[int], object]) -> None:
        for index in self.node_indexes:
            self.restart_node(index, change_node)
