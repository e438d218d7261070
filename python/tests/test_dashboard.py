"""The dashboard in a real browser."""

import json
import random
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from selenium.webdriver.chrome.webdriver import WebDriver
from selenium.webdriver.common.action_chains import ActionChains
from selenium.webdriver.common.by import By
from selenium.webdriver.support.wait import WebDriverWait

import coppice
from browser import start_browser
from local_cluster import LocalCluster

MARKUP = "<img src=x onerror=alert(1)>"
LARGE_LABEL = str(2**63 - 1)


@pytest.fixture
def browser() -> Iterator[WebDriver]:
    with start_browser(1400, 1000) as running_browser:
        yield running_browser


def wait_for_text(browser: WebDriver, element_id: str, expected: str) -> None:
    WebDriverWait(browser, 30).until(
        lambda _: expected in browser.find_element(By.ID, element_id).text,
        f"#{element_id} lacks {expected!r}",
    )


def open_with_status(browser: WebDriver, cluster: LocalCluster, status: dict[str, Any]) -> None:
    """Opens the real page, which then receives `status` in place of the cluster's own."""
    source = f"window.fetch = async () => new Response({json.dumps(json.dumps(status))});"
    browser.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument", {"source": source})
    browser.get(cluster.get_url())


def create_large_status(status: dict[str, Any], node_count: int, cell_count: int) -> dict[str, Any]:
    generator = random.Random(1)
    load = dict.fromkeys(("shed_rate", "write_rate", "stored_point_count", "stored_bytes"), 0)
    load |= {"core_count": 1, "query_rate": 600, "query_p50_ms": 2, "query_p99_ms": 9}
    nodes = [
        status["nodes"][0]
        | {
            "address": f"db{index}:7400",
            "state": "DOWN" if index == 700 else "UP",
            "load": load | {"cpu_utilization": generator.betavariate(2, 6)},
        }
        for index in range(node_count)
    ]
    cells = [
        status["cells"][0]
        | {
            "label": str(index + 1),
            "point_count": generator.randint(40_000, 130_000),
            "scan_cores": generator.random() * (2 if 3000 < index < 3100 else 0.1),
        }
        for index in range(cell_count)
    ]
    return status | {"nodes": nodes, "cells": cells}


def test_shows_nodes_without_errors_or_other_origins(browser: WebDriver, cluster: LocalCluster) -> None:
    browser.get(cluster.get_url())
    for node in cluster.get_nodes():
        wait_for_text(browser, "node-rows", node["address"])
    ActionChains(browser).move_to_element(browser.find_element(By.ID, "treemap")).perform()
    wait_for_text(browser, "tooltip", "Voters: 127.0.0.1")
    assert browser.execute("getLog", {"type": "browser"})["value"] == []
    urls = browser.execute_script("return performance.getEntriesByType('resource').map((entry) => entry.name)")
    assert {url.startswith(cluster.get_url()) for url in urls} == {True}


def test_keeps_text_and_labels_literal(browser: WebDriver, cluster: LocalCluster) -> None:
    status = coppice.Client(cluster.get_url()).get_cluster()
    status["nodes"][0]["address"] = MARKUP
    status["cells"] = [status["cells"][0] | {"label": LARGE_LABEL, "voters": [MARKUP]}]
    status["events"] = [{"time_ms": 0, "kind": "SPLIT", "label": LARGE_LABEL, "reason": MARKUP}]
    open_with_status(browser, cluster, status)
    wait_for_text(browser, "node-rows", MARKUP)
    wait_for_text(browser, "event-rows", f"cell {LARGE_LABEL} {MARKUP}")
    ActionChains(browser).move_to_element(browser.find_element(By.ID, "treemap")).perform()
    wait_for_text(browser, "tooltip", f"Cell {LARGE_LABEL}")
    wait_for_text(browser, "tooltip", MARKUP)


def test_fits_one_screen_with_1000_nodes(browser: WebDriver, cluster: LocalCluster) -> None:
    status = coppice.Client(cluster.get_url()).get_cluster()
    open_with_status(browser, cluster, create_large_status(status, 1000, 20_000))
    wait_for_text(browser, "figures", "999 / 1,000")
    assert browser.find_element(By.ID, "node-rows").text.startswith("db700:7400")
    assert len(browser.find_elements(By.CSS_SELECTOR, "#node-grid span")) == 1000
    assert browser.execute_script(
        "const page = document.documentElement;"
        "return page.scrollWidth <= innerWidth && page.scrollHeight <= innerHeight"
    )


def test_asks_for_token(browser: WebDriver, secure_cluster: LocalCluster, credentials: Path) -> None:
    browser.get(secure_cluster.get_url())
    wait_for_text(browser, "sign-in", "needs a token")
    browser.find_element(By.ID, "token").send_keys("invalid\n")
    wait_for_text(browser, "sign-in-error", "not valid")
    token = (credentials / "read-only.token").read_text().strip()
    browser.find_element(By.ID, "token").send_keys(token + "\n")
    wait_for_text(browser, "figures", "1 / 1")
