#!/usr/bin/env python3
"""Computes the hindsight bounds of journal/allocation-comparison.md for one simulation.

Usage: allocation_bounds.py fairness|relief SCENARIO_DIRECTORY OUTPUT_DIRECTORY
"""

import sys
from collections import Counter, defaultdict
from pathlib import Path

from scipy.optimize import OptimizeResult, linprog
from scipy.sparse import coo_matrix

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tools"))
from check_run import OrderKey, get_sign, parse_kilo  # noqa: E402
from evaluate_allocation import HOUR_MILLIS, SLOT_MILLIS, Run, measure_fairness  # noqa: E402

SHARE_STEP_COUNT = 500


class Program:
    """A linear program that is built one column at a time, with rows named by keys."""

    def __init__(self) -> None:
        self.limits: dict[object, float] = {}
        self.columns: list[tuple[float, float | None, dict[object, float]]] = []

    def minimize_cost(self) -> OptimizeResult:
        indexes = {key: index for index, key in enumerate(self.limits)}
        values, rows, columns = zip(
            *(
                (value, indexes[key], column)
                for column, (_, _, terms) in enumerate(self.columns)
                for key, value in terms.items()
            ),
            strict=True,
        )
        matrix = coo_matrix((values, (rows, columns)), shape=(len(indexes), len(self.columns)))
        costs, bounds = [cost for cost, _, _ in self.columns], [(0, bound) for _, bound, _ in self.columns]
        return linprog(costs, matrix, list(self.limits.values()), bounds=bounds, method="highs-ipm")


def equalize_shares(run: Run, homes: list[list[OrderKey]]) -> None:
    """Redistributes what `homes` received in each slot, so that their shares served are as equal as possible."""
    program, slot_wh, order_keys = Program(), Counter[int](), {}
    for home, keys in enumerate(homes):
        requested_wh = {key: parse_kilo(run.orders[key]["energy_kwh"]) for key in keys}
        program.limits["home", home] = 0
        # Each further step of a home's share costs more.
        for step in range(SHARE_STEP_COUNT):
            program.columns.append((step + 1, sum(requested_wh.values()) / SHARE_STEP_COUNT, {("home", home): -1}))
        program.columns.append((SHARE_STEP_COUNT + 1, None, {("home", home): -1}))
        for key in keys:
            program.limits[key] = max(requested_wh[key], run.import_wh[key].total())
            slot_wh.update(run.import_wh[key])
            for slot, bound_wh in run.compute_slot_bounds_wh(key, reschedule=True).items():
                order_keys[len(program.columns)] = key
                program.columns.append((0, bound_wh, {key: 1, slot: -1, ("home", home): 1}))
                program.limits[slot] = -slot_wh[slot]
            run.import_wh[key].clear()
    energies_wh = program.minimize_cost().x
    for column, key in order_keys.items():
        run.import_wh[key][0] += round(energies_wh[column])


def print_fairness_bound(run: Run) -> None:
    groups: dict[tuple[str, str], dict[str, list[OrderKey]]] = defaultdict(lambda: defaultdict(list))
    for key, order in run.orders.items():
        if order["side"] == "buy":
            device = run.scenario.devices[key[0]]
            groups[device["feeder_id"], order["service_level"]][device["home_id"]].append(key)
    for homes in groups.values():
        equalize_shares(run, list(homes.values()))
    row = measure_fairness(run, "g1")
    for column in ("Worst 1%, % of feeder mean", "Early minus late"):
        print(f"{column}: {row[column]}")


def print_relief_bound(run: Run) -> None:
    """Solves for the most sold energy when a buy relieves export only by the energy that it takes."""
    program, scenario = Program(), run.scenario
    for key, order in run.orders.items():
        sign, path, (start, end) = (
            get_sign(order),
            scenario.get_device_path(key[0]),
            run.get_window_millis(key),
        )
        limit_price = order["limit_price_per_mwh"]
        program.limits[key] = parse_kilo(order["energy_kwh"])
        for slot in range(start // SLOT_MILLIS, -(-end // SLOT_MILLIS)):
            prices = scenario.get_energy_prices(path[-1], slot)
            if any(not limit_price or sign * price <= sign * float(limit_price) for price in prices):
                millis = min(end, (slot + 1) * SLOT_MILLIS) - max(start, slot * SLOT_MILLIS)
                terms: dict[object, float] = {key: millis / HOUR_MILLIS}
                for node in path:
                    instants = (slot * SLOT_MILLIS, (slot + 1) * SLOT_MILLIS - 1)
                    program.limits[node, slot] = -max(scenario.get_headroom(node, instant)[0] for instant in instants)
                    terms[node, slot] = 1 if sign < 0 else -millis / SLOT_MILLIS
                watts = parse_kilo(order["max_power_kw"])
                program.columns.append((min(0, sign) * millis / HOUR_MILLIS, watts, terms))
    sold_wh = sum(run.compute_served_wh(key) for key, order in run.orders.items() if order["side"] == "sell")
    bound_wh, optimum_wh = -program.minimize_cost().fun, run.compute_optimum_wh("sell")
    print(f"bound: {bound_wh / optimum_wh:.1%} of the optimum; sold: {sold_wh / bound_wh:.1%} of the bound")


if __name__ == "__main__":
    {"fairness": print_fairness_bound, "relief": print_relief_bound}[sys.argv[1]](Run(*map(Path, sys.argv[2:])))
