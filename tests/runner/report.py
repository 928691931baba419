"""The totals of a run, and the times that order the next one."""

from pathlib import Path

from .counts import Counts, total
from .scheduler import Result
from .task import REPOSITORY, Cost

KNOWN_TIMES = REPOSITORY / "tests/times.txt"
HEADING = "# The seconds that each test took, and the cores that it kept busy. `tests/run --record` writes this.\n"


def read_costs() -> dict[str, Cost]:
    rows = (line.split(maxsplit=2) for line in KNOWN_TIMES.read_text().splitlines() if not line.startswith("#"))
    return {name: Cost(float(seconds), float(cores)) for seconds, cores, name in rows}


def write_costs(path: Path, costs: dict[str, Cost]) -> None:
    path.write_text(HEADING + "".join(f"{it.seconds:.1f} {it.cores:.1f} {name}\n" for name, it in sorted(costs.items())))


def record(results: list[Result], forget: set[str]) -> None:
    """A unit test that is as quick as was guessed needs no line."""
    costs = {name: cost for name, cost in read_costs().items() if name not in forget}
    for it in results:
        if not it.task.is_build and not it.counts.failed:
            costs[str(it.task)] = it.cost
            if it.cost.seconds < 2 and it.task.is_unit_test:
                del costs[str(it.task)]
    write_costs(KNOWN_TIMES, costs)


def print_totals(results: list[Result]) -> Counts:
    steps: dict[str, list[Result]] = {}
    for it in results:
        step = str(it.task) if it.task.is_build else "the crates" if it.task.is_unit_test else it.task.suite
        steps.setdefault(step, []).append(it)
    print("\npassed failed skipped expected  began  ended  seconds  core-seconds")
    for step, its in steps.items():
        counts = total(it.counts for it in its)
        began, ended = min(it.began for it in its), max(it.began + it.cost.seconds for it in its)
        seconds, work = sum(it.cost.seconds for it in its), sum(it.cost.seconds * it.cost.cores for it in its)
        print(f"{counts.passed:6} {counts.failed:6} {counts.skipped:7} {counts.expected:8} {began:6.0f} {ended:6.0f} {seconds:8.0f} {work:13.0f}  {step}")
    for it in results:
        if it.counts.failed:
            print(f"FAILED {it.task}", *it.reason, sep="\n    ")
    counts = total(it.counts for it in results)
    print(f"{counts.expected} expected failures, which the known issues in README.md explain")
    print(f"{counts.passed} passed, {counts.failed} failed, {counts.skipped} skipped")
    return counts
