#!/usr/bin/env python3
"""Shows that `gridmarket fault-check` catches planted bugs. Exits with 1 if one goes unnoticed.

Each bug is a replacement in a scratch copy of one source file, whose classes then override the product's.
"""

import argparse
import re
import shutil
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

PROJECT_DIRECTORY = Path(__file__).resolve().parent.parent
PROGRAM_JAR = PROJECT_DIRECTORY / ".build/program/gridmarket.jar"


@dataclass(frozen=True)
class PlantedBug:
    class_name: str
    pattern: str
    replacement: str
    check_arguments: str
    # Regular expressions, one of which must match the start of a violation's "PROMISE: description".
    expected_violations: tuple[str, ...]


# A shard that has lost entries also issues their quote versions again. The run ends at whichever shows first.
LOST_DATA = ("QUOTES: .* has two sets of prices", "DURABILITY", "EXACTLY_ONCE", "EVENT_ORDER", "LINEARIZABLE_READS")
BUGS = {
    # The leader counts an entry as replicated as soon as it has sent it.
    "acknowledge-before-commit": PlantedBug(
        "replication.raft.RaftEndpoint",
        r"response\.whenCompleteAsync\(",
        r"""if (request instanceof AppendEntriesRequest append && append.getEntriesCount() > 0) {
            response = CompletableFuture.completedFuture(RaftMessages.encode(
                    com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse.newBuilder()
                            .setTerm(append.getTerm()).setSuccess(true).build()));
        }
        \g<0>""",
        "--nodes 3 --kinds isolate_leader",
        LOST_DATA,
    ),
    "no-rejoin-gate": PlantedBug(
        "replication.rejoin.PeerLogStates",
        r"return listMissingMembers\(\)\.isEmpty\(\) && !lacksRecoveredLog\(\);",
        "return true;",
        "--nodes 3 --kinds old_disk_partitioned",
        LOST_DATA,
    ),
    "no-fsync": PlantedBug(
        "replication.storage.Segment", r"channel\.force\(false\);", "", "--nodes 3 --kinds power_loss", LOST_DATA
    ),
    "no-deduplication": PlantedBug(
        "core.market.MarketShard",
        r"command\.sequence\(\) < expectedSequence",
        "false",
        "--nodes 3 --kinds kill_leader",
        ("EXACTLY_ONCE",),
    ),
    "regrant-before-release": PlantedBug(
        "core.clearing.Escrow",
        r"(child|children\[index\])\.getAllowance\(row\)",
        r"Math.min(\g<0>, \1.getTarget(row))",
        "--nodes 6 --kinds cut_parents",
        ("LIMITS", "AUDIT: LIMITS"),
    ),
    "quotes-never-expire": PlantedBug(
        "core.time.ShardClock",
        r"return index >= 0 &&[^;]*;",
        "return index >= 0;",
        "--nodes 3 --kinds pause_leader",
        ("QUOTES",),
    ),
    "one-wall-clock": PlantedBug(
        "shard.clock.UtcClock",
        r"offsets\[\(offsets\.length - 1\) / 2\]",
        "ownOffsetMillis",
        "--nodes 3 --kinds clock_jump --clock-speed 1",
        ("CLOCK",),
    ),
    "events-expire-early": PlantedBug(
        "replication.storage.RetentionPolicy",
        r"age\.toMillis\(\)",
        r"\g<0> / 10",
        "--nodes 3 --kinds kill_leader --rate 6000 --retention-seconds 60",
        ("RETENTION",),
    ),
    "one-unit-money-error": PlantedBug(
        "core.settlement.Ledger",
        r"PAID_TO_SUPPLY, amount\)",
        "PAID_TO_SUPPLY, amount % 9973 == 1 ? amount + 1 : amount)",
        "--nodes 3 --kinds close_connections",
        ("MONEY",),
    ),
    "fairness-history-not-in-snapshots": PlantedBug(
        "core.policy.HomeAccounts",
        r"void readOrWriteFields\(Codec codec\) \{",
        r"""\g<0>
        for (int row = 0; codec.isReading() && row < homes.getRowCount(); row++) {
            for (int column = 0; column < HomeRow.ACCOUNT_COUNT; column++) {
                homes.set(row, HomeRow.ACCOUNTS + column, 0);
            }
        }""",
        "--nodes 3 --kinds kill_leader",
        ("DETERMINISM",),
    ),
    "late-change-executes": PlantedBug(
        "core.change.ChangeLog",
        r"&& unseen\.sharesSubjectWith\(change\)",
        "&& false",
        "--nodes 3 --kinds isolate_leader,pause_leader",
        ("CHANGE_ORDER",),
    ),
    "missing-forecast-is-zero": PlantedBug(
        "core.allowance.PublishedLoads",
        r"extremes\.get(Min|Max)\(\)",
        "0",
        "--nodes 3 --kinds kill_leader",
        ("LIMITS",),
    ),
    # A gateway that takes over a feed ignores its cursor, and so loses the events since the previous gateway died.
    "gateway-ignores-cursor": PlantedBug(
        "gateway.stream.EventFeed",
        r"positionsByShardId = new TreeMap<>",
        r"""if (!selection.positionsByShardId().isEmpty()) selection = EventSelection.fromCursor("now");
        \g<0>""",
        "--nodes 3 --kinds kill_leader",
        ("EVENT_ORDER",),
    ),
    "standby-skips-entry": PlantedBug(
        "replication.StateMachineDriver",
        r"if \(record\.isMembership\(\)\) \{(?=\s+applied = record)",
        "if (record.isMembership() || record.position().index() % 100 == 0) {",
        "--nodes 3 --kinds kill_leader --standby",
        ("DETERMINISM", *LOST_DATA),
    ),
    "recovery-forgets-child": PlantedBug(
        "core.market.OperationHandler",
        r"addChildren\(market, List\.of\(addChild\.childId\(\)\)\);",
        r"if (!market.isRecovering()) \g<0>",
        "--nodes 6 --kinds lossy_recovery",
        ("LIMITS: after a forced recovery",),
    ),
}


