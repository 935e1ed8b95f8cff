#!/usr/bin/env python3
"""Records one JSON line a second during `bench`, for report_time_use.py. It ends with the process that it follows.

Needs Linux. Run `node` beside each node, and `progress` beside one load generator.
"""

import argparse
import http.client
import json
import os
import re
import ssl
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
METRIC_PATTERN = re.compile(r'^gridmarket_(shard_commands_total|shard_leader)\{.*shard="(\d+)".*} (\S+)$', re.M)
LATENCY_PATTERN = re.compile(r"^gridmarket_batch_latency_seconds_(sum|count)\S* (\S+)$", re.M)


def sample_node(pid: int) -> dict[str, Any]:
    """Returns cumulative seconds: for the cores of `pid` by state, and for its threads by name."""
    core_names = {f"cpu{core}" for core in os.sched_getaffinity(pid)}
    rows = [row for row in map(str.split, Path("/proc/stat").read_text().splitlines()) if row[0] in core_names]
    ticks_per_second = os.sysconf("SC_CLK_TCK")
    states = {state: sum(int(row[i]) for row in rows) / ticks_per_second for i, state in enumerate(CPU_STATES, 1)}
    running_nanos: Counter[str] = Counter()
    for task in Path(f"/proc/{pid}/task").iterdir():
        with suppress(FileNotFoundError, ProcessLookupError):
            name = re.sub(r"[-\d]+$", "", (task / "comm").read_text().strip())
            running_nanos[name] += int((task / "schedstat").read_text().split()[0])
    return {"cores": states, "threads": {name: nanos / 1e9 for name, nanos in running_nanos.items()}}


class MetricsReader:
    """Reads one node's counters over a persistent connection, because a TLS handshake would load the node."""

    def __init__(self, url: str, cluster: dict[str, Any]) -> None:
        address = urlsplit(url)
        self.headers = {"Authorization": f"Bearer {cluster['operatorToken']}"}
        self.connection = http.client.HTTPConnection(address.netloc, timeout=5)
        if address.scheme == "https":
            context = ssl.create_default_context(cadata=cluster["caCertificate"])
            self.connection = http.client.HTTPSConnection(address.netloc, timeout=5, context=context)

    def read_counters(self) -> dict[str, Any] | None:
        """Returns the commands of each shard that the node leads, or None if the node does not answer."""
        try:
            self.connection.request("GET", "/metrics", headers=self.headers)
            text = self.connection.getresponse().read().decode()
        except (OSError, http.client.HTTPException):
            self.connection.close()
            return None
        values = {(name, shard): float(value) for name, shard, value in METRIC_PATTERN.findall(text)}
        commands = {
            shard: value
            for (name, shard), value in values.items()
            if name == "shard_commands_total" and values.get(("shard_leader", shard))
        }
        return {"commands": commands, "latency": {name: float(value) for name, value in LATENCY_PATTERN.findall(text)}}


def create_progress_sampler(cluster_file: Path, log_file: Path) -> Callable[[], dict[str, Any]]:
    cluster = json.loads(cluster_file.read_text())
    readers = {node["id"]: MetricsReader(node["httpUrl"], cluster) for node in cluster["nodes"]}
    executor = ThreadPoolExecutor(min(len(readers), 64))

    def sample_progress() -> dict[str, Any]:
        log_lines = log_file.read_text().splitlines()
        counters = executor.map(MetricsReader.read_counters, readers.values())
        return {"log": log_lines[-1] if log_lines else "", "nodes": dict(zip(readers, counters, strict=True))}

    return sample_progress


def record_samples(pid: int, take_sample: Callable[[], dict[str, Any]], output_file: Path) -> None:
    with output_file.open("w") as output, suppress(FileNotFoundError, ProcessLookupError):
        while Path(f"/proc/{pid}").exists():
            print(json.dumps({"time": time.time(), **take_sample()}), file=output, flush=True)
            time.sleep(1 - time.time() % 1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    node = commands.add_parser("node", help="the use of a node's cores; writes NODE_ID.jsonl")
    node.add_argument("node_id")
    progress = commands.add_parser("progress", help="each shard's decided commands; writes progress.jsonl")
    progress.add_argument("cluster_file", type=Path)
    progress.add_argument("log_file", type=Path, help="the output of bench")
    for command in (node, progress):
        command.add_argument("--pid", type=int, required=True, help="the process of the node, or of bench")
        command.add_argument("--output-directory", type=Path, required=True)
    options = parser.parse_args()
    options.output_directory.mkdir(parents=True, exist_ok=True)
    if options.command == "node":
        output_file = options.output_directory / f"{options.node_id}.jsonl"
        record_samples(options.pid, lambda: sample_node(options.pid), output_file)
    else:
        sampler = create_progress_sampler(options.cluster_file, options.log_file)
        record_samples(options.pid, sampler, options.output_directory / "progress.jsonl")


if __name__ == "__main__":
    main()
