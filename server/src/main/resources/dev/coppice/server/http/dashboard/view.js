// Formatting and drawing that the panels share. Text from the cluster only ever becomes a text node.

const HEAT_STOPS = [
  [214, 228, 235],
  [250, 224, 145],
  [243, 146, 62],
  [204, 51, 52],
  [120, 16, 62],
];
const INTEGER_FORMAT = new Intl.NumberFormat("en-US", { maximumFractionDigits: 0 });
const FRACTION_FORMAT = new Intl.NumberFormat("en-US", { maximumSignificantDigits: 2 });
const COMPACT_FORMAT = new Intl.NumberFormat("en-US", { notation: "compact", maximumSignificantDigits: 3 });
const TIME_FORMAT = new Intl.DateTimeFormat("en-US", { timeStyle: "medium", hourCycle: "h23" });

export const getElement = (id) => document.getElementById(id);
export const formatNumber = (value) => (value < 10 ? FRACTION_FORMAT : INTEGER_FORMAT).format(value);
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

/** Shows the lines that `getLines` returns for a pointer event over `element`, if there are any. */
export function attachTooltip(element, getLines) {
  const tooltip = getElement("tooltip");
  element.addEventListener("pointermove", (event) => {
    const lines = getLines(event);
    tooltip.hidden = !lines;
    if (lines) {
      tooltip.textContent = lines.join("\n");
      const clampOffset = (offset, limit) => `${Math.max(0, Math.min(offset + 14, limit - 8))}px`;
      tooltip.style.left = "0";
      tooltip.style.left = clampOffset(event.clientX, innerWidth - tooltip.offsetWidth);
      tooltip.style.top = clampOffset(event.clientY, innerHeight - tooltip.offsetHeight);
    }
  });
  element.addEventListener("pointerleave", () => {
    tooltip.hidden = true;
  });
}
