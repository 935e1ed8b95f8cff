// One home's devices, with the reasons for each live order's schedule and each ended order's shortfall.

import { loadSwitchAlert } from "./alerts.js";
import { encodePath, getJson, ignoreNotFound } from "./api.js";
import { createChart } from "./chart.js";
import { createBadge, createFigure, createMarketLink, createNote, createPanel, createTable } from "./components.js";
import { createElement } from "./dom.js";
import { createEndedOrderSection, createShortfallTable } from "./ended-order.js";
import { formatDateTime, formatLabel, formatMoney, formatNumber, formatPercent, formatPower } from "./format.js";
import { createPriceChart, createSlotColumns } from "./market-charts.js";

/** @type {Record<string, string>} */
const CONSTRAINT_DESCRIPTIONS = {
  none: "Nothing",
  not_open: "No supply is published yet",
  max_power: "The order's power or the device's rating",
  limit_price: "The order's limit price",
  no_headroom: "No headroom",
  holdback: "Headroom is held back until nearer the slot",
  part_slot: "The window covers only part of a scarce slot",
};

/** @param {import("./route.js").Route} route */
export async function loadHome(route) {
  /** @type {DevicePage} */
  const { devices } = await getJson(encodePath`/v1/markets/${route.market}/devices`, { homeId: route.home });
  if (devices.length === 0) {
    throw new Error(`feeder '${route.market}' has no home '${route.home}'`);
  }
  const heading = createElement(
    "div",
    { class: "row" },
    createElement("h1", {}, route.home),
    createBadge("accent", "Home"),
    createNote("on feeder"),
    createMarketLink(route.market),
  );
  return [heading, ...(await Promise.all([loadSwitchAlert(route.market), ...devices.map(loadDevice)]))];
}

/** @param {Device} device */
async function loadDevice({ deviceId }) {
  /** @type {DeviceDetail} */
  const device = await getJson(encodePath`/v1/devices/${deviceId}`);
  /** @type {(Explanation | undefined)[]} An order may end between the two requests. */
  const explanations = await Promise.all(
    device.orders.map(({ orderId }) =>
      getJson(encodePath`/v1/devices/${deviceId}/orders/${orderId}/explanation`).catch(ignoreNotFound),
    ),
  );
  /** @type {{orders: EndedOrder[]}} */
  const ended = await getJson(encodePath`/v1/devices/${deviceId}/ended-orders`);
  const ratings = `import ${formatPower(device.maxImportKw)}, export ${formatPower(device.maxExportKw)}`;
  return createPanel(
    deviceId,
    `${formatLabel(device.kind)}, ${ratings}${device.removed ? ", removed" : ""}`,
    device.orders.length === 0 && createNote("No live order."),
    ...explanations.map((explanation) => explanation?.slots && createOrderSection(explanation)),
    ...ended.orders.map(createEndedOrderSection),
  );
}

/** @param {Explanation} explanation */
function createOrderSection(explanation) {
  const { order, slots } = explanation;
  const terms = `${formatLabel(order.side)} ${formatNumber(order.energyKwh, 1)} kWh by ${formatDateTime(order.deadline)}`;
  const heading = createElement(
    "div",
    { class: "row" },
    createElement("h3", {}, terms),
    createBadge(order.serviceLevel, formatLabel(order.serviceLevel)),
    createBadge(order.status === "filled" ? "normal" : "warning", formatLabel(order.status)),
    createNote(`order ${order.orderId}`),
  );
  const details =
    slots.length === 0
      ? [createNote("The order's window has no slot inside the horizon.")]
      : [
          createElement(
            "div",
            { class: "columns" },
            createPanel("Schedule", "kW", createScheduleChart(explanation)),
            createPanel("Current price", "£/MWh", createPriceChart(slots)),
          ),
          createConstraintTable(explanation),
        ];
  return createElement(
    "article",
    { class: "stack order" },
    heading,
    createOrderFigures(explanation),
    createShortfallTable(explanation),
    ...details,
  );
}

/** @param {Explanation} explanation */
function createOrderFigures({ order, queuedAheadCount, homeShortfallPercent, levelShortfallPercent }) {
  return createElement(
    "dl",
    { class: "figures" },
    createFigure("Filled", `${formatNumber(order.filledKwh, 1)} kWh`),
    createFigure("Cost in open slots", formatMoney(order.schedule.reduce((sum, fill) => sum + fill.amountGbp, 0))),
    createFigure("Limit price per MWh", formatMoney(order.limitPricePerMwh)),
    order.status !== "filled" && createFigure("Orders ranked ahead", formatNumber(queuedAheadCount)),
    createFigure(`Home's ${order.side} shortfall`, formatPercent(homeShortfallPercent), "starts at the mean"),
    createFigure(
      `Mean ${order.side} shortfall`,
      formatPercent(levelShortfallPercent),
      `of ${order.serviceLevel} homes`,
    ),
  );
}

/** @param {Explanation} explanation */
function createScheduleChart({ order, slots }) {
  return createChart({
    description: "Booked power by slot",
    heightPixels: 120,
    formatValue: formatPower,
    columns: createSlotColumns(slots, 6),
    series: [
      { label: "Booked", shape: "bar", colorClass: "accent", values: slots.map((slot) => slot.bookedKw) },
      { label: "Maximum", shape: "dashed-line", colorClass: "plain", values: slots.map(() => order.maxPowerKw) },
    ],
  });
}

/**
 * Returns a row for each run of slots with the same constraint and binding market.
 * @param {Explanation} explanation
 */
function createConstraintTable({ slots, advanceLimitKwh }) {
  const advanceShare = advanceLimitKwh > 0 ? `at most ${formatNumber(advanceLimitKwh, 1)} kWh` : "nothing";
  /** @type {Record<string, string>} */
  const descriptions = {
    ...CONSTRAINT_DESCRIPTIONS,
    advance_share: `A shortage is expected, so the order may book ${advanceShare} until nearer the slot`,
  };
  const rows = slots
    .filter(
      (slot, index) =>
        slot.constraint !== slots[index - 1]?.constraint || slot.bindingMarketId !== slots[index - 1]?.bindingMarketId,
    )
    .map((slot) => [
      formatDateTime(slot.start),
      descriptions[slot.constraint] ?? formatLabel(slot.constraint),
      slot.bindingMarketId ? createMarketLink(slot.bindingMarketId) : "–",
    ]);
  return createTable(["From", "What prevents more power", "Congested at"], rows);
}
