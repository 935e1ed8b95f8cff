// The view's state lives in the URL fragment, so every view has a link and the back button works.

const DEFAULT_ROUTE = {
  market: "",
  home: "",
  direction: "",
  slot: "",
  sort: "id",
  search: "",
  treeOffset: "",
  deviceOffset: "",
  alerts: "",
};

/** @typedef {typeof DEFAULT_ROUTE} Route */

/** @returns {Route} */
export function readRoute() {
  return { ...DEFAULT_ROUTE, ...Object.fromEntries(parseFragment()) };
}

/**
 * Returns the fragment of the current route with `changes` applied.
 * @param {Partial<Route>} changes
 */
export function formatLink(changes) {
  const defaults = new URLSearchParams(DEFAULT_ROUTE);
  const entries = Object.entries({ ...readRoute(), ...changes });
  return `#${new URLSearchParams(entries.filter(([name, value]) => value !== defaults.get(name)))}`;
}

/**
 * @param {string} marketId
 * @param {Partial<Route>} changes
 */
export function formatMarketLink(marketId, changes = {}) {
  return formatLink({ market: marketId, home: "", search: "", treeOffset: "", deviceOffset: "", ...changes });
}

/**
 * Removes a secret, if there is one, from the address bar and the tab's history entry, and returns it.
 * @param {"code" | "token"} name
 */
export function extractSecret(name) {
  const parameters = parseFragment();
  const secret = parameters.get(name);
  if (secret !== null) {
    parameters.delete(name);
    history.replaceState(null, "", `#${parameters}`);
  }
  return secret;
}

function parseFragment() {
  return new URLSearchParams(location.hash.slice(1));
}
