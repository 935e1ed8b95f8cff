#!/usr/bin/env python3
"""Shows that the rules digest changes with every rule. Exits with 1 if a mutant leaves it unchanged.

A mutant raises one constant of the engine by a quarter, or swaps one Math.min and Math.max in the allocation policy.
It is compiled into a scratch copy of the classes. Needs Maven and a JDK.
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from xml.etree import ElementTree

MODULE_DIRECTORY = Path(__file__).resolve().parents[1] / "gridmarket-core"
SOURCE_DIRECTORY = MODULE_DIRECTORY / "src/main/java/org/gridmarket/core"
# These cannot change what a log replays to.
EXCLUDED_PATH_PATTERN = r"^(audit|view|state)/|Prefetcher"
CONSTANT_PATTERN = r"static final (?:int|long) (\w+) = ([\d_]+)L?\b"
TIMEOUT_SECONDS = 120


@dataclass(frozen=True)
class Mutant:
    path: Path
    description: str
    source: str


def is_layout_constant(name: str, source: str) -> bool:
    """Returns whether the constant is a column, flag or offset. Changing one corrupts the state, and is no rule."""
    return bool(
        re.search(r"(_BITS|_MASK|_SHIFT|_WORDS|STRIDE|COLUMN_COUNT|^COUNT|_VERSION)$", name)
        or re.search(rf"\b(get|set|add|has)(Long|Unsigned|Flag)?\([\w.()]+, (Column\.)?{name}\b", source)
        or re.search(rf"\b{name}\]", source)
    )


def list_mutants(path: Path) -> Iterator[Mutant]:
    source = path.read_text()

    def create_mutant(match: re.Match[str], group: int, replacement: str) -> Mutant:
        line_number = source.count("\n", 0, match.start()) + 1
        description = f"{path.relative_to(SOURCE_DIRECTORY)}:{line_number} {match[1]} -> {replacement}"
        return Mutant(path, description, source[: match.start(group)] + replacement + source[match.end(group) :])

    for match in re.finditer(CONSTANT_PATTERN, source):
        value = int(match[2])
        if value > 0 and path.stem not in ("Row", "Signal", "Summary") and not is_layout_constant(match[1], source):
            raised_value = value + max(1, value // 4)
            yield create_mutant(match, 2, str(raised_value if raised_value < 2**31 or value >= 2**31 else value + 1))
    if path.parent.name == "policy":
        # Migration code runs once, before any log entry of this version.
        migrations = [match.span() for match in re.finditer(r"void readVersionOne.*?\n    }", source, re.DOTALL)]
        for match in re.finditer(r"Math\.(min|max)\b", source):
            if not any(start <= match.start() < end for start, end in migrations):
                yield create_mutant(match, 1, "max" if match[1] == "min" else "min")


def build_class_path() -> str:
    """Runs the digest's test, which shows that the stored digest is current, and returns the test's class path."""
    command = ["mvn", "--batch-mode", "--quiet", "--also-make", "test", "-Dtest=GoldenSnapshotTest"]
    subprocess.run([*command, "--projects", MODULE_DIRECTORY.name], cwd=MODULE_DIRECTORY.parent, check=True)
    report = ElementTree.parse(next(MODULE_DIRECTORY.glob("target/surefire-reports/*GoldenSnapshotTest.xml")))
    return report.findall(".//property[@name='java.class.path']")[0].attrib["value"]


def run_mutant(mutant: Mutant, class_path: str, expected_lines: list[str]) -> str:
    """Returns what detects the mutant: the first digest line that differs, a failed simulation, or nothing."""
    with tempfile.TemporaryDirectory() as directory_name:
        classes_directory = shutil.copytree(MODULE_DIRECTORY / "target/classes", f"{directory_name}/classes")
        source_path = Path(directory_name, mutant.path.name)
        source_path.write_text(mutant.source)
        options = ["-cp", classes_directory + os.pathsep + class_path]
        jvm_options = ["-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC"]
        compiler_options = [f"-J{option}" for option in jvm_options]
        subprocess.run(
            ["javac", *compiler_options, *options, "-proc:none", "-d", classes_directory, source_path], check=True
        )
        command = ["java", *jvm_options, *options, "org.gridmarket.core.market.RulesDigest"]
        try:
            result = subprocess.run(command, capture_output=True, text=True, check=True, timeout=TIMEOUT_SECONDS)
        except subprocess.SubprocessError:
            return "failure"
    return next((line.split()[0] for line in result.stdout.splitlines() if line not in expected_lines), "undetected")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--files", default="", metavar="REGEX", help="mutate only the source paths that contain this")
    parser.add_argument("--jobs", type=int, default=4, help="the number of mutants that run at once")
    options = parser.parse_args()
    class_path = build_class_path()
    expected_lines = (MODULE_DIRECTORY / "src/test/resources/rules-digest.txt").read_text().splitlines()
    control_path = SOURCE_DIRECTORY / "Units.java"
    control_result = run_mutant(Mutant(control_path, "", control_path.read_text()), class_path, expected_lines)
    if control_result != "undetected":
        raise RuntimeError(f"the unchanged engine does not reproduce rules-digest.txt: {control_result}")
    names = sorted(path.relative_to(SOURCE_DIRECTORY).as_posix() for path in SOURCE_DIRECTORY.rglob("*.java"))
    mutants = [
        mutant
        for name in names
        if re.search(options.files, name) and not re.search(EXCLUDED_PATH_PATTERN, name)
        for mutant in list_mutants(SOURCE_DIRECTORY / name)
    ]
    counts: Counter[str] = Counter()
    with ThreadPoolExecutor(options.jobs) as executor:
        results = executor.map(lambda mutant: run_mutant(mutant, class_path, expected_lines), mutants)
        for mutant, result in zip(mutants, results, strict=True):
            counts[result] += 1
            print(f"{result:10} {mutant.description}", flush=True)
    print(f"{len(mutants)} mutants: {dict(counts)}")
    return int(counts["undetected"] > 0)


if __name__ == "__main__":
    sys.exit(main())
