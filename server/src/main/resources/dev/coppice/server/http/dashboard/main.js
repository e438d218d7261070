// Polls GET /v1/cluster and renders the panels.

import { Chart } from "./chart.js";
import { getCurrentLoad, renderNodes } from "./nodes.js";
import { renderTreemap } from "./treemap.js";
import {
  computeMaximum,
  computeSum,
  createElement,
  createRow,
  formatCount,
  formatNumber,
  formatTime,
  getElement,
} from "./view.js";

const MIN_POLL_INTERVAL_MILLIS = 1000;
// The status of a large cluster is polled less often, to stay below this many characters per second.
const MAX_POLL_RATE = 1_000_000;
const REQUEST_TIMEOUT_MILLIS = 15_000;
const HISTORY_MILLIS = 5 * 60_000;
const MAX_EVENT_COUNT = 200;
const TOKEN_KEY = "coppice.token";
const EVENT_COLORS = {
  SPLIT: "blue",
  MERGE: "blue",
  REBUILD: "blue",
  ADD_READ_REPLICA: "orange",
  MOVE: "green",
  REPAIR: "red",
  NODE_STATE: "red",
};

const charts = [
  new Chart("latency-chart", 1, [
    { key: "worstP99", name: "p99 of slowest node", color: "orange" },
    { key: "meanP50", name: "mean p50", color: "blue" },
  ]),
  new Chart("traffic-chart", 10, [
    { key: "queryRate", name: "queries", color: "blue" },
    { key: "writeRate", name: "writes", color: "green" },
    { key: "shedRate", name: "shed", color: "red" },
  ]),
  new Chart("cpu-chart", 100, [
    { key: "maxCpu", name: "busiest node", color: "orange" },
    { key: "meanCpu", name: "mean", color: "blue" },
  ]),
];
let samples = [];
let cluster = null;

function createSample(loads) {
  const queryRate = computeSum(loads, (load) => load.query_rate);
  return {
    time: Date.now(),
    queryRate,
    writeRate: computeSum(cluster.id_shards, (shard) => shard.write_rate),
    shedRate: computeSum(loads, (load) => load.shed_rate),
    worstP99: computeMaximum(loads, (load) => load.query_p99_ms),
    meanP50: computeSum(loads, (load) => load.query_p50_ms * load.query_rate) / (queryRate || 1),
    maxCpu: 100 * computeMaximum(loads, (load) => load.cpu_utilization),
    meanCpu: (100 * computeSum(loads, (load) => load.cpu_utilization)) / loads.length,
  };
}

function setHealth(text, color) {
  getElement("health").textContent = text;
  getElement("health").className = `badge ${color}`;
}

function renderHealth(downCount) {
  if (!cluster.directory_available) {
    setHealth("Directory unavailable: no load figures", "red");
  } else if (downCount > 0) {
    setHealth(`${formatCount(downCount, "node")} down`, "red");
  } else if (cluster.pending_operation_count > 0) {
    setHealth(`Rebalancing: ${formatCount(cluster.pending_operation_count, "operation")}`, "orange");
  } else {
    setHealth("Healthy", "green");
  }
}

function renderFigures(nodeCount, downCount) {
  const sample = cluster.directory_available ? samples.at(-1) : undefined;
  const figures = [
    ["Nodes up", `${formatNumber(nodeCount - downCount)} / ${formatNumber(nodeCount)}`],
    ["Points", cluster.directory_available ? formatNumber(cluster.point_count) : "–"],
    ["Cells", formatNumber(cluster.cells.length)],
    ["Read replicas", formatNumber(computeSum(cluster.cells, (cell) => cell.read_replicas.length))],
    ["Queries/s", sample ? formatNumber(sample.queryRate) : "–"],
    ["p99 of slowest node", sample ? `${formatNumber(sample.worstP99)} ms` : "–"],
  ];
  getElement("figures").replaceChildren(
    ...figures.map(([name, value]) =>
      createElement("div", "card", createElement("dt", "muted", name), createElement("dd", "", value)),
    ),
  );
}

function formatGroup(event) {
  if ("label" in event) {
    return `cell ${event.label}`;
  }
  return "shard_index" in event ? `ID shard ${event.shard_index}` : "cluster";
}

function renderEvents() {
  const rows = cluster.events
    .slice(-MAX_EVENT_COUNT)
    .reverse()
    .map((event) =>
      createRow(
        createElement("span", "muted", formatTime(event.time_ms)),
        createElement("span", `badge ${EVENT_COLORS[event.kind] ?? "muted"}`, event.kind.toLowerCase().replaceAll("_", " ")),
        formatGroup(event),
        event.reason,
      ),
    );
  getElement("event-rows").replaceChildren(...(rows.length > 0 ? rows : [createRow("None yet.")]));
  const { totals } = cluster;
  getElement("event-summary").textContent = [
    `in total: ${formatCount(totals.split_count, "split")}`,
    formatCount(totals.merge_count, "merge"),
    formatCount(totals.move_count, "move"),
    formatCount(totals.read_replica_change_count, "read replica change"),
  ].join(", ");
}

function renderCanvases() {
  if (cluster) {
    renderTreemap(cluster.cells);
    charts.forEach((chart) => chart.render(samples));
  }
}

function renderCluster() {
  const nodes = cluster.nodes.filter((node) => node.state !== "REPLACED");
  const downCount = nodes.filter((node) => node.state === "DOWN").length;
  const loads = nodes.map(getCurrentLoad).filter(Boolean);
  if (loads.length > 0) {
    samples = [...samples.filter(({ time }) => time > Date.now() - HISTORY_MILLIS), createSample(loads)];
  }
  const { settings } = cluster;
  getElement("settings").textContent = [
    `${settings.dimension} dimensions`,
    `up to ${formatNumber(settings.max_cell_size)} points per cell`,
    `balancer ${settings.balancer_enabled ? "on" : "off"}`,
  ].join(" · ");
  getElement("overview").hidden = false;
  getElement("overview").classList.remove("stale");
  renderHealth(downCount);
  renderFigures(nodes.length, downCount);
  renderNodes(nodes);
  renderEvents();
  renderCanvases();
}

function showSignIn(errorMessage) {
  sessionStorage.removeItem(TOKEN_KEY);
  setHealth("Signed out", "muted");
  getElement("overview").hidden = true;
  getElement("sign-in").hidden = false;
  getElement("sign-in-error").textContent = errorMessage;
  getElement("token").focus();
}

async function pollCluster() {
  let intervalMillis = MIN_POLL_INTERVAL_MILLIS;
  try {
    if (!document.hidden) {
      const token = sessionStorage.getItem(TOKEN_KEY);
      const response = await fetch("v1/cluster", {
        headers: token ? { Authorization: `Bearer ${token}` } : {},
        signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS),
      });
      const text = await response.text();
      const body = JSON.parse(text);
      if (response.status === 401) {
        showSignIn(token ? body.error.message : "");
        return;
      }
      if (!response.ok) {
        throw new Error(body.error.message);
      }
      cluster = body;
      renderCluster();
      intervalMillis = Math.max(intervalMillis, (1000 * text.length) / MAX_POLL_RATE);
    }
  } catch (error) {
    setHealth(`No current status: ${error.message}`, "red");
    getElement("overview").classList.add("stale");
  }
  setTimeout(pollCluster, intervalMillis);
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem(TOKEN_KEY, getElement("token").value.trim());
  event.target.reset();
  event.target.hidden = true;
  pollCluster();
});
addEventListener("resize", renderCanvases);
pollCluster();
