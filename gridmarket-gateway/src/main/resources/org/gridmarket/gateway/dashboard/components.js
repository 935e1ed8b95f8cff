// Small elements that several panels share.

import { createElement, createSvgElement } from "./dom.js";
import { formatLabel, formatLoading, formatNumber } from "./format.js";
import { formatLink, formatMarketLink, readRoute } from "./route.js";

/**
 * @param {string} title
 * @param {string} subtitle
 * @param {Child[]} children
 */
export function createPanel(title, subtitle, ...children) {
  const heading = createElement("h2", {}, `${title} `, createElement("small", {}, subtitle));
  return createElement("section", { class: "panel" }, heading, ...children);
}

/** @param {string} text */
export function createNote(text) {
  return createElement("p", { class: "muted" }, text);
}

/**
 * @param {string} colorClass
 * @param {string} text
 */
export function createBadge(colorClass, text) {
  return createElement("span", { class: `badge ${colorClass}` }, text);
}

/**
 * Returns one entry of a description list.
 * @param {string} label
 * @param {string} value
 * @param {string} [detail]
 * @param {string} [className]
 */
export function createFigure(label, value, detail, className) {
  const description = createElement("dd", {}, value, detail && createElement("small", {}, detail));
  return createElement("div", { class: className }, createElement("dt", {}, label), description);
}

/**
 * @param {string} colorClass
 * @param {number} percent
 */
export function createMeter(colorClass, percent) {
  const bar = createSvgElement("rect", { width: `${Math.min(100, percent)}%`, height: "100%" });
  return createSvgElement("svg", { class: `meter ${colorClass}`, "aria-hidden": true }, bar);
}

/** @param {number} percent flow as a share of the limit */
export function classifyLoading(percent) {
  if (percent > 100) {
    return "critical";
  }
  if (percent >= 90) {
    return "high";
  }
  return percent >= 70 ? "warning" : "normal";
}

/** @param {string} marketId */
export function createMarketLink(marketId) {
  return createElement("a", { href: formatMarketLink(marketId) }, marketId);
}

/**
 * Returns a link with the market's peak loading, or with a badge if its shard is unavailable.
 * @param {Market | MarketIdentity} market
 * @param {{href?: string, selected?: boolean, formatFigure?: (market: Market) => string}} options
 */
export function createMarketRow(market, { href = formatMarketLink(market.marketId), selected, formatFigure } = {}) {
  const figures =
    "flowKw" in market
      ? [
          createMeter(classifyLoading(market.peakLoadingPercent), market.peakLoadingPercent),
          createElement("span", {}, formatFigure?.(market) ?? formatLoading(market.peakLoadingPercent)),
        ]
      : [createElement("span", {}), createElement("small", { class: "error" }, "no data")];
  const name = createElement("span", {}, `${market.marketId} `, createElement("small", {}, formatLabel(market.kind)));
  return createElement("a", { class: "list-row", href, "aria-current": selected }, name, ...figures);
}

/**
 * @param {string[]} headings
 * @param {Child[][]} rows
 */
export function createTable(headings, rows) {
  const head = createElement("tr", {}, ...headings.map((heading) => createElement("th", {}, heading)));
  const body = rows.map((cells) => createElement("tr", {}, ...cells.map((cell) => createElement("td", {}, cell))));
  return createElement("table", {}, createElement("thead", {}, head), createElement("tbody", {}, ...body));
}

/**
 * @param {"sort" | "direction"} parameter
 * @param {Record<string, string>} labelsByValue
 * @param {string} selectedValue
 */
export function createTabs(parameter, labelsByValue, selectedValue = readRoute()[parameter]) {
  const tabs = Object.entries(labelsByValue).map(([value, label]) =>
    createElement("a", { href: formatLink({ [parameter]: value }), "aria-current": selectedValue === value }, label),
  );
  return createElement("span", { class: "tabs" }, ...tabs);
}

/**
 * @param {"treeOffset" | "deviceOffset"} parameter
 * @param {number} pageSize
 * @param {number} matchCount
 */
export function createPager(parameter, pageSize, matchCount) {
  const offset = Number(readRoute()[parameter]);
  const end = Math.min(offset + pageSize, matchCount);
  /** @type {(label: string, newOffset: number) => Element} */
  const createLink = (label, newOffset) =>
    createElement("a", { href: formatLink({ [parameter]: String(newOffset) }) }, label);
  return (
    (offset > 0 || end < matchCount) &&
    createElement(
      "div",
      { class: "row pager" },
      offset > 0 && createLink("Previous", Math.max(0, offset - pageSize)),
      createNote(`${formatNumber(offset + 1)}–${formatNumber(end)} of ${formatNumber(matchCount)}`),
      end < matchCount && createLink("Next", end),
    )
  );
}
