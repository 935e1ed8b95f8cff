// Formats quantities for display. All times are UTC, as slots are.

const NUMBER_FORMATS = [0, 1, 2].map(
  (digits) => new Intl.NumberFormat("en-GB", { maximumFractionDigits: digits, signDisplay: "negative" }),
);
const MONEY_FORMAT = new Intl.NumberFormat("en-GB", { style: "currency", currency: "GBP", signDisplay: "negative" });
const DATE_FORMAT = new Intl.DateTimeFormat("en-GB", {
  timeZone: "UTC",
  weekday: "short",
  day: "numeric",
  month: "short",
});

/** @type {Record<string, string>} */
const LABELS = { gsp: "Supply point", ev: "EV" };

/**
 * @param {number} value
 * @param {0 | 1 | 2} maxFractionDigits
 */
export function formatNumber(value, maxFractionDigits = 0) {
  return NUMBER_FORMATS[maxFractionDigits].format(value);
}

/** @param {number} powerKw */
export function formatPower(powerKw) {
  if (Math.abs(powerKw) >= 1e6) {
    return `${formatNumber(powerKw / 1e6, 2)} GW`;
  }
  return Math.abs(powerKw) >= 1e3 ? `${formatNumber(powerKw / 1e3, 2)} MW` : `${formatNumber(powerKw, 1)} kW`;
}

/** @param {number | undefined} pounds */
export function formatMoney(pounds) {
  return pounds === undefined ? "–" : MONEY_FORMAT.format(pounds);
}

/** @param {number} percent */
export function formatPercent(percent) {
  return `${formatNumber(percent, 1)}%`;
}

/** @param {number} percent a peak loading, which saturates, as it does for any flow under a limit of 0 */
export function formatLoading(percent) {
  return percent > 999 ? ">999%" : formatPercent(percent);
}

/** @param {string} instant in ISO 8601, with the offset Z */
export function formatTime(instant) {
  return instant.slice(11, 16);
}

/** @param {string} instant */
export function formatDateTime(instant) {
  return `${DATE_FORMAT.format(new Date(instant))} ${formatTime(instant)}`;
}

/** @param {string} instant */
export function formatDateTimeWithYear(instant) {
  return `${DATE_FORMAT.format(new Date(instant))} ${instant.slice(0, 4)} ${formatTime(instant)}`;
}

/** @param {string} constant an API constant, such as `heat_pump` */
export function formatLabel(constant) {
  return LABELS[constant] ?? constant[0].toUpperCase() + constant.slice(1).replaceAll("_", " ");
}
