// Failed nodes, unavailable shards, overloaded or cut-off markets, open switches and pending changes of limit.

import { encodePath, getJson, searchMarkets } from "./api.js";
import { createMarketLink } from "./components.js";
import { createElement } from "./dom.js";
import { formatDateTime, formatNumber, formatPower } from "./format.js";
import { formatLink, readRoute } from "./route.js";

const MAX_ALERTS_PER_KIND = 4;
const MAX_EXPANDED_ALERTS = 1000;
const MAX_LISTED_IDS = 5;

const ALERT_STATES = [
  "overloaded",
  "cut_off",
  "pending",
  "switching",
  "missing_forecast",
  "measured_overload",
  "stale_measurement",
];

/** The market time at the last poll of the alerts. */
let marketMillis = Number.POSITIVE_INFINITY;

export async function loadAlerts() {
  marketMillis = Date.parse((await getJson("/v1/clock")).time);
  const [overloaded, cutOff, pending, switching, missingForecast, measuredOverload, staleMeasurement] =
    await Promise.all(
      ALERT_STATES.map((state) =>
        searchMarkets({
          state,
          // A present overload comes before any that is planned.
          sort: state === "overloaded" ? "overload" : "loading",
          limit: state === readRoute().alerts ? MAX_EXPANDED_ALERTS : MAX_ALERTS_PER_KIND,
        }),
      ),
    );
  const alerts = [
    ...(await loadClusterAlerts()),
    cutOff.unavailableShardIds.length > 0 && createShardAlert(cutOff),
    ...measuredOverload.markets.map(createMeasurementAlert),
    createOverflowLink(measuredOverload, "measured_overload", "measured beyond a limit"),
    ...overloaded.markets.map(createOverloadAlert),
    createOverflowLink(overloaded, "overloaded", "overloaded"),
    ...cutOff.markets.map(createCutOffAlert),
    createOverflowLink(cutOff, "cut_off", "cut off"),
    ...pending.markets.map(createPendingAlert),
    createOverflowLink(pending, "pending", "pending"),
    ...(await Promise.all(switching.markets.map(({ marketId }) => loadSwitchAlert(marketId)))),
    createOverflowLink(switching, "switching", "with an open switch"),
    ...missingForecast.markets.map(createForecastAlert),
    createOverflowLink(missingForecast, "missing_forecast", "without a forecast"),
    ...staleMeasurement.markets.map(createMeasurementAlert),
    createOverflowLink(staleMeasurement, "stale_measurement", "with a stale measurement"),
  ];
  return alerts.some(Boolean)
    ? alerts
    : [createAlert("normal", "No market is overloaded or cut off, and no derating is pending.")];
}

async function loadClusterAlerts() {
  /** @type {Cluster} */
  const { nodes, shards } = await getJson("/v1/cluster");
  const failedNodeIds = nodes.filter((node) => !node.reachable).map((node) => node.nodeId);
  const degradedShardIds = shards
    .filter((shard) => shard.problems.length > 0)
    .map((shard) => shard.shardId || "control");
  return [
    failedNodeIds.length > 0 && createAlert("critical", `No answer from ${formatIds(failedNodeIds)}.`),
    degradedShardIds.length > 0 && createAlert("high", `Degraded shards: ${formatIds(degradedShardIds)}.`),
  ];
}

/**
 * The status also reads the feeder's ancestors, whose failure must not hide the rest of a panel.
 * @param {string} feederId
 */
export async function loadSwitchAlert(feederId) {
  /** @type {Switch | undefined} */
  const open = await getJson(encodePath`/v1/markets/${feederId}/switch`).catch(() => undefined);
  return (
    open &&
    open.status !== "none" &&
    createAlert(
      "warning",
      createMarketLink(feederId),
      ` has an open switch from ${open.parentId} to ${open.newParentId}, which is ${open.status}. It makes no fill until`,
      " the switch ends. Once it is transferred, its devices and orders count below the new parent.",
    )
  );
}

/** @param {Market} market */
export function createMarketAlerts(market) {
  return [
    market.cutOff && createCutOffAlert(market),
    market.assumedSlotCount > 0 && createForecastAlert(market),
    createMeasurementAlert(market),
    ...createChangeAlerts(market.marketId, market.change),
  ];
}