def build_patch(bug: PlantedBug, scratch_directory: Path) -> Path:
    """Returns a jar with the patched classes."""
    parts = bug.class_name.split(".")
    source_file = Path(PROJECT_DIRECTORY, f"gridmarket-{parts[0]}/src/main/java/org/gridmarket", *parts).with_suffix(
        ".java"
    )
    source, replacement_count = re.subn(bug.pattern, bug.replacement, source_file.read_text(encoding="utf-8"))
    if replacement_count == 0:
        sys.exit(f"{source_file} no longer contains /{bug.pattern}/")
    patched_file = scratch_directory / source_file.name
    patched_file.write_text(source, encoding="utf-8")
    class_directory = scratch_directory / "classes"
    patch_jar = scratch_directory / "patch.jar"
    subprocess.run(["javac", "-proc:none", "-cp", PROGRAM_JAR, "-d", class_directory, patched_file], check=True)
    subprocess.run(["jar", "cf", patch_jar, "-C", class_directory, "."], check=True)
    return patch_jar


def run_check(bug: PlantedBug, scratch_directory: Path) -> str:
    command = [
        "java",
        "-cp",
        f"{build_patch(bug, scratch_directory)}:{PROGRAM_JAR}",
        "-Xmx1g",
        "org.gridmarket.cli.Main",
    ]
    command += ["fault-check", "--faults", "10", "--output-directory", str(scratch_directory / "run")]
    result = subprocess.run(command + bug.check_arguments.split(), capture_output=True, text=True, check=False)
    return result.stdout + result.stderr


def parse_violations(output: str) -> list[str]:
    """Returns each violation that the report in `output` lists, as "PROMISE: description"."""
    return [
        f"{promise}: {description.strip()}"
        for promise, descriptions in re.findall(r"^  FAIL  (\w+):.*\n((?: {10}.*\n)+)", output, re.MULTILINE)
        for description in descriptions.splitlines()
    ]


def check_bug(name: str) -> bool:
    """Prints and returns whether the check catches the bug `name`. A missed bug's record is kept."""
    start_seconds = time.monotonic()
    scratch_directory = Path(tempfile.mkdtemp(prefix=f"{name}-"))
    output = run_check(BUGS[name], scratch_directory)
    expected_pattern = "|".join(BUGS[name].expected_violations)
    violations = [violation for violation in parse_violations(output) if re.match(expected_pattern, violation)]
    if not violations:
        print(f"MISSED  {name}\n{output}", flush=True)
        return False
    shutil.rmtree(scratch_directory)
    print(f"caught  {name} in {time.monotonic() - start_seconds:.0f} s: {violations[0]}", flush=True)
    return True


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bug", action="append", choices=BUGS, help="repeatable; by default all")
    parser.add_argument("--jobs", type=int, default=1, help="bugs to check at once; each needs about 3 cores")
    arguments = parser.parse_args()
    if arguments.jobs < 1:
        parser.error(f"--jobs {arguments.jobs} is not positive")
    subprocess.run([PROJECT_DIRECTORY / "gridmarket", "--help"], stdout=subprocess.DEVNULL, check=True)
    with ThreadPoolExecutor(arguments.jobs) as executor:
        results = list(executor.map(check_bug, arguments.bug or BUGS))
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
