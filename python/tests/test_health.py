"""Every interface for operators reports an outage or an overload. `pytest -s` prints the delays.

HealthTest checks the limit of 5 s, in simulated time.
"""

import os
import signal
import socket
import ssl
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import pytest
import urllib3
from selenium.webdriver.chrome.webdriver import WebDriver
from selenium.webdriver.common.by import By

import coppice
from local_cluster import LAUNCHER, LocalCluster, run_cluster

TIMEOUT_S = 90


@pytest.fixture(scope="module")
def large_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    with run_cluster(tmp_path_factory.mktemp("health"), 5, "--dimension", 2, "--id-shards", 2) as cluster:
        coppice.Client(cluster.get_url()).upsert([1, 2, 3], [[0, 0], [1, 1], [2, 2]])
        yield cluster


def wait_until(condition: Callable[[], object], description: str) -> float:
    """Returns the time at which `condition` became true."""
    deadline = time.monotonic() + TIMEOUT_S
    while not condition():
        assert time.monotonic() < deadline, f"{description} is false after timeout_s={TIMEOUT_S}"
        time.sleep(0.1)
    return time.monotonic()


def send_request(node: dict[str, Any], path: str) -> urllib3.BaseHTTPResponse:
    return urllib3.request("GET", node["http_url"] + path, timeout=TIMEOUT_S, retries=False)


def get_text(browser: WebDriver, element_id: str) -> str:
    return browser.find_element(By.ID, element_id).text


def wait_for_full_replication(cluster: LocalCluster) -> Any:
    def is_replicated() -> bool:
        status = send_request(cluster.get_nodes()[0], "/v1/cluster").json()
        return (
            len(status["directory"]["voters"]) == 5
            and status["pending_operation_count"] == 0
            and all(send_request(node, "/readyz/cluster").status == 200 for node in cluster.get_nodes())
        )

    wait_until(is_replicated, "is_replicated")
    return send_request(cluster.get_nodes()[0], "/v1/cluster").json()


@contextmanager
def stop_nodes(cluster: LocalCluster, addresses: list[str], stop_signal: signal.Signals) -> Iterator[None]:
    pids = [node["pid"] for node in cluster.get_nodes() if node["address"] in addresses]
    for pid in pids:
        os.kill(pid, stop_signal)
    try:
        yield
    finally:
        if stop_signal == signal.SIGSTOP:
            for pid in pids:
                os.kill(pid, signal.SIGCONT)
        else:
            cluster.start_nodes()


def create_checks(
    browser: WebDriver, cluster: LocalCluster, node: dict[str, Any], kind: str, exit_code: int
) -> dict[str, Callable[[], bool]]:
    """Returns, for each interface of `node`, a test of whether it shows a new problem of `kind`."""
    log_file = cluster.data_directory / f"{Path(node['data_dir']).name}.log"
    log_offset = len(log_file.read_text())

    def check_command() -> bool:
        result = subprocess.run([LAUNCHER, "status", "--seeds", node["address"]], capture_output=True, text=True)
        return result.returncode == exit_code and kind in result.stdout

    def check_metrics() -> bool:
        return read_metric(send_request(node, "/metrics").data, f'cluster_problems{{kind="{kind}"}}') > 0

    return {
        "status": check_command,
        "/v1/cluster": lambda: any(
            problem["kind"] == kind for problem in send_request(node, "/v1/cluster").json()["problems"]
        ),
        "/metrics": check_metrics,
        "log": lambda: f"{kind}: " in log_file.read_text()[log_offset:],
        "dashboard": lambda: kind in get_text(browser, "problems"),
    }


def wait_for_checks(checks: dict[str, Callable[[], bool]]) -> None:
    start_time = time.monotonic()
    with ThreadPoolExecutor(len(checks)) as executor:
        end_times = executor.map(wait_until, checks.values(), checks)
        print({name: round(end_time - start_time, 1) for name, end_time in zip(checks, end_times, strict=True)})


