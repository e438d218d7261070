// The load of each node: a table of the busiest and, in a large cluster, one square for every node.

import {
  attachDetails,
  createElement,
  createRow,
  formatCount,
  formatNumber,
  getElement,
  getHeatColor,
  getViewportPosition,
} from "./view.js";

const MAX_COUNT_WITHOUT_GRID = 24;
const MAX_ROW_COUNT = 100;
const MIN_GRID_COLUMN_COUNT = 24;
const GRID_ASPECT_RATIO = 4;

const grid = getElement("node-grid");
const addressOrder = new Intl.Collator("en", { numeric: true });
let gridNodes = [];
let listedNodes = [];

export const isAbsent = (node) => node.state === "DOWN" || node.state === "UNKNOWN";

const getUtilization = ({ load }) => (load ? (load.cpu_utilization * load.core_count) / load.capacity_cores : 0);
const formatPercent = (share) => `${Math.round(100 * share)}%`;

function createMeter(utilization) {
  const bar = createElement("div", utilization > 0.85 ? "red" : utilization > 0.65 ? "orange" : "green");
  bar.style.width = formatPercent(Math.min(utilization, 1));
  return createElement("div", "meter", createElement("div", "track", bar), formatPercent(utilization));
}

function createNodeRow(node) {
  const name = createElement("span", "", node.address);
  if (node.state !== "UP") {
    name.append(createElement("span", `badge ${isAbsent(node) ? "red" : "orange"}`, node.state.toLowerCase()));
  }
  const { load } = node;
  const figures = load
    ? [createMeter(getUtilization(node)), formatNumber(load.query_rate), formatNumber(load.query_p99_ms)]
    : ["–", "–", "–"];
  return createRow(name, ...figures, formatNumber(node.replica_count));
}

function createSquare(node) {
  const square = createElement("span", node.load ? "" : "down");
  if (node.load) {
    square.style.background = getHeatColor(getUtilization(node));
  }
  return square;
}

function describeNode(node) {
  const { load } = node;
  const lines = [
    `${node.address} (${node.state.toLowerCase()})`,
    `Node id ${node.node_id}, zone ${node.zone || "none"}`,
    `${formatCount(node.replica_count, "replica")}, leader of ${formatCount(node.leader_count, "group")}`,
  ];
  if (load) {
    lines.push(
      `${formatPercent(getUtilization(node))} of ${formatCount(load.capacity_cores, "core")}`,
      `${formatNumber(load.query_rate)} queries/s, ${formatNumber(load.shed_rate)} shed/s, ${formatNumber(load.failed_rate)} failed/s`,
      `${formatCount(load.stored_point_count, "point")} in ${formatNumber(load.stored_bytes / 2 ** 20)} MiB`,
      `${formatNumber(load.free_disk_bytes / 2 ** 30)} GiB of disk free`,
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
  listedNodes = isLarge
    ? byAddress.toSorted((first, second) => getPriority(second) - getPriority(first)).slice(0, MAX_ROW_COUNT)
    : byAddress;
  getElement("node-rows").replaceChildren(...listedNodes.map(createNodeRow));
  getElement("node-summary").textContent = isLarge ? "squares by CPU, blue if unknown; busiest listed first" : "";
}

/** `container` has one child for each node that `getNodes` returns. */
function attachNodeDetails(container, getNodes) {
  attachDetails(container, {
    getCount: () => getNodes().length,
    findIndex: (event) => Array.from(container.children).findIndex((child) => child.contains(event.target)),
    getLines: (index) => describeNode(getNodes()[index]),
    reveal: (index) => {
      container.children[index].scrollIntoView({ block: "nearest" });
      return getViewportPosition(container.children[index], 0, 10);
    },
  });
}

attachNodeDetails(grid, () => gridNodes);
attachNodeDetails(getElement("node-rows"), () => listedNodes);
