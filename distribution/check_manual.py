#!/usr/bin/env python3
"""Runs the commands of the README or of the tutorial as they are written, in the directory of that manual.

In the tutorial, a `text` block is the expected output of the `sh` block before it. Its lines must appear in that order.
Runs of spaces are equivalent, and "..." matches any text. Ports 7400 to 7409 must be free.
"""

import argparse
import re
import subprocess
import time
from pathlib import Path

BLOCK_SEPARATOR = "--- end of block ---"
ORDER_DELAYS_SECONDS = (0, 60)
TIMEOUT_SECONDS = 600


def read_code_blocks(page: Path) -> list[tuple[str, str]]:
    """Returns the language and the content of each fenced block."""
    return re.findall(r"^```(\w+)\n(.*?)^```$", page.read_text(), re.MULTILINE | re.DOTALL)


def run_script(script: str, directory: Path) -> str:
    command = ["bash", "-euo", "pipefail", "-c", script]
    result = subprocess.run(command, cwd=directory, stdout=subprocess.PIPE, text=True, timeout=TIMEOUT_SECONDS)
    if result.returncode != 0:
        raise SystemExit(f"{result.stdout}\nA command exited with {result.returncode} after the output above.")
    return result.stdout


def check_output(output: str, expected_output: str) -> None:
    output_lines = (" ".join(line.split()) for line in output.splitlines())
    for expected_line in expected_output.splitlines():
        fragments = (re.escape(" ".join(fragment.split())) for fragment in expected_line.split("..."))
        pattern = re.compile(".*".join(fragments))
        if not any(pattern.fullmatch(line) for line in output_lines):
            raise SystemExit(f"{output}\nThe output above lacks the expected line {expected_line!r}.")


def check_tutorial(directory: Path) -> None:
    blocks = read_code_blocks(directory / "docs/tutorial.md")
    script = "".join(f"{content}printf '%s' '{BLOCK_SEPARATOR}'\n" for language, content in blocks if language == "sh")
    cleanup = "trap 'gridmarket cluster stop --data-directory \"$GRIDMARKET_CLUSTER\" >&2' EXIT\n"
    outputs = run_script(cleanup + script, directory).split(BLOCK_SEPARATOR)
    output_index = -1
    for language, content in blocks:
        if language == "sh":
            output_index += 1
        else:
            check_output(outputs[output_index], content)
    print(f"The tutorial's {output_index + 1} command blocks gave the documented output.")


def check_order_during_demo(demo_command: str, order_command: str, delay_seconds: int, directory: Path) -> None:
    command = ["bash", "-c", f"exec {demo_command}"]
    with subprocess.Popen(command, cwd=directory, stdout=subprocess.PIPE, text=True) as demo:
        try:
            assert demo.stdout is not None
            if not any(line.startswith("Dashboard:") for line in demo.stdout):
                raise SystemExit(f"{demo_command!r} ended before it printed the dashboard's address.")
            time.sleep(delay_seconds)
            check_output(run_script(order_command, directory), "type accepted\nfill ...")
        finally:
            demo.terminate()
        check_output(demo.communicate(timeout=TIMEOUT_SECONDS)[0], "Audit passed: 0 violations")
    if demo.returncode != 0:
        raise SystemExit(f"{demo_command!r} exited with {demo.returncode}.")
    print(f"The README's order got a fill {delay_seconds} s into the demo.")


def check_readme(directory: Path) -> None:
    (_, start_commands), (_, order_command) = read_code_blocks(directory / "README.md")
    demo_command, test_command = start_commands.splitlines()
    if test_command.partition("#")[0].strip() != "mvn verify":
        raise SystemExit(f"The README's test command is {test_command!r}, but .ci/run runs 'mvn verify'.")
    for delay_seconds in ORDER_DELAYS_SECONDS:
        check_order_during_demo(demo_command, order_command, delay_seconds, directory)


def main() -> None:
    checks = {"readme": check_readme, "tutorial": check_tutorial}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("page", choices=checks)
    parser.add_argument("directory", type=Path, help="a fresh clone, or for the tutorial also the unpacked archive")
    arguments = parser.parse_args()
    checks[arguments.page](arguments.directory)


if __name__ == "__main__":
    main()
