"""The dashboard in a real browser."""

import json
import random
import re
from pathlib import Path
from typing import Any

import urllib3
from selenium.webdriver.chrome.webdriver import WebDriver
from selenium.webdriver.common.action_chains import ActionChains
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys
from selenium.webdriver.support.wait import WebDriverWait

import coppice
from local_cluster import LocalCluster

MARKUP = "<img src=x onerror=alert(1)>"
LARGE_LABEL = str(2**63 - 1)


def wait_for_text(browser: WebDriver, element_id: str, expected: str) -> None:
    WebDriverWait(browser, 30).until(
        lambda _: expected in browser.find_element(By.ID, element_id).text,
        f"#{element_id} lacks {expected!r}",
    )


def get_chart_opacity(browser: WebDriver, canvas_id: str) -> str:
    return browser.find_element(By.XPATH, f"//canvas[@id='{canvas_id}']/..").value_of_css_property("opacity")


def open_with_status(browser: WebDriver, cluster: LocalCluster, status: dict[str, Any]) -> None:
    """Opens the real page, which then receives `status` in place of the cluster's own."""
    status = status | {"history": []}
    source = f"window.fetch = async () => new Response({json.dumps(json.dumps(status))});"
    browser.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument", {"source": source})
    browser.get(cluster.get_url())


