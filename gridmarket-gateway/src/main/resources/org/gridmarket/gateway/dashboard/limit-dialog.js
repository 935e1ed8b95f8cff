// The dialog in which an operator sets a market's limits.

import { describeError, encodePath, hasStatus, postJson } from "./api.js";
import { createElement, getElement, getInput } from "./dom.js";

const dialog = /** @type {HTMLDialogElement} */ (getElement("limit-dialog"));

/** @param {Market} market */
export function createLimitButton({ marketId, importLimitKw, exportLimitKw }) {
  const data = { "data-market-id": marketId, "data-import-kw": importLimitKw, "data-export-kw": exportLimitKw };
  return createElement("button", { id: "set-limit", type: "button", ...data }, "Set limit…");
}

export function initializeLimitDialog() {
  getElement("market").addEventListener("click", ({ target }) => {
    if (target instanceof HTMLElement && target.id === "set-limit") {
      openDialog(target.dataset);
    }
  });
  getElement("limit-cancel").addEventListener("click", () => dialog.close());
  getElement("limit-form").addEventListener("submit", submitLimit);
}

/** @param {DOMStringMap} data */
function openDialog({ marketId, importKw = "", exportKw = "" }) {
  dialog.dataset.marketId = marketId;
  getElement("limit-title").textContent = `Set the limits of ${marketId}`;
  getElement("limit-error").textContent = "";
  getInput("limit-import").value = importKw;
  getInput("limit-export").value = exportKw;
  getInput("limit-start").value = "";
  getInput("limit-end").value = "";
  dialog.showModal();
}

/** @param {Event} event */
async function submitLimit(event) {
  event.preventDefault();
  getElement("limit-submit").toggleAttribute("disabled", true);
  try {
    await postJson(encodePath`/v1/markets/${dialog.dataset.marketId ?? ""}/limits`, {
      importLimitKw: getInput("limit-import").value,
      exportLimitKw: getInput("limit-export").value,
      start: readInstant("limit-start"),
      end: readInstant("limit-end"),
    });
    dialog.close();
  } catch (error) {
    const outcomeUnknown = hasStatus(error, 0) || hasStatus(error, 503);
    const outcome = outcomeUnknown ? "The limit may or may not be set" : "The limit is not set";
    getElement("limit-error").textContent = `${outcome}: ${describeError(error)}`;
  } finally {
    getElement("limit-submit").toggleAttribute("disabled", false);
  }
}

/** @param {string} inputId */
function readInstant(inputId) {
  const { value } = getInput(inputId);
  return value ? `${value}Z` : undefined;
}
