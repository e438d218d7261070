// Formatting and drawing that the panels share. Text from the cluster only ever becomes a text node.

const HEAT_STOPS = [
  [214, 228, 235],
  [250, 224, 145],
  [243, 146, 62],
  [204, 51, 52],
  [120, 16, 62],
];
const INDEX_STEPS = { ArrowLeft: -1, ArrowUp: -1, ArrowRight: 1, ArrowDown: 1, Home: -Infinity, End: Infinity };
const INTEGER_FORMAT = new Intl.NumberFormat("en-US", { maximumFractionDigits: 0 });
const FRACTION_FORMAT = new Intl.NumberFormat("en-US", { maximumSignificantDigits: 2 });
const COMPACT_FORMAT = new Intl.NumberFormat("en-US", { notation: "compact", maximumSignificantDigits: 3 });
const TIME_FORMAT = new Intl.DateTimeFormat("en-US", { timeStyle: "medium", hourCycle: "h23" });

let refreshTooltip = () => {};

export const getElement = (id) => document.getElementById(id);
export const formatNumber = (value) =>
  (value ?? null) === null ? "unknown" : (value < 10 ? FRACTION_FORMAT : INTEGER_FORMAT).format(value);
export const formatCompact = (value) => COMPACT_FORMAT.format(value);
export const formatTime = (timeMillis) => TIME_FORMAT.format(timeMillis);
export const formatCount = (count, noun) => `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;
export const computeSum = (items, getValue) => items.reduce((sum, item) => sum + getValue(item), 0);
export const computeMaximum = (items, getValue) =>
  items.reduce((maximum, item) => Math.max(maximum, getValue(item)), 0);

export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

export function createRow(...values) {
  return createElement("tr", "", ...values.map((value) => createElement("td", "", value)));
}

export function getThemeColor(name) {
  return getComputedStyle(document.documentElement).getPropertyValue(`--${name}`);
}

/** Returns the color for a heat from 0 to 1. */
export function getHeatColor(heat) {
  const position = Math.min(Math.max(heat, 0), 1) * (HEAT_STOPS.length - 1);
  const index = Math.min(Math.floor(position), HEAT_STOPS.length - 2);
  const channels = HEAT_STOPS[index].map((start, channel) =>
    Math.round(start + (HEAT_STOPS[index + 1][channel] - start) * (position - index)),
  );
  return `rgb(${channels.join(" ")})`;
}

/** Clears a canvas and returns a context that draws in CSS pixels, with the size. */
export function prepareCanvas(canvas) {
  const { clientWidth: width, clientHeight: height } = canvas;
  canvas.width = Math.round(width * devicePixelRatio);
  canvas.height = Math.round(height * devicePixelRatio);
  const context = canvas.getContext("2d");
  context.scale(devicePixelRatio, devicePixelRatio);
  context.font = `11px ${getComputedStyle(canvas).fontFamily}`;
  return { context, width, height };
}

/** Updates the open details after their items have been rendered again. */
export function refreshDetails() {
  if (!getElement("tooltip").hidden) {
    refreshTooltip();
  }
}

/**
 * Shows the details of an item of `element` on hover, on touch and by the arrow keys. `items` has `getCount()`,
 * `findIndex(pointerEvent)`, `getLines(index)` and `reveal(index)`, which returns the item's viewport position.
 */
export function attachDetails(element, items) {
  const tooltip = getElement("tooltip");
  let selectedIndex = 0;

  function showItem(index, { x, y }) {
    selectedIndex = index;
    tooltip.hidden = false;
    // A screen reader announces each assignment.
    const text = items.getLines(index).join("\n");
    if (tooltip.textContent !== text) {
      tooltip.textContent = text;
    }
    refreshTooltip = () => (index < items.getCount() ? showItem(index, { x, y }) : hideItem());
    const clampOffset = (offset, limit) => `${Math.max(0, Math.min(offset + 14, limit - 8))}px`;
    tooltip.style.left = "0";
    tooltip.style.left = clampOffset(x, innerWidth - tooltip.offsetWidth);
    tooltip.style.top = clampOffset(y, innerHeight - tooltip.offsetHeight);
  }

  function hideItem() {
    tooltip.hidden = true;
  }

  function selectItem(index) {
    if (items.getCount() > 0) {
      const clampedIndex = Math.max(0, Math.min(index, items.getCount() - 1));
      showItem(clampedIndex, items.reveal(clampedIndex));
    }
  }

  function handlePointer(event) {
    const index = items.findIndex(event);
    if (index < 0) {
      hideItem();
    } else {
      showItem(index, { x: event.clientX, y: event.clientY });
    }
  }

  element.tabIndex = 0;
  element.setAttribute("aria-describedby", "tooltip");
  element.addEventListener("pointermove", handlePointer);
  element.addEventListener("click", handlePointer);
  // A touch leaves the element when the finger lifts.
  element.addEventListener("pointerleave", (event) => event.pointerType === "touch" || hideItem());
  element.addEventListener("focus", () => element.matches(":focus-visible") && selectItem(selectedIndex));
  element.addEventListener("blur", hideItem);
  element.addEventListener("keydown", (event) => {
    if (event.key === "Escape") {
      hideItem();
    } else if (event.key in INDEX_STEPS) {
      event.preventDefault();
      selectItem(selectedIndex + INDEX_STEPS[event.key]);
    }
  });
}

/** Converts an offset within `element` to a viewport position. */
export function getViewportPosition(element, offsetX, offsetY) {
  const { left, top } = element.getBoundingClientRect();
  return { x: left + offsetX, y: top + offsetY };
}
