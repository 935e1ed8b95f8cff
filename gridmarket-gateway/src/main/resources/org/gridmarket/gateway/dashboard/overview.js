// The panels that describe the whole network and the cluster.

import { createAlert } from "./alerts.js";
import { getJson, searchMarkets } from "./api.js";
import {
  classifyLoading,
  createBadge,
  createFigure,
  createMarketRow,
  createMeter,
  createNote,
  createTable,
} from "./components.js";
import { createElement } from "./dom.js";
import { formatDateTime, formatLoading, formatMoney, formatNumber, formatPower } from "./format.js";
import { formatMarketLink } from "./route.js";

const CONGESTED_MARKET_COUNT = 10;
const MAX_ROOT_COUNT = 10000;
const MAX_LISTED_NODES = 12;
const MAX_LISTED_SHARDS = 7;

export async function loadClock() {
  /** @type {{time: string, speed: number}} */
  const { time, speed } = await getJson("/v1/clock");
  const label = `Market time, UTC${speed === 1 ? "" : `, at ${formatNumber(speed, 2)}×`}`;
  return [createElement("dl", { class: "figures" }, createFigure(label, formatDateTime(time)))];
}

export async function loadTotals() {
  const { markets, unavailableMatchCount } = await searchMarkets({ state: "root", limit: MAX_ROOT_COUNT });
  /** @param {"flowKw" | "deviceCount" | "liveOrderCount" | "queuedOrderCount"} field */
  const sumField = (field) => markets.reduce((sum, root) => sum + root[field], 0);
  const flowKw = sumField("flowKw");
  const figures = createElement(
    "dl",
    { class: "figures" },
    createFigure(flowKw < 0 ? "Network export" : "Network import", formatPower(Math.abs(flowKw))),
    createFigure("Devices", formatNumber(sumField("deviceCount"))),
    createFigure("Live orders", formatNumber(sumField("liveOrderCount"))),
    createFigure("Queued", formatNumber(sumField("queuedOrderCount"))),
    unavailableMatchCount > 0 &&
      createFigure("Supply points not counted", formatNumber(unavailableMatchCount), "", "error"),
  );
  return [markets.length > 0 ? figures : createBadge("critical", "No data from any supply point")];
}

export async function loadCongestion() {
  const page = await searchMarkets({ sort: "loading", limit: CONGESTED_MARKET_COUNT });
  return page.markets.map((market) => createMarketRow(market));
}

/** Lists failed nodes and shards first, since a large cluster does not fit. */
export async function loadCluster() {
  /** @type {Cluster} */
  const { healthy, nodes, shards } = await getJson("/v1/cluster");
  const listedNodes = nodes
    .toSorted((left, right) => Number(left.reachable) - Number(right.reachable))
    .slice(0, MAX_LISTED_NODES);
  const listedShards = shards
    .toSorted((left, right) => right.problems.length - left.problems.length)
    .slice(0, MAX_LISTED_SHARDS);
  const reachableCount = nodes.filter((node) => node.reachable).length;
  const rows = listedShards.map(({ shardId, leaderNodeId, marketCount, problems }) => [
    createElement("div", {}, shardId === 0 ? "Control" : String(shardId), ...problems.map(createNote)),
    leaderNodeId ?? createBadge("critical", "none"),
    formatNumber(marketCount),
  ]);
  const badges = listedNodes.map(({ nodeId, reachable }) =>
    reachable ? createBadge("normal", nodeId) : createBadge("critical", `${nodeId} down`),
  );
  return [
    createElement("div", { class: "row" }, ...badges),
    createAlert(
      healthy ? "normal" : "critical",
      `${healthy ? "Healthy" : "Degraded"}: ${reachableCount} of ${nodes.length} nodes answer.`,
    ),
    createTable(["Shard", "Leader", "Markets"], rows),
    shards.length > rows.length && createNote(`${formatNumber(shards.length - rows.length)} more shards`),
  ];
}

/**
 * Returns a tile for each supply point.
 * @param {import("./route.js").Route} route
 */
export async function loadSupplyPoints({ sort }) {
  const page = await searchMarkets({ state: "root", sort, limit: MAX_ROOT_COUNT });
  const tiles = [
    ...page.markets.map(createSupplyPointTile),
    ...page.unavailableMarkets.map((root) => createElement("div", { class: "panel" }, createMarketRow(root))),
  ];
  return [createElement("h1", {}, "Supply points"), createElement("div", { class: "root-grid" }, ...tiles)];
}

/** @param {Market} root */
function createSupplyPointTile(root) {
  return createElement(
    "a",
    { class: "panel", href: formatMarketLink(root.marketId) },
    createElement(
      "h2",
      {},
      `${root.marketId} `,
      createElement("small", {}, `peak loading ${formatLoading(root.peakLoadingPercent)}`),
    ),
    createMeter(classifyLoading(root.peakLoadingPercent), root.peakLoadingPercent),
    createElement(
      "dl",
      { class: "figures" },
      root.flowKw < 0
        ? createFigure("Export", formatPower(-root.flowKw), `limit ${formatPower(root.exportLimitKw)}`)
        : createFigure("Import", formatPower(root.flowKw), `limit ${formatPower(root.importLimitKw)}`),
      createFigure("Price", formatMoney(root.currentSlotOpen ? root.pricePerMwh : undefined), "per MWh"),
      createFigure("Queued", formatNumber(root.queuedOrderCount), `of ${formatNumber(root.liveOrderCount)}`),
    ),
  );
}
