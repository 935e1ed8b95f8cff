#!/usr/bin/env python3
"""Compares a run on an imported SimBench network with a balanced AC power flow. Needs power-grid-model.

The network must have been imported with both profile files and their first day. The script rebuilds every load from
the SimBench tables, adds the schedules of fills.csv at the last instant of each half hour, and exits with 1 if they
overload a branch or add to an overload. It uses no product code.
"""

import argparse
import csv
import sys
from collections import defaultdict
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from typing import Any
from zoneinfo import ZoneInfo

import numpy as np
from numpy.typing import NDArray
from power_grid_model import PowerGridModel, initialize_array

PERIOD_SECONDS = 1800
SCENARIO_ZONE = ZoneInfo("Europe/London")
MEGA = 1e6
ANGULAR_FREQUENCY = 2 * np.pi * 50
MIN_COMPARED_LOADING = 0.8
Row = dict[str, str]
Series = NDArray[np.float64]


@dataclass
class Injection:
    """A load, generator or device, with its import in each period."""

    bus_index: int
    watts: Series
    reactive_vars: Series


def read_rows(path: Path, delimiter: str = ";") -> list[Row]:
    with path.open(newline="", encoding="utf-8-sig") as file:
        return list(csv.DictReader(file, delimiter=delimiter))


def get_column(rows: list[Row], name: str) -> Series:
    return np.array([float(row[name]) for row in rows])


def parse_seconds(text: str) -> int:
    return int(datetime.fromisoformat(text).timestamp())


class Grid:
    """A SimBench network, with the buses that closed switches join merged and all taps in their stored position."""

    def __init__(self, directory: Path) -> None:
        paths = [path for path in directory.glob("*.csv") if "Profile" not in path.name]
        self.tables = defaultdict(list, {path.stem: read_rows(path) for path in paths})
        groups = {row["id"]: [row] for row in self.tables["Node"]}
        for row in self.tables["Switch"]:
            first, second = groups[row["nodeA"]], groups[row["nodeB"]]
            if row["cond"] != "0" and first is not second:
                first += second
                groups.update({node["id"]: first for node in second})
        distinct_groups = list({group[0]["id"]: group for group in groups.values()}.values())
        self.bus_indexes = {node["id"]: index for index, group in enumerate(distinct_groups) for node in group}
        self.bus_volts = 1000 * get_column([group[0] for group in distinct_groups], "vmR")
        self.branch_names = [row["id"] for row in self.tables["Line"] + self.tables["Transformer"]]

    def get_types(self, table: str) -> list[Row]:
        types = {row["id"]: row for row in self.tables[table + "Type"]}
        return [types[row["type"]] for row in self.tables[table]]

    def get_buses(self, table: str, column: str) -> list[int]:
        return [self.bus_indexes[row[column]] for row in self.tables[table]]

    def build_lines(self) -> dict[str, Any]:
        types, lengths = self.get_types("Line"), get_column(self.tables["Line"], "length")
        return {
            "from_node": self.get_buses("Line", "nodeA"),
            "to_node": self.get_buses("Line", "nodeB"),
            "r1": get_column(types, "r") * lengths,
            "x1": get_column(types, "x") * lengths,
            "c1": get_column(types, "b") * lengths / MEGA / ANGULAR_FREQUENCY,
            "tan1": 0,
            "i_n": get_column(types, "iMax"),
        } | dict.fromkeys(["from_status", "to_status"], 1)

    def build_transformers(self) -> dict[str, Any]:
        types = self.get_types("Transformer")
        return {
            "from_node": self.get_buses("Transformer", "nodeHV"),
            "to_node": self.get_buses("Transformer", "nodeLV"),
            "u1": 1000 * get_column(types, "vmHV"),
            "u2": 1000 * get_column(types, "vmLV"),
            "sn": MEGA * get_column(types, "sR"),
            "uk": get_column(types, "vmImp") / 100,
            "pk": 1000 * get_column(types, "pCu"),
            "i0": get_column(types, "iNoLoad") / 100,
            "p0": 1000 * get_column(types, "pFe"),
            "clock": 0,  # A phase shift changes no magnitude in a radial network.
            "tap_side": 0,
            "tap_pos": get_column(self.tables["Transformer"], "tappos"),
            "tap_nom": get_column(types, "tapNeutr"),
            "tap_min": get_column(types, "tapMin"),
            "tap_max": get_column(types, "tapMax"),
            "tap_size": 10 * get_column(types, "vmHV") * get_column(types, "dVm"),
        } | dict.fromkeys(["from_status", "to_status", "winding_from", "winding_to"], 1)

    def build_sources(self) -> dict[str, Any]:
        nodes = {row["id"]: row for row in self.tables["Node"]}
        set_points = get_column([nodes[row["node"]] for row in self.tables["ExternalNet"]], "vmSetp")
        return {"node": self.get_buses("ExternalNet", "node"), "status": 1, "u_ref": set_points}

    def solve_power_flow(self, injections: list[Injection]) -> tuple[Series, Series]:
        """Returns, by period, each branch's current as a share of its rating, and each bus's voltage in per unit."""
        components: dict[str, dict[str, Any]] = {
            "node": {"u_rated": self.bus_volts},
            "line": self.build_lines(),
            "transformer": self.build_transformers(),
            "source": self.build_sources(),
            "sym_load": {"node": [injection.bus_index for injection in injections], "status": 1, "type": 0},
        }
        arrays = build_input_arrays(components)
        update = initialize_array("update", "sym_load", (len(injections[0].watts), len(injections)))
        update["id"] = arrays["sym_load"]["id"]
        update["p_specified"] = np.column_stack([injection.watts for injection in injections])
        update["q_specified"] = np.column_stack([injection.reactive_vars for injection in injections])
        result = PowerGridModel(arrays).calculate_power_flow(update_data={"sym_load": update})
        currents, ratings = result["transformer"], arrays["transformer"]
        volt_amperes = np.sqrt(3) * np.maximum(currents["i_from"] * ratings["u1"], currents["i_to"] * ratings["u2"])
        return np.hstack([result["line"]["loading"], volt_amperes / ratings["sn"]]), result["node"]["u_pu"]


