"""Measures the replicated log alone: idle CPU, CPU per entry, commit latency and failover time. Linux only."""

import argparse
import contextlib
import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

MODULE_DIRECTORY = Path(__file__).resolve().parents[3]
NODE_COUNT = 3


class Commit(NamedTuple):
    group_id: str
    term: int
    epoch_seconds: float
    latency_millis: float


class Cluster:
    """Three ReplicationBenchmark processes, each pinned to one core."""

    def __init__(self, options: argparse.Namespace, directory: Path, interval_millis: int) -> None:
        self.options = options
        self.directory = directory
        self.interval_millis = interval_millis
        self.processes = [self.start_node(index) for index in range(NODE_COUNT)]

    def start_pinned(self, index: int, command: list[object]) -> subprocess.Popen[bytes]:
        with open(self.directory / f"{index}.out", "a") as output, open(self.directory / f"{index}.err", "a") as errors:
            pinned = ["taskset", "-c", self.options.first_core + index, *command]
            return subprocess.Popen([str(argument) for argument in pinned], stdout=output, stderr=errors)

    def start_node(self, index: int) -> subprocess.Popen[bytes]:
        java = ["java", "-Xmx512m", "-cp", self.options.classpath, "org.gridmarket.replication.ReplicationBenchmark"]
        arguments = [index, self.directory, self.options.base_port, self.options.entry_bytes, self.interval_millis]
        return self.start_pinned(index, [*java, *arguments])

    def read_cpu_seconds(self) -> float:
        rows = [Path(f"/proc/{process.pid}/stat").read_text().split() for process in self.processes[:NODE_COUNT]]
        return sum(int(row[13]) + int(row[14]) for row in rows) / os.sysconf("SC_CLK_TCK")

    def read_commits(self, start_seconds: float) -> list[Commit]:
        rows = [line.split() for path in self.directory.glob("*.out") for line in path.read_text().split("\n")[:-1]]
        commits = [Commit(row[0], int(row[1]), int(row[2]) / 1e3, int(row[3]) / 1e6) for row in rows]
        return [commit for commit in commits if commit.epoch_seconds >= start_seconds]


@contextlib.contextmanager
def run_cluster(options: argparse.Namespace, interval_millis: int) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(options, Path(directory), interval_millis)
        try:
            time.sleep(options.warmup_seconds)
            yield cluster
        finally:
            for process in cluster.processes:
                process.kill()
                process.wait()


def measure_steady_state(cluster: Cluster) -> None:
    start_seconds, start_cpu_seconds = time.time(), cluster.read_cpu_seconds()
    time.sleep(cluster.options.duration_seconds)
    node_cpu_seconds = (cluster.read_cpu_seconds() - start_cpu_seconds) / NODE_COUNT
    print(f"CPU per node: {node_cpu_seconds / cluster.options.duration_seconds:.1%}")
    commits = cluster.read_commits(start_seconds)
    if commits:
        latencies = sorted(commit.latency_millis for commit in commits)
        print(f"CPU per entry and replica: {node_cpu_seconds / len(commits) * 1e6:.0f} us")
        p99 = latencies[len(latencies) * 99 // 100]
        print(f"commit ms: p50 {statistics.median(latencies):.1f}, p99 {p99:.1f}, max {latencies[-1]:.1f}")
        print(f"elections: {len({(commit.group_id, commit.term) for commit in commits}) - NODE_COUNT}")


def measure_failover(cluster: Cluster, index: int) -> float:
    """Returns the seconds from SIGKILL of a node to the first commit of its group in a later term."""
    kill_seconds = time.time()
    cluster.processes[index].kill()
    cluster.processes[index].wait()
    time.sleep(4)
    commits = [commit for commit in cluster.read_commits(0) if commit.group_id == f"group{index}"]
    old_term = max(commit.term for commit in commits if commit.epoch_seconds < kill_seconds)
    cluster.processes[index] = cluster.start_node(index)
    time.sleep(10)
    return min(commit.epoch_seconds for commit in commits if commit.term > old_term) - kill_seconds


def build_classpath() -> str:
    target = MODULE_DIRECTORY / "target"
    goals = ["test-compile", "dependency:build-classpath", f"-Dmdep.outputFile={target}/classpath"]
    subprocess.run(["mvn", "--batch-mode", "--quiet", *goals], cwd=MODULE_DIRECTORY, check=True)
    return f"{target}/classes:{target}/test-classes:{(target / 'classpath').read_text()}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=["idle", "load", "saturated", "failover"])
    parser.add_argument("--entry-bytes", type=int, default=50_000)
    parser.add_argument("--interval-millis", type=int, default=20)
    parser.add_argument("--warmup-seconds", type=int, default=60)
    parser.add_argument("--duration-seconds", type=int, default=60)
    parser.add_argument("--kill-count", type=int, default=9)
    parser.add_argument("--first-core", type=int, default=0)
    parser.add_argument("--base-port", type=int, default=21_000)
    parser.add_argument("--classpath", help="measure this build instead of building the module")
    options = parser.parse_args()
    options.classpath = options.classpath or build_classpath()

    with run_cluster(options, 86_400_000 if options.scenario == "idle" else options.interval_millis) as cluster:
        if options.scenario == "failover":
            seconds = sorted(measure_failover(cluster, kill % NODE_COUNT) for kill in range(options.kill_count))
            print("seconds from kill to commit:", *(f"{value:.2f}" for value in seconds))
            return
        if options.scenario == "saturated":
            for index in 4 * list(range(NODE_COUNT)):
                cluster.processes.append(cluster.start_pinned(index, [sys.executable, "-c", "while True: pass"]))
        measure_steady_state(cluster)


if __name__ == "__main__":
    main()
