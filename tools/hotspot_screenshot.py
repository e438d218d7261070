#!/usr/bin/env python3
"""Takes a picture of the dashboard while `coppice demo` absorbs a hotspot.

It needs 7 cores or more, so that the demo gives each node its own. Run it with the Python of
.tools/python, which python/run-checks installs.
"""

import argparse
import subprocess
import time
from pathlib import Path

import urllib3

from browser import start_browser
from local_cluster import LAUNCHER, REPOSITORY

URL_PREFIX = "Dashboard: "
HOTSPOT_PHASE = "hotspot-1"


def wait_for_cache(url: str) -> None:
    """Waits until the hottest cell has one. Fails with a connection error if the demo ends first."""
    while True:
        cells = urllib3.request("GET", url + "/v1/cluster").json()["cells"]
        if max(cells, key=lambda cell: cell["scan_rate"] or 0)["read_replicas"]:
            return
        time.sleep(0.5)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output", type=Path, default=REPOSITORY / "docs/images/hotspot.png")
    parser.add_argument("--delay", type=float, default=14, help="seconds after the hot cell's first cache")
    arguments = parser.parse_args()

    command = [str(LAUNCHER), "demo", "--phase-seconds=25"]
    with start_browser(1400, 900) as browser, subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as demo:
        try:
            assert demo.stdout
            url = next(line for line in demo.stdout if line.startswith(URL_PREFIX)).removeprefix(URL_PREFIX).strip()
            browser.get(url)
            next(line for line in demo.stdout if HOTSPOT_PHASE in line)
            wait_for_cache(url)
            time.sleep(arguments.delay)
            arguments.output.parent.mkdir(parents=True, exist_ok=True)
            arguments.output.write_bytes(browser.get_screenshot_as_png())
        finally:
            demo.terminate()


if __name__ == "__main__":
    main()
