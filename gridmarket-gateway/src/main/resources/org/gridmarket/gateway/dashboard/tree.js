// The navigation panel: the path to the selected market and one page of the level below it, or search results.

import { describeError, encodePath, getJson, ignoreNotFound, searchMarkets } from "./api.js";
import { createMarketRow, createNote, createPager, createTabs } from "./components.js";
import { createElement, getElement, getInput } from "./dom.js";
import { formatNumber } from "./format.js";
import { formatLink, formatMarketLink } from "./route.js";

/** @import { Route } from "./route.js" */

const PAGE_SIZE = 50;

/** @type {Map<string, (market: Market) => string>} */
const FORMATTERS_BY_SORT_KEY = new Map([
  ["queue", (market) => formatNumber(market.queuedOrderCount)],
  ["price", (market) => (market.currentSlotOpen ? `£${formatNumber(market.pricePerMwh)}` : "–")],
]);

export function initializeSearch() {
  const input = getInput("search");
  const status = getElement("search-status");
  input.addEventListener("input", () => {
    status.textContent = "";
    location.replace(formatLink({ search: input.value, treeOffset: "" }));
  });
  getElement("search-form").addEventListener("submit", () => {
    openById(input.value.trim()).catch((error) => {
      status.textContent = describeError(error);
    });
  });
}

/** @param {Route} route */
export async function loadTree(route) {
  const tabs = createTabs("sort", { id: "Name", loading: "Loading", queue: "Queue", price: "Price" });
  const content = await (route.search.trim() ? loadSearchResults(route) : loadBranch(route));
  return [createElement("div", { class: "row" }, createNote("Sort"), tabs), createElement("div", {}, ...content)];
}

/**
 * Opens the market or home that has `id`, or the home whose device has it. Shards scan their devices to find a home, so
 * this runs on submission and not on every keystroke.
 * @param {string} id
 */
async function openById(id) {
  if (!id) {
    return;
  }
  if (listAllMarkets(await searchMarkets({ pathTo: id, limit: 1 })).length > 0) {
    location.assign(formatMarketLink(id));
    return;
  }
  /** @type {Device | undefined} */
  const device =
    (await getJson(encodePath`/v1/devices/${id}`).catch(ignoreNotFound)) ??
    (await getJson(encodePath`/v1/homes/${id}/devices`).catch(ignoreNotFound))?.devices[0];
  if (!device) {
    throw new Error(`No market, home or device has the id '${id}'.`);
  }
  location.assign(formatMarketLink(device.feederId, { home: device.homeId }));
}

/** @param {Route} route */
async function loadSearchResults(route) {
  const rows = await loadPage(route, { search: route.search.trim() });
  return rows.some(Boolean)
    ? rows
    : [createNote("No market matches. Press Enter to find a home or device by its full id.")];
}

/** @param {Route} route */
async function loadBranch(route) {
  const path = route.market ? listAllMarkets(await searchMarkets({ pathTo: route.market, limit: 1000 })) : [];
  const marketsById = new Map(path.map((market) => [market.marketId, market]));
  const selected = marketsById.get(route.market);
  // A feeder has no children, so it is shown among its siblings.
  const parentId = selected?.kind === "feeder" ? selected.parentId : selected?.marketId;
  let content = await loadPage(route, parentId ? { parentId } : { state: "root" });
  for (let market = marketsById.get(parentId ?? ""); market; market = marketsById.get(market.parentId ?? "")) {
    content = [createRow(market, route), createElement("div", { class: "branch" }, ...content)];
  }
  const rootLink = createElement("a", { class: "root-link", href: formatMarketLink("") }, "All supply points");
  return [rootLink, ...content];
}

/**
 * @param {Route} route
 * @param {Record<string, string>} filter
 */
async function loadPage(route, filter) {
  const page = await searchMarkets({ ...filter, sort: route.sort, offset: Number(route.treeOffset), limit: PAGE_SIZE });
  const rows = listAllMarkets(page).map((market) => createRow(market, route));
  return [...rows, createPager("treeOffset", PAGE_SIZE, page.matchCount + page.unavailableMatchCount)];
}

/**
 * @param {Market | MarketIdentity} market
 * @param {Route} route
 */
function createRow(market, route) {
  const staysOnPage = market.kind === "feeder" && !route.search;
  return createMarketRow(market, {
    href: formatMarketLink(market.marketId, { treeOffset: staysOnPage ? route.treeOffset : "" }),
    selected: market.marketId === route.market,
    formatFigure: FORMATTERS_BY_SORT_KEY.get(route.sort),
  });
}

/** @param {MarketPage} page */
export function listAllMarkets(page) {
  return [...page.markets, ...page.unavailableMarkets];
}
