"""Collects findings, and prints one verdict for each promise in promises.md."""

from collections import defaultdict
from pathlib import Path

from record import Unchecked, violations

HELD, BROKEN, UNCHECKED = "held", "BROKEN", "not checked"


def promises():
    for line in Path(__file__).with_name("promises.md").read_text().splitlines():
        cells = [cell.strip() for cell in line.split("|")[1:-1]]
        if cells and cells[0].isdigit():
            yield int(cells[0]), cells[1], cells[3]


class Verdicts:
    def __init__(self):
        self.findings = defaultdict(list)
        self.passed = self.failed = self.skipped = 0

    def add(self, promise, verdict, where, why=""):
        self.findings[promise].append((verdict, where, why))

    def add_record(self, where, record, reference):
        """Returns whether the record is free of violations."""
        clean = True
        for promise, found in violations(record, reference).items():
            if isinstance(found, Unchecked):
                self.add(promise, UNCHECKED, where, str(found))
            elif found:
                self.add(promise, BROKEN, where, found[0] + (f" (and {len(found) - 1} more)" if found[1:] else ""))
                clean = False
            else:
                self.add(promise, HELD, where)
        return clean

    def count(self, passed):
        self.passed += passed
        self.failed += not passed

    def report(self, only=None):
        """Prints the verdicts and the totals, and returns the exit code."""
        for number, promise, how in promises():
            if only and number not in only:
                continue
            found = self.findings[number]
            kinds = {verdict for verdict, _, _ in found}
            verdict = BROKEN if BROKEN in kinds else HELD if HELD in kinds else UNCHECKED
            held_in = sorted({where for kind, where, _ in found if kind == HELD})
            print(f"{number:2}. {verdict:11} {promise}")
            if verdict == HELD:
                print(f"{'':16}in " + (", ".join(held_in) if len(held_in) < 6 else f"{len(held_in)} scenarios"))
            for kind, where, why in found:
                if kind != HELD:
                    print(f"{'':16}{kind} in {where}: {why}")
            if not found:
                print(" " * 16 + (how if how.startswith("not here") else "none of its scenarios was run"))
            if verdict != UNCHECKED:
                self.count(verdict == HELD)
            # A promise that held in one scenario must not hide that it went unchecked in another.
            self.skipped += sum(kind == UNCHECKED for kind, _, _ in found) if found else 1
        print(f"{self.passed} passed, {self.failed} failed, {self.skipped} skipped")
        return int(self.failed > 0)
