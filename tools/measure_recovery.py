#!/usr/bin/env python3
"""Kills and restarts nodes under `bench`, and prints the longest wait and the time to recover from each fault.

Needs Linux, numpy and scipy.
"""

import argparse
import json
import os
import shutil
import signal
import subprocess
import sys
import time
import urllib.error
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

from run_failure_scenario import Cluster, count_recovery_seconds, wait_until

TIMEOUT_SECONDS = 180


@dataclass
class Restart:
    """The times are seconds of the measured period."""

    description: str
    stop_second: float
    start_second: float
    leader_second: float
    ready_second: float


def list_shards(cluster: Cluster) -> list[Any]:
    """Returns no shards while the queried node is down."""
    try:
        shards: list[Any] = cluster.get_json("/v1/cluster")["shards"]
    except (urllib.error.URLError, ConnectionError):
        return []
    return shards


def has_leaders(cluster: Cluster) -> bool:
    shards = list_shards(cluster)
    return bool(shards) and all(shard.get("leaderNodeId") for shard in shards)


def is_ready(cluster: Cluster) -> bool:
    """The condition of `cluster wait-ready`, if no node has been too slow to lead."""
    shards = list_shards(cluster)
    return bool(shards) and all(
        not shard["problems"] and shard.get("leaderNodeId") == shard["replicaNodeIds"][0] for shard in shards
    )


def has_exited(pid: int) -> bool:
    """A zombie has no command line."""
    try:
        return not Path(f"/proc/{pid}/cmdline").read_bytes()
    except OSError:
        return True


class FaultInjector:
    def __init__(self, cluster: Cluster, down_seconds: int) -> None:
        self.cluster = cluster
        self.down_seconds = down_seconds
        self.origin = time.monotonic()
        self.restarts: list[Restart] = []

    def get_second(self) -> float:
        return time.monotonic() - self.origin

    def restart_nodes(
        self, description: str, node_ids: list[str], stop_signal: int, down_seconds: int = 0, deletes_data: bool = False
    ) -> None:
        cluster = self.cluster
        cluster.gateway_id = min(set(cluster.nodes) - set(node_ids), default=node_ids[0])
        stop_second = self.get_second()
        pids = [cluster.nodes[node_id]["pid"] for node_id in node_ids]
        for pid in pids:
            os.kill(pid, stop_signal)
        wait_until(lambda: all(map(has_exited, pids)), f"{node_ids} have exited")
        time.sleep(down_seconds)
        start_second = self.get_second()
        for node_id in node_ids:
            if deletes_data:
                shutil.rmtree(cluster.nodes[node_id]["dataDirectory"])
            cluster.start_node(node_id)
        wait_until(partial(has_leaders, cluster), "every shard has a leader", TIMEOUT_SECONDS)
        leader_second = self.get_second()
        wait_until(partial(is_ready, cluster), "the cluster is ready", TIMEOUT_SECONDS)
        self.restarts.append(Restart(description, stop_second, start_second, leader_second, self.get_second()))
        print(self.restarts[-1], file=sys.stderr, flush=True)

    def kill_node(self, deletes_data: bool = False) -> None:
        node_id = max(self.cluster.nodes)
        description = f"SIGKILL to {node_id}{', and an empty disk' if deletes_data else ''}"
        self.restart_nodes(description, [node_id], signal.SIGKILL, self.down_seconds, deletes_data)

    def restart_in_turn(self) -> None:
        for node_id in self.cluster.nodes:
            self.restart_nodes(f"SIGTERM to {node_id}", [node_id], signal.SIGTERM)

    def kill_cell(self) -> None:
        self.restart_nodes("SIGKILL to every node", list(self.cluster.nodes), signal.SIGKILL)


FAULTS: dict[str, Callable[[FaultInjector], None]] = {
    "node": FaultInjector.kill_node,
    "empty": partial(FaultInjector.kill_node, deletes_data=True),
    "rolling": FaultInjector.restart_in_turn,
    "cell": FaultInjector.kill_cell,
}


def print_restarts(restarts: list[Restart], series: list[Any]) -> None:
    """A restart's period ends with the next stop. Its times count from the start of its processes."""
    end_seconds = [int(restart.stop_second) - 1 for restart in restarts[1:]] + [series[-1]["second"] + 1]
    for restart, end_second in zip(restarts, end_seconds, strict=True):
        if restart.ready_second > series[-1]["second"]:
            print(f"{restart.description}: the load ended before the cluster was ready; raise --duration-seconds")
            continue
        period = [entry for entry in series if int(restart.stop_second) - 1 <= entry["second"] < end_second]
        p99_millis = [entry["p99Millis"] for entry in period if entry["second"] >= int(restart.start_second)]
        normal_seconds = count_recovery_seconds(p99_millis)
        print(
            f"{restart.description}: the longest wait was {max(entry['maxMillis'] for entry in period):.0f} ms;"
            f" leaders after {restart.leader_second - restart.start_second:.0f} s,"
            f" ready after {restart.ready_second - restart.start_second:.0f} s,"
            f" normal latency {'after' if normal_seconds < len(p99_millis) else 'not within'} {normal_seconds} s"
        )


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options are passed to bench.")
    parser.add_argument("faults", help=f"a comma-separated list of {', '.join(FAULTS)}")
    parser.add_argument("work_directory", type=Path, metavar="WORK_DIRECTORY", help="a new directory")
    parser.add_argument("--load-seconds", type=int, default=15, help="the load before each fault")
    parser.add_argument("--down-seconds", type=int, default=10, help="how long a killed node stays down")
    parser.add_argument("--launcher", type=Path, default=Path(__file__).resolve().parents[1] / "gridmarket")
    options, bench_options = parser.parse_known_args()
    if unknown_faults := set(options.faults.split(",")) - set(FAULTS):
        parser.error(f"unknown faults: {', '.join(sorted(unknown_faults))}")
    data_directory, result_file = options.work_directory / "cluster", options.work_directory / "bench.json"
    bench_options += [f"--data-directory={data_directory}", f"--output={result_file}"]
    with subprocess.Popen([options.launcher, "bench", *bench_options], stderr=subprocess.PIPE, text=True) as benchmark:
        for line in benchmark.stderr or []:
            print(line, end="", file=sys.stderr)
            if line.startswith("Measuring"):
                injector = FaultInjector(Cluster(data_directory / "cluster.json"), options.down_seconds)
                try:
                    for fault in options.faults.split(","):
                        time.sleep(options.load_seconds)
                        FAULTS[fault](injector)
                    sys.stderr.write(benchmark.communicate()[1])
                finally:
                    benchmark.terminate()
                    injector.cluster.stop_restarted_nodes()
                print_restarts(injector.restarts, json.loads(result_file.read_text())["timeSeries"])
                break
    return benchmark.returncode


if __name__ == "__main__":
    sys.exit(main())
