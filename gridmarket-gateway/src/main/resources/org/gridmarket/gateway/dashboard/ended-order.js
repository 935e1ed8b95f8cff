// What an ended order received, with the cause of each shortfall.

import { createBadge, createFigure, createMarketLink, createNote, createTable } from "./components.js";
import { createElement } from "./dom.js";
import { formatDateTime, formatLabel, formatMoney, formatNumber, formatPercent } from "./format.js";

/** @param {EndedOrder} ended */
export function createEndedOrderSection({ order, homeShortfallPercent, levelShortfallPercent, shortfalls, changes }) {
  const heading = createElement(
    "div",
    { class: "row" },
    createElement("h3", {}, `Ended order ${order.orderId}`),
    createBadge(order.status === "expired" ? "warning" : "normal", formatLabel(order.status)),
    order.deadline && createNote(`${formatEnergy(order.energyKwh)} by ${formatDateTime(order.deadline)}`),
  );
  const figures = createElement(
    "dl",
    { class: "figures" },
    createFigure("Filled", formatEnergy(order.filledKwh)),
    createFigure("Cost", formatMoney(order.amountGbp)),
    homeShortfallPercent !== undefined && createFigure("Home's shortfall then", formatPercent(homeShortfallPercent)),
    levelShortfallPercent !== undefined && createFigure("Mean of its level", formatPercent(levelShortfallPercent)),
  );
  const table = createShortfallTable({ shortfalls, changes });
  return createElement("article", { class: "stack order" }, heading, figures, table);
}

/** @param {Pick<EndedOrder, "shortfalls" | "changes">} order */
export function createShortfallTable({ shortfalls, changes }) {
  const rows = shortfalls.map(({ time, type, energyKwh, cause, bindingMarketId, changeVersion }) => {
    const change = changes.find(({ marketId, version }) => marketId === bindingMarketId && version === changeVersion);
    return [
      formatDateTime(time),
      `${formatLabel(type)} ${formatEnergy(energyKwh)}`,
      cause ? formatLabel(cause) : "–",
      bindingMarketId ? createMarketLink(bindingMarketId) : "–",
      change ? formatChange(change) : "–",
    ];
  });
  return rows.length > 0 && createTable(["Time", "Event", "Cause", "Binding market", "Change"], rows);
}

/** @param {number | undefined} energyKwh */
function formatEnergy(energyKwh) {
  return energyKwh === undefined ? "" : `${formatNumber(energyKwh, 1)} kWh`;
}

/** @param {EndedOrder["changes"][number]} change */
function formatChange({ action, caller, time, reason, limitId }) {
  const author = limitId?.startsWith("scenario-") ? "the scenario" : caller;
  return `${formatLabel(action)} by ${author} on ${formatDateTime(time)}${reason && `: ${reason}`}`;
}
