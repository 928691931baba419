"""What a command's output says of its tests."""

import re
from collections.abc import Iterable
from typing import NamedTuple

RUST_TOTALS = re.compile(r"^test result: \w+\. (\d+) passed; (\d+) failed; (\d+) ignored", re.MULTILINE)
SCRIPT_TOTALS = re.compile(r"(\d+) passed, (\d+) failed(?:, (\d+) skipped)?(?:, (\d+) expected failures)?")
KNOWN_ISSUE = re.compile(r"^test \S*\bknown_issue_\w+ - should panic \.\.\. ", re.MULTILINE)


class Counts(NamedTuple):
    passed: int = 0
    failed: int = 0
    skipped: int = 0
    expected: int = 0


def total(parts: Iterable[Counts]) -> Counts:
    return Counts(*map(sum, zip(*parts, strict=True)))


def of_script(output: str) -> Counts:
    """From the last line of totals. A script that prints none has failed."""
    found = SCRIPT_TOTALS.findall(output)
    return Counts(*(int(count or 0) for count in found[-1])) if found else Counts(failed=1)


def of_lint(_output: str) -> Counts:
    return Counts(passed=1)


def of_build(_output: str) -> Counts:
    return Counts()


def of_cargo(output: str) -> Counts:
    return total(Counts(*map(int, found)) for found in RUST_TOTALS.findall(output))


def of_rust_test(output: str) -> Counts:
    """Of one test, run with `--show-output`. libtest takes one that says `skipped` and returns for a pass."""
    found = RUST_TOTALS.findall(output)
    counts = Counts(*map(int, found[-1])) if found else Counts()
    if sum(counts) != 1:
        return Counts(failed=1)
    if counts.passed and "\nskipped" in output.partition("\nsuccesses:\n")[2]:
        return Counts(skipped=1)
    return Counts(expected=1) if counts.passed and KNOWN_ISSUE.search(output) else counts