@pytest.mark.parametrize("stop_signal", [signal.SIGKILL, signal.SIGSTOP], ids=["kill", "pause"])
@pytest.mark.parametrize("kind", ["GROUPS_UNAVAILABLE", "DIRECTORY_UNAVAILABLE"])
def test_reports_lost_majority(
    browser: WebDriver, large_cluster: LocalCluster, kind: str, stop_signal: signal.Signals
) -> None:
    status = wait_for_full_replication(large_cluster)
    is_directory = kind == "DIRECTORY_UNAVAILABLE"
    voters = (status["directory"] if is_directory else status["cells"][0])["voters"]
    # The loss of the directory's leader is the slowest case.
    addresses = sorted(voters, key=lambda voter: voter != status["directory"]["leader"])[: len(voters) // 2 + 1]
    node = next(node for node in large_cluster.get_nodes() if node["address"] not in addresses)
    browser.get(node["http_url"])
    wait_until(lambda: "5 / 5" in get_text(browser, "figures"), "all nodes are up")
    checks = create_checks(browser, large_cluster, node, kind, 4)
    checks["/readyz/cluster"] = lambda: send_request(node, "/readyz/cluster").status == 503
    assert not any(check() for check in checks.values())

    with stop_nodes(large_cluster, addresses, stop_signal):
        wait_for_checks(checks)
        wait_until(lambda: f"{5 - len(addresses)} / 5" in get_text(browser, "figures"), "nodes are absent")
        assert get_text(browser, "health") == "Unavailable"
        if is_directory:
            assert "Points\nunknown" in get_text(browser, "figures")
        else:
            treemap = browser.find_element(By.ID, "treemap")
            wait_until(lambda: "1 unavailable" in treemap.accessible_name, "the cell is drawn as unavailable")
            assert send_request(node, "/readyz").status == 200
    wait_until(lambda: "UNAVAILABLE" not in get_text(browser, "problems"), "the outage has ended")


def test_dashboard_of_paused_node_is_not_healthy(browser: WebDriver, large_cluster: LocalCluster) -> None:
    wait_for_full_replication(large_cluster)
    node = large_cluster.get_nodes()[0]
    browser.get(node["http_url"])
    wait_until(lambda: "5 / 5" in get_text(browser, "figures"), "all nodes are up")
    with stop_nodes(large_cluster, [node["address"]], signal.SIGSTOP):
        wait_for_checks({"dashboard": lambda: "this node does not answer" in get_text(browser, "health")})


def read_metric(metrics: bytes, name: str) -> float:
    return sum(float(line.split()[1]) for line in metrics.decode().splitlines() if line.startswith(f"coppice_{name} "))


def test_exports_write_latency_and_certificate_expiry(secure_cluster: LocalCluster, credentials: Path) -> None:
    url = secure_cluster.get_url()
    context = ssl.create_default_context(cafile=credentials / "ca.pem")
    token = (credentials / "read-write.token").read_text().strip()
    pool = urllib3.PoolManager(ssl_context=context, headers={"Authorization": f"Bearer {token}"})
    before = pool.request("GET", url + "/metrics").data
    assert pool.request("POST", url + "/v1/points/delete", body='{"ids": [987654]}').status == 200
    after = pool.request("GET", url + "/metrics").data
    assert read_metric(after, "write_duration_seconds_count") > read_metric(before, "write_duration_seconds_count")

    address = ("127.0.0.1", int(url.rpartition(":")[2]))
    with context.wrap_socket(socket.create_connection(address), server_hostname=address[0]) as connection:
        expiry_s = ssl.cert_time_to_seconds(str((connection.getpeercert() or {})["notAfter"]))
    assert read_metric(after, "certificate_expiry_timestamp_seconds") == pytest.approx(expiry_s, abs=60)


def test_reports_overload(browser: WebDriver, tmp_path: Path) -> None:
    with run_cluster(tmp_path, 1, "--cores-per-node", 1, "--id-shards", 2) as cluster:
        node = cluster.get_nodes()[0]
        browser.get(node["http_url"])
        checks = create_checks(browser, cluster, node, "OVERLOADED", 3)
        options = f"--generate uniform --count 20000 --k 1000 --query-rate 5000 --write-rate 0 --duration {TIMEOUT_S}"
        with subprocess.Popen([LAUNCHER, "bench", "--seeds", node["address"], *options.split()]) as load:
            try:
                wait_for_checks(checks)
                assert get_text(browser, "health") == "Degraded"
                wait_until(lambda: "Shed/s\n0\n" not in get_text(browser, "figures"), "queries are shed")
            finally:
                load.kill()
        wait_until(lambda: "OVERLOADED" not in get_text(browser, "problems"), "the overload has ended")


def test_launcher_accepts_a_heap_below_its_initial_size(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("COPPICE_JAVA_OPTIONS", "-Xmx192m")
    assert "Usage: coppice node" in subprocess.check_output([LAUNCHER, "node", "--help"], text=True)
