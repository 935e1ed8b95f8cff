#!/usr/bin/env python3
"""Checks a run's fills.csv and settlement.csv against its scenario, with no product code.

Formats: docs/reference/file-formats.md. Assumes clean files and 30-minute slots. Needs numpy and scipy.
The optimum is an upper bound: it has hindsight, pays no rent and knows which orders will be cancelled.
Exits with 1 on a violation, or when a figure misses a threshold given on the command line.
"""

import argparse
import csv
import sys
from collections import Counter, defaultdict
from collections.abc import Iterator
from datetime import datetime
from decimal import Decimal
from functools import cache
from itertools import groupby
from pathlib import Path

import numpy as np
from scipy.optimize import linprog
from scipy.sparse import coo_matrix

SLOT_MS = 1_800_000
HOUR_MS = 3_600_000
MAX_QUOTE_AGE_MS = 1_000
MAX_CLOCK_LAG_MS = 60_000
ROUNDING_W = 1
OPTIONAL_FILES = ("base_load.csv", "orders.csv", "events.csv")
Row = dict[str, str]
OrderKey = tuple[str, str]


def read_rows(path: Path) -> Iterator[Row]:
    if path.name in OPTIONAL_FILES and not path.exists():
        return
    with path.open(newline="", encoding="utf-8") as file:
        yield from csv.DictReader(file)


def parse_time(text: str) -> int:
    return round(datetime.fromisoformat(text).timestamp() * 1000)


def parse_kilo(text: str) -> int:
    return int(Decimal(text) * 1000)


def get_sign(order: Row) -> int:
    return 1 if order["side"] == "buy" else -1


