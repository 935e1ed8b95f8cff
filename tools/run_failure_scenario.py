#!/usr/bin/env python3
"""Runs the herding or the hot-spot scenario of docs/performance.md on real processes, and prints Markdown tables.

Exits with 1 if a figure misses its limit. Needs Linux, numpy and scipy.
"""

import argparse
import csv
import json
import os
import re
import signal
import ssl
import subprocess
import sys
import time
import urllib.request
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timedelta
from functools import partial
from itertools import count, cycle
from pathlib import Path
from typing import Any

from check_run import Row
from evaluate_allocation import LEVELS, Run, compute_served_percent, group_homes, measure_fairness, print_table

NODE_COUNT = 3
HERD_START_SECOND = 10
HERD_END_SECOND = 20
MAX_RECOVERY_SECONDS = 10
NORMAL_P99_MILLIS = 100
NORMAL_SECONDS = 5
MAX_QUOTE_AGE_MILLIS = 1000
MAX_NODE_MEMORY_MIB = 4096
# A node touches its initial heap at the start, so its resident memory would hide growth below that.
MAX_RETAINED_HEAP_MIB = 512
# A client that drops no command needs 10 s x 0.4 / (1 - 0.14) = 4.7 s at full capacity for this herd's backlog.
HERD_TO_CAPACITY_RATIO = 1.4
HERD_FACTOR = 10
# The first base commands/s with which to look for the capacity, by the number of server cores.
CALIBRATION_RATES = {NODE_COUNT: 32_000, 1: 12_000}
MAX_CALIBRATION_RUNS = 3

SUBSTATION_ID = "s1"
PEAK_HOUR = 18
PEAK_END_HOUR = 22
TIMEOUT_SECONDS = 120
# The fleet sends a row late during a failover, so a cancel can take effect this long after its time.
MAX_FLEET_LAG = timedelta(hours=1)
MAX_SERVED_DIFFERENCE_POINTS = 1
MAX_FAIRNESS_DIFFERENCE_POINTS = 2
# A home's prior is its level's mean share of 2,000 Wh, in whole Wh.
PRIOR_ROUNDING_PPM = 500


def run_command(options: argparse.Namespace, *arguments: object) -> None:
    command = [str(argument) for argument in (options.launcher, *arguments)]
    result = subprocess.run(command, capture_output=True, text=True)
    if result.returncode:
        raise RuntimeError(f"{' '.join(command)} exited with {result.returncode}: {result.stdout}{result.stderr}")


def list_node_pids(cluster_file: Path) -> list[int]:
    nodes = json.loads(cluster_file.read_text())["nodes"] if cluster_file.exists() else []
    return [node["pid"] for node in nodes if node.get("pid")]


def read_peak_memory_mib(pid: int) -> int:
    """Returns the peak resident memory of a process, or 0 once it has exited."""
    try:
        match = re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())
    except OSError:
        return 0
    return int(match[1]) // 1024 if match else 0


def read_retained_heap_mib(data_directory: Path) -> int:
    """Returns the largest heap that any node had left after a garbage collection."""
    logs = "".join(path.read_text() for path in data_directory.glob("nodes/*/node.log"))
    return max(map(int, re.findall(r"Pause .*M->(\d+)M", logs)))


def count_recovery_seconds(p99_millis: list[float]) -> int:
    """Returns the start of the first NORMAL_SECONDS normal seconds after which no two consecutive seconds are slow."""
    pattern = "".join("N" if millis <= NORMAL_P99_MILLIS else "S" for millis in p99_millis)
    start_second = pattern.find("N" * NORMAL_SECONDS, max(0, pattern.rfind("SS")))
    return start_second if start_second >= 0 else len(pattern)


def pin_process(pid: int, core: int) -> None:
    subprocess.run(["taskset", "-apc", str(core), str(pid)], check=True, capture_output=True)