def build_input_arrays(components: dict[str, dict[str, Any]]) -> dict[str, Any]:
    """Numbers all components from 0. The first attribute of each kind must have one value per component."""
    arrays: dict[str, Any] = {}
    for kind, attributes in components.items():
        array = initialize_array("input", kind, len(next(iter(attributes.values()))))
        array["id"] = sum(map(len, arrays.values())) + np.arange(len(array))
        for name, values in attributes.items():
            array[name] = values
        arrays[kind] = array
    return arrays


class Run:
    """The schedules of a run, and the linear flows that the markets saw."""

    def __init__(self, scenario_directory: Path, output_directory: Path) -> None:
        self.nodes = {row["node_id"]: row for row in read_rows(scenario_directory / "network.csv", ",")}
        base_load = read_rows(scenario_directory / "base_load.csv", ",")
        self.period_starts = sorted({parse_seconds(row["start"]) for row in base_load})
        period_indexes = {start: index for index, start in enumerate(self.period_starts)}
        self.total_base_watts = np.zeros(len(period_indexes))
        self.node_watts: dict[str, Series] = {node_id: np.zeros(len(period_indexes)) for node_id in self.nodes}
        self.device_watts: dict[str, Series] = defaultdict(lambda: np.zeros(len(period_indexes)))
        for row in base_load:
            index, watts = period_indexes[parse_seconds(row["start"])], 1000 * float(row["load_kw"])
            self.total_base_watts[index] += watts
            self.add_flow(row["node_id"], index, watts)
        for row in read_rows(output_directory / "fills.csv", ","):
            if (start := parse_seconds(row["end"]) - PERIOD_SECONDS) in period_indexes:
                self.device_watts[row["device_id"]][period_indexes[start]] += int(row["power_w"])
                self.add_flow(row["feeder_id"], period_indexes[start], int(row["power_w"]))

    def add_flow(self, node_id: str, period_index: int, watts: float) -> None:
        while node_id:
            self.node_watts[node_id][period_index] += watts
            node_id = self.nodes[node_id]["parent_id"]

    def compute_loading(self, node_id: str) -> Series:
        """Returns the flow as a share of the limit, negative for export. Imported limits are symmetric."""
        return self.node_watts[node_id] / (1000 * float(self.nodes[node_id]["import_limit_kw"]))


