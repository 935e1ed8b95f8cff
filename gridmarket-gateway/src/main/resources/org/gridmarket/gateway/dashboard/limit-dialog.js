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
  getElement("limit-schedule").addEventListener("click", ({ target, detail: clickCount }) => {
    // The second click of a double-click would hit the row that has moved up.
    if (target instanceof HTMLButtonElement && clickCount <= 1) {
      const { direction, start, end } = target.dataset;
      sendChanges(async () => [{ [`${direction}LimitKw`]: "normal", start, end }], "removed");
    }
  });
  getElement("limit-close").addEventListener("click", () => dialog.close());
  getElement("limit-has-end").addEventListener("change", updateEndInput);
  form.addEventListener("submit", submitLimit);
  form.addEventListener("invalid", () => showOutcome("", ""), { capture: true });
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
  const schedule = await getJson(getLimitsPath());
  const rows = schedule.limits.map(({ direction, limitKw, start, end }) => [
    `${formatLabel(direction)} ${formatPower(limitKw)}`,
    formatDateTime(start),
    end ? formatDateTime(end) : "No end",
    createElement(
      "button",
      {
        type: "button",
        "data-key": `${direction} ${limitKw} ${start} ${end}`,
        "data-direction": direction,
        "data-start": start,
        "data-end": end,
      },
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
  sendChanges(planChanges, "set");
}

/** Returns the requests for the form's values, after the operator has confirmed each limit that they would raise. */
async function planChanges() {
  /** @type {[Limits, {time: string}]} */
  const [schedule, clock] = await Promise.all([getJson(getLimitsPath()), getJson("/v1/clock")]);
  const start = readInstant("limit-start");
  const end = readInstant("limit-end");
  /** @param {string | null | undefined} instant */
  const toRemainingMillis = (instant) => Math.max(Date.parse(instant ?? clock.time), Date.parse(clock.time));
  /** @type {Map<string | undefined, object>} */
  const changesByStart = new Map();
  for (const direction of ["import", "export"]) {
    const limitKw = getInput(`limit-${direction}`).value || undefined;
    const lower = schedule.limits.find(
      (limit) =>
        limit.direction === direction &&
        limit.limitKw < Number(limitKw) &&
        toRemainingMillis(limit.start) === toRemainingMillis(start) &&
        toRemainingMillis(limit.end) === toRemainingMillis(end),
    );
    if (lower && !confirm(`Raise the ${direction} limit of ${formatPower(lower.limitKw)} to ${limitKw} kW?`)) {
      throw new Error(`the ${direction} limit of ${formatPower(lower.limitKw)} has the same period`);
    }
    if (limitKw) {
      const changeStart = lower?.start ?? start;
      const change = { ...changesByStart.get(changeStart), [`${direction}LimitKw`]: limitKw, start: changeStart, end };
      changesByStart.set(changeStart, change);
    }
  }
  return changesByStart.size > 0 ? [...changesByStart.values()] : [{ start, end }];
}

function getLimitsPath() {
  return encodePath`/v1/markets/${dialog.dataset.marketId ?? ""}/limits`;
}

/**
 * @param {() => Promise<object[]>} listChanges
 * @param {"set" | "removed"} result
 */
async function sendChanges(listChanges, result) {
  showOutcome("", "");
  form.inert = true;
  let sentCount = 0;
  try {
    for (const change of await listChanges()) {
      await postJson(getLimitsPath(), change);
      sentCount++;
    }
    getInput("limit-import").value = "";
    getInput("limit-export").value = "";
    showOutcome(`The limit is ${result}.`, "");
    pollSchedule();
  } catch (error) {
    const outcomeUnknown = sentCount > 0 || hasStatus(error, 0) || hasStatus(error, 503);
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
