// The dialog in which an operator lists, sets and removes a market's limits.

import { createChangeAlerts } from "./alerts.js";
import { describeError, encodePath, getJson, hasStatus, postJson } from "./api.js";
import { createNote, createTable } from "./components.js";
import { createElement, getElement, getInput } from "./dom.js";
import { formatDateTime, formatLabel, formatPower } from "./format.js";
import { startPolling } from "./polling.js";

const dialog = /** @type {HTMLDialogElement} */ (getElement("limit-dialog"));
const form = /** @type {HTMLFormElement} */ (getElement("limit-form"));

/** @param {Market} market */
export function createLimitButton({ marketId }) {
  return createElement("button", { id: "set-limit", type: "button", "data-market-id": marketId }, "Set limit…");
}

export function initializeLimitDialog() {
  getElement("market").addEventListener("click", ({ target }) => {
    if (target instanceof HTMLElement && target.id === "set-limit") {
      openDialog(target.dataset.marketId ?? "");
    }
  });
  getElement("limit-schedule").addEventListener("click", ({ target }) => {
    if (target instanceof HTMLButtonElement) {
      const { direction, start, end } = target.dataset;
      sendChange({ [`${direction}LimitKw`]: "normal", start, end }, "removed");
    }
  });
  getElement("limit-close").addEventListener("click", () => dialog.close());
  getElement("limit-has-end").addEventListener("change", updateEndInput);
  form.addEventListener("submit", submitLimit);
}

/** @param {string} marketId */
async function openDialog(marketId) {
  dialog.dataset.marketId = marketId;
  getElement("limit-title").textContent = `Limits of ${marketId}`;
  getElement("limit-schedule").replaceChildren();
  showOutcome("", "");
  form.reset();
  updateEndInput();
  // An empty date picker would open on the computer's date, which need not be the market's.
  const clock = await getJson("/v1/clock").catch((error) => showOutcome("", describeError(error)));
  getInput("limit-start").value = clock?.time.slice(0, 16) ?? "";
  getInput("limit-end").value = getInput("limit-start").value;
  dialog.showModal();
  pollSchedule();
}

function updateEndInput() {
  getInput("limit-end").disabled = !getInput("limit-has-end").checked;
}

function pollSchedule() {
  startPolling("limit-schedule", async () => (dialog.open ? loadSchedule(dialog.dataset.marketId ?? "") : []));
}

/** @param {string} marketId */
async function loadSchedule(marketId) {
  /** @type {Limits} */
  const schedule = await getJson(encodePath`/v1/markets/${marketId}/limits`);
  const rows = schedule.limits.map(({ direction, limitKw, start, end }) => [
    `${formatLabel(direction)} ${formatPower(limitKw)}`,
    formatDateTime(start),
    end ? formatDateTime(end) : "No end",
    createElement(
      "button",
      { type: "button", "data-direction": direction, "data-start": start, "data-end": end },
      "Remove",
    ),
  ]);
  const ratings = `import ${formatPower(schedule.normalImportLimitKw)}, export ${formatPower(schedule.normalExportLimitKw)}`;
  return [
    rows.length > 0 && createTable(["Limit", "From", "Until", ""], rows),
    createNote(`Normal rating: ${ratings}.`),
    ...createChangeAlerts(marketId, schedule),
  ];
}

/** @param {Event} event */
function submitLimit(event) {
  event.preventDefault();
  const change = {
    importLimitKw: getInput("limit-import").value || undefined,
    exportLimitKw: getInput("limit-export").value || undefined,
    start: readInstant("limit-start"),
    end: readInstant("limit-end"),
  };
  sendChange(change, "set");
}

/**
 * @param {object} change
 * @param {"set" | "removed"} result
 */
async function sendChange(change, result) {
  showOutcome("", "");
  form.inert = true;
  try {
    await postJson(encodePath`/v1/markets/${dialog.dataset.marketId ?? ""}/limits`, change);
    getInput("limit-import").value = "";
    getInput("limit-export").value = "";
    showOutcome(`The limit is ${result}.`, "");
    pollSchedule();
  } catch (error) {
    const outcomeUnknown = hasStatus(error, 0) || hasStatus(error, 503);
    showOutcome("", `The limit ${outcomeUnknown ? "may or may not be" : "is not"} ${result}: ${describeError(error)}`);
  } finally {
    form.inert = false;
  }
}

/**
 * @param {string} confirmation
 * @param {string} errorMessage
 */
function showOutcome(confirmation, errorMessage) {
  getElement("limit-status").textContent = confirmation;
  getElement("limit-error").textContent = errorMessage;
}

/** @param {string} inputId */
function readInstant(inputId) {
  const { value, disabled } = getInput(inputId);
  return value && !disabled ? `${value}Z` : undefined;
}