def run_herd(options: argparse.Namespace, name: str, rate: int, core_count: int, duration_seconds: int) -> Any:
    """Runs a tenfold herd on three nodes. Returns the result of bench, with the nodes' memory figures added."""
    data_directory = options.work_directory / f"{name}-cores-{core_count}-rate-{rate}"
    result_file = data_directory.with_suffix(".json")
    arguments = [
        # One client that never gives up offers the nodes more than they can queue.
        "--clients=1",
        "--timeout-seconds=300",
        "--max-pending-commands=2000000",
        "--herd-kind=rate",
        f"--rate={rate}",
        f"--seed={options.seed}",
        f"--first-core={options.first_core}",
        f"--base-port={options.base_port}",
        f"--herd-start-seconds={HERD_START_SECOND}",
        f"--herd-seconds={HERD_END_SECOND - HERD_START_SECOND}",
        f"--herd-factor={HERD_FACTOR}",
        f"--duration-seconds={duration_seconds}",
        *(f"--node-java-option={option}" for option in ("-Xlog:gc", *options.node_java_option)),
        f"--data-directory={data_directory}",
        f"--output={result_file}",
    ]
    memory_mib = 0
    with ThreadPoolExecutor() as executor:
        benchmark = executor.submit(run_command, options, "bench", *arguments)
        cluster_file = data_directory / "cluster.json"
        wait_until(
            lambda: benchmark.done() or len(list_node_pids(cluster_file)) == NODE_COUNT, "the nodes have started"
        )
        pids = list_node_pids(cluster_file)
        for pid in pids if core_count == 1 else []:
            pin_process(pid, options.first_core)
        while not benchmark.done():
            memory_mib = max(memory_mib, *map(read_peak_memory_mib, pids))
            time.sleep(0.5)
        benchmark.result()
    memory = {"peakMemoryMib": memory_mib, "retainedHeapMib": read_retained_heap_mib(data_directory)}
    return json.loads(result_file.read_text()) | memory


def compute_herd_throughput(result: Any) -> int:
    """Returns the mean decisions/s in the herd, after its first second."""
    seconds = range(HERD_START_SECOND + 1, HERD_END_SECOND)
    counts: list[int] = [entry["decisionsReceived"] for entry in result["timeSeries"] if entry["second"] in seconds]
    return sum(counts) // len(counts)


def list_exceeded_limits(result: Any) -> list[str]:
    """Checks memory and quote age, whose limits hold at any rate."""
    memory_mib, heap_mib = result["peakMemoryMib"], result["retainedHeapMib"]
    checks = {
        f"a node used {memory_mib} MiB": 0 < memory_mib <= MAX_NODE_MEMORY_MIB,
        f"a node retained {heap_mib} MiB of heap": heap_mib <= MAX_RETAINED_HEAP_MIB,
        f"a quote was {result['maxQuoteAgeMillis']} ms old": result["maxQuoteAgeMillis"] < MAX_QUOTE_AGE_MILLIS,
    }
    return [message for message, passed in checks.items() if not passed]


def measure_capacity(options: argparse.Namespace, core_count: int, failures: list[str]) -> int:
    """Doubles a herd until it gets retry-after, and returns the decisions/s in that herd."""
    for run_index in range(MAX_CALIBRATION_RUNS):
        rate = CALIBRATION_RATES[core_count] << run_index
        result = run_herd(options, "calibration", rate, core_count, HERD_END_SECOND)
        failures += [f"{core_count}-core herd from {rate}/s: {message}" for message in list_exceeded_limits(result)]
        if result["overloadRefusals"]:
            return compute_herd_throughput(result)
    raise RuntimeError(f"{HERD_FACTOR * rate} commands/s got no retry-after; the load generator may need more cores")


def measure_herd(options: argparse.Namespace, core_count: int, failures: list[str]) -> Row:
    capacity = measure_capacity(options, core_count, failures)
    rate = round(capacity * HERD_TO_CAPACITY_RATIO / HERD_FACTOR)
    result = run_herd(options, "herd", rate, core_count, duration_seconds=50)
    p99_millis = {entry["second"]: entry["p99Millis"] for entry in result["timeSeries"]}
    herd_p99_millis = max(p99_millis[second] for second in range(HERD_START_SECOND, HERD_END_SECOND))
    later_millis = [millis for second, millis in sorted(p99_millis.items()) if second >= HERD_END_SECOND]
    recovery_seconds = count_recovery_seconds(later_millis)
    messages = list_exceeded_limits(result)
    if recovery_seconds > MAX_RECOVERY_SECONDS:
        messages.append(f"latency was normal after {recovery_seconds} s")
    if not result["overloadRefusals"]:
        messages.append("no attempt got retry-after")
    failures += [f"{core_count}-core herd: {message}" for message in messages]
    return {
        "Server cores": str(core_count),
        "Capacity, commands/s": f"{capacity:,}",
        "Commands/s": f"{rate:,} to {HERD_FACTOR * rate:,}",
        "Decisions/s in the herd": f"{compute_herd_throughput(result):,}",
        "Retry-after": f"{result['overloadRefusals']:,}",
        "Worst p99 before, ms": f"{max(p99_millis[second] for second in range(HERD_START_SECOND)):,.0f}",
        "Worst p99 in the herd, ms": f"{herd_p99_millis:,.0f}",
        "Normal after, s": str(recovery_seconds),
        "Worst p99 after that, ms": f"{max(later_millis[recovery_seconds:], default=0):,.0f}",
        "Oldest quote at a client, ms": str(result["maxQuoteAgeMillis"]),
        "Oldest executed quote, ms": str(result["maxExecutedQuoteAgeMillis"]),
        "Peak node memory, MiB": str(result["peakMemoryMib"]),
        "Retained heap, MiB": str(result["retainedHeapMib"]),
    }


