// The selected market: its figures and charts, and its children or devices.

import { createMarketAlerts, loadSwitchAlert } from "./alerts.js";
import { encodePath, getJson, searchMarkets } from "./api.js";
import {
  classifyLoading,
  createBadge,
  createFigure,
  createMarketLink,
  createMeter,
  createNote,
  createPager,
  createPanel,
  createTable,
  createTabs,
} from "./components.js";
import { createElement } from "./dom.js";
import { formatLabel, formatLoading, formatMoney, formatNumber, formatPercent, formatPower } from "./format.js";
import { createLimitButton } from "./limit-dialog.js";
import { createCurvePanel, createFlowPanel, createPriceChart } from "./market-charts.js";
import { formatLink } from "./route.js";

/** @import { Route } from "./route.js" */

const CHILD_COUNT = 5;
const DEVICE_PAGE_SIZE = 24;
/** The ratio of peak loadings above which an open market changes direction. It prevents flapping near a tie. */
const DIRECTION_CHANGE_RATIO = 1.1;

/** @type {{ marketId: string, direction: Direction } | undefined} */
let defaultView;

/**
 * @param {Route} route
 * @param {Caller} caller
 */
export async function loadMarket(route, caller) {
  /** @type {MarketDetail} */
  const market = await getJson(encodePath`/v1/markets/${route.market}`);
  const direction = selectDirection(route, market);
  const lastOpenIndex = market.slots.findLastIndex((slot) => slot.pricePerMwh !== undefined);
  const slots = lastOpenIndex < 0 ? market.slots : market.slots.slice(0, lastOpenIndex + 1);
  const selectedSlot = slots.find((slot) => slot.start === route.slot) ?? slots[0];
  return [
    createHeading(market, caller, direction),
    market.kind === "feeder" && (await loadSwitchAlert(market.marketId)),
    createTiles(market),
    createFlowPanel(slots, direction, selectedSlot, market.marginKw),
    createElement(
      "div",
      { class: "columns" },
      createPanel("Price", "£/MWh", createPriceChart(slots)),
      createCurvePanel(selectedSlot, direction),
    ),
    createElement("div", { class: "columns" }, createFairnessPanel(market), createMoneyPanel(market)),
  ];
}

/**
 * Returns the route's direction, or else the one with the higher peak loading.
 * @param {Route} route
 * @param {MarketDetail} market
 * @returns {Direction}
 */
function selectDirection(route, { marketId, slots }) {
  if (route.direction === "import" || route.direction === "export") {
    return route.direction;
  }
  const importPeak = calculatePeakLoading(slots, "import");
  const exportPeak = calculatePeakLoading(slots, "export");
  const isNearTie = Math.max(importPeak, exportPeak) <= DIRECTION_CHANGE_RATIO * Math.min(importPeak, exportPeak);
  if (defaultView?.marketId !== marketId || !isNearTie) {
    defaultView = { marketId, direction: exportPeak > importPeak ? "export" : "import" };
  }
  return defaultView.direction;
}

/**
 * Returns the highest ratio of flow to limit in `direction`, or 0 if no slot has a flow in it.
 * @param {MarketDetail["slots"]} slots
 * @param {Direction} direction
 */
function calculatePeakLoading(slots, direction) {
  const loadings = slots.map((slot) => {
    const { positionKw, limitKw } = slot[`${direction}Flow`];
    const flowKw = positionKw + (direction === "import" ? slot.baseLoadKw : -slot.baseLoadKw);
    return flowKw > 0 ? flowKw / limitKw : 0;
  });
  return Math.max(0, ...loadings);
}

/**
 * Lists the children with the longest queues, or a feeder's devices.
 * @param {Route} route
 */
export async function loadMembers(route) {
  const page = await searchMarkets({ parentId: route.market, sort: "queue", limit: CHILD_COUNT });
  const childCount = page.matchCount + page.unavailableMatchCount;
  if (childCount === 0) {
    return loadDevices(route);
  }
  const rows = page.markets.map((child) => [
    createMarketLink(child.marketId),
    formatNumber(child.queuedOrderCount),
    formatNumber(child.liveOrderCount),
    formatPower(child.flowKw),
    formatPower(child.importLimitKw),
    formatMoney(child.currentSlotOpen ? child.pricePerMwh : undefined),
  ]);
  const table = createTable(["Market", "Queued", "Live orders", "Flow", "Import limit", "Price per MWh"], rows);
  return [createPanel("Longest queues", `${rows.length} of ${formatNumber(childCount)} child markets`, table)];
}

