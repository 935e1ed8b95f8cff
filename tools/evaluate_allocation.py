#!/usr/bin/env python3
"""Measures the figures of allocation quality in docs/performance.md and prints them as Markdown tables.

check_run.py counts violations and solves the hindsight optimum. Scenarios and optimums are cached in WORK_DIRECTORY.
Needs numpy and scipy. Exits with 1 if the checker reports a violation.
"""

import argparse
import json
import math
import re
import shlex
import subprocess
import sys
import tempfile
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field, replace
from functools import partial
from pathlib import Path
from statistics import fmean, median
from typing import Any

import check_run
from check_run import OrderKey, Row
from scipy.optimize import linprog
from scipy.sparse import coo_matrix

SLOT_MILLIS = 1_800_000
HOUR_MILLIS = 3_600_000
LEVELS = ("gold", "silver", "bronze")
TOOLS_DIRECTORY = Path(__file__).resolve().parent
WHOLE_NETWORK = "*"


@dataclass(frozen=True)
class Case:
    """A generated scenario. Fairness is measured over the homes behind `fairness_node`, if there is one.

    `generate_arguments` are those of `gridmarket generate`, unless they start with a script in generators/.
    """

    generate_arguments: str
    side: str = "buy"
    fairness_node: str | None = None
    solves_energy_optimum: bool = True
    solves_cost_optimum: bool = False
    solves_optimum_after_cancels: bool = False


FORTNIGHT = "scarce-fortnight --scale 0.0005"
CASES = {
    **{
        f"{name}-{period}": Case(
            f"{script} --days {day_count}",
            fairness_node=WHOLE_NETWORK if day_count > 1 else None,
            solves_optimum_after_cancels=name == "city",
        )
        for name, script in (("city", "city_churn.py"), ("suburb", "cold_suburb.py"), ("rural", "rural_solar.py"))
        for period, day_count in (("day", 1), ("fortnight", 14))
    },
    "evening-peak": Case("evening-peak"),
    "wind-drop": Case("wind-drop"),
    "herding": Case("herding"),
    "scarce-day": Case("evening-peak --shortage-percent 30"),
    "export-day": Case("export-congestion", side="sell"),
    "ample": Case("ample", solves_cost_optimum=True),
    "fortnight": Case(FORTNIGHT),
    "export-fortnight": Case("export-congestion --scale 0.0005 --days 14", side="sell"),
    **{
        f"shortage-{percent}": Case(f"{FORTNIGHT} --no-limit-prices --shortage-percent {percent}", fairness_node="g1")
        for percent in (5, 20, 50)
    },
    "hot-spot": Case(
        "hot-spot --scale 0.003 --days 14 --no-limit-prices", fairness_node="s1", solves_energy_optimum=False
    ),
}


@dataclass
class Home:
    """One home's buy orders over a run.

    Arrivals are in hours after noon UTC. `cancelled_wh` was delivered to orders that were cancelled later.
    """

    feeder_id: str
    level: str
    requested_wh: int = 0
    served_wh: int = 0
    cancelled_wh: int = 0
    arrival_hours: list[float] = field(default_factory=list)


def compute_served_percent(homes: list[Home]) -> float:
    return fmean(100 * home.served_wh / home.requested_wh for home in homes) if homes else math.nan


def count_cancelled_energy(home: Home) -> Home:
    return replace(
        home, requested_wh=home.requested_wh + home.cancelled_wh, served_wh=home.served_wh + home.cancelled_wh
    )


def group_homes(homes: Iterable[Home], get_key: Callable[[Home], str]) -> dict[str, list[Home]]:
    groups = defaultdict(list)
    for home in homes:
        groups[get_key(home)].append(home)
    return groups


