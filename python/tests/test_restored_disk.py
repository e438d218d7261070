"""A single node starts on an old copy of its data directory."""

import json
import shutil
import signal
import subprocess
import time
import urllib.error
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import pytest

from local_cluster import LAUNCHER, LocalCluster, run_cluster

pytestmark = pytest.mark.skipif(not Path("/dev/shm").is_dir(), reason="a node detects an old copy through /dev/shm")

DIMENSION = 256
ROW_COUNT = 40_000
TIMEOUT_SECONDS = 120
# `recover` rebuilds the ID shard, which then refuses writes for this long. An import keeps retrying.
READ_ONLY_SECONDS = 120


@pytest.fixture
def node(tmp_path: Path) -> Iterator[LocalCluster]:
    with run_cluster(tmp_path / "cluster", 1, "--dimension", DIMENSION, "--id-shards", 1) as running_cluster:
        yield running_cluster


def wait_until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"the condition is false after {TIMEOUT_SECONDS} s")
        time.sleep(0.001)


def create_command(node: LocalCluster, *arguments: object) -> list[str]:
    return [str(LAUNCHER), *map(str, arguments), "--seeds", node.get_nodes()[0]["address"]]


def read_error(node: LocalCluster) -> str:
    """Returns the error body of a get, or an empty string."""
    try:
        urllib.request.urlopen(f"{node.get_url()}/v1/points/0", timeout=TIMEOUT_SECONDS).close()
    except urllib.error.HTTPError as error:
        with error:
            return error.read().decode()
    except OSError:
        pass
    return ""


def copy_disk(node: LocalCluster, copy_directory: Path) -> None:
    data_directory = node.get_nodes()[0]["data_dir"]
    node.stop_nodes()
    shutil.copytree(data_directory, copy_directory)
    node.start_nodes()


@contextmanager
def restore_disk(node: LocalCluster, copy_directory: Path) -> Iterator[None]:
    """Starts the node on the copy, yields while it waits, and then runs `recover --trust-disks`."""
    data_directory = node.get_nodes()[0]["data_dir"]
    node.stop_nodes()
    shutil.rmtree(data_directory)
    copy_directory.rename(data_directory)
    with subprocess.Popen([LAUNCHER, "cluster", "start", "--data-dir", node.data_directory]) as process:
        try:
            wait_until(lambda: "--trust-disks" in read_error(node))
            yield
            report = json.loads(subprocess.check_output(create_command(node, "recover", "--json")))
            options = ["--yes", "--plan", report["plan_digest"], "--trust-disks"]
            subprocess.run(create_command(node, "recover", *options), check=True)
            process.wait(TIMEOUT_SECONDS)
        finally:
            process.kill()


@contextmanager
def pause_import(node: LocalCluster, directory: Path) -> Iterator["subprocess.Popen[bytes]"]:
    """Starts an import of vectors of ones, and pauses it after its first checkpoint."""
    np.save(directory / "ones.npy", np.ones((ROW_COUNT, DIMENSION), np.float32))
    checkpoint = directory / "checkpoint.json"
    command = create_command(node, "import", directory / "ones.npy", "--row-ids", "--checkpoint", checkpoint)
    with subprocess.Popen(command) as process:
        try:
            wait_until(lambda: checkpoint.exists() and json.loads(checkpoint.read_text())["stored_row_count"] > 0)
            process.send_signal(signal.SIGSTOP)
            yield process
        finally:
            process.kill()


def count_imported_rows(node: LocalCluster, directory: Path) -> int:
    subprocess.run(create_command(node, "export", directory / "export.npy"), check=True)
    return int(np.load(directory / "export.npy")[:, 0].sum())


def test_request_error_says_that_the_node_is_running(node: LocalCluster, tmp_path: Path) -> None:
    copy_disk(node, tmp_path / "copy")
    np.save(tmp_path / "point.npy", np.ones((1, DIMENSION), np.float32))
    subprocess.run(create_command(node, "import", tmp_path / "point.npy"), check=True)

    with restore_disk(node, tmp_path / "copy"):
        error = read_error(node)

    assert "is running, but" in error


def test_running_import_detects_lost_rows(node: LocalCluster, tmp_path: Path) -> None:
    copy_disk(node, tmp_path / "copy")
    with pause_import(node, tmp_path) as process:
        with restore_disk(node, tmp_path / "copy"):
            pass
        process.send_signal(signal.SIGCONT)
        exit_code = process.wait(READ_ONLY_SECONDS + TIMEOUT_SECONDS)

    assert exit_code != 0 or count_imported_rows(node, tmp_path) == ROW_COUNT


def test_resumed_import_detects_older_vectors(node: LocalCluster, tmp_path: Path) -> None:
    np.save(tmp_path / "zeros.npy", np.zeros((ROW_COUNT, DIMENSION), np.float32))
    subprocess.run(create_command(node, "import", tmp_path / "zeros.npy"), check=True)
    copy_disk(node, tmp_path / "copy")
    with pause_import(node, tmp_path) as process, restore_disk(node, tmp_path / "copy"):
        process.kill()

    exit_code = subprocess.run(process.args).returncode

    assert exit_code != 0 or count_imported_rows(node, tmp_path) == ROW_COUNT
