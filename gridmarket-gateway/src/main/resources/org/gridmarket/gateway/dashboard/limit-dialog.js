// The dialog in which an operator lists, adds and removes a market's limits.

import { createChangeAlerts } from "./alerts.js";
import { describeError, encodePath, getJson, isOutcomeUnknown, sendChange } from "./api.js";
import { createNote, createTable } from "./components.js";
import { createElement, getElement, getInput } from "./dom.js";
import { formatDateTimeWithYear, formatLabel, formatPower } from "./format.js";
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
    if (target instanceof HTMLButtonElement && clickCount <= 1 && confirm(`Remove ${target.dataset.description}?`)) {
      changeLimits(() => removeLimit(target.dataset.limitId ?? ""), "removed");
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
  await resetForm();
  dialog.showModal();
  pollSchedule();
}

async function resetForm() {
  // An empty date picker would open on the computer's date, which need not be the market's.
  const clock = await getJson("/v1/clock").catch(() => undefined);
  form.reset();
  updateEndInput();
  getInput("limit-start").value = clock?.time.slice(0, 16) ?? "";
  getInput("limit-end").value = getInput("limit-start").value;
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
  /** @type {{changes: {limitId?: string, caller: string, reason: string}[]}} */
  const { changes } = await getJson("/v1/changes", { marketId, action: "add_limit", limit: 1000 }).catch(() => ({
    changes: [],
  }));
  const rows = groupByLimit(schedule.limits).map((directions) => {
    const { limitId, source, start, end } = directions[0];
    const powers = directions.map(({ direction, limitKw }) => `${formatLabel(direction)} ${formatPower(limitKw)}`);
    const change = changes.findLast((candidate) => candidate.limitId === limitId);
    const description = `the limit from ${formatDateTimeWithYear(start)} (${powers.join(", ")})`;
    return [
      powers.join(", ") + (source === "operator" ? "" : ` (${source})`),
      formatDateTimeWithYear(start),
      end ? formatDateTimeWithYear(end) : "No end",
      change && source === "operator" ? change.caller + (change.reason && `: ${change.reason}`) : "–",
      createElement(
        "button",
        {
          type: "button",
          "data-key": `${limitId} ${start}`,
          "data-limit-id": limitId,
          "data-description": description,
        },
        "Remove",
      ),
    ];
  });
  const ratings = `import ${formatPower(schedule.normalImportLimitKw)}, export ${formatPower(schedule.normalExportLimitKw)}`;
  return [
    rows.length > 0 && createTable(["Limit", "From", "Until", "Set by", ""], rows),
    createNote(`Normal rating: ${ratings}.`),
    schedule.status === "effective" && createNote("All changes are effective."),
    ...createChangeAlerts(marketId, schedule),
  ];
}

/**
 * Joins the directions of each limit and period, because one removal lifts both.
 * @param {Limit[]} limits
 */
function groupByLimit(limits) {
  /** @type {Map<string, Limit[]>} */
  const groups = new Map();
  for (const limit of limits) {
    const key = `${limit.limitId} ${limit.start} ${limit.end}`;
    groups.set(key, [...(groups.get(key) ?? []), limit]);
  }
  return [...groups.values()];
}

/** @param {Event} event */
function submitLimit(event) {
  event.preventDefault();
  changeLimits(addLimit, "added");
}

/** Adds the form's limit, after the operator has confirmed each power above a rating. */
async function addLimit() {
  /** @type {Limits} */
  const schedule = await getJson(getLimitsPath());
  const version = schedule.requestedVersion;
  const ratingsKw = { import: schedule.normalImportLimitKw, export: schedule.normalExportLimitKw };
  /** @type {Record<string, string | boolean | undefined>} */
  const body = { start: readInstant("limit-start"), end: readInstant("limit-end"), reason: readReason() };
  for (const [direction, ratingKw] of Object.entries(ratingsKw)) {
    const limitKw = getInput(`limit-${direction}`).value || undefined;
    body[`${direction}LimitKw`] = limitKw;
    if (Number(limitKw) > ratingKw) {
      const problem = `${limitKw} kW is above the ${direction} rating of ${formatPower(ratingKw)}`;
      if (!confirm(`${problem}. Add this limit?`)) {
        throw new Error(problem);
      }
      body.aboveRating = true;
    }
  }
  // The confirmation covers only the ratings that it showed, also if the request is delayed or repeated.
  return sendChange("POST", getLimitsPath(), body, body.aboveRating ? { "If-Match": `"${version}"` } : {});
}

/** @param {string} limitId */
function removeLimit(limitId) {
  return sendChange("DELETE", getLimitsPath() + encodePath`/${limitId}`, { reason: readReason() });
}

function readReason() {
  return getInput("limit-reason").value;
}

function getLimitsPath() {
  return encodePath`/v1/markets/${dialog.dataset.marketId ?? ""}/limits`;
}

/**
 * @param {() => Promise<Limits>} send
 * @param {"added" | "removed"} result
 */
async function changeLimits(send, result) {
  showOutcome("", "");
  const focusedElement = document.activeElement;
  form.inert = true;
  try {
    const { lowerLimitIds } = await send();
    if (result === "added") {
      await resetForm();
    }
    getInput("limit-reason").value = "";
    showOutcome(
      `The limit is ${result}.${lowerLimitIds?.length ? " A lower limit still applies in its period." : ""}`,
      "",
    );
    pollSchedule();
  } catch (error) {
    const outcome = isOutcomeUnknown(error) ? "may or may not be" : "is not";
    showOutcome("", `The limit ${outcome} ${result}: ${replaceFieldNames(describeError(error))}`);
  } finally {
    form.inert = false;
    (focusedElement instanceof HTMLInputElement ? focusedElement : getInput("limit-import")).focus();
  }
}

/**
 * Names the form's fields in place of the API's.
 * @param {string} message
 */
function replaceFieldNames(message) {
  return message
    .replace(/\b(import|export)LimitKw\b/g, "the $1 limit")
    .replace(/^start\b/, "From")
    .replace(/^end\b/, "Until");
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
