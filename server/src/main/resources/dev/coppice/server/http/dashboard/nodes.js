// The load of each node: a table of the busiest and, in a large cluster, one square for every node.

import {
  attachTooltip,
  createElement,
  createRow,
  formatCount,
  formatNumber,
  getElement,
  getHeatColor,
} from "./view.js";

const MAX_COUNT_WITHOUT_GRID = 24;
const MAX_ROW_COUNT = 100;
const MIN_GRID_COLUMN_COUNT = 24;
const GRID_ASPECT_RATIO = 4;

const grid = getElement("node-grid");
const addressOrder = new Intl.Collator("en", { numeric: true });
let gridNodes = [];

/** Returns the load, or null if the node is down, whose last report is then out of date. */
export const getCurrentLoad = (node) => (node.state === "DOWN" ? null : node.load);

const getUtilization = (node) => getCurrentLoad(node)?.cpu_utilization ?? 0;
const formatPercent = (share) => `${Math.round(100 * share)}%`;

function createMeter(utilization) {
  const bar = createElement("div", utilization > 0.85 ? "red" : utilization > 0.65 ? "orange" : "green");
  bar.style.width = formatPercent(Math.min(utilization, 1));
  return createElement("div", "meter", createElement("div", "track", bar), formatPercent(utilization));
}

function createNodeRow(node) {
  const name = createElement("span", "", node.address);
  if (node.state !== "UP") {
    name.append(createElement("span", `badge ${node.state === "DOWN" ? "red" : "orange"}`, node.state.toLowerCase()));
  }
  const load = getCurrentLoad(node);
  const figures = load
    ? [createMeter(load.cpu_utilization), formatNumber(load.query_rate), formatNumber(load.query_p99_ms)]
    : ["–", "–", "–"];
  const row = createRow(name, ...figures, formatNumber(node.replica_count));
  row.title = describeNode(node).join("\n");
  return row;
}

function createSquare(node) {
  const square = createElement("span", node.state === "DOWN" ? "down" : "");
  if (node.state !== "DOWN") {
    square.style.background = getHeatColor(getUtilization(node));
  }
  return square;
}

function describeNode(node) {
  const load = getCurrentLoad(node);
  const lines = [
    `${node.address} (${node.state.toLowerCase()})`,
    `Node id ${node.node_id}, zone ${node.zone || "none"}`,
    `${formatCount(node.replica_count, "replica")}, leader of ${formatCount(node.leader_count, "group")}`,
  ];
  if (load) {
    lines.push(
      `${formatPercent(load.cpu_utilization)} of ${formatCount(load.core_count, "core")}`,
      `${formatNumber(load.query_rate)} queries/s, ${formatNumber(load.shed_rate)} shed/s`,
      `${formatCount(load.stored_point_count, "point")} in ${formatNumber(load.stored_bytes / 2 ** 20)} MiB`,
    );
  }
  return lines;
}

export function renderNodes(nodes) {
  const byAddress = nodes.toSorted((first, second) => addressOrder.compare(first.address, second.address));
  const isLarge = nodes.length > MAX_COUNT_WITHOUT_GRID;
  gridNodes = isLarge ? byAddress : [];
  grid.hidden = !isLarge;
  const columnCount = Math.max(MIN_GRID_COLUMN_COUNT, Math.ceil(Math.sqrt(GRID_ASPECT_RATIO * nodes.length)));
  grid.style.gridTemplateColumns = `repeat(${columnCount}, 1fr)`;
  grid.replaceChildren(...gridNodes.map(createSquare));

  const getPriority = (node) => (node.state === "UP" ? getUtilization(node) : Number.MAX_VALUE);
  const listedNodes = isLarge
    ? byAddress.toSorted((first, second) => getPriority(second) - getPriority(first)).slice(0, MAX_ROW_COUNT)
    : byAddress;
  getElement("node-rows").replaceChildren(...listedNodes.map(createNodeRow));
  getElement("node-summary").textContent = isLarge ? "squares by CPU, blue if down; busiest listed first" : "";
}

attachTooltip(grid, (event) => {
  const node = gridNodes[Array.prototype.indexOf.call(grid.children, event.target)];
  return node && describeNode(node);
});