/** @param {Route} route */
async function loadDevices(route) {
  const query = { offset: Number(route.deviceOffset), limit: DEVICE_PAGE_SIZE };
  /** @type {DevicePage} */
  const page = await getJson(encodePath`/v1/markets/${route.market}/devices`, query);
  const links = page.devices.map((device) =>
    createElement(
      "a",
      { href: formatLink({ market: device.feederId, home: device.homeId }) },
      `${device.deviceId} `,
      createElement("small", {}, formatLabel(device.kind)),
    ),
  );
  const list =
    links.length > 0 ? createElement("div", { class: "device-grid" }, ...links) : createNote("None enrolled.");
  const pager = createPager("deviceOffset", DEVICE_PAGE_SIZE, page.matchCount);
  return [createPanel("Devices", "select one to see its home's orders", list, pager)];
}

/**
 * @param {MarketDetail} market
 * @param {Caller} caller
 * @param {Direction} direction
 */
function createHeading(market, caller, direction) {
  const titleRow = createElement(
    "div",
    { class: "row" },
    createElement("h1", {}, market.marketId),
    createBadge("accent", formatLabel(market.kind)),
    !market.quoting && createBadge("warning", "No open slot"),
    createElement("span", { class: "spacer" }),
    createTabs("direction", { import: "Import", export: "Export" }, direction),
    caller.role === "operator" && (caller.permissions?.includes("limits") ?? true) && createLimitButton(market),
  );
  return createElement("div", {}, titleRow, ...createMarketAlerts(market));
}

/** @param {MarketDetail} market */
function createTiles(market) {
  const exporting = market.flowKw < 0;
  const limit = `limit ${formatPower(exporting ? market.exportLimitKw : market.importLimitKw)}`;
  const loadingClass = `panel ${classifyLoading(market.peakLoadingPercent)}`;
  return createElement(
    "dl",
    { class: "figures tiles" },
    createFigure(`Scheduled ${exporting ? "export" : "import"}`, formatPower(Math.abs(market.flowKw)), limit, "panel"),
    createMeasurementTile(market),
    createFigure("Peak loading", formatLoading(market.peakLoadingPercent), "as scheduled", loadingClass),
    createFigure("Price now", formatMoney(market.slots[0].pricePerMwh), "per MWh", "panel"),
    createFigure(
      "Queued orders",
      formatNumber(market.queuedOrderCount),
      `of ${formatNumber(market.liveOrderCount)} live`,
      "panel",
    ),
    createFigure("Devices", formatNumber(market.deviceCount), "enrolled", "panel"),
  );
}

/** @param {Market} market */
function createMeasurementTile({ measurement, importLimitKw, exportLimitKw }) {
  if (!measurement) {
    return undefined;
  }
  const { powerKw, stale } = measurement;
  const limitKw = powerKw < 0 ? exportLimitKw : importLimitKw;
  return createFigure(
    `Measured ${powerKw < 0 ? "export" : "import"}`,
    formatPower(Math.abs(powerKw)),
    stale ? "stale" : `limit ${formatPower(limitKw)}`,
    Math.abs(powerKw) > limitKw ? "panel critical" : "panel",
  );
}

/** @param {MarketDetail} market */
function createFairnessPanel(market) {
  const rows = Object.entries(market.shortfallPercent).map(([level, percent]) =>
    createElement(
      "div",
      { class: "list-row shortfall" },
      createElement("span", {}, formatLabel(level)),
      createMeter(level, percent),
      createElement("span", {}, formatPercent(percent)),
    ),
  );
  return createPanel("Fairness", "unserved share of recently ended orders", ...rows);
}

/** @param {MarketDetail} market */
function createMoneyPanel({ money }) {
  const figures = createElement(
    "dl",
    { class: "figures" },
    createFigure("Charged", formatMoney(money.chargedGbp)),
    createFigure("To supply", formatMoney(money.paidToSupplyGbp)),
    createFigure("To devices", formatMoney(money.paidToDevicesGbp)),
    createFigure("Rent", formatMoney(money.networkRentGbp)),
    createFigure("Release margin", formatMoney(money.releaseMarginGbp)),
    createFigure("Supply spread", formatMoney(money.supplySpreadGbp)),
    money.unfundedPremiumGbp !== 0 &&
      createFigure("Unfunded premium", formatMoney(money.unfundedPremiumGbp), "paid from the rent"),
  );
  return createPanel("Money", "all fills so far", figures);
}
