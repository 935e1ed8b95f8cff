// Signs in, and connects each panel to its data.

import { loadAlerts } from "./alerts.js";
import {
  deleteToken,
  describeError,
  getJson,
  hasStatus,
  hasToken,
  postJson,
  searchMarkets,
  storeToken,
} from "./api.js";
import { initializeDemo } from "./demo.js";
import { getElement, getInput } from "./dom.js";
import { loadHome } from "./home.js";
import { initializeLimitDialog } from "./limit-dialog.js";
import { loadMarket, loadMembers } from "./market.js";
import { loadClock, loadCluster, loadCongestion, loadSupplyPoints, loadTotals } from "./overview.js";
import { startPolling, waitForNextPoll } from "./polling.js";
import { extractSecret, formatLink, readRoute } from "./route.js";
import { initializeSearch, listAllMarkets, loadTree } from "./tree.js";

const SIGN_OUT_REASON_KEY = "gridmarket-sign-out-reason";

/** @param {string} token */
function signIn(token) {
  storeToken(token);
  location.reload();
}

/** @param {string} reason is shown on the sign-in form */
function signOut(reason) {
  sessionStorage.setItem(SIGN_OUT_REASON_KEY, reason);
  deleteToken();
  location.reload();
}

/** @param {string} errorMessage */
function showSignIn(errorMessage) {
  getElement("sign-in-error").textContent = errorMessage;
  if (getElement("sign-in").hidden) {
    getElement("sign-in").hidden = false;
    getElement("sign-in").addEventListener("submit", () => signIn(getInput("token").value));
    getInput("token").focus();
  }
}

/**
 * Retries while the node cannot check the stored token, as after a restart without a majority.
 * @returns {Promise<Caller>}
 */
async function waitForCaller() {
  while (true) {
    try {
      return await getJson("/v1/caller");
    } catch (error) {
      if (hasStatus(error, 401)) {
        throw error;
      }
      showSignIn(`Cannot sign in yet, and retrying: ${describeError(error)}`);
      await waitForNextPoll();
    }
  }
}

async function showDashboard() {
  const caller = await waitForCaller();
  if (caller.role === "aggregator") {
    deleteToken();
    throw new Error(`token '${caller.name}' is limited to its own devices`);
  }
  // Neither is needed to show the panels, which report their own failures.
  await Promise.allSettled([initializeDemo(caller), selectOnlyRoot()]);
  getElement("sign-in").hidden = true;
  getElement("dashboard").hidden = false;
  getElement("caller").textContent = caller.role === "operator" ? caller.name : `${caller.name} (read-only)`;
  getElement("sign-out").addEventListener("click", () => signOut(""));
  addEventListener("unauthenticated", signOutIfRevoked);
  initializeSearch();
  initializeLimitDialog();
  startPolling("clock", loadClock);
  startPolling("totals", loadTotals);
  startPolling("alerts", loadAlerts);
  startPolling("congestion", loadCongestion);
  startPolling("cluster", loadCluster);
  addEventListener("hashchange", () => showRoute(caller));
  showRoute(caller);
}

/** Another node may reject a token that is too new for it, so only this node's answer ends the session. */
function signOutIfRevoked() {
  getJson("/v1/caller").catch(
    (error) => hasStatus(error, 401) && signOut("Signed out: the token has been revoked or has expired."),
  );
}

/** Opens a network with one supply point at that market, and not at a list with one entry. */
async function selectOnlyRoot() {
  const roots = listAllMarkets(await searchMarkets({ state: "root", limit: 2 }));
  if (roots.length === 1 && !readRoute().market) {
    history.replaceState(null, "", formatLink({ market: roots[0].marketId }));
  }
}

/** @param {Caller} caller */
function showRoute(caller) {
  const route = readRoute();
  const subject = JSON.stringify([route.market, route.home]);
  if (getElement("market").dataset.subject !== subject) {
    // The previous market's figures and limit button must not stay while a slow shard answers.
    getElement("market").dataset.subject = subject;
    getElement("market").replaceChildren();
    getElement("members").replaceChildren();
  }
  document.title = `${route.home || route.market || "Network"} · gridmarket`;
  getInput("search").value = route.search;
  startPolling("tree", () => loadTree(route));
  startPolling("market", () => {
    if (!route.market) {
      return loadSupplyPoints(route);
    }
    return route.home ? loadHome(route) : loadMarket(route, caller);
  });
  startPolling("members", async () => (route.market && !route.home ? loadMembers(route) : []));
}

/** Stores the token that the address has or stands for, and returns whether there is one. */
async function adoptAddressToken() {
  const code = extractSecret("code");
  const token = code ? (await postJson("/dashboard/sign-in", { code })).token : extractSecret("token");
  if (token) {
    storeToken(token);
  }
  return Boolean(token);
}

async function openPage() {
  // A tab that is signed in stays so if its address is opened again.
  await adoptAddressToken().catch((error) => hasToken() || Promise.reject(error));
  return hasToken() ? showDashboard() : showSignIn(sessionStorage.getItem(SIGN_OUT_REASON_KEY) ?? "");
}

/** @param {unknown} error */
function showSignInFailure(error) {
  showSignIn(`Cannot sign in: ${describeError(error)}`);
}

addEventListener("hashchange", () =>
  adoptAddressToken().then(
    (isAdopted) => isAdopted && location.reload(),
    (error) => hasToken() || showSignInFailure(error),
  ),
);
openPage().catch(showSignInFailure);
