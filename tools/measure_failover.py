#!/usr/bin/env python3
"""Injects faults into a leader's node under `bench`, and prints the longest wait of a command during each.

Needs Linux, numpy and scipy.
"""

import argparse
import json
import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from run_failure_scenario import Cluster

CALM_SECONDS = 5
PAUSE_SECONDS = 3


def kill_process(pid: int, duration_seconds: int) -> None:
    os.kill(pid, signal.SIGKILL)
    time.sleep(duration_seconds)


def pause_process(pid: int, duration_seconds: int) -> None:
    os.kill(pid, signal.SIGSTOP)
    try:
        time.sleep(PAUSE_SECONDS)
    finally:
        os.kill(pid, signal.SIGCONT)
    time.sleep(duration_seconds - PAUSE_SECONDS)


def share_cores(loop_count: int, pid: int, duration_seconds: int) -> None:
    """Runs busy loops on the cores of `pid`. Each needs its own session, or Linux schedules them as one group."""
    command = ["taskset", "-c", ",".join(map(str, os.sched_getaffinity(pid))), "sh", "-c", "while :; do :; done"]
    loops = [subprocess.Popen(command, start_new_session=True) for _ in range(loop_count)]
    try:
        time.sleep(duration_seconds)
    finally:
        for loop in loops:
            loop.kill()
        for loop in loops:
            loop.wait()


FAULTS: dict[str, Callable[[int, int], None]] = {
    "kill": kill_process,
    "pause": pause_process,
    "starve": partial(share_cores, 20),
    "slow": partial(share_cores, 3),
}


def inject_faults(options: argparse.Namespace, cluster: Cluster) -> list[tuple[str, range]]:
    """Returns each fault's description, and the seconds of the measured period that it affected."""
    start_time = time.monotonic()
    periods = []
    for fault in options.faults.split(","):
        time.sleep(CALM_SECONDS)
        node_id = max(filter(None, cluster.list_leader_ids()[1:]))
        first_second = int(time.monotonic() - start_time) - 1
        FAULTS[fault](cluster.nodes[node_id]["pid"], options.fault_seconds)
        periods.append((f"{fault} {node_id}", range(first_second, int(time.monotonic() - start_time) + 1)))
    return periods


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options are passed to bench.")
    parser.add_argument("faults", help=f"a comma-separated list of {', '.join(FAULTS)}; a killed node stays down")
    parser.add_argument("work_directory", type=Path, metavar="WORK_DIRECTORY", help="a new directory")
    parser.add_argument("--fault-seconds", type=int, default=8)
    parser.add_argument("--launcher", type=Path, default=Path(__file__).resolve().parents[1] / "gridmarket")
    options, bench_options = parser.parse_known_args()
    if unknown_faults := set(options.faults.split(",")) - set(FAULTS):
        parser.error(f"unknown faults: {', '.join(sorted(unknown_faults))}")
    data_directory, result_file = options.work_directory / "cluster", options.work_directory / "bench.json"
    duration_seconds = len(options.faults.split(",")) * (CALM_SECONDS + options.fault_seconds) + 1
    bench_options += [
        f"--data-directory={data_directory}",
        f"--output={result_file}",
        f"--duration-seconds={duration_seconds}",
    ]
    periods = []
    with subprocess.Popen([options.launcher, "bench", *bench_options], stderr=subprocess.PIPE, text=True) as benchmark:
        for line in benchmark.stderr or []:
            print(line, end="", file=sys.stderr)
            if line.startswith("Measuring"):
                periods = inject_faults(options, Cluster(data_directory / "cluster.json"))
    for description, seconds in periods:
        series = json.loads(result_file.read_text())["timeSeries"]
        wait_millis = max(entry["maxMillis"] for entry in series if entry["second"] in seconds)
        print(f"{description}: the longest wait was {wait_millis:.0f} ms")
    return benchmark.returncode


if __name__ == "__main__":
    sys.exit(main())
