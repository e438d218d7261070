#!/usr/bin/env python3
"""Takes a picture of the dashboard while a local cluster absorbs a hotspot.

The picture is taken a while after the first read replica appears. Run it with the Python of
.tools/python, which python/run-checks installs.
"""

import argparse
import subprocess
import tempfile
import time
from pathlib import Path

import urllib3

from browser import start_browser
from local_cluster import LAUNCHER, REPOSITORY, run_cluster


def wait_for_read_replica(url: str, bench: subprocess.Popen[bytes]) -> None:
    while bench.poll() is None:
        cells = urllib3.request("GET", url + "/v1/cluster", timeout=30).json()["cells"]
        if any(cell["read_replicas"] for cell in cells):
            return
        time.sleep(1)
    raise SystemExit("coppice bench ended before a read replica appeared; raise --query-rate")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output", type=Path, default=REPOSITORY / "docs/images/hotspot.png")
    parser.add_argument("--nodes", type=int, default=8, help="each node gets one core")
    parser.add_argument("--count", type=int, default=2_000_000, help="the number of points")
    parser.add_argument("--query-rate", type=int, default=20_000)
    parser.add_argument("--delay", type=float, default=15, help="seconds after the first replica")
    arguments = parser.parse_args()

    with (
        tempfile.TemporaryDirectory() as directory,
        run_cluster(Path(directory), arguments.nodes, "--cores-per-node", 1) as cluster,
        start_browser(1400, 1000) as browser,
    ):
        seed_address = cluster.get_nodes()[0]["address"]
        command = [str(LAUNCHER), "bench", "--generate", "hotspot", "--seeds", seed_address]
        command += [f"--count={arguments.count}", f"--query-rate={arguments.query_rate}"]
        with subprocess.Popen(command) as bench:
            try:
                browser.get(cluster.get_url())
                wait_for_read_replica(cluster.get_url(), bench)
                time.sleep(arguments.delay)
                arguments.output.parent.mkdir(parents=True, exist_ok=True)
                arguments.output.write_bytes(browser.get_screenshot_as_png())
            finally:
                bench.terminate()


if __name__ == "__main__":
    main()