def run_herding(options: argparse.Namespace, failures: list[str]) -> None:
    print_table("Herding", [measure_herd(options, core_count, failures) for core_count in options.server_cores])


def wait_until(condition: Callable[[], bool], description: str, timeout_seconds: int = TIMEOUT_SECONDS) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout after {timeout_seconds} s while waiting until {description}")
        time.sleep(0.1)


class Cluster:
    """A local cluster, queried through a node that is running."""

    def __init__(self, cluster_file: Path) -> None:
        description = json.loads(cluster_file.read_text())
        self.token = description["operatorToken"]
        self.nodes = {node["id"]: node for node in description["nodes"]}
        self.gateway_id = min(self.nodes)
        self.tls_context = ssl.create_default_context(cadata=description.get("caCertificate"))
        self.restarted_processes: list[subprocess.Popen[bytes]] = []

    def get_json(self, path: str) -> Any:
        url = self.nodes[self.gateway_id]["httpUrl"] + path
        request = urllib.request.Request(url, headers={"Authorization": f"Bearer {self.token}"})
        with urllib.request.urlopen(request, timeout=TIMEOUT_SECONDS, context=self.tls_context) as response:
            return json.load(response)

    def get_market_time(self) -> datetime:
        return datetime.fromisoformat(self.get_json("/v1/clock")["time"])

    def list_leader_ids(self) -> list[str | None]:
        return [shard.get("leaderNodeId") for shard in self.get_json("/v1/cluster")["shards"]]

    def kill_node(self, node_id: str) -> None:
        self.gateway_id = min(set(self.nodes) - {node_id})
        os.kill(self.nodes[node_id]["pid"], signal.SIGKILL)
        wait_until(lambda: not {node_id, None} & set(self.list_leader_ids()), f"the shards of {node_id} have leaders")

    def start_node(self, node_id: str) -> None:
        node = self.nodes[node_id]
        with (Path(node["dataDirectory"]).parent / "node.log").open("a") as log:
            self.restarted_processes.append(subprocess.Popen(node["command"], stdout=log, stderr=log))
        node["pid"] = self.restarted_processes[-1].pid

    def stop_restarted_nodes(self) -> None:
        for process in self.restarted_processes:
            process.terminate()

    def restart_node(self, node_id: str) -> None:
        self.start_node(node_id)
        wait_until(lambda: self.get_json("/v1/cluster")["healthy"], f"{node_id} has caught up")


class HomeSampler:
    """Selects one live order on each feeder of the substation, whose home's history has no reason to change."""

    def __init__(self, scenario_directory: Path) -> None:
        def read_rows(name: str) -> list[Row]:
            return list(csv.DictReader((scenario_directory / name).read_text().splitlines()))

        feeder_ids = {row["node_id"] for row in read_rows("network.csv") if row["parent_id"] == SUBSTATION_ID}
        devices = {row["device_id"]: row for row in read_rows("devices.csv") if row["feeder_id"] in feeder_ids}
        # By feeder and home, and then by the order's URL path, the times at which the order starts and ends.
        self.lifetimes: dict[tuple[str, str], dict[str, tuple[datetime, datetime]]] = defaultdict(dict)
        for row in read_rows("orders.csv"):
            if device := devices.get(row["device_id"]):
                orders = self.lifetimes[device["feeder_id"], device["home_id"]]
                path = f"/v1/devices/{row['device_id']}/orders/{row['order_id']}"
                row_time = datetime.fromisoformat(row["time"])
                end = row_time if row["action"] == "cancel" else datetime.fromisoformat(row["deadline"])
                orders[path] = (orders[path][0] if path in orders else row_time), end

    def select_orders(self, now: datetime, until: datetime) -> list[str]:
        """History changes when one of the home's orders ends, so no order of a selected home ends before `until`."""
        since = now - MAX_FLEET_LAG
        paths_by_feeder_id = {
            feeder_id: path
            for (feeder_id, _), orders in self.lifetimes.items()
            if not any(since <= end <= until for _, end in orders.values())
            for path, (start, end) in orders.items()
            if start < since < end
        }
        return list(paths_by_feeder_id.values())


