"""A cluster of real processes on loopback, for tests and measurements."""

import json
import os
import random
import re
import socket
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parents[1]
LAUNCHER = REPOSITORY / "bin" / "coppice"
PORT_RANGE = range(10_000, 20_000)

reservations: list[socket.socket] = []


class LocalCluster:
    def __init__(self, data_directory: Path) -> None:
        self.data_directory = data_directory

    def start_nodes(self, *options: object) -> None:
        """Starts the nodes that are down."""
        run_command("cluster", "start", "--data-dir", self.data_directory, *options)

    def get_nodes(self) -> list[dict[str, Any]]:
        return list(json.loads((self.data_directory / "cluster.json").read_text())["nodes"])

    def get_url(self, node_index: int = 0) -> str:
        return str(self.get_nodes()[node_index]["http_url"])

    def stop_nodes(self) -> None:
        if (self.data_directory / "cluster.json").exists():
            run_command("cluster", "stop", "--data-dir", self.data_directory)


def run_command(*arguments: object) -> None:
    subprocess.run([LAUNCHER, *map(str, arguments)], check=True, timeout=600)


def create_java_command(source_file: Path) -> list[str]:
    """Returns the command that runs a Java source file with the JDK and the jar of the launcher."""
    find_jdk = ["bash", "-c", "source bin/find-jdk.sh && find_jdk $PWD"]
    java_home = subprocess.check_output(find_jdk, cwd=REPOSITORY, text=True).strip()
    jar = os.environ.get("COPPICE_JAR", str(REPOSITORY / "cli/target/coppice.jar"))
    return [f"{java_home}/bin/java", "--enable-native-access=ALL-UNNAMED", "-cp", jar, str(source_file)]


def find_base_port(port_count: int) -> int:
    """Reserves `port_count` free ports in the way that Ports.java describes, and returns the first."""
    for base_port in random.sample(PORT_RANGE[:-port_count], 100):
        try:
            for port in range(base_port, base_port + port_count):
                reservations.append(socket.create_server(("127.0.0.1", port + len(PORT_RANGE))))
                socket.create_server(("127.0.0.1", port)).close()
        except OSError:
            continue
        return base_port
    raise OSError(f"found no range of port_count={port_count} free ports")


def delete_commit_positions(directory: Path) -> None:
    """Deletes the files in /dev/shm of the stopped nodes whose logs are under `directory`."""
    for log_file in set(directory.rglob("*.log")) - set(directory.rglob("wal-*.log")):
        for path in re.findall(r"/dev/shm/coppice-commits-[-\w]+", log_file.read_text(errors="replace")):
            Path(path).unlink(missing_ok=True)


@contextmanager
def run_cluster(data_directory: Path, node_count: int, *options: object) -> Iterator[LocalCluster]:
    cluster = LocalCluster(data_directory)
    try:
        base_port = find_base_port(2 * node_count)
        cluster.start_nodes("--nodes", node_count, "--base-port", base_port, *options)
        yield cluster
    finally:
        cluster.stop_nodes()
        delete_commit_positions(data_directory)
