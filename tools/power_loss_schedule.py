#!/usr/bin/env python3
"""Runs the nine-machine fault schedule of journal/chaos.md on one machine, and checks the five promises.

Each node has its own network namespace, loop-mounted ext4 image, /dev/shm and boot id. Faults start on a timer,
whether or not the cluster has recovered. Needs root, iproute2 and nftables. The exit code is that of `chaos check`.
"""

import argparse
import fcntl
import json
import os
import random
import signal
import struct
import subprocess
import sys
import time
import uuid
from contextlib import ExitStack
from pathlib import Path
from typing import NamedTuple

from local_cluster import LAUNCHER

EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2
CORE_COUNTS = (2, 2, 2, 2, 2, 1, 1, 1, 1)
PORT = 27400
# The checker is told that a power loss ends this long after the restart.
POWER_LOSS_WINDOW_SECONDS = 12
FAULT_FREE_SECONDS = 15
PARTITION_HOOKS = {"isolate": ("input", "output"), "drop_incoming": ("input",), "drop_outgoing": ("output",)}


class Schedule(NamedTuple):
    duration_seconds: int
    max_cell_size: int
    fault_counts: dict[str, int]


SCHEDULES = {
    "one-cell": Schedule(420, 130_000, {"power_loss": 8, "power_loss_all": 2, "partition": 7, "pause": 4}),
    "small-cells": Schedule(300, 1000, {"power_loss": 4, "power_loss_all": 2, "partition": 3}),
}


def run_program(*arguments: object, input_text: str | None = None) -> None:
    subprocess.run(list(map(str, arguments)), input=input_text, text=True, check=True, stdout=subprocess.DEVNULL)


class Machine:
    def __init__(self, output_directory: Path, index: int) -> None:
        self.name = f"node-{index}"
        self.host = f"10.0.0.{index + 1}"
        self.mac_address = f"02:00:00:00:00:{index + 1:02x}"
        self.core_count = CORE_COUNTS[index]
        self.mount_point = output_directory / self.name
        self.image_file = self.mount_point.with_suffix(".img")
        self.boot_id: uuid.UUID | None = None
        self.process: subprocess.Popen[bytes] | None = None

    def create_disk(self) -> None:
        self.mount_point.mkdir()
        run_program("mkfs.ext4", "-q", "-E", "lazy_itable_init=0,lazy_journal_init=0", self.image_file, "2G")

    def power_on(self) -> None:
        self.boot_id = uuid.uuid4()
        run_program("mount", "-o", "loop", self.image_file, self.mount_point)
        run_program("ip", "netns", "add", self.name)
        peer = ("peer", "name", "eth0", "address", self.mac_address, "netns", self.name)
        run_program("ip", "link", "add", self.name, "up", "master", "switch", "type", "veth", *peer)
        commands = f"address add {self.host}/24 dev eth0\nlink set eth0 up\nlink set lo up\n"
        run_program("ip", "-n", self.name, "-batch", "-", input_text=commands)

    def build_command(self, *arguments: str) -> list[str]:
        """Returns the command line that runs `coppice` on this machine and its data directory."""
        # `ip netns exec` creates a mount namespace, so both mounts end with the process.
        script = (
            f"mount -t tmpfs tmpfs /dev/shm && echo {self.boot_id} >/dev/shm/boot_id"
            ' && mount --bind /dev/shm/boot_id /proc/sys/kernel/random/boot_id && exec "$@"'
        )
        command = ["ip", "netns", "exec", self.name, "sh", "-c", script, "sh", str(LAUNCHER), *arguments]
        return [*command, f"--data-dir={self.mount_point}/data"]

    def start_node(self, options: list[str]) -> None:
        command = self.build_command("node", *options, f"--listen={self.host}:{PORT}")
        java_options = f"-XX:ActiveProcessorCount={self.core_count} {os.environ.get('COPPICE_JAVA_OPTIONS', '')}"
        with self.mount_point.with_suffix(".log").open("a") as log:
            environment = {**os.environ, "COPPICE_JAVA_OPTIONS": java_options}
            self.process = subprocess.Popen(command, stdout=log, stderr=log, env=environment)

    def send_signal(self, signal_number: int) -> None:
        if self.process is None or self.process.poll() is not None:
            raise RuntimeError(f"{self.name} has exited")
        self.process.send_signal(signal_number)

    def power_off(self) -> None:
        """Drops the unsynced writes, and ends the node without closing its connections."""
        if not self.mount_point.is_mount():
            return
        run_program("ip", "link", "delete", self.name)
        if self.process is not None:
            self.process.kill()
            self.process.wait()
        descriptor = os.open(self.mount_point, os.O_RDONLY)
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        os.close(descriptor)
        run_program("umount", self.mount_point)
        # Removing a mount point also detaches its copies in the other nodes' mount namespaces.
        self.mount_point.rmdir()
        self.mount_point.mkdir()
        run_program("ip", "netns", "delete", self.name)

    def drop_packets(self, hooks: tuple[str, ...]) -> None:
        chains = "".join(f"chain {hook} {{ type filter hook {hook} priority 0; policy drop; }}\n" for hook in hooks)
        ruleset = f"table ip faults\ndelete table ip faults\ntable ip faults {{\n{chains}}}\n"
        run_program("ip", "netns", "exec", self.name, "nft", "-f", "-", input_text=ruleset)