def create_large_status(status: dict[str, Any], node_count: int, cell_count: int) -> dict[str, Any]:
    generator = random.Random(1)
    load = dict.fromkeys(("shed_rate", "write_rate", "stored_point_count", "stored_bytes", "failed_rate"), 0)
    load |= {"core_count": 1, "capacity_cores": 1, "query_rate": 600, "query_p50_ms": 2, "query_p99_ms": 9}
    nodes = [
        status["nodes"][0]
        | {
            "address": f"db{index}:7400",
            "state": "DOWN" if index == 700 else "UP",
            "load": None if index == 700 else load | {"cpu_utilization": generator.betavariate(2, 6)},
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
    return status | {
        "health": "DEGRADED",
        "problems": [{"kind": "NODES_DOWN", "message": "db700:7400"}],
        "events": [
            {"time_ms": 0, "kind": "REPAIR", "label": cell["label"], "reason": "db700:7400 is down"}
            for cell in cells[:200]
        ],
        "nodes": nodes,
        "cells": cells,
    }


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
    status["problems"] = [{"kind": "NODES_DOWN", "count": 1, "message": MARKUP}]
    status["events"] = [{"time_ms": 0, "kind": "SPLIT", "label": LARGE_LABEL, "reason": MARKUP}]
    open_with_status(browser, cluster, status)
    wait_for_text(browser, "node-rows", MARKUP)
    wait_for_text(browser, "problems", MARKUP)
    wait_for_text(browser, "event-rows", f"cell {LARGE_LABEL} {MARKUP}")
    ActionChains(browser).move_to_element(browser.find_element(By.ID, "treemap")).perform()
    wait_for_text(browser, "tooltip", f"Cell {LARGE_LABEL}")
    wait_for_text(browser, "tooltip", MARKUP)


def replace_status(browser: WebDriver, status: dict[str, Any]) -> None:
    browser.execute_script(
        "const body = arguments[0]; window.fetch = async () => new Response(body)", json.dumps(status)
    )


def test_marks_charts_and_updates_details_when_the_directory_is_lost(browser: WebDriver, cluster: LocalCluster) -> None:
    status = coppice.Client(cluster.get_url()).get_cluster()
    sample = dict.fromkeys(
        ("time_ms", "write_rate", "shed_rate", "failed_rate", "mean_utilization", "max_utilization"), 0
    )
    sample |= {"query_rate": 10, "mean_p50_ms": 1, "max_p99_ms": 345}
    open_with_status(browser, cluster, status)
    replace_status(browser, status | {"history": [sample]})
    wait_for_text(browser, "figures", "345 ms")
    ActionChains(browser).send_keys(Keys.TAB + Keys.TAB).perform()
    wait_for_text(browser, "tooltip", "(up)")
    assert get_chart_opacity(browser, "traffic-chart") == "1"

    nodes = [node | {"state": "UNKNOWN", "load": None} for node in status["nodes"]]
    failures = [{"time_ms": 2000 * index, "count": 2000} for index in range(1, 11)]
    replace_status(browser, status | {"history": [], "nodes": nodes, "failures": failures})

    wait_for_text(browser, "tooltip", "(unknown)")
    wait_for_text(browser, "charts-note", "not current")
    assert get_chart_opacity(browser, "traffic-chart") != "1"
    wait_for_text(browser, "failure-total", "20,000 in 5 minutes")
    assert get_chart_opacity(browser, "failure-chart") == "1"


def test_fits_one_screen_with_1000_nodes(browser: WebDriver, cluster: LocalCluster) -> None:
    status = coppice.Client(cluster.get_url()).get_cluster()
    open_with_status(browser, cluster, create_large_status(status, 1000, 20_000))
    wait_for_text(browser, "figures", "999 / 1,000")
    assert browser.find_element(By.ID, "node-rows").text.startswith("db700:7400")
    assert len(browser.find_elements(By.CSS_SELECTOR, "#node-grid span")) == 1000
    page_size = browser.execute_script(
        "const page = document.documentElement; return [page.scrollWidth, page.scrollHeight]"
    )
    assert page_size == browser.execute_script("return [innerWidth, innerHeight]")
    event_list = browser.find_element(By.CSS_SELECTOR, "#events .scroll")
    assert event_list.size["height"] >= 3 * event_list.find_element(By.TAG_NAME, "tr").size["height"]


def test_shows_details_and_earlier_samples_by_keyboard(browser: WebDriver, cluster: LocalCluster) -> None:
    url = cluster.get_url() + "/v1/cluster/summary"
    WebDriverWait(browser, 30).until(lambda _: len(urllib3.request("GET", url).json()["history"]) > 2)
    browser.get(cluster.get_url())
    # The number of cells depends on what earlier tests wrote to the shared cluster.
    treemap = browser.find_element(By.ID, "treemap")
    WebDriverWait(browser, 30).until(lambda _: re.match(r"A map of [1-9]", treemap.accessible_name))
    for keys, expected in [
        (Keys.TAB, "Voters: "),
        (Keys.TAB + Keys.END, cluster.get_nodes()[-1]["address"]),
        (Keys.TAB + Keys.END, "mean p50"),
    ]:
        ActionChains(browser).send_keys(keys).perform()
        wait_for_text(browser, "tooltip", expected)
    last_sample = browser.find_element(By.ID, "tooltip").text
    ActionChains(browser).send_keys(Keys.HOME).perform()
    assert browser.find_element(By.ID, "tooltip").text != last_sample


def test_works_by_touch_on_narrow_screen(browser: WebDriver, cluster: LocalCluster) -> None:
    metrics = {"width": 390, "height": 1600, "deviceScaleFactor": 1, "mobile": True}
    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)
    browser.execute_cdp_cmd("Emulation.setTouchEmulationEnabled", {"enabled": True})
    status = coppice.Client(cluster.get_url()).get_cluster()
    status["nodes"][0]["load"] |= {"core_count": 8, "capacity_cores": 2, "cpu_utilization": 0.2}
    status["events"] = [{"time_ms": 0, "kind": "ADD_READ_REPLICA", "label": "1234", "reason": "a long reason " * 9}]
    open_with_status(browser, cluster, status)
    wait_for_text(browser, "node-rows", "80%")
    wait_for_text(browser, "event-rows", "add caches")
    assert browser.execute_script("return document.querySelector('#event-rows td:last-child').offsetWidth") > 300
    assert browser.execute_script("return document.documentElement.scrollWidth") == 390
    position = browser.find_element(By.ID, "treemap").location
    touch_point = {"x": position["x"] + 50, "y": position["y"] + 50}
    browser.execute_cdp_cmd("Input.dispatchTouchEvent", {"type": "touchStart", "touchPoints": [touch_point]})
    browser.execute_cdp_cmd("Input.dispatchTouchEvent", {"type": "touchEnd", "touchPoints": []})
    wait_for_text(browser, "tooltip", "Voters: ")


def test_asks_for_token(browser: WebDriver, secure_cluster: LocalCluster, credentials: Path) -> None:
    browser.get(secure_cluster.get_url())
    wait_for_text(browser, "sign-in", "needs a token")
    browser.find_element(By.ID, "token").send_keys("invalid\n")
    wait_for_text(browser, "sign-in-error", "not valid")
    token = (credentials / "read-only.token").read_text().strip()
    browser.find_element(By.ID, "token").send_keys(token + "\n")
    wait_for_text(browser, "figures", "1 / 1")
