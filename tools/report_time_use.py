#!/usr/bin/env python3
"""Prints where a benchmark's time went, as Markdown, from the files of record_time_use.py."""

import argparse
import json
import math
import statistics
from collections import defaultdict
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from typing import Any

Sample = dict[str, Any]

# The first prefix that matches a thread's name gives its activity. Other threads count as computing.
ACTIVITY_BY_THREAD_PREFIX = {
    "apply-": "Markets",
    "background-appl": "Markets",
    "C1 Compiler": "JVM",
    "C2 Compiler": "JVM",
    "VM Thread": "JVM",
    "Sweeper": "JVM",
    "GC Thread": "JVM",
    "G1 ": "JVM",
    "event-loop": "Sending",
    "trade-stream": "Sending",
    "JRaft-LogManage": "Disk",
    "replication-wor": "Disk",
}
COLUMNS = ("Markets", "JVM", "Other threads", "Sending", "Outside the process", "Disk", "Disk wait", "Idle", "Steal")


@dataclass(frozen=True)
class ShardRate:
    """The rate of one shard's decisions in the interval that ends at `time`."""

    time: float
    leader: str
    commands_per_second: float


@dataclass(frozen=True)
class Phase:
    name: str
    start_time: float
    finish_time_by_node: dict[str, float]

    def get_finish_time(self, share: float) -> float:
        times = sorted(self.finish_time_by_node.values())
        return times[math.ceil(share * len(times)) - 1]


def read_samples(file: Path) -> list[Sample]:
    return [json.loads(line) for line in file.read_text().splitlines(keepends=True) if line.endswith("\n")]


def find_nearest(samples: list[Sample], time: float) -> Sample:
    return min(samples, key=lambda sample: abs(sample["time"] - time))


def find_log_time(progress: list[Sample], *prefixes: str) -> float:
    return float(next(sample["time"] for sample in progress if sample["log"].startswith(prefixes)))


def list_decisions(progress: list[Sample], node_id: str, start_time: float, end_time: float) -> list[tuple[float, int]]:
    """Returns each sample's time, and the commands that the node's leaders decided since the sample before."""
    samples = [sample for sample in progress if start_time <= sample["time"] <= end_time and sample["nodes"][node_id]]
    decisions = []
    for earlier, later in pairwise(samples):
        before, after = earlier["nodes"][node_id]["commands"], later["nodes"][node_id]["commands"]
        decisions.append((later["time"], int(sum(after[shard] - before[shard] for shard in after.keys() & before))))
    return decisions


def find_leaders(sample: Sample) -> dict[str, str]:
    return {shard: node_id for node_id, node in sample["nodes"].items() if node for shard in node["commands"]}


def list_shard_rates(progress: list[Sample], shard: str, start_time: float, end_time: float) -> list[ShardRate]:
    """Omits the intervals in which the shard's leader changed or did not answer."""
    rates = []
    for earlier, later in pairwise(sample for sample in progress if start_time <= sample["time"] <= end_time):
        leader = find_leaders(later).get(shard)
        if leader and leader == find_leaders(earlier).get(shard):
            count = later["nodes"][leader]["commands"][shard] - earlier["nodes"][leader]["commands"][shard]
            rates.append(ShardRate(later["time"], leader, count / (later["time"] - earlier["time"])))
    return rates


def record_finish(finish_time_by_node: dict[str, float], rates: list[ShardRate], commands_per_second: float) -> None:
    """A shard finishes when it last exceeds `commands_per_second`, and a node with the last shard that it led then."""
    if last := next((rate for rate in reversed(rates) if rate.commands_per_second > commands_per_second), None):
        finish_time_by_node[last.leader] = max(last.time, finish_time_by_node.get(last.leader, 0))


def find_phases(progress: list[Sample], herd_start_seconds: int | None) -> list[Phase]:
    """A shard has filled its book once it stays below 100 commands/s, and a herd below 1.5 times its peak rate."""
    fill_time = find_log_time(progress, "Filling") - 1
    warm_up_time = find_log_time(progress, "Warming up")
    peak_time = find_log_time(progress, "Measuring")
    end_time = find_log_time(progress, "Waiting for the last")
    peak_end_time = peak_time + herd_start_seconds - 1 if herd_start_seconds else end_time
    fill, peak, herd = (
        Phase("Fill the book", fill_time, {}),
        Phase("Peak", peak_time, {}),
        Phase("Herd", peak_end_time + 1, {}),
    )
    for shard in {shard for sample in progress for shard in find_leaders(sample)}:
        peak_rates = list_shard_rates(progress, shard, peak_time, peak_end_time)
        if any(rate.commands_per_second for rate in peak_rates):
            record_finish(fill.finish_time_by_node, list_shard_rates(progress, shard, fill_time, warm_up_time - 2), 100)
            peak.finish_time_by_node.update({rate.leader: peak_end_time for rate in peak_rates})
            if herd_start_seconds:
                herd_rates = list_shard_rates(progress, shard, peak_end_time, progress[-1]["time"])
                rate_limit = 1.5 * statistics.mean(rate.commands_per_second for rate in peak_rates)
                record_finish(herd.finish_time_by_node, take_first_burst(herd_rates, rate_limit), rate_limit)
    return [phase for phase in (fill, peak, herd) if phase.finish_time_by_node]


