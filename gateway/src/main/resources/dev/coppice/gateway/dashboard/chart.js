// A line chart of the cluster's recent samples.

import {
  attachDetails,
  computeMaximum,
  createElement,
  formatCompact,
  formatNumber,
  formatTime,
  getElement,
  getThemeColor,
  getViewportPosition,
  prepareCanvas,
} from "./view.js";

const MARGIN = { left: 36, right: 4, top: 8, bottom: 18 };
const MIN_SPAN_MILLIS = 30_000;
// Samples further apart than this are not joined: the directory was unavailable.
const MAX_GAP_MILLIS = 6000;
const MIN_LOGARITHMIC_VALUE = 0.1;

/** Returns the least round number that is at least `value`. */
function roundAxisMaximum(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return magnitude * [1, 2, 3, 4, 6, 8, 10].find((factor) => factor * magnitude >= value);
}

/** An axis has the values of its grid lines, and maps a value to a share of the height. */
export const createLinearAxis = (minAxisMaximum) => (largestValue) => {
  const maximum = roundAxisMaximum(Math.max(minAxisMaximum, largestValue));
  return { ticks: [0, maximum / 2, maximum], computeShare: (value) => value / maximum };
};

/** Keeps ordinary values readable beside a spike. */
export const createLogarithmicAxis = (minAxisMaximum) => (largestValue) => {
  const countDecades = (value) => Math.log10(Math.max(1, value / MIN_LOGARITHMIC_VALUE));
  const decadeCount = Math.ceil(countDecades(Math.max(minAxisMaximum, largestValue)));
  return {
    ticks: Array.from({ length: decadeCount + 1 }, (_, index) => MIN_LOGARITHMIC_VALUE * 10 ** index),
    computeShare: (value) => countDecades(value) / decadeCount,
  };
};

function drawGap(context, left, right, bottom) {
  context.fillStyle = getThemeColor("red");
  context.globalAlpha = 0.12;
  context.fillRect(left, MARGIN.top, right - left, bottom - MARGIN.top);
  context.globalAlpha = 1;
  const label = ["directory unavailable", "no data"].find((text) => context.measureText(text).width < right - left);
  context.textAlign = "center";
  context.fillText(label ?? "", (left + right) / 2, MARGIN.top + 14);
}

export class Chart {
  #canvas;
  #series;
  #createAxis;
  #points = [];

  /** Each of `series` has the `key` of a sample's property, a `name` and a theme `color`. */
  constructor(canvasId, createAxis, series) {
    this.#canvas = getElement(canvasId);
    this.#series = series;
    this.#createAxis = createAxis;
    this.#canvas.parentElement
      .querySelector(".legend")
      .append(...series.map(({ name, color }) => createElement("span", color, `● ${name}`)));
    attachDetails(this.#canvas, {
      getCount: () => this.#points.length,
      findIndex: (event) => this.#points.findLastIndex(({ x }) => x <= event.offsetX),
      reveal: (index) => getViewportPosition(this.#canvas, this.#points[index].x, 0),
      getLines: (index) => {
        const { sample } = this.#points[index];
        return [formatTime(sample.time), ...series.map(({ key, name }) => `${name}: ${formatNumber(sample[key])}`)];
      },
    });
  }

  render(samples, { startTime, endTime }) {
    const { context, width, height } = prepareCanvas(this.#canvas);
    if (samples.length === 0) {
      return;
    }
    const span = Math.max(MIN_SPAN_MILLIS, endTime - startTime);
    const largestValue = computeMaximum(this.#series, ({ key }) => computeMaximum(samples, (sample) => sample[key]));
    const axis = this.#createAxis(largestValue);
    const right = width - MARGIN.right;
    const bottom = height - MARGIN.bottom;
    const computeY = (value) => bottom - axis.computeShare(value) * (bottom - MARGIN.top);
    const computeX = (time) => right - ((endTime - time) / span) * (right - MARGIN.left);
    this.#points = samples.map((sample) => ({ sample, x: computeX(sample.time) }));

    const times = [startTime, ...samples.map(({ time }) => time), endTime];
    times.slice(1).forEach((time, index) => {
      if (time - times[index] > MAX_GAP_MILLIS) {
        drawGap(context, computeX(times[index]), computeX(time), bottom);
      }
    });

    context.textAlign = "right";
    for (const value of axis.ticks) {
      context.fillStyle = getThemeColor("border");
      context.fillRect(MARGIN.left, Math.round(computeY(value)), right - MARGIN.left, 1);
      context.fillStyle = getThemeColor("muted");
      context.fillText(formatCompact(value), MARGIN.left - 6, computeY(value) + 4);
    }
    context.fillText(formatTime(endTime), right, height - 2);
    context.textAlign = "left";
    context.fillText(formatTime(endTime - span), MARGIN.left, height - 2);

    context.lineWidth = 1.75;
    context.lineJoin = context.lineCap = "round";
    for (const { key, color } of this.#series.toReversed()) {
      context.strokeStyle = getThemeColor(color);
      context.beginPath();
      this.#points.forEach(({ sample, x }, index) => {
        if (index === 0 || sample.time - samples[index - 1].time > MAX_GAP_MILLIS) {
          context.moveTo(x, computeY(sample[key]));
        }
        context.lineTo(x, computeY(sample[key]));
      });
      context.stroke();
      context.fillStyle = context.strokeStyle;
      context.beginPath();
      context.arc(this.#points.at(-1).x, computeY(samples.at(-1)[key]), 2.5, 0, 2 * Math.PI);
      context.fill();
    }
  }
}