def read_profiles(path: Path, scale: float, period_starts: list[int]) -> dict[str, Series]:
    """Returns each column's half-hourly means on the file's first day, matched to the periods by local time."""
    rows = read_rows(path)[:96]
    local_times = [datetime.fromtimestamp(start, SCENARIO_ZONE) for start in period_starts]
    indexes = [2 * time.hour + time.minute // 30 for time in local_times]
    names = [name for name in rows[0] if name != "time"]
    return {name: scale * get_column(rows, name).reshape(48, 2).mean(axis=1)[indexes] for name in names}


def build_injections(grid: Grid, run: Run, arguments: argparse.Namespace) -> tuple[list[Injection], list[Injection]]:
    """Returns the inflexible and the flexible injections. A device keeps the power factor of its SimBench row."""
    device_ids = {row["device_id"] for row in read_rows(arguments.scenario_directory / "devices.csv", ",")}
    loads = read_profiles(arguments.load_profiles, MEGA * arguments.load_scale, run.period_starts)
    generation = read_profiles(arguments.generation_profiles, MEGA * arguments.generation_scale, run.period_starts)
    inflexible, flexible = [], []
    for row in grid.tables["Load"] + grid.tables["Storage"]:
        bus_index = grid.bus_indexes[row["node"]]
        if row["id"] in device_ids:
            watts = run.device_watts[row["id"]]
            flexible.append(
                Injection(bus_index, watts, watts * float(row.get("qLoad", 0)) / float(row.get("pLoad", 1)))
            )
        else:
            watts = float(row["pLoad"]) * loads[row["profile"] + "_pload"]
            inflexible.append(Injection(bus_index, watts, float(row["qLoad"]) * loads[row["profile"] + "_qload"]))
    for row in grid.tables["RES"]:
        watts = -float(row["pRES"]) * generation[row["profile"]]
        inflexible.append(Injection(grid.bus_indexes[row["node"]], watts, 0 * watts))
    return inflexible, flexible


def print_comparison(grid: Grid, run: Run, loading: Series) -> None:
    """Prints AC loading over linear loading for the nodes near their limit. A node has the name of its branch."""
    indexes = [index for index, name in enumerate(grid.branch_names) if name in run.nodes]
    linear_loading = np.column_stack([run.compute_loading(grid.branch_names[index]) for index in indexes])
    for direction, sign in (("import", 1), ("export", -1)):
        is_compared = (sign * linear_loading >= MIN_COMPARED_LOADING) & (sign * linear_loading <= 1.0001)
        ratios = loading[:, indexes][is_compared] / (sign * linear_loading[is_compared])
        if len(ratios):
            print(
                f"{direction}: {len(ratios)} node-periods near the limit; AC / linear loading: "
                f"min {ratios.min():.3f}, median {np.median(ratios):.3f}, max {ratios.max():.3f}"
            )


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ("simbench_directory", "scenario_directory", "output_directory"):
        parser.add_argument(name, type=Path)
    for kind in ("load", "generation"):
        parser.add_argument(f"--{kind}-profiles", type=Path, required=True, help="as given to import network")
        parser.add_argument(f"--{kind}-scale", type=float, default=1, help="as given to import network")
    arguments = parser.parse_args()

    grid, run = Grid(arguments.simbench_directory), Run(arguments.scenario_directory, arguments.output_directory)
    inflexible, flexible = build_injections(grid, run, arguments)
    if not np.allclose(sum(injection.watts for injection in inflexible), run.total_base_watts, atol=len(run.nodes)):
        parser.error("the profiles and scales do not reproduce the scenario's base_load.csv")
    base_loading, _ = grid.solve_power_flow(inflexible)
    loading, voltages = grid.solve_power_flow(inflexible + flexible)
    print_comparison(grid, run, loading)
    overload_count = int((loading > np.maximum(1, base_loading)).sum())
    print(f"highest loading {loading.max():.1%} on {grid.branch_names[int(loading.max(axis=0).argmax())]}")
    print(f"highest loading from base load alone {base_loading.max():.1%}")
    print(f"voltage {voltages.min():.3f} to {voltages.max():.3f} pu")
    print(f"branch-periods overloaded by the schedules: {overload_count}")
    return int(overload_count > 0)


if __name__ == "__main__":
    sys.exit(main())
