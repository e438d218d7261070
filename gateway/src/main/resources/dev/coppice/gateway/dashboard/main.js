// Polls the summary and, less often in a large cluster, the cells, and renders the panels.

import { Chart, createLinearAxis, createLogarithmicAxis } from "./chart.js";
import { isAbsent, renderNodes } from "./nodes.js";
import { renderTreemap } from "./treemap.js";
import { createElement, createRow, formatCount, formatNumber, formatTime, getElement, refreshDetails } from "./view.js";

const MIN_POLL_INTERVAL_MILLIS = 1000;
// The status of a large cluster is polled less often, to stay below this many characters per second.
const MAX_POLL_RATE = 1_000_000;
const REQUEST_TIMEOUT_MILLIS = 15_000;
// A summary takes up to 2.5 s without the directory.
const MAX_STATUS_AGE_MILLIS = 4000;
const HISTORY_MILLIS = 5 * 60_000;
const FAILURE_INTERVAL_MILLIS = 2000;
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

/** The API has kept the names of the events from the releases with read replicas. */
function formatEventKind(kind) {
  return kind.replace("READ_REPLICA", "CACHES").toLowerCase().replaceAll("_", " ");
}

const charts = [
  new Chart("latency-chart", createLogarithmicAxis(100), [
    { key: "max_p99_ms", name: "p99 of slowest node", color: "orange" },
    { key: "mean_p50_ms", name: "mean p50", color: "blue" },
  ]),
  new Chart("traffic-chart", createLinearAxis(10), [
    { key: "query_rate", name: "queries", color: "blue" },
    { key: "write_rate", name: "writes", color: "green" },
    { key: "shed_rate", name: "shed", color: "orange" },
  ]),
  new Chart("cpu-chart", createLinearAxis(100), [
    { key: "maxCpu", name: "busiest node", color: "orange" },
    { key: "meanCpu", name: "mean", color: "blue" },
  ]),
];
const failureChart = new Chart("failure-chart", createLinearAxis(10), [
  { key: "rate", name: "per second", color: "red" },
]);
let samples = [];
let clusterId = null;
let cluster = null;
let cells = [];
let staleTimer = 0;

/** Keeps the older samples, which a new leader of the directory lacks. */
function mergeHistory(history) {
  if (history.length > 0) {
    const minTime = history.at(-1).time_ms - HISTORY_MILLIS;
    samples = [
      ...samples.filter(({ time }) => time > minTime && time < history[0].time_ms),
      ...history.map((sample) => ({
        ...sample,
        time: sample.time_ms,
        maxCpu: 100 * sample.max_utilization,
        meanCpu: 100 * sample.mean_utilization,
      })),
    ];
  }
}

/** Changes the text only if it differs, because a screen reader announces each change. */
function setHealth(text, color) {
  if (getElement("health").textContent !== text) {
    getElement("health").textContent = text;
  }
  getElement("health").className = `badge ${color}`;
}

function renderHealth() {
  if (cluster.health === "UNAVAILABLE") {
    setHealth("Unavailable", "red");
  } else if (cluster.health === "DEGRADED") {
    setHealth("Degraded", "orange");
  } else if (cluster.pending_operation_count > 0) {
    setHealth(`Healthy, rebalancing: ${formatCount(cluster.pending_operation_count, "operation")}`, "green");
  } else {
    setHealth("Healthy", "green");
  }
  getElement("problems").hidden = cluster.problems.length === 0;
  getElement("problems").replaceChildren(
    ...cluster.problems.map(({ kind, message }) =>
      createElement(
        "li",
        "",
        createElement("span", `badge ${kind.endsWith("UNAVAILABLE") ? "red" : "orange"}`, kind),
        ` ${message}`,
      ),
    ),
  );
}

function renderFigures() {
  const sample = cluster.history.at(-1);
  const upCount = cluster.nodes.filter((node) => !isAbsent(node)).length;
  const figures = [
    ["Nodes up", `${formatNumber(upCount)} / ${formatNumber(cluster.nodes.length)}`],
    ["Points", formatNumber(cluster.point_count)],
    ["Cells", formatNumber(cluster.cell_count)],
    ["Caches", formatNumber(cluster.read_replica_count)],
    ["Queries/s", formatNumber(sample?.query_rate)],
    ["Shed/s", formatNumber(sample?.shed_rate)],
    ["Failed/s", formatNumber(sample?.failed_rate)],
    ["Worst node's p99", sample?.query_rate > 0 ? `${formatNumber(sample.max_p99_ms)} ms` : "unknown"],
  ];
  getElement("figures").replaceChildren(
    ...figures.map(([name, value]) =>
      createElement("div", "card", createElement("dt", "muted", name), createElement("dd", "", value)),
    ),
  );
}

