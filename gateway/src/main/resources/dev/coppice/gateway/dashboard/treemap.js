// The cells as an ordered treemap. Cells that are neighbors in the routing tree stay close together.

import {
  attachDetails,
  computeMaximum,
  computeSum,
  formatCompact,
  formatCount,
  formatNumber,
  getElement,
  getHeatColor,
  getViewportPosition,
  prepareCanvas,
} from "./view.js";

// The scale ends at no less than this, so that a nearly idle cluster does not look hot.
const MIN_SCALE_CORES = 0.25;
// An empty cell keeps this share of the mean area, so that it stays visible.
const MIN_AREA_SHARE = 0.05;
const MAX_LISTED_ADDRESSES = 8;

// These take the place of the load's color, and are not on its scale.
const BORDER_COLORS = { UNAVAILABLE: "#ff4d61", UNDER_REPLICATED: "#1d6fe8" };
const STATE_COLORS = { UNAVAILABLE: "#14141c", UNKNOWN: "#9aa1ad" };

const canvas = getElement("treemap");
let tiles = [];

/** Halves the list by weight, and the rectangle along its longer side, until each cell has a tile. */
function computeTiles(cells, width, height) {
  const minWeight = 1 + (MIN_AREA_SHARE * computeSum(cells, (cell) => cell.point_count)) / cells.length;
  const offsets = [0];
  cells.forEach((cell) => offsets.push(offsets.at(-1) + Math.max(cell.point_count, minWeight)));
  const result = [];

  function divideRange(start, end, left, top, right, bottom) {
    if (end - start === 1) {
      result.push({ cell: cells[start], left, top, right, bottom });
      return;
    }
    const half = (offsets[start] + offsets[end]) / 2;
    let middle = start + 1;
    while (middle < end - 1 && offsets[middle + 1] - half < half - offsets[middle]) {
      middle++;
    }
    const share = (offsets[middle] - offsets[start]) / (offsets[end] - offsets[start]);
    if (right - left > bottom - top) {
      const x = left + share * (right - left);
      divideRange(start, middle, left, top, x, bottom);
      divideRange(middle, end, x, top, right, bottom);
    } else {
      const y = top + share * (bottom - top);
      divideRange(start, middle, left, top, right, y);
      divideRange(middle, end, left, y, right, bottom);
    }
  }

  if (cells.length > 0) {
    divideRange(0, cells.length, 0, 0, width, height);
  }
  return result;
}

const formatState = (cell) => cell.state.toLowerCase().replace("_", "-");

function drawTile(context, { cell, left, top, right, bottom }, heat) {
  // Tiny tiles overlap slightly, because gaps between them would show as a moiré pattern.
  const side = Math.min(right - left, bottom - top);
  const gap = side < 7 ? -0.5 : Math.min(2, side / 12);
  const width = right - left - gap;
  const height = bottom - top - gap;
  context.fillStyle = STATE_COLORS[cell.state] ?? getHeatColor(heat);
  context.fillRect(left, top, width, height);
  if (cell.state in BORDER_COLORS) {
    context.strokeStyle = BORDER_COLORS[cell.state];
    context.lineWidth = 2;
    context.strokeRect(left + 1, top + 1, width - 2, height - 2);
  }
  if (width < 28 || height < 20) {
    return;
  }
  const lines = [cell.label, cell.state === "HEALTHY" ? formatCompact(cell.point_count) : formatState(cell)];
  if (cell.read_replicas.length > 0) {
    lines.splice(1, 0, `+${formatCount(cell.read_replicas.length, "cache")}`);
  }
  // A label is shown in full or not at all.
  if (context.measureText(cell.label).width > width - 10) {
    return;
  }
  context.fillStyle = heat > 0.62 || cell.state === "UNAVAILABLE" ? "#ffffff" : "#1b2230";
  lines.slice(0, Math.floor((height - 6) / 14)).forEach((line, index) => {
    if (context.measureText(line).width <= width - 10) {
      context.globalAlpha = index === 0 ? 1 : 0.75;
      context.fillText(line, left + 5, top + 15 + 14 * index);
    }
  });
  context.globalAlpha = 1;
}

function formatAddresses(addresses) {
  const omittedCount = addresses.length - MAX_LISTED_ADDRESSES;
  const list = addresses.slice(0, MAX_LISTED_ADDRESSES).join(", ") || "none";
  return omittedCount > 0 ? `${list} and ${omittedCount} more` : list;
}

export function renderTreemap(cells) {
  const { context, width, height } = prepareCanvas(canvas);
  const scaleCores = Math.max(MIN_SCALE_CORES, computeMaximum(cells, (cell) => cell.scan_cores));
  tiles = computeTiles(cells, width, height);
  tiles.forEach((tile) => drawTile(context, tile, tile.cell.scan_cores / scaleCores));
  getElement("heat-maximum").textContent = formatCount(scaleCores, "core");
  const unavailableCount = cells.filter((cell) => cell.state === "UNAVAILABLE").length;
  canvas.ariaLabel = `A map of ${formatCount(cells.length, "cell")}, ${unavailableCount} unavailable`;
}

getElement("heat-scale").style.background =
  `linear-gradient(to right, ${[0, 0.25, 0.5, 0.75, 1].map(getHeatColor).join(", ")})`;

attachDetails(canvas, {
  getCount: () => tiles.length,
  findIndex: ({ offsetX: x, offsetY: y }) =>
    tiles.findIndex((tile) => x >= tile.left && x < tile.right && y >= tile.top && y < tile.bottom),
  reveal: (index) => getViewportPosition(canvas, tiles[index].left, tiles[index].top),
  getLines: (index) => {
    const { cell } = tiles[index];
    return [
      `Cell ${cell.label}${cell.collection === "default" ? "" : ` of ${cell.collection}`} (${formatState(cell)})`,
      `${formatCount(cell.point_count, "point")}, ${formatNumber(cell.write_rate)} writes/s`,
      `${formatNumber(cell.scan_rate)} scans/s on ${formatCount(cell.scan_cores, "core")}`,
      `Leader: ${cell.leader ?? "unknown"}`,
      `Voters: ${formatAddresses(cell.voters)}`,
      `Caches: ${formatAddresses(cell.read_replicas)}`,
    ];
  },
});