def inject_fault(kind: str, targets: list[Machine], node_options: list[str], generator: random.Random) -> str:
    """Returns the line of the fault for the history, once it has been repaired."""
    start_nanos = time.time_ns()
    duration_seconds = generator.uniform(2, 6)
    window_seconds = 0
    if kind == "partition":
        kind = generator.choice(list(PARTITION_HOOKS))
        targets[0].drop_packets(PARTITION_HOOKS[kind])
        time.sleep(duration_seconds)
        targets[0].drop_packets(())
    elif kind == "pause":
        targets[0].send_signal(signal.SIGSTOP)
        time.sleep(duration_seconds)
        targets[0].send_signal(signal.SIGCONT)
    else:
        for machine in targets:
            machine.send_signal(signal.SIGSTOP)
        for machine in targets:
            machine.power_off()
        time.sleep(max(0, start_nanos / 1e9 + duration_seconds - time.time()))
        for machine in targets:
            machine.power_on()
        for machine in targets:
            machine.start_node(node_options)
        window_seconds = POWER_LOSS_WINDOW_SECONDS
    interval = {"start_nanos": start_nanos, "end_nanos": time.time_ns() + window_seconds * 10**9}
    return json.dumps({"type": "fault", **interval, "kind": kind, "nodes": [machine.name for machine in targets]})


def wait_until_ready(machines: list[Machine], ca_file: Path) -> None:
    for machine in machines:
        retries = ("--retry", 90, "--retry-delay", 1, "--retry-all-errors")
        run_program("curl", "-sf", "--cacert", ca_file, *retries, f"https://{machine.host}:{PORT + 1}/readyz/cluster")


def run_schedule(arguments: argparse.Namespace, cleanup: ExitStack) -> list[Path]:
    """Returns the histories of both recorders and of the faults."""
    directory: Path = arguments.output_directory.resolve()
    schedule = SCHEDULES[arguments.schedule]
    machines = [Machine(directory, index) for index in range(len(CORE_COUNTS))]
    credentials = directory / "credentials"
    seeds = "--seeds=" + ",".join(f"{machine.host}:{PORT}" for machine in machines)
    node_options = [seeds, "--churn", f"--credentials={credentials}", "--dimension=8"]
    node_options += [f"--id-shards={arguments.id_shards}", f"--max-cell-size={schedule.max_cell_size}"]
    run_program(LAUNCHER, "credentials", credentials, "--hosts", ",".join(machine.host for machine in machines))
    for machine in machines:
        machine.create_disk()
        cleanup.callback(machine.image_file.unlink)
        machine.power_on()
        cleanup.callback(machine.power_off)
    run_program(*machines[0].build_command("init"))
    for machine in machines:
        machine.start_node(node_options)
    wait_until_ready(machines, credentials / "ca.pem")

    histories = [directory / "a.jsonl", directory / "b.jsonl"]
    options = [seeds, f"--ca-certificate={credentials}/ca.pem", f"--token-file={credentials}/read-write.token"]
    options += [f"--duration={schedule.duration_seconds}", f"--rate={arguments.rate}", "--until-eof"]
    recorders = []
    for history in histories:
        recorders.append(subprocess.Popen([LAUNCHER, "chaos", "record", history, *options], stdin=subprocess.PIPE))
        cleanup.callback(recorders[-1].kill)

    generator = random.Random(arguments.seed)
    kinds = [kind for kind, count in schedule.fault_counts.items() for _ in range(count)]
    generator.shuffle(kinds)
    period_seconds = (schedule.duration_seconds - 2 * FAULT_FREE_SECONDS) / len(kinds)
    first_fault_time = time.monotonic() + FAULT_FREE_SECONDS
    fault_file = directory / "faults.jsonl"
    with fault_file.open("w") as output:
        print('{"format":"coppice-history","version":1}', file=output)
        for index, kind in enumerate(kinds):
            time.sleep(max(0, first_fault_time + index * period_seconds - time.monotonic()))
            targets = machines if kind == "power_loss_all" else [generator.choice(machines)]
            print(inject_fault(kind, targets, node_options, generator), file=output, flush=True)
        print('{"type":"end"}', file=output)
    wait_until_ready(machines, credentials / "ca.pem")
    for recorder in recorders:
        recorder.communicate()
    return [*histories, fault_file]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("schedule", choices=SCHEDULES)
    parser.add_argument("output_directory", type=Path, help="a new directory for the histories and logs")
    parser.add_argument("--seed", type=int, default=1, help="the seed of the faults' order, targets and durations")
    parser.add_argument("--rate", type=int, default=400, help="the requests per second of each of two recorders")
    parser.add_argument("--id-shards", type=int, default=16)
    parser.add_argument("--unshared", action="store_true", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if not arguments.unshared:
        os.execvp("unshare", ["unshare", "--net", "--mount", sys.executable, *sys.argv, "--unshared"])
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    arguments.output_directory.mkdir()
    run_program("mount", "--mkdir", "-t", "tmpfs", "tmpfs", "/run/netns")
    commands = "link add switch up address 02:00:00:00:00:fe type bridge\naddress add 10.0.0.254/24 dev switch\n"
    run_program("ip", "-batch", "-", input_text=commands + "link set lo up\n")
    with ExitStack() as cleanup:
        histories = run_schedule(arguments, cleanup)
    return subprocess.call([LAUNCHER, "chaos", "check", *histories, "--max-clock-skew-ms=100"])


if __name__ == "__main__":
    sys.exit(main())
