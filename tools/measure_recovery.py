#!/usr/bin/env python3
"""Kills and restarts nodes under `bench`, and prints how long they take to recover. Needs Linux, numpy and scipy."""

import argparse
import os
import shutil
import signal
import subprocess
import sys
import time
import urllib.error
from pathlib import Path

from run_failure_scenario import Cluster, pin_process, wait_until

TIMEOUT_SECONDS = 400


def is_leading(cluster: Cluster, node_id: str | None) -> bool:
    """Returns whether `node_id` leads a shard or, for None, whether every shard has a leader."""
    try:
        leader_ids = cluster.list_leader_ids()[1:]
    except urllib.error.URLError:
        return False
    return node_id in leader_ids if node_id else all(leader_ids)


def restart_nodes(cluster: Cluster, node_ids: list[str], down_seconds: int, deletes_data: bool) -> None:
    for node_id in node_ids:
        os.kill(cluster.nodes[node_id]["pid"], signal.SIGKILL)
    time.sleep(down_seconds)
    for node_id in node_ids:
        if deletes_data:
            shutil.rmtree(cluster.nodes[node_id]["dataDirectory"])
        cluster.start_node(node_id)


def report_wait(cluster: Cluster, node_id: str | None, description: str) -> None:
    start_time = time.monotonic()
    wait_until(lambda: is_leading(cluster, node_id), description, TIMEOUT_SECONDS)
    print(f"{time.monotonic() - start_time:.1f} s until {description}", flush=True)


def measure_node(options: argparse.Namespace, cluster: Cluster) -> None:
    node_id = max(cluster.nodes)
    restart_nodes(cluster, [node_id], options.down_seconds, deletes_data=False)
    report_wait(cluster, node_id, "a restarted node leads")
    restart_nodes(cluster, [node_id], 3, deletes_data=True)
    report_wait(cluster, node_id, "a node with an empty disk leads")


def measure_cell(options: argparse.Namespace, cluster: Cluster) -> None:
    restart_nodes(cluster, list(cluster.nodes), 1, deletes_data=False)
    report_wait(cluster, None, "every shard has a leader")


def share_first_core(cluster: Cluster) -> None:
    core = min(os.sched_getaffinity(0))
    for node in cluster.nodes.values():
        pin_process(node["pid"], core)
        node["command"][2] = str(core)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options are passed to bench.")
    parser.add_argument("fault", choices=["node", "cell"], help="restart one node twice, or all three on one core")
    parser.add_argument("work_directory", type=Path, metavar="WORK_DIRECTORY", help="a new directory")
    parser.add_argument("--load-seconds", type=int, default=100, help="the load before the first kill")
    parser.add_argument("--down-seconds", type=int, default=40)
    parser.add_argument("--launcher", type=Path, default=Path(__file__).resolve().parents[1] / "gridmarket")
    options, bench_options = parser.parse_known_args()
    data_directory = options.work_directory / "cluster"
    bench_options += [f"--data-directory={data_directory}", f"--output={options.work_directory / 'bench.json'}"]
    with subprocess.Popen([options.launcher, "bench", *bench_options], stderr=subprocess.PIPE, text=True) as benchmark:
        for line in benchmark.stderr or []:
            print(line, end="", file=sys.stderr)
            if line.startswith("Measuring"):
                cluster = Cluster(data_directory / "cluster.json")
                if options.fault == "cell":
                    share_first_core(cluster)
                time.sleep(options.load_seconds)
                try:
                    (measure_cell if options.fault == "cell" else measure_node)(options, cluster)
                    sys.stderr.write(benchmark.communicate()[1])
                finally:
                    benchmark.terminate()
                    cluster.stop_restarted_nodes()
                break
    return benchmark.returncode


if __name__ == "__main__":
    sys.exit(main())
