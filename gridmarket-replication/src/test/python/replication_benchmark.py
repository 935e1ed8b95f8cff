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
COMMIT_TIMEOUT_SECONDS = 60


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

    def read_commits(self, start_seconds: float, pattern: str = "*.out") -> list[Commit]:
        rows = [line.split() for path in self.directory.glob(pattern) for line in path.read_text().split("\n")[:-1]]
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
    old_terms = [wait_for_commit(cluster, node, 0, time.time(), f"{node}.out").term for node in range(NODE_COUNT)]
    kill_seconds = time.time()
    cluster.processes[index].kill()
    cluster.processes[index].wait()
    commit = wait_for_commit(cluster, index, old_terms[index], kill_seconds, "*.out")
    cluster.processes[index] = cluster.start_node(index)
    time.sleep(10)
    return commit.epoch_seconds - kill_seconds


def wait_for_commit(cluster: Cluster, group_index: int, after_term: int, start_seconds: float, pattern: str) -> Commit:
    """Returns the group's first commit after a term and a time, among the output files that match the pattern."""
    while time.time() - start_seconds < COMMIT_TIMEOUT_SECONDS:
        for commit in sorted(cluster.read_commits(start_seconds, pattern)):
            if commit.group_id == f"group{group_index}" and commit.term > after_term:
                return commit
        time.sleep(0.5)
    logs = "\n".join(f"{path.name}: {path.read_text()[-3000:]}" for path in cluster.directory.glob("*.err"))
    raise TimeoutError(f"group {group_index} did not commit within {COMMIT_TIMEOUT_SECONDS} s\n{logs}")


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