/**
 * @param {string} marketId
 * @param {ChangeStatus} change
 */
export function createChangeAlerts(marketId, change) {
  return [
    createOverloadAlert({ marketId, change }),
    change.status === "pending" && createPendingAlert({ marketId, change }),
  ];
}

/** @param {{marketId: string, change: ChangeStatus}} market */
function createOverloadAlert({ marketId, change: { overload } }) {
  if (!overload) {
    return undefined;
  }
  const excess = `its ${overload.direction} limit by ${formatPower(overload.excessKw)}`;
  const time = formatDateTime(overload.slotStart);
  return Date.parse(overload.slotStart) > marketMillis
    ? createAlert("warning", createMarketLink(marketId), ` will exceed ${excess} at the worst time, on ${time}.`)
    : createAlert("critical", createMarketLink(marketId), ` exceeds ${excess} on ${time}.`);
}

/**
 * @param {string} colorClass
 * @param {Child[]} children
 */
export function createAlert(colorClass, ...children) {
  return createElement("div", { class: `alert ${colorClass}` }, ...children);
}

/** @param {Market} market */
function createForecastAlert({ marketId, assumedSlotCount }) {
  return createAlert(
    "warning",
    createMarketLink(marketId),
    ` has no base-load forecast for ${assumedSlotCount} of its open slots. There it assumes its extremes, or sells nothing if it has never had one.`,
  );
}

/** @param {Market} market */
function createMeasurementAlert({ marketId, measurement, importLimitKw, exportLimitKw }) {
  if (!measurement) {
    return undefined;
  }
  const { time, powerKw, importReductionKw, exportReductionKw, stale } = measurement;
  const link = createMarketLink(marketId);
  const reductions = `${formatPower(importReductionKw)} of import and ${formatPower(exportReductionKw)} of export`;
  if (stale) {
    return createAlert(
      "warning",
      link,
      ` has no measurement since ${formatPower(powerKw)} on ${formatDateTime(time)}. It withholds ${reductions}.`,
    );
  }
  return (
    (powerKw > importLimitKw || -powerKw > exportLimitKw) &&
    createAlert("critical", link, ` measures ${formatPower(powerKw)}, beyond its limit. It withholds ${reductions}.`)
  );
}

/** @param {MarketPage} page */
function createShardAlert({ unavailableShardIds, unavailableMatchCount }) {
  return createAlert(
    "critical",
    `No answer from shard ${formatIds(unavailableShardIds)}. Markets without data: ${formatNumber(unavailableMatchCount)}.`,
  );
}

/** @param {Market} market */
function createCutOffAlert({ marketId, boundaryAgeMillis }) {
  return createAlert(
    "high",
    createMarketLink(marketId),
    ` is cut off: no signal from its parent for ${formatNumber(boundaryAgeMillis / 1000)} s.`,
  );
}

/** @param {{marketId: string, change: ChangeStatus}} market */
function createPendingAlert({ marketId, change }) {
  return createAlert(
    "warning",
    createMarketLink(marketId),
    " has a pending change of capacity.",
    change.excessKw > 0 && ` Excess: ${formatPower(change.excessKw)} in the worst slot of the horizon.`,
    change.unreachableChildIds.length > 0 && ` Unreachable: ${formatIds(change.unreachableChildIds)}.`,
  );
}

/**
 * Returns a link that expands or collapses the alerts of one state.
 * @param {MarketPage} page
 * @param {string} state
 * @param {string} label
 */
function createOverflowLink({ matchCount, markets }, state, label) {
  const text = `${formatNumber(matchCount - markets.length)} more ${label}`;
  if (markets.length <= MAX_ALERTS_PER_KIND) {
    return matchCount > markets.length && createElement("a", { href: formatLink({ alerts: state }) }, text);
  }
  const suffix = matchCount > markets.length ? ` (${text})` : "";
  return createElement("a", { href: formatLink({ alerts: "" }) }, `Show fewer${suffix}`);
}

/** @param {(string | number)[]} ids */
function formatIds(ids) {
  const suffix = ids.length > MAX_LISTED_IDS ? ` and ${ids.length - MAX_LISTED_IDS} more` : "";
  return ids.slice(0, MAX_LISTED_IDS).join(", ") + suffix;
}