class Scenario:
    def __init__(self, directory: Path) -> None:
        self.nodes = {row["node_id"]: row for row in read_rows(directory / "network.csv")}
        self.devices = {row["device_id"]: row for row in read_rows(directory / "devices.csv")}
        self.paths = {node: self.build_path(node) for node in self.nodes}
        self.base_load: Counter[tuple[str, int]] = Counter()
        for row in read_rows(directory / "base_load.csv"):
            for node in self.paths[row["node_id"]]:
                self.base_load[node, parse_time(row["start"]) // SLOT_MS] += parse_kilo(row["load_kw"])
        self.limit_events: dict[str, list[tuple[int, int, int, Row]]] = defaultdict(list)
        for row in read_rows(directory / "events.csv"):
            time, start, end = (parse_time(row[column]) for column in ("time", "start", "end"))
            self.limit_events[row["node_id"]].append((time, start, end, row))
        self.supply: dict[tuple[str, int], dict[int, list[tuple[float, int]]]] = defaultdict(lambda: defaultdict(list))
        for row in read_rows(directory / "supply.csv"):
            tranche = float(row["price_per_mwh"]), parse_kilo(row["quantity_kw"])
            self.supply[row["gsp_id"], parse_time(row["start"]) // SLOT_MS][parse_time(row["published_at"])].append(
                tranche
            )
        self.revisions: dict[OrderKey, list[Row]] = defaultdict(list)
        for row in read_rows(directory / "orders.csv"):
            self.revisions[row["device_id"], row["order_id"]].append(row)

    def build_path(self, node: str) -> list[str]:
        parent = self.nodes[node]["parent_id"]
        return [node] + (self.build_path(parent) if parent else [])

    def get_device_path(self, device_id: str) -> list[str]:
        return self.paths[self.devices[device_id]["feeder_id"]]

    def get_headroom(self, node: str, instant: int, known_at: float = float("inf")) -> tuple[int, int]:
        """Returns the bounds on net flexible import at `instant`, in W, by the events known at `known_at`."""
        limits = self.nodes[node]
        for time, start, end, row in self.limit_events[node]:
            if time <= known_at and start <= instant < end:
                limits = row
        base = self.base_load[node, instant // SLOT_MS]
        return (
            min(0, -parse_kilo(limits["export_limit_kw"]) - base),
            max(0, parse_kilo(limits["import_limit_kw"]) - base),
        )

    def get_energy_prices(self, root: str, slot: int) -> list[float]:
        """Returns, for each publication, the price of the tranche in which base load ends."""
        prices = []
        for tranches in self.supply[root, slot].values():
            remaining = self.base_load[root, slot]
            covering_prices = []
            for price, quantity in sorted(tranches):
                remaining -= quantity
                if remaining < 0:
                    covering_prices.append(price)
            prices.append(min(covering_prices, default=max(tranches)[0]))
        return prices

    def get_supply_quantity(self, root: str, slot: int, since: int, limit_price: float) -> int:
        """Returns the most flexible supply within `limit_price`, in W, of the publications in force from `since`."""
        publications = self.supply[root, slot]
        oldest = max((time for time in publications if time <= since), default=0)
        return max(
            (
                sum(quantity for price, quantity in tranches if price <= limit_price) - self.base_load[root, slot]
                for time, tranches in publications.items()
                if time >= oldest
            ),
            default=0,
        )


def check_fills(scenario: Scenario, fills: list[Row], grace_ms: int) -> Iterator[tuple[str, object]]:
    seen = set()
    last_sequence: Counter[str] = Counter()
    order_energy: Counter[OrderKey] = Counter()
    intervals: dict[tuple[OrderKey, int], list[tuple[int, int, int]]] = defaultdict(list)
    slot_energy: Counter[tuple[OrderKey, int]] = Counter()
    slot_amount: dict[tuple[OrderKey, int], Decimal] = defaultdict(Decimal)
    limit_events: dict[str, list[tuple[int, int, int]]] = defaultdict(list)
    for node, events in scenario.limit_events.items():
        limit_events[scenario.paths[node][-1]] += [event[:3] for event in events]
    run_start = parse_time(fills[0]["time"]) if fills else 0
    for fill in fills:
        key, sequence = (fill["device_id"], fill["order_id"]), int(fill["event_sequence"])
        start, end, time = (parse_time(fill[column]) for column in ("start", "end", "time"))
        power, energy = int(fill["power_w"]), int(fill["energy_wh"])
        identity = (*key, sequence, fill["kind"], start, end)
        if identity in seen or sequence < last_sequence[key[0]]:
            yield "duplicate or reordered event", fill
        seen.add(identity)
        last_sequence[key[0]] = sequence
        if not time <= start < end or start // SLOT_MS != (end - 1) // SLOT_MS:
            yield "interval is in the past or spans slots", fill
        if abs(power * (end - start) / HOUR_MS - energy) > 1:
            yield "energy_wh differs from power_w times duration", fill
        commands = [
            row for row in scenario.revisions.get(key, ()) if parse_time(row["time"]) <= time + MAX_CLOCK_LAG_MS
        ]
        revisions = [row for row in commands if row["action"] != "cancel"]
        if not revisions:
            yield "order is unknown or not yet placed", fill
            continue
        root = scenario.get_device_path(key[0])[-1]
        sign = get_sign(revisions[0])
        order_energy[key] += sign * energy
        if (sign * power > 0) != (fill["kind"] == "fill"):
            yield "sign of power_w contradicts kind", fill
        slot_key = key, start // SLOT_MS
        intervals[slot_key].append((start, end, power))
        slot_energy[slot_key] += energy
        slot_amount[slot_key] += Decimal(fill["amount_gbp"])
        if fill["kind"] == "release":
            is_rebate = power == 0 and Decimal(fill["amount_gbp"]) < 0 and len(intervals[slot_key]) > 1
            if len(commands) == 1 and not is_rebate:
                yield "release without an amendment or cancel", fill
            if slot_energy[slot_key] == 0 and slot_amount[slot_key] < 0:
                yield "round trip gained money", fill
            continue
        if fill["kind"] == "curtailment":
            if not any(
                known <= time + MAX_CLOCK_LAG_MS and first // SLOT_MS <= start // SLOT_MS <= last // SLOT_MS
                for known, first, last in limit_events[root]
            ):
                yield "curtailment without a limit change", fill
            continue
        if any(
            row["action"] == "cancel" and max(run_start, parse_time(row["time"])) < time - grace_ms for row in commands
        ):
            yield "fill after a cancel", fill
        if not any(published <= time + MAX_CLOCK_LAG_MS for published in scenario.supply[root, start // SLOT_MS]):
            yield "fill before supply was published", fill
        for probe in (start, end - 1):
            power_sum = sum(watts for first, last, watts in intervals[slot_key] if first <= probe < last)
            if sign * power_sum > max(parse_kilo(row["max_power_kw"]) for row in revisions):
                yield "order's max_power_kw exceeded", fill
        if not 0 <= int(fill["quote_age_ms"]) <= MAX_QUOTE_AGE_MS:
            yield "expired quote executed", fill
        if not any(
            parse_time(row["earliest_start"]) <= start and end <= parse_time(row["deadline"]) for row in revisions
        ):
            yield "outside the order's window", fill
        if all(
            row["limit_price_per_mwh"]
            and Decimal(fill["amount_gbp"]) > Decimal(row["limit_price_per_mwh"]) * energy / 10**6
            for row in revisions
        ):
            yield "worse than the limit price", fill
    for key, energy in order_energy.items():
        if not -10 <= energy <= 10 + max(parse_kilo(row["energy_kwh"] or "0") for row in scenario.revisions[key]):
            yield "order overfilled or over-released", (key, energy)


def check_flows(scenario: Scenario, fills: list[Row], grace_ms: int) -> Iterator[tuple[str, object]]:
    """Checks each node after every commit time, then the final schedule. A new limit applies after `grace_ms`."""
    node_steps: dict[tuple[str, int], Counter[int]] = defaultdict(Counter)
    device_steps: dict[str, Counter[int]] = defaultdict(Counter)

    def find_overload(node: str, slot: int, now: int | None) -> tuple[object, ...] | None:
        steps, flow = node_steps[node, slot], 0
        edges = {
            edge
            for time, start, end, _ in scenario.limit_events[node]
            for edge in (time + grace_ms, start, end)
            if edge // SLOT_MS == slot
        }
        for instant in sorted(edges.union(steps)):
            flow += steps[instant]
            known_at = instant if now is None else min(now, instant)
            lows, highs = zip(
                *(scenario.get_headroom(node, instant, known_at - lag) for lag in (0, grace_ms)), strict=False
            )
            if not min(lows) - ROUNDING_W <= flow <= max(highs) + ROUNDING_W:
                return node, instant, flow, (min(lows), max(highs))
        return None

    end_flow: Counter[tuple[str, int]] = Counter()
    deadlines = sorted(
        (
            (time + grace_ms, node, start, end)
            for node, events in scenario.limit_events.items()
            for time, start, end, _ in events
        ),
        reverse=True,
    )
    for time_text, group in groupby(fills, lambda fill: fill["time"]):
        touched, now = set(), parse_time(time_text)
        while deadlines and deadlines[-1][0] < now:
            deadline, node, start, end = deadlines.pop()
            for slot in range(start // SLOT_MS, end // SLOT_MS + 1):
                if overload := find_overload(node, slot, deadline):
                    yield "limit change took effect late", overload
        for fill in group:
            start, end, power = parse_time(fill["start"]), parse_time(fill["end"]), int(fill["power_w"])
            keys = [(node, start // SLOT_MS) for node in scenario.get_device_path(fill["device_id"])]
            for steps in [device_steps[fill["device_id"]], *(node_steps[key] for key in keys)]:
                steps[start] += power
                steps[end] -= power
            if end % SLOT_MS == 0:
                end_flow.update(dict.fromkeys(keys, power))
                touched.update(keys)
        for node, slot in touched:  # Between commits, only each slot's last instant is screened.
            low, high = scenario.get_headroom(node, (slot + 1) * SLOT_MS - 1, now - grace_ms)
            if not low <= end_flow[node, slot] <= high and (overload := find_overload(node, slot, now)):
                yield "limit exceeded after a commit", (time_text, *overload)
    for node, slot in node_steps:
        if overload := find_overload(node, slot, None):
            yield "limit exceeded by the final schedule", overload
    for device_id, steps in device_steps.items():
        device, powers = scenario.devices[device_id], np.cumsum([steps[instant] for instant in sorted(steps)])
        if powers.max() > parse_kilo(device["max_import_kw"]) or -powers.min() > parse_kilo(device["max_export_kw"]):
            yield "device rating exceeded", device_id


def check_money(scenario: Scenario, fills: list[Row], settlement: list[Row]) -> Iterator[tuple[str, object]]:
    unsettled: dict[tuple[str, int], Decimal] = defaultdict(Decimal)
    imbalance: dict[int, Decimal] = defaultdict(Decimal)
    lowest_cost: dict[int, float] = defaultdict(float)
    highest_cost: dict[int, float] = defaultdict(float)
    supply_cost: dict[int, float] = defaultdict(float)
    for fill in fills:
        slot = parse_time(fill["start"]) // SLOT_MS
        unsettled[fill["feeder_id"], slot] += Decimal(fill["amount_gbp"])
        publications = scenario.supply[scenario.paths[fill["feeder_id"]][-1], slot].values()
        values = [price * int(fill["energy_wh"]) / 10**6 for tranches in publications for price, _ in tranches]
        lowest_cost[slot] += min(values, default=0)
        highest_cost[slot] += max(values, default=0)
    for row in settlement:
        slot = parse_time(row["slot_start"]) // SLOT_MS
        net_charge = Decimal(row["charged_gbp"]) - Decimal(row["paid_to_devices_gbp"])
        unsettled[row["node_id"], slot] -= net_charge
        supply_cost[slot] += float(row["paid_to_supply_gbp"])
        imbalance[slot] += net_charge - Decimal(row["paid_to_supply_gbp"]) - Decimal(row["congestion_rent_gbp"])
    yield from (
        ("supplier payment is outside the published prices", (slot, cost))
        for slot, cost in supply_cost.items()
        if not lowest_cost[slot] - 0.001 <= cost <= highest_cost[slot] + 0.001
    )
    yield from (("settlement differs from fills", item) for item in unsettled.items() if item[1])
    yield from (("charged differs from paid plus rent", item) for item in imbalance.items() if item[1])


def compute_optimum(scenario: Scenario, orders: dict[OrderKey, Row], side: str) -> float:
    """Returns the most energy of `side`, in Wh, that `orders` could get with hindsight and no congestion rent."""
    row_indexes: dict[tuple[object, ...], int] = {}
    limits: list[float] = []
    entries: list[tuple[float, int, int]] = []
    bounds: list[tuple[int, int]] = []
    objective: list[float] = []

    def add_term(key: tuple[object, ...], limit: float, coefficient: float) -> None:
        if key not in row_indexes:
            row_indexes[key] = len(limits)
            limits.append(limit)
        entries.append((coefficient, row_indexes[key], len(bounds)))

    @cache
    def get_supply_steps(root: str, slot: int) -> set[int]:
        return {
            sum(quantity for price, quantity in tranches if price <= ceiling) - scenario.base_load[root, slot]
            for tranches in scenario.supply[root, slot].values()
            for ceiling, _ in tranches
        }

    for key, order in orders.items():
        sign, path = get_sign(order), scenario.get_device_path(key[0])
        rating = parse_kilo(scenario.devices[key[0]]["max_import_kw" if sign > 0 else "max_export_kw"])
        placed_at = parse_time(scenario.revisions[key][0]["time"])
        start = max(parse_time(order["earliest_start"]), placed_at)
        end, limit_price = parse_time(order["deadline"]), order["limit_price_per_mwh"]
        for slot in range(start // SLOT_MS, -(-end // SLOT_MS)) if start < end else ():
            if not any(
                not limit_price or sign * price <= sign * float(limit_price)
                for price in scenario.get_energy_prices(path[-1], slot)
            ):
                continue
            hours = (min(end, (slot + 1) * SLOT_MS) - max(start, slot * SLOT_MS)) / HOUR_MS
            add_term(("order", key), max(0, parse_kilo(order["energy_kwh"])), hours)
            add_term(("device", key[0], slot, sign), rating, 1)
            reach = (
                -np.inf
                if sign < 0
                else scenario.get_supply_quantity(path[-1], slot, placed_at, float(limit_price or "inf"))
            )
            for quantity in get_supply_steps(path[-1], slot):
                if quantity >= reach:
                    add_term(("supply", path[-1], slot, quantity), max(0, quantity), sign)
            for node in path:
                lows, highs = zip(
                    *(scenario.get_headroom(node, slot * SLOT_MS + offset) for offset in (0, SLOT_MS - 1)), strict=False
                )
                add_term(("import", node, slot), min(highs), sign)
                add_term(("export", node, slot), -max(lows), -sign)
            bounds.append((0, max(0, parse_kilo(order["max_power_kw"]))))
            objective.append(-hours if order["side"] == side else 0)
    if not entries:
        return 0
    values, rows, columns = zip(*entries, strict=False)
    result = linprog(
        objective, A_ub=coo_matrix((values, (rows, columns))), b_ub=limits, bounds=bounds, method="highs-ipm"
    )
    return -float(result.fun)


def compute_figures(scenario: Scenario, fills: list[Row], side: str, with_optimum: bool) -> dict[str, float]:
    """Returns percentages over the orders of `side` that were never cancelled, at their last revision."""
    orders = {
        key: rows[-1] for key, rows in scenario.revisions.items() if all(row["action"] != "cancel" for row in rows)
    }
    filled: Counter[OrderKey] = Counter()
    for fill in fills:
        filled[fill["device_id"], fill["order_id"]] += int(fill["energy_wh"])
    requested: Counter[str | tuple[str, str]] = Counter()
    served: Counter[str | tuple[str, str]] = Counter()
    for key, order in orders.items():
        energy = parse_kilo(order["energy_kwh"])
        if order["side"] == side and energy > 0:
            for group in ("all", order["service_level"], (order["service_level"], scenario.devices[key[0]]["home_id"])):
                requested[group] += energy
                served[group] += min(energy, get_sign(order) * filled[key])
    shares = {group: 100 * served[group] / energy for group, energy in requested.items()}
    figures = {f"served_{group}": shares[group] for group in ("all", "gold", "silver", "bronze") if group in shares}
    if silver_homes := [share for group, share in shares.items() if group[0] == "silver"]:
        figures["silver_home_p1"] = float(np.percentile(silver_homes, 1))
    if with_optimum:
        figures["of_optimum"] = 100 * served["all"] / max(1, compute_optimum(scenario, orders, side))
    return figures


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario_directory", type=Path)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--side", choices=["buy", "sell"], default="buy")
    parser.add_argument(
        "--grace-ms",
        type=int,
        default=5_000,
        help="market time that a limit change or cancel has to take effect; scale it with clock speed and outages",
    )
    parser.add_argument("--min-of-optimum", type=float, help="solve the hindsight LP and require this percentage of it")
    arguments = parser.parse_args()

    scenario = Scenario(arguments.scenario_directory)
    fills = sorted(
        read_rows(arguments.output_directory / "fills.csv"),
        key=lambda fill: (parse_time(fill["time"]), int(fill["event_sequence"])),
    )
    settlement = list(read_rows(arguments.output_directory / "settlement.csv"))
    counts: Counter[str] = Counter()
    for check in (
        check_fills(scenario, fills, arguments.grace_ms),
        check_flows(scenario, fills, arguments.grace_ms),
        check_money(scenario, fills, settlement),
    ):
        for name, example in check:
            counts[name] += 1
            if counts[name] == 1:
                print(f"{name}: {example}")
            if counts[name] == 1_000:
                break
    figures = compute_figures(scenario, fills, arguments.side, arguments.min_of_optimum is not None)
    print(
        f"violations {counts.total()}, rows {len(fills)}, "
        + ", ".join(f"{name} {value:.1f}%" for name, value in figures.items())
    )
    return int(bool(counts) or not fills or figures.get("of_optimum", 0) < (arguments.min_of_optimum or 0))


if __name__ == "__main__":
    sys.exit(main())
