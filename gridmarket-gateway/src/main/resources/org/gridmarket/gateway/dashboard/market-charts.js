import { createChart } from "./chart.js";
import { createPanel } from "./components.js";
import { formatDateTime, formatLabel, formatMoney, formatPower, formatTime } from "./format.js";
import { formatLink } from "./route.js";

const RENT_LEVEL_COUNT = 8;
const LABEL_INTERVALS_MINUTES = [30, 60, 120, 180, 240, 360, 720];

/**
 * @param {PricedSlot[]} slots
 * @param {number} maxLabelCount
 * @returns {import("./chart.js").Column[]}
 */
export function createSlotColumns(slots, maxLabelCount) {
  const minutes = slots.map((slot) => Date.parse(slot.start) / 60000);
  const spanMinutes = minutes[minutes.length - 1] - minutes[0];
  const intervalMinutes = LABEL_INTERVALS_MINUTES.find((interval) => interval * maxLabelCount > spanMinutes) ?? 1440;
  return slots.map((slot, index) => ({
    title: formatTime(slot.start),
    axisLabel: minutes[index] % intervalMinutes === 0 ? formatTime(slot.start) : undefined,
  }));
}

/**
 * @param {MarketSlot[]} slots
 * @param {Direction} direction
 * @param {MarketSlot} selectedSlot
 * @param {number} marginKw
 */
export function createFlowPanel(slots, direction, selectedSlot, marginKw) {
  const flows = slots.map((slot) => slot[`${direction}Flow`]);
  const baseLoads = slots.map((slot) => (direction === "import" ? slot.baseLoadKw : -slot.baseLoadKw));
  const totals = flows.map((flow, index) => baseLoads[index] + flow.positionKw);
  const { unit, axisDivisor } = selectPowerUnit(flows[0].limitKw);
  const chart = createChart({
    description: "Flow against limit and allowance by slot",
    heightPixels: 190,
    axisDivisor,
    formatValue: formatPower,
    columns: createSlotColumns(slots, 9).map((column, index) => ({
      ...column,
      href: formatLink({ slot: slots[index].start }),
      selected: slots[index] === selectedSlot,
    })),
    series: [
      { label: "Base load", shape: "bar", colorClass: "neutral", values: baseLoads },
      {
        label: "Committed",
        shape: "bar",
        colorClass: "accent",
        values: flows.map((flow) => (flow.positionKw < 0 ? undefined : flow.positionKw)),
        baselines: baseLoads,
      },
      {
        label: "Relief",
        shape: "faint-bar",
        colorClass: "normal",
        values: flows.map((flow) => (flow.positionKw < 0 ? flow.positionKw : undefined)),
        baselines: baseLoads,
      },
      {
        label: "Queued",
        shape: "faint-bar",
        colorClass: "warning",
        values: flows.map((flow) => flow.queuedKw),
        baselines: totals,
      },
      { label: "Limit", shape: "line", colorClass: "critical", values: flows.map((flow) => flow.limitKw) },
      {
        label: "Allowance",
        shape: "dashed-line",
        colorClass: "normal",
        values: flows.map((flow) => flow.allowanceKw),
        baselines: baseLoads,
      },
    ],
  });
  const margin = marginKw > 0 ? `; a margin of ${formatPower(marginKw)} stays unsold` : "";
  return createPanel(`${formatLabel(direction)} by slot`, unit + margin, chart);
}

/** @param {PricedSlot[]} slots */
export function createPriceChart(slots) {
  const energyPrices = slots.map((slot) => slot.energyPricePerMwh);
  const rents = slots.map(({ importRentPerMwh, exportRentPerMwh = 0 }) =>
    importRentPerMwh === undefined ? undefined : importRentPerMwh - exportRentPerMwh,
  );
  return createChart({
    description: "Price by slot and component",
    heightPixels: 120,
    formatValue: formatMoney,
    columns: createSlotColumns(slots, 6),
    series: [
      { label: "Energy", shape: "faint-bar", colorClass: "accent", values: energyPrices },
      { label: "Congestion rent", shape: "bar", colorClass: "high", values: rents, baselines: energyPrices },
      { label: "Price", shape: "line", colorClass: "plain", values: slots.map((slot) => slot.pricePerMwh) },
    ],
  });
}

/**
 * Shows the allowance that the market requests at each rent level, and then at each rank band.
 * @param {MarketSlot} slot
 * @param {Direction} direction
 */
export function createCurvePanel(slot, direction) {
  const { curveKw, allowanceKw } = slot[`${direction}Flow`];
  const { unit, axisDivisor } = selectPowerUnit(Math.max(allowanceKw, ...curveKw));
  /** @type {Record<number, string>} */
  const axisLabels = { 0: "No rent", [RENT_LEVEL_COUNT - 1]: "Highest rent", [curveKw.length - 2]: "Highest ranks" };
  const chart = createChart({
    description: "Requested allowance by rent level and rank band",
    heightPixels: 120,
    axisDivisor,
    formatValue: formatPower,
    columns: curveKw.map((_, index) => ({
      title: index < RENT_LEVEL_COUNT ? `Rent level ${index}` : `Rank band ${index - RENT_LEVEL_COUNT}`,
      axisLabel: axisLabels[index],
    })),
    series: [
      {
        label: "By rent",
        shape: "bar",
        colorClass: "accent",
        values: curveKw.map((power, index) => (index < RENT_LEVEL_COUNT ? power : undefined)),
      },
      {
        label: "By rank",
        shape: "faint-bar",
        colorClass: "accent",
        values: curveKw.map((power, index) => (index < RENT_LEVEL_COUNT ? undefined : power)),
      },
      { label: "Allowance", shape: "dashed-line", colorClass: "normal", values: curveKw.map(() => allowanceKw) },
    ],
  });
  return createPanel("Demand curve", `${unit} requested for ${formatDateTime(slot.start)}`, chart);
}

/** @param {number} powerKw */
function selectPowerUnit(powerKw) {
  return powerKw >= 1000 ? { unit: "MW", axisDivisor: 1000 } : { unit: "kW", axisDivisor: 1 };
}