def read_shortfalls_ppm(cluster: Cluster, order_paths: list[str]) -> list[tuple[int, int]]:
    """Returns the shortfall of each order's home, and of its service level."""
    with ThreadPoolExecutor(8) as executor:
        explanations = executor.map(cluster.get_json, (f"{path}/explanation" for path in order_paths))
        return [
            (round(entry["homeShortfallPercent"] * 10**4), round(entry["levelShortfallPercent"] * 10**4))
            for entry in explanations
        ]


def measure_failover(cluster: Cluster, node_id: str, sampler: HomeSampler, failures: list[str]) -> Row:
    """Kills a leader, compares its fairness history with its successor's, and restarts it."""
    wait_until(lambda: node_id in cluster.list_leader_ids(), f"{node_id} leads a shard")
    now = cluster.get_market_time()
    midnight = now.replace(hour=0, minute=0, second=0, microsecond=0) + timedelta(days=1)
    order_paths = sampler.select_orders(now, midnight)
    expected = read_shortfalls_ppm(cluster, order_paths)
    kill_time = cluster.get_market_time()
    cluster.kill_node(node_id)
    actual = read_shortfalls_ppm(cluster, order_paths)
    if now.hour < PEAK_HOUR or cluster.get_market_time() >= midnight:
        raise RuntimeError(f"the failover of {node_id} passed midnight, when history decays; lower --clock-speed")
    cluster.restart_node(node_id)
    # A home's figure includes a prior from its level's mean, which other homes move meanwhile.
    changed_count = sum(
        abs(home - expected_home) > (abs(level - expected_level) + PRIOR_ROUNDING_PPM if level != expected_level else 0)
        for (home, level), (expected_home, expected_level) in zip(actual, expected, strict=True)
    )
    row = {
        "Killed at": f"{kill_time:%d %b %H:%M}",
        "Node": node_id,
        "Homes": str(len(expected)),
        "Distinct shortfalls": str(len({home for home, _ in expected})),
        "Identical": str(sum(new[0] == old[0] for new, old in zip(actual, expected, strict=True))),
        "Changed beyond the prior": str(changed_count),
    }
    if len({home for home, _ in expected}) <= len(LEVELS):
        failures.append(f"the sampled homes have no history of their own to compare: {row}")
    if changed_count:
        failures.append(f"the fairness history differs after a failover: {row}")
    return row


def replay_scenario(
    options: argparse.Namespace, name: str, inject_faults: Callable[[Cluster], None], base_port: int
) -> None:
    """Replays the scenario on a new cluster while `inject_faults` runs, then audits the logs."""
    scenario_directory = options.work_directory / "scenario"
    data_directory = options.work_directory / f"{name}-cluster"
    cluster_file = data_directory / "cluster.json"
    data_option = f"--data-directory={data_directory}"
    start_options = [
        f"--scenario={scenario_directory}",
        f"--clock-speed={options.clock_speed}",
        f"--base-port={base_port}",
    ]
    run_command(options, "cluster", "start", data_option, *start_options)
    fleet_options = [f"--cluster={cluster_file}", f"--output-directory={options.work_directory / name}"]
    fleet = subprocess.Popen([options.launcher, "fleet", scenario_directory, *fleet_options], stdout=sys.stderr)
    try:
        inject_faults(Cluster(cluster_file))
        if fleet.wait():
            raise RuntimeError(f"the fleet of run '{name}' exited with {fleet.returncode}")
    finally:
        fleet.terminate()
        run_command(options, "cluster", "stop", data_option)
    run_command(options, "audit", data_option)


