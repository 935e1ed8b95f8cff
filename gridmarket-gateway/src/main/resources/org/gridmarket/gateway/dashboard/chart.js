// An SVG chart of bars and step lines over equal columns. Its x coordinates are relative, so it needs no resize handler.

import { createElement, createSvgElement } from "./dom.js";

const TICK_COUNT = 5;
const BAR_GAP = 0.08;
const TICK_FORMAT = new Intl.NumberFormat("en-GB", { maximumSignificantDigits: 4 });

/**
 * @typedef {object} Series
 * @property {string} label
 * @property {"bar" | "faint-bar" | "line" | "dashed-line"} shape
 * @property {string} colorClass
 * @property {(number | undefined)[]} values by column; `undefined` leaves a gap
 * @property {(number | undefined)[]} [baselines] what each value is stacked on; 0 by default
 *
 * @typedef {object} Column
 * @property {string} title
 * @property {string} [axisLabel]
 * @property {string} [href]
 * @property {boolean} [selected]
 *
 * @typedef {object} Chart
 * @property {string} description
 * @property {number} heightPixels
 * @property {Column[]} columns
 * @property {Series[]} series
 * @property {(value: number) => string} formatValue
 * @property {number} [axisDivisor] the values per unit of the y axis; 1 by default
 */

/** @param {Chart} chart */
export function createChart(chart) {
  const { heightPixels, columns, series, axisDivisor = 1 } = chart;
  const ticks = computeTicks(series);
  const maximum = ticks[ticks.length - 1];
  /** @param {number} value */
  const scaleY = (value) => (heightPixels * (maximum - value)) / (maximum - ticks[0]);
  const axis = ticks.flatMap((tick) => [
    createSvgElement("line", { class: "grid-line", x2: "100%", y1: scaleY(tick), y2: scaleY(tick) }),
    createSvgElement(
      "text",
      { x: -8, y: scaleY(tick) + 4, "text-anchor": "end" },
      TICK_FORMAT.format(tick / axisDivisor),
    ),
  ]);
  const plot = createSvgElement(
    "svg",
    { viewBox: `0 0 ${columns.length} ${heightPixels}`, preserveAspectRatio: "none" },
    ...series.map((entry) =>
      createSvgElement("path", { class: `${entry.shape} ${entry.colorClass}`, d: tracePath(entry, scaleY) }),
    ),
  );
  const image = createSvgElement(
    "svg",
    { height: heightPixels, role: "img", "aria-label": chart.description },
    ...axis,
    plot,
    ...columns.map((_, index) => createColumn(chart, index)),
  );
  const legend = series.map((entry) =>
    createElement("span", { class: entry.colorClass, "data-shape": entry.shape }, entry.label),
  );
  return createElement(
    "div",
    { class: "chart" },
    createElement("div", { class: "legend" }, ...legend),
    createElement("div", { class: "chart-body" }, image),
  );
}

/**
 * Returns at least two round values that span 0 and all of `series`.
 * @param {Series[]} series
 */
function computeTicks(series) {
  const values = series.flatMap((entry) =>
    entry.values.map((value, index) => (value ?? 0) + (entry.baselines?.[index] ?? 0)),
  );
  const minimum = Math.min(0, ...values);
  const maximum = Math.max(0, minimum + 1, ...values);
  const minStep = (maximum - minimum) / TICK_COUNT;
  const magnitude = 10 ** Math.floor(Math.log10(minStep));
  const step = magnitude * ([1, 2, 2.5, 5].find((factor) => factor * magnitude >= minStep) ?? 10);
  const firstIndex = Math.floor(minimum / step);
  return Array.from({ length: Math.ceil(maximum / step) - firstIndex + 1 }, (_, index) => (firstIndex + index) * step);
}

/**
 * @param {Series} series
 * @param {(value: number) => number} scaleY
 */
function tracePath({ shape, values, baselines }, scaleY) {
  const segments = values.map((value, index) => {
    if (value === undefined) {
      return "";
    }
    const baseline = baselines?.[index] ?? 0;
    const y = scaleY(baseline + value);
    return shape.endsWith("bar")
      ? `M${index + BAR_GAP} ${scaleY(baseline)}V${y}H${index + 1 - BAR_GAP}V${scaleY(baseline)}Z`
      : `${values[index - 1] === undefined ? "M" : "L"}${index} ${y}h1`;
  });
  return segments.join("");
}

/**
 * Returns a column's axis label, and the area that shows its values under the pointer.
 * @param {Chart} chart
 * @param {number} index
 */
function createColumn({ columns, series, heightPixels, formatValue }, index) {
  const { title, axisLabel, href, selected } = columns[index];
  const widthPercent = 100 / columns.length;
  const readings = series.flatMap(({ label, values }) =>
    values[index] === undefined ? [] : [`${label} ${formatValue(values[index])}`],
  );
  const labelPosition = { x: `${(index + 0.5) * widthPercent}%`, y: heightPixels + 16, "text-anchor": "middle" };
  return createSvgElement(
    "a",
    { class: "column", href, tabindex: -1, "aria-current": selected },
    createSvgElement("rect", { x: `${index * widthPercent}%`, width: `${widthPercent}%`, height: heightPixels }),
    // Unlike SVG text, HTML wraps on a narrow screen.
    createSvgElement(
      "foreignObject",
      { class: "readout", x: -44, y: -22, height: heightPixels },
      createElement("div", {}, [title, ...readings].join(" · ")),
    ),
    axisLabel && createSvgElement("text", labelPosition, axisLabel),
  );
}