function renderCollections() {
  const { collections, collection_count: count } = cluster;
  getElement("collections").hidden = count <= 1;
  getElement("collection-summary").textContent =
    count > collections.length ? `the ${collections.length} busiest of ${formatNumber(count)}` : "";
  getElement("collection-rows").replaceChildren(
    ...collections.map((collection) =>
      createRow(
        collection.name,
        collection.aliases.join(", "),
        collection.state.toLowerCase().replaceAll("_", " "),
        String(collection.dimension),
        collection.metric,
        ...["point_count", "cell_count", "scan_rate", "write_rate"].map((key) => formatNumber(collection[key])),
      ),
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
  const emptyText = cluster.directory_available ? "None yet." : "Unknown.";
  const rows = cluster.events
    .slice(-MAX_EVENT_COUNT)
    .reverse()
    .map((event) =>
      createRow(
        createElement("span", "muted", formatTime(event.time_ms)),
        createElement("span", `badge ${EVENT_COLORS[event.kind] ?? "muted"}`, formatEventKind(event.kind)),
        formatGroup(event),
        event.reason,
      ),
    );
  getElement("event-rows").replaceChildren(...(rows.length > 0 ? rows : [createRow(emptyText)]));
  const { totals } = cluster;
  getElement("event-summary").textContent = [
    `in total: ${formatCount(totals.split_count, "split")}`,
    formatCount(totals.merge_count, "merge"),
    formatCount(totals.move_count, "move"),
    formatCount(totals.read_replica_change_count, "cache change"),
  ].join(", ");
}

/** Returns a sample for every interval of the range, also for those without failures. */
function listFailureRates(failures, { startTime, endTime }) {
  const countsByTime = new Map(failures.map(({ time_ms: time, count }) => [time, count]));
  const rates = [];
  for (let time = endTime - (endTime % FAILURE_INTERVAL_MILLIS); time >= startTime; time -= FAILURE_INTERVAL_MILLIS) {
    rates.unshift({ time, rate: (1000 * (countsByTime.get(time) ?? 0)) / FAILURE_INTERVAL_MILLIS });
  }
  return rates;
}

function renderCanvases() {
  if (cluster) {
    renderTreemap(cells);
    const failures = cluster.failures ?? [];
    const times = [...samples.map(({ time }) => time), ...failures.map((failure) => failure.time_ms)];
    const timeRange = { startTime: Math.min(...times), endTime: Math.max(...times) };
    charts.forEach((chart) => chart.render(samples, timeRange));
    failureChart.render(listFailureRates(failures, timeRange), timeRange);
    const total = failures.reduce((sum, { count }) => sum + count, 0);
    getElement("failure-total").textContent = `${formatNumber(total)} in 5 minutes`;
    refreshDetails();
  }
}

function renderSummary(summary) {
  cluster = summary;
  mergeHistory(summary.history);
  for (const card of document.querySelectorAll("#charts > :not(#failures)")) {
    card.classList.toggle("stale", summary.history.length === 0);
  }
  getElement("charts-note").hidden = summary.history.length > 0;
  const { settings } = cluster;
  getElement("settings").textContent = [
    cluster.collection_count > 1 ? formatCount(cluster.collection_count, "collection") : `${settings.dimension} dimensions`,
    `up to ${formatNumber(settings.max_cell_size)} points per cell`,
    `balancer ${settings.balancer_enabled ? "on" : "off"}`,
  ].join(" · ");
  getElement("overview").hidden = false;
  getElement("overview").classList.remove("stale");
  renderHealth();
  renderFigures();
  renderNodes(cluster.nodes);
  renderCollections();
  renderEvents();
  renderCanvases();
}

function markStale(reason) {
  setHealth(`No current status: ${reason}`, "red");
  getElement("overview").classList.add("stale");
}

function restartStaleTimer() {
  clearTimeout(staleTimer);
  staleTimer = setTimeout(() => markStale("this node does not answer"), MAX_STATUS_AGE_MILLIS);
}

function showSignIn(errorMessage) {
  clearTimeout(staleTimer);
  sessionStorage.removeItem(TOKEN_KEY);
  setHealth("Signed out", "muted");
  getElement("overview").hidden = true;
  getElement("sign-in").hidden = false;
  getElement("sign-in-error").textContent = errorMessage;
  getElement("token").focus();
}

/** Polls `path` until `signIn` is aborted, which a refused token does. */
async function pollStatus(path, signIn, onStatus, onError) {
  while (!signIn.signal.aborted) {
    const startTime = performance.now();
    let intervalMillis = MIN_POLL_INTERVAL_MILLIS;
    try {
      if (!document.hidden) {
        const token = sessionStorage.getItem(TOKEN_KEY);
        const response = await fetch(path, {
          headers: token ? { Authorization: `Bearer ${token}` } : {},
          signal: AbortSignal.any([signIn.signal, AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS)]),
        });
        const text = await response.text();
        const body = JSON.parse(text);
        if (response.status === 401) {
          signIn.abort();
          showSignIn(token ? body.error.message : "");
          return;
        }
        if (!response.ok) {
          throw new Error(body.error.message);
        }
        const responseClusterId = response.headers.get("Coppice-Cluster-Id");
        if (responseClusterId !== clusterId) {
          clusterId = responseClusterId;
          samples = [];
        }
        onStatus(body);
        intervalMillis = Math.max(intervalMillis, (1000 * text.length) / MAX_POLL_RATE);
      }
    } catch (error) {
      if (!signIn.signal.aborted) {
        onError(error);
      }
    }
    await new Promise((resolve) => setTimeout(resolve, startTime + intervalMillis - performance.now()));
  }
}

function startPolling() {
  const signIn = new AbortController();
  restartStaleTimer();
  pollStatus(
    "v1/cluster/summary",
    signIn,
    (summary) => {
      restartStaleTimer();
      renderSummary(summary);
    },
    (error) => {
      clearTimeout(staleTimer);
      markStale(error.message);
    },
  );
  pollStatus(
    "v1/cluster",
    signIn,
    (status) => {
      cells = status.cells;
      getElement("cells").classList.remove("stale");
      renderCanvases();
    },
    () => getElement("cells").classList.add("stale"),
  );
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem(TOKEN_KEY, getElement("token").value.trim());
  event.target.reset();
  event.target.hidden = true;
  startPolling();
});
addEventListener("resize", renderCanvases);
startPolling();