def kill_leaders(options: argparse.Namespace, sampler: HomeSampler, failures: list[str], cluster: Cluster) -> None:
    """Kills the leaders in turn while the peak lasts, on each evening but the first, which has no history yet."""
    first_peak = cluster.get_market_time().replace(hour=PEAK_HOUR, minute=1)
    node_ids = cycle(cluster.nodes)
    rows: list[Row] = []
    for day in range(1, options.days):
        remaining = first_peak + timedelta(days=day) - cluster.get_market_time()
        time.sleep(remaining.total_seconds() / options.clock_speed)
        earlier_kill_count = len(rows)
        for _ in cluster.nodes:
            if PEAK_HOUR <= cluster.get_market_time().hour < PEAK_END_HOUR:
                rows.append(measure_failover(cluster, next(node_ids), sampler, failures))
                print(rows[-1], file=sys.stderr)
        if len(rows) == earlier_kill_count:
            failures.append(f"no leader was killed on evening {day + 1}")
    if len(rows) < len(cluster.nodes):
        failures.append(f"only {len(rows)} of the {len(cluster.nodes)} leaders were killed")
    print_table("Failovers", rows)


def run_hot_spot(options: argparse.Namespace, failures: list[str]) -> None:
    scenario_directory = options.work_directory / "scenario"
    scenario_options = [f"--scale={options.scale}", f"--days={options.days}", f"--seed={options.seed}"]
    run_command(
        options,
        "generate",
        "hot-spot",
        "--no-limit-prices",
        *scenario_options,
        "--output-directory",
        scenario_directory,
    )
    injectors: dict[str, Callable[[Cluster], None]] = {
        "without-kills": lambda cluster: None,
        "with-kills": partial(kill_leaders, options, HomeSampler(scenario_directory), failures),
    }
    with ThreadPoolExecutor() as executor:
        list(
            executor.map(partial(replay_scenario, options), injectors, injectors.values(), count(options.base_port, 10))
        )
    rows, served_percents = [], []
    for name in injectors:
        run = Run(scenario_directory, options.work_directory / name)
        homes_by_level = group_homes(run.list_homes(SUBSTATION_ID), lambda home: home.level)
        served_percents.append([compute_served_percent(homes_by_level[level]) for level in LEVELS])
        served = " / ".join(f"{percent:.1f}" for percent in served_percents[-1])
        rows.append({"Run": name, "Served, %": served} | measure_fairness(run, SUBSTATION_ID))
    print_table("Fairness", rows)
    for column in list(rows[0])[1:]:
        figures = zip(*(map(float, row[column].split(" / ")) for row in rows), strict=True)
        if any(abs(actual - expected) > MAX_FAIRNESS_DIFFERENCE_POINTS for expected, actual in figures):
            failures.append(f"'{column}' was {rows[1][column]} with kills and {rows[0][column]} without")
    for level, expected, actual in zip(LEVELS, *served_percents, strict=True):
        if abs(actual - expected) > MAX_SERVED_DIFFERENCE_POINTS:
            failures.append(f"{level} homes were served {actual:.1f}% with kills and {expected:.1f}% without")


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    scenarios = parser.add_subparsers(required=True)
    herding = scenarios.add_parser("herding")
    herding.set_defaults(run_scenario=run_herding)
    core_counts = list(CALIBRATION_RATES)
    herding.add_argument("--server-cores", type=int, nargs="+", choices=core_counts, default=core_counts)
    herding.add_argument("--node-java-option", action="append", default=[], help="passed to bench")
    herding.add_argument("--first-core", type=int, default=0, help="passed to bench")
    hot_spot = scenarios.add_parser("hot-spot")
    hot_spot.set_defaults(run_scenario=run_hot_spot)
    hot_spot.add_argument("--scale", type=float, default=0.003, help="from 0.003, the substation has 600 feeders")
    hot_spot.add_argument("--days", type=int, choices=range(2, 15), default=4)
    hot_spot.add_argument("--clock-speed", type=int, default=250)
    for scenario in (herding, hot_spot):
        scenario.add_argument("work_directory", type=Path, metavar="WORK_DIRECTORY", help="a new directory")
        scenario.add_argument("--base-port", type=int, default=7400, help="the first of 20 ports")
        scenario.add_argument("--seed", type=int, default=1)
        scenario.add_argument("--launcher", type=Path, default=Path(__file__).resolve().parents[1] / "gridmarket")
    return parser.parse_args()


def main() -> int:
    options = parse_options()
    options.work_directory.mkdir(parents=True)
    failures: list[str] = []
    options.run_scenario(options, failures)
    for failure in failures:
        print(f"FAILED: {failure}", file=sys.stderr)
    return int(bool(failures))


if __name__ == "__main__":
    sys.exit(main())