def take_first_burst(rates: list[ShardRate], commands_per_second: float) -> list[ShardRate]:
    """Drops what follows the first five consecutive intervals that have commands, but at most `commands_per_second`."""
    normal_count = 0
    for index, rate in enumerate(rates):
        normal_count = normal_count + 1 if 0 < rate.commands_per_second <= commands_per_second else 0
        if normal_count == 5:
            return rates[:index]
    return rates


def compute_shares(samples: list[Sample], start_time: float, end_time: float) -> dict[str, float]:
    """Returns the percentage of the node's cores for each of COLUMNS."""
    first, last = find_nearest(samples, start_time), find_nearest(samples, end_time)
    cores = {state: seconds - first["cores"][state] for state, seconds in last["cores"].items()}
    seconds: dict[str, float] = defaultdict(
        float, {"Disk wait": cores["iowait"], "Idle": cores["idle"], "Steal": cores["steal"]}
    )
    for name, total in last["threads"].items():
        activities = (activity for prefix, activity in ACTIVITY_BY_THREAD_PREFIX.items() if name.startswith(prefix))
        seconds[next(activities, "Other threads")] += max(0, total - first["threads"].get(name, 0))
    total_seconds = sum(cores.values())
    seconds["Outside the process"] = max(0, total_seconds - sum(seconds.values()))
    return {column: 100 * seconds[column] / total_seconds for column in COLUMNS}


def compute_leader_latency_millis(progress: list[Sample], node_id: str, start_time: float, end_time: float) -> float:
    samples = [sample for sample in progress if sample["nodes"][node_id]]
    first, last = (find_nearest(samples, time)["nodes"][node_id]["latency"] for time in (start_time, end_time))
    return float(1000 * (last["sum"] - first["sum"]) / max(1, last["count"] - first["count"]))


def print_row(*cells: object) -> None:
    print("| " + " | ".join(f"{cell:,.0f}" if isinstance(cell, float | int) else str(cell) for cell in cells) + " |")


def print_header(*cells: str) -> None:
    print()
    print_row(*cells)
    print("|---" * len(cells) + "|")


def print_phases(phases: list[Phase], samples_by_node: dict[str, list[Sample]]) -> None:
    print_header("Phase", "Half finished, s", "90%, s", "Last, s", *(f"{column}, %" for column in COLUMNS))
    for phase in phases:
        times = [phase.get_finish_time(share) for share in (0.5, 0.9, 1)]
        shares = [
            compute_shares(samples_by_node[node], phase.start_time, times[1]) for node in phase.finish_time_by_node
        ]
        means = (statistics.mean(share[column] for share in shares) for column in COLUMNS)
        print_row(phase.name, *(time - phase.start_time for time in times), *means)


def print_nodes(phase: Phase, progress: list[Sample], samples_by_node: dict[str, list[Sample]]) -> None:
    print_header(
        phase.name, "Finished, s", "Commands led", "Batch at the leader, ms", *(f"{name}, %" for name in COLUMNS)
    )
    for node_id, finish_time in sorted(phase.finish_time_by_node.items(), key=lambda item: item[1]):
        command_count = sum(count for _, count in list_decisions(progress, node_id, phase.start_time, finish_time))
        latency_millis = compute_leader_latency_millis(progress, node_id, phase.start_time, finish_time)
        shares = compute_shares(samples_by_node[node_id], phase.start_time, finish_time)
        print_row(node_id, finish_time - phase.start_time, command_count, latency_millis, *shares.values())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("input_directory", type=Path, help="holds progress.jsonl and each node's file, at any depth")
    parser.add_argument("--herd-start-seconds", type=int, help="as given to bench, if the run had a herd")
    options = parser.parse_args()
    samples_by_node = {file.stem: read_samples(file) for file in options.input_directory.rglob("*.jsonl")}
    progress = samples_by_node.pop("progress")
    phases = find_phases(progress, options.herd_start_seconds)
    print_phases(phases, samples_by_node)
    for phase in phases:
        print_nodes(phase, progress, samples_by_node)


if __name__ == "__main__":
    main()