def compute_worst_percent(
    groups: Iterable[list[Home]], compute_average: Callable[[list[float]], float] = fmean
) -> float:
    """Returns the mean over the worst 1% of homes of their share served, as a percentage of their group's average."""
    ratios = []
    for homes in groups:
        percents = [compute_served_percent([home]) for home in homes]
        average_percent = compute_average(percents)
        ratios += [percent / average_percent if average_percent else 1 for percent in percents]
    return 100 * fmean(sorted(ratios)[: max(1, len(ratios) // 100)]) if ratios else math.nan


def compute_quintile_gap(groups: Iterable[list[Home]], get_sort_key: Callable[[Home], float]) -> float:
    """Returns the share served of the first fifth of each group minus that of the last fifth, in points."""
    first_homes, last_homes = [], []
    for homes in groups:
        ordered_homes, count = sorted(homes, key=get_sort_key), len(homes) // 5
        first_homes += ordered_homes[:count]
        last_homes += ordered_homes[len(homes) - count :]
    return compute_served_percent(first_homes) - compute_served_percent(last_homes)


class Run:
    """A scenario and the net energy that a simulation gave each order in each slot."""

    def __init__(self, scenario_directory: Path, output_directory: Path) -> None:
        self.scenario = check_run.Scenario(scenario_directory)
        self.orders: dict[OrderKey, Row] = {
            key: revisions[-1]
            for key, revisions in self.scenario.revisions.items()
            if all(revision["action"] != "cancel" for revision in revisions)
        }
        self.import_wh: dict[OrderKey, Counter[int]] = defaultdict(Counter)
        self.last_prices: dict[int, float] = {}
        for fill in check_run.read_rows(output_directory / "fills.csv"):
            slot = check_run.parse_time(fill["start"]) // SLOT_MILLIS
            self.import_wh[fill["device_id"], fill["order_id"]][slot] += int(fill["energy_wh"])
            if fill["kind"] == "fill" and int(fill["energy_wh"]):
                self.last_prices[slot] = float(fill["amount_gbp"]) * 10**6 / int(fill["energy_wh"])

    def get_placement_millis(self, key: OrderKey) -> int:
        return int(check_run.parse_time(self.scenario.revisions[key][0]["time"]))

    def get_window_millis(self, key: OrderKey) -> tuple[int, int]:
        start, end = (check_run.parse_time(self.orders[key][column]) for column in ("earliest_start", "deadline"))
        return max(start, self.get_placement_millis(key)), end

    def compute_served_wh(self, key: OrderKey) -> int:
        return int(min(check_run.parse_kilo(self.orders[key]["energy_kwh"]), abs(self.import_wh[key].total())))

    def compute_eligible_wh(self, key: OrderKey) -> int:
        """Returns the part of a buy that fits the slots whose last price it accepts, and at least what it got."""
        order, (start, end) = self.orders[key], self.get_window_millis(key)
        limit_price = float(order["limit_price_per_mwh"] or math.inf)
        millis = sum(
            min(end, (slot + 1) * SLOT_MILLIS) - max(start, slot * SLOT_MILLIS)
            for slot in range(start // SLOT_MILLIS, -(-end // SLOT_MILLIS))
            if self.last_prices.get(slot, math.inf) <= limit_price
        )
        window_wh = check_run.parse_kilo(order["max_power_kw"]) * millis // HOUR_MILLIS
        return max(self.compute_served_wh(key), min(window_wh, check_run.parse_kilo(order["energy_kwh"])))

    def compute_optimum_after_cancels_wh(self, side: str) -> float:
        """Returns the optimum in the headroom that the run's deliveries to cancelled orders have left."""
        base_load = self.scenario.base_load.copy()
        for key in self.import_wh.keys() - self.orders.keys():
            for node_id in self.scenario.get_device_path(key[0]):
                for slot, energy_wh in self.import_wh[key].items():
                    self.scenario.base_load[node_id, slot] += energy_wh * HOUR_MILLIS // SLOT_MILLIS
        optimum_wh = self.compute_optimum_wh(side)
        self.scenario.base_load = base_load
        return optimum_wh

    def compute_optimum_wh(self, side: str) -> float:
        """Returns the hindsight optimum. Groups of orders that share no slot are solved separately."""
        groups: list[dict[OrderKey, Row]] = []
        last_slot = -1
        for key in sorted(self.orders, key=self.get_window_millis):
            start, end = self.get_window_millis(key)
            if start // SLOT_MILLIS > last_slot:
                groups.append({})
            groups[-1][key] = self.orders[key]
            last_slot = max(last_slot, end // SLOT_MILLIS)
        return float(sum(check_run.compute_optimum(self.scenario, group, side) for group in groups))

    def compute_slot_bounds_wh(self, key: OrderKey, reschedule: bool) -> dict[int, float]:
        """Returns the most energy that the order can take in each slot, which is never less than the run gave it."""
        bounds_wh = {slot: float(abs(energy_wh)) for slot, energy_wh in self.import_wh[key].items()}
        if reschedule and key in self.orders:
            start, end = self.get_window_millis(key)
            watts = check_run.parse_kilo(self.orders[key]["max_power_kw"])
            for slot in range(start // SLOT_MILLIS, -(-end // SLOT_MILLIS)):
                millis = min(end, (slot + 1) * SLOT_MILLIS) - max(start, slot * SLOT_MILLIS)
                bounds_wh[slot] = max(bounds_wh.get(slot, 0), watts * millis / HOUR_MILLIS)
        return bounds_wh

    def compute_supply_cost_gbp(self, reschedule: bool) -> float:
        """Returns what flexible energy adds to the cost of each slot's last published merit order.

        With `reschedule`, each order's energy moves within its window to minimize that cost. Network limits and limit
        prices are ignored, so the result is a lower bound.
        """
        row_indexes: dict[tuple[str, str | int], int] = defaultdict(lambda: len(row_indexes))
        entries: list[tuple[int, int, int]] = []
        bounds: list[tuple[float, float]] = []
        prices: list[float] = []
        totals_wh: dict[int, float] = {}
        supplied_slots = set()
        for key, slot_wh in self.import_wh.items():
            root = self.scenario.get_device_path(key[0])[-1]
            sign = check_run.get_sign(self.scenario.revisions[key][0])
            totals_wh[row_indexes[key]] = abs(slot_wh.total())
            for slot, bound_wh in self.compute_slot_bounds_wh(key, reschedule).items():
                entries += [(1, row_indexes[key], len(bounds)), (-sign, row_indexes[root, slot], len(bounds))]
                bounds.append((0, bound_wh))
                prices.append(0)
                supplied_slots.add((root, slot))
        for root, slot in sorted(supplied_slots):
            publications = self.scenario.supply[root, slot]
            remaining_base_wh = self.scenario.base_load[root, slot] * SLOT_MILLIS / HOUR_MILLIS
            for price, watts in sorted(publications[max(publications)]):
                tranche_wh = watts * SLOT_MILLIS / HOUR_MILLIS
                base_wh = min(tranche_wh, remaining_base_wh)
                remaining_base_wh -= base_wh
                entries.append((1, row_indexes[root, slot], len(bounds)))
                bounds.append((-base_wh, tranche_wh - base_wh))
                prices.append(price)
        values, rows, columns = zip(*entries, strict=True)
        matrix = coo_matrix((values, (rows, columns)), shape=(len(row_indexes), len(bounds)))
        row_totals_wh = [totals_wh.get(row, 0) for row in range(len(row_indexes))]
        result = linprog(prices, A_eq=matrix, b_eq=row_totals_wh, bounds=bounds)
        if not result.success:
            raise RuntimeError(f"the supply cost LP with reschedule={reschedule} failed: {result.message}")
        return float(result.fun) / 10**6

    def find_binding_feeder_ids(self) -> set[str]:
        """Returns the feeders that used 99% of their own import headroom in over 5% of the slots that they traded."""
        feeder_wh: dict[str, Counter[int]] = defaultdict(Counter)
        for key, slot_wh in self.import_wh.items():
            feeder_wh[self.scenario.devices[key[0]]["feeder_id"]].update(slot_wh)

        def is_full(feeder_id: str, slot: int) -> bool:
            headroom_watts: int = self.scenario.get_headroom(feeder_id, slot * SLOT_MILLIS)[1]
            return feeder_wh[feeder_id][slot] >= 0.99 * headroom_watts * SLOT_MILLIS / HOUR_MILLIS

        return {
            feeder_id
            for feeder_id, slot_wh in feeder_wh.items()
            if sum(is_full(feeder_id, slot) for slot in slot_wh) > 0.05 * len(slot_wh)
        }

    def list_homes(self, node_id: str) -> list[Home]:
        """Returns the homes behind the node, each at the level at which it placed most of its orders."""
        level_counts: dict[str, Counter[str]] = defaultdict(Counter)
        for key, revisions in self.scenario.revisions.items():
            level_counts[self.scenario.devices[key[0]]["home_id"]][revisions[0]["service_level"]] += 1
        homes: dict[str, Home] = {}
        for key, order in self.orders.items():
            is_selected = order["side"] == "buy" and node_id in (WHOLE_NETWORK, *self.scenario.get_device_path(key[0]))
            if is_selected and (eligible_wh := self.compute_eligible_wh(key)):
                device = self.scenario.devices[key[0]]
                level = level_counts[device["home_id"]].most_common(1)[0][0]
                home = homes.setdefault(device["home_id"], Home(device["feeder_id"], level))
                home.requested_wh += eligible_wh
                home.served_wh += self.compute_served_wh(key)
                home.arrival_hours.append((self.get_placement_millis(key) / HOUR_MILLIS - 12) % 24)
        for key, slot_wh in self.import_wh.items():
            home_id = self.scenario.devices[key[0]]["home_id"]
            if key not in self.orders and home_id in homes:
                homes[home_id].cancelled_wh += max(0, slot_wh.total())
        return [homes[home_id] for home_id in sorted(homes)]


def measure_fairness(run: Run, node_id: str) -> Row:
    device_counts = Counter(device["feeder_id"] for device in run.scenario.devices.values())
    homes_by_level = group_homes(run.list_homes(node_id), lambda home: home.level)
    binding_feeder_ids = run.find_binding_feeder_ids()
    cells = defaultdict(list)
    for level in LEVELS:
        homes = homes_by_level[level]
        feeders = group_homes(homes, lambda home: home.feeder_id).values()
        substations = group_homes(homes, lambda home: run.scenario.nodes[home.feeder_id]["parent_id"]).values()
        arrival_gap = compute_quintile_gap(feeders, lambda home: fmean(home.arrival_hours))
        size_gap = compute_quintile_gap(substations, lambda home: device_counts[home.feeder_id])
        cells["Worst 1%, % of feeder mean"].append(f"{compute_worst_percent(feeders):.1f}")
        feeders_with_cancels = [[count_cancelled_energy(home) for home in feeder] for feeder in feeders]
        cells["The same, with cancelled orders' energy"].append(f"{compute_worst_percent(feeders_with_cancels):.1f}")
        cells["Worst 1%, % of feeder median"].append(f"{compute_worst_percent(feeders, median):.1f}")
        cells["Worst 1%, % of substation mean"].append(f"{compute_worst_percent(substations):.1f}")
        cells["Early minus late"].append(f"{arrival_gap:+z.1f}")
        cells["Small minus large feeders"].append(f"{size_gap:+z.1f}")
        slack_homes = [home for home in homes if home.feeder_id not in binding_feeder_ids]
        siblings = group_homes(slack_homes, lambda home: run.scenario.nodes[home.feeder_id]["parent_id"]).values()
        slack_size_gap = compute_quintile_gap(siblings, lambda home: device_counts[home.feeder_id])
        cells["Without binding feeders: worst 1%"].append(f"{compute_worst_percent(siblings):.1f}")
        cells["Without binding feeders: small minus large"].append(f"{slack_size_gap:+z.1f}")
    return {column: " / ".join(values) for column, values in cells.items()}


def measure_cost(run: Run, summary: dict[str, Any]) -> Row:
    optimum_gbp = run.compute_supply_cost_gbp(reschedule=True)
    return {
        "Optimum, GBP": f"{optimum_gbp:.0f}",
        "Cost of the schedule": f"{run.compute_supply_cost_gbp(reschedule=False) / optimum_gbp - 1:+.1%}",
        "Paid to supply": f"{summary['money']['paidToSupplyGbp'] / optimum_gbp - 1:+.1%}",
    }


def measure_share_of_optimum(run: Run, case: Case, cache_path: Path) -> Row:
    side = case.side
    if not cache_path.exists():
        cache_path.write_text(str(run.compute_optimum_wh(side)))
    served_wh = sum(run.compute_served_wh(key) for key, order in run.orders.items() if order["side"] == side)
    cancelled_wh = sum(
        abs(slot_wh.total())
        for key, slot_wh in run.import_wh.items()
        if key not in run.orders and run.scenario.revisions[key][0]["side"] == side
    )
    optimum_wh = float(cache_path.read_text())
    return {
        "% of optimum": f"{100 * served_wh / optimum_wh:.1f}",
        "To cancelled orders": f"{100 * cancelled_wh / optimum_wh:.1f}",
        "% of what they left": f"{100 * served_wh / run.compute_optimum_after_cancels_wh(side):.1f}"
        if case.solves_optimum_after_cancels
        else "-",
    }


def describe_summary(summary: dict[str, Any], side: str) -> Row:
    return {
        "Served, %": " / ".join(f"{summary[side]['byLevel'][level]['servedPercent']:.1f}" for level in LEVELS),
        "Firm at once, %": f"{summary['commands']['energyFilledAtCommandPercent']:.0f}",
        "Buy price, GBP/MWh": " / ".join(f"{summary['levels'][level]['meanPricePerMwh']:.0f}" for level in LEVELS),
        "Rent, % of charges": f"{summary['money']['rentPercentOfCharges']:.0f}",
    }


def count_violations(scenario_directory: Path, output_directory: Path) -> int:
    command = [sys.executable, check_run.__file__, str(scenario_directory), str(output_directory)]
    result = subprocess.run(command, capture_output=True, text=True)
    match = re.search(r"^violations (\d+)", result.stdout, re.MULTILINE)
    if match is None:
        raise RuntimeError(f"{shlex.join(command)} exited with {result.returncode}: {result.stderr}")
    if result.returncode:
        print(f"{scenario_directory.name}: {result.stdout}", file=sys.stderr)
    return int(match[1])


def run_gridmarket(options: argparse.Namespace, arguments: list[str], output_directory: Path) -> None:
    command = [options.launcher, *arguments, "--output-directory", output_directory]
    result = subprocess.run(command, capture_output=True, text=True)
    if result.returncode:
        raise RuntimeError(f"gridmarket {shlex.join(arguments)} exited with {result.returncode}: {result.stderr}")


def generate_scenario(options: argparse.Namespace, arguments: list[str], output_directory: Path) -> None:
    if arguments[0].endswith(".py"):
        script = TOOLS_DIRECTORY / "generators" / arguments[0]
        subprocess.run(
            [sys.executable, script, *arguments[1:], "--output-directory", output_directory],
            check=True,
            stdout=subprocess.DEVNULL,
        )
    else:
        run_gridmarket(options, ["generate", *arguments], output_directory)


def evaluate_case(options: argparse.Namespace, name: str, seed: int) -> dict[str, Row]:
    """Simulates one case, and returns its row of each table that applies to it."""
    case = CASES[name]
    scenario_directory = options.work_directory / f"{name}-seed-{seed}"
    if not scenario_directory.exists():
        generate_scenario(options, [*case.generate_arguments.split(), f"--seed={seed}"], scenario_directory)
    service: Row = {"Violations": "-", "% of optimum": "-", "To cancelled orders": "-", "% of what they left": "-"}
    with tempfile.TemporaryDirectory(dir=options.work_directory) as directory_name:
        output_directory = Path(directory_name)
        parameters = [f"--parameter={parameter}" for parameter in options.parameter]
        run_gridmarket(options, ["simulate", str(scenario_directory), "--no-comparison", *parameters], output_directory)
        if not options.no_violation_check:
            service["Violations"] = str(count_violations(scenario_directory, output_directory))
        run = Run(scenario_directory, output_directory)
        summary = json.loads((output_directory / "summary.json").read_text())
    if case.solves_energy_optimum:
        service |= measure_share_of_optimum(run, case, scenario_directory.with_suffix(".optimum"))
    tables = {"Service": service | describe_summary(summary, case.side)}
    if case.fairness_node:
        tables["Fairness"] = measure_fairness(run, case.fairness_node)
    if case.solves_cost_optimum:
        tables["Supply cost"] = measure_cost(run, summary)
    return {title: {"Case": f"`{name}`", "Seed": str(seed)} | row for title, row in tables.items()}


def print_table(title: str, rows: list[Row]) -> None:
    print(f"## {title}\n\n| {' | '.join(rows[0])} |\n{'|---' * len(rows[0])}|")
    for row in rows:
        print(f"| {' | '.join(row.values())} |")
    print()


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("work_directory", type=Path, metavar="WORK_DIRECTORY")
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--seeds", nargs="+", type=int, required=True)
    parser.add_argument("--parameter", action="append", default=[], metavar="NAME=VALUE", help="passed to simulate")
    parser.add_argument("--no-violation-check", action="store_true", help="skip the checker's run")
    parser.add_argument("--jobs", type=int, default=4, help="the number of cases that run at once")
    parser.add_argument("--launcher", type=Path, default=TOOLS_DIRECTORY.parent / "gridmarket")
    return parser.parse_args()


def main() -> int:
    options = parse_options()
    options.work_directory.mkdir(parents=True, exist_ok=True)
    names = [name for name in options.cases for _ in options.seeds]
    tables = defaultdict(list)
    with ProcessPoolExecutor(options.jobs) as executor:
        for rows in executor.map(partial(evaluate_case, options), names, options.seeds * len(options.cases)):
            for title, row in rows.items():
                tables[title].append(row)
    for title, table in tables.items():
        print_table(title, table)
    return int(any(row["Violations"] not in ("0", "-") for row in tables["Service"]))


if __name__ == "__main__":
    sys.exit(main())
