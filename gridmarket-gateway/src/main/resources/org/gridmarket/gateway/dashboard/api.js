// Calls the HTTP API of the server that served the page. The token leaves the tab only in the Authorization header.

const TOKEN_KEY = "gridmarket-token";
const READ_TIMEOUT_MILLIS = 5000;
const WRITE_TIMEOUT_MILLIS = 30000;

class ApiError extends Error {
  /**
   * @param {number} status the HTTP status, or 0 if there was no response
   * @param {string} message
   */
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

export function hasToken() {
  return sessionStorage.getItem(TOKEN_KEY) !== null;
}

/** @param {string} token */
export function storeToken(token) {
  sessionStorage.setItem(TOKEN_KEY, token.trim());
}

export function deleteToken() {
  sessionStorage.removeItem(TOKEN_KEY);
}

/**
 * A template tag that percent-encodes each id in a path.
 * @param {TemplateStringsArray} segments
 * @param {string[]} ids
 */
export function encodePath(segments, ...ids) {
  return String.raw(segments, ...ids.map(encodeURIComponent));
}

/**
 * @param {string} path
 * @param {Record<string, string | number>} query
 */
export function getJson(path, query = {}) {
  const parameters = new URLSearchParams(Object.entries(query).map(([name, value]) => [name, String(value)]));
  return sendRequest(`${path}?${parameters}`, { signal: AbortSignal.timeout(READ_TIMEOUT_MILLIS) });
}

/**
 * @param {string} path
 * @param {object} body
 */
export function postJson(path, body) {
  return sendRequest(path, {
    method: "POST",
    body: JSON.stringify(body),
    signal: AbortSignal.timeout(WRITE_TIMEOUT_MILLIS),
  });
}

/**
 * Sends an operator's write, and repeats it once if its outcome is unknown. Both attempts share one idempotency key.
 * @param {"POST" | "DELETE"} method
 * @param {string} path
 * @param {object} body
 * @param {Record<string, string>} conditions further headers
 */
export function sendChange(method, path, body, conditions = {}) {
  // Unlike randomUUID, this also exists in a page that a proxy serves over plain HTTP.
  const key = crypto.getRandomValues(new Uint32Array(4)).join("-");
  const send = () =>
    sendRequest(
      path,
      { method, body: JSON.stringify(body), signal: AbortSignal.timeout(WRITE_TIMEOUT_MILLIS) },
      { "Idempotency-Key": key, ...conditions },
    );
  return send().catch((error) => (isOutcomeUnknown(error) ? send() : Promise.reject(error)));
}

/** @param {unknown} error */
export function isOutcomeUnknown(error) {
  return hasStatus(error, 0) || hasStatus(error, 503);
}

/**
 * @param {Record<string, string | number>} query
 * @returns {Promise<MarketPage>}
 */
export function searchMarkets(query) {
  return getJson("/v1/markets", query);
}

/**
 * A rejection handler that turns status 404 into `undefined`.
 * @param {unknown} error
 */
export function ignoreNotFound(error) {
  if (hasStatus(error, 404)) {
    return undefined;
  }
  throw error;
}

/**
 * @param {unknown} error
 * @param {number} status
 */
export function hasStatus(error, status) {
  return error instanceof ApiError && error.status === status;
}

/** @param {unknown} error */
export function describeError(error) {
  return error instanceof Error ? error.message : String(error);
}

/**
 * @param {string} target
 * @param {RequestInit} options
 * @param {Record<string, string>} extraHeaders
 */
async function sendRequest(target, options, extraHeaders = {}) {
  // Encoding leaves a valid token unchanged, and keeps any other text from making the header invalid.
  const headers = { Authorization: `Bearer ${encodeURIComponent(sessionStorage.getItem(TOKEN_KEY) ?? "")}` };
  const response = await fetch(target, { ...options, headers: { ...headers, ...extraHeaders } }).catch(() => {
    throw new ApiError(0, "the request got no response");
  });
  const body = await response.json();
  if (!response.ok) {
    throw new ApiError(response.status, body.message);
  }
  return body;
}
