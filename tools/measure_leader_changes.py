#!/usr/bin/env python3
"""Imitates a hypervisor's steal time on every node's core under `bench`, and prints the leader changes with no fault.

Needs Linux, and the permission to start real-time processes.
"""

import argparse
import json
import math
import multiprocessing
import os
import random
import re
import subprocess
import sys
import time
from pathlib import Path

MAX_STEAL_SHARE = 0.9
MEAN_SLICE_SECONDS = 0.012
LEVEL_SECONDS = 2
LEVEL_SIGMA = 0.6
# At 100% mean steal time. The time slices of a throttled virtual machine have a long tail.
PAUSES_PER_SECOND = 0.3
PAUSE_SECONDS = (0.1, 0.6)
NETWORK_BURST_SECONDS = 0.001
LOG_PATTERN = re.compile(r"Leading group|Transferring group|Returning shard|is STARVED")


def use_cpu(duration_seconds: float) -> None:
    end_time = time.thread_time() + duration_seconds
    while time.thread_time() < end_time:
        pass


def steal_core(cores: set[int], mean_share: float, seed: int) -> None:
    """Takes time slices of `cores`, at a share that varies around `mean_share` every few seconds."""
    os.sched_setaffinity(0, cores)
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    generator = random.Random(seed)
    while True:
        share = min(MAX_STEAL_SHARE, mean_share * generator.lognormvariate(-(LEVEL_SIGMA**2) / 2, LEVEL_SIGMA))
        duration_seconds = generator.expovariate(1 / LEVEL_SECONDS)
        end_time = time.monotonic() + duration_seconds
        if generator.random() < 1 - math.exp(-PAUSES_PER_SECOND * mean_share * duration_seconds):
            use_cpu(generator.uniform(*PAUSE_SECONDS))
        while time.monotonic() < end_time:
            slice_seconds = generator.expovariate(1 / MEAN_SLICE_SECONDS)
            use_cpu(slice_seconds)
            time.sleep(slice_seconds * (1 - share) / share)


def imitate_network(cores: set[int], share: float) -> None:
    """Uses `share` of `cores` in short bursts, as a tunnel does, in a scheduling group of its own."""
    os.setsid()
    os.sched_setaffinity(0, cores)
    while True:
        use_cpu(NETWORK_BURST_SECONDS)
        time.sleep(NETWORK_BURST_SECONDS * (1 - share) / share)


def start_neighbours(options: argparse.Namespace, data_directory: Path) -> None:
    nodes = json.loads((data_directory / "cluster.json").read_text())["nodes"]
    for index, (node, percent) in enumerate(zip(nodes, options.steal_percents.split(","), strict=True)):
        cores = os.sched_getaffinity(node["pid"])
        multiprocessing.Process(target=steal_core, args=(cores, int(percent) / 100, index), daemon=True).start()
        multiprocessing.Process(
            target=imitate_network, args=(cores, options.network_percent / 100), daemon=True
        ).start()


def read_leader_lines(data_directory: Path) -> set[str]:
    return {
        f"{line} ({path.parent.name})"
        for path in data_directory.glob("nodes/*/node.log")
        for line in filter(LOG_PATTERN.search, path.read_text().splitlines())
    }


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options are passed to bench.")
    parser.add_argument("steal_percents", help="each node's mean steal time, such as 46,5,12")
    parser.add_argument("work_directory", type=Path, metavar="WORK_DIRECTORY", help="a new directory")
    parser.add_argument("--network-percent", type=int, default=20, help="what a tunnel takes of each core")
    parser.add_argument("--duration-seconds", type=int, default=180)
    parser.add_argument("--launcher", type=Path, default=Path(__file__).resolve().parents[1] / "gridmarket")
    options, bench_options = parser.parse_known_args()
    data_directory = options.work_directory / "cluster"
    bench_options += [
        f"--nodes={len(options.steal_percents.split(','))}",
        f"--data-directory={data_directory}",
        f"--output={options.work_directory / 'bench.json'}",
        f"--duration-seconds={options.duration_seconds}",
    ]
    with subprocess.Popen([options.launcher, "bench", *bench_options], stderr=subprocess.PIPE, text=True) as benchmark:
        for line in benchmark.stderr or []:
            print(line, end="", file=sys.stderr)
            if line.startswith("Measuring"):
                earlier_lines = read_leader_lines(data_directory)
                start_neighbours(options, data_directory)
                time.sleep(options.duration_seconds)
                lines = sorted(read_leader_lines(data_directory) - earlier_lines)
                for neighbour in multiprocessing.active_children():
                    neighbour.kill()
                change_count = sum("Leading group" in line for line in lines)
                print(*lines, f"{change_count} leader changes in {options.duration_seconds} s", sep="\n")
    return benchmark.returncode


if __name__ == "__main__":
    sys.exit(main())
