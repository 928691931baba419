"""The one queue: longest first, as many at once as the cores can carry, and nothing twice. See journal/quick-ci.md."""

import os
import re
import signal
import tempfile
import time
from collections import deque
from dataclasses import dataclass
from pathlib import Path
from typing import IO

from . import machine
from .counts import Counts
from .machine import CORES, GB, WINDOW
from .task import Cost, Task, start

# A job that mostly waits still needs a core promptly when it wakes.
LEAST_CORES = 0.5
# Nor do ranks that wait for each other keep cores busy, least of all when they are starved. So many count as one core.
# That matters only in wide jobs. Those beyond the most test limits, and are mostly idle.
RANKS_PER_CORE, WIDE_RANKS, MOST_RANKS = 4, 10, 32
# With less free disk than this, tests run one at a time.
DISK_RESERVE = 3 * GB
# What the directories of failed tests may hold in all.
KEPT_AT_MOST = 1 * GB
# A test that hangs is ended after so many seconds, so that the run can name it.
TIME_LIMIT = 3600
REASON_LINES = 3


@dataclass
class Running:
    task: Task
    cores: float
    began: float
    temporary: Path
    output: IO[bytes]


@dataclass
class Result:
    task: Task
    counts: Counts
    began: float
    cost: Cost
    reason: list[str]


def reason_in(output: str) -> list[str]:
    """A Rust test's panic, or else the last lines. A log that is cut short keeps only these."""
    lines = [line for line in output.splitlines() if line.strip()]
    first = next((number for number, line in enumerate(lines) if "panicked at" in line), max(0, len(lines) - REASON_LINES))
    return [line[:200] for line in lines[first : first + REASON_LINES]]


def cores_for_ranks_in(output: str) -> float:
    """An end-to-end test prints each command that starts a job."""
    ranks = max(map(int, re.findall(r'"-n" "(\d+)"', output)), default=0)
    return min(ranks, MOST_RANKS) / RANKS_PER_CORE if ranks >= WIDE_RANKS else 0


class Scheduler:
    def __init__(self, load: float) -> None:
        self.capacity = load * CORES
        self.running: dict[int, Running] = {}
        self.results: list[Result] = []
        self.meter = machine.Meter()
        self.began = time.monotonic()
        self.kept = 0
        self.least_free = machine.free_disk()

    def run(self, tasks: list[Task]) -> None:
        # In order, with no overtaking: small tests would keep a wide one waiting to the end.
        waiting = deque(sorted(tasks, key=lambda task: -task.cost.seconds))
        try:
            while waiting or self.running:
                busy, free = self.meter.busy_cores(), machine.free_disk()
                self.least_free = min(self.least_free, free)
                if waiting and self.has_room_for(waiting[0], busy, free):
                    self.start(waiting.popleft())
                elif not self.reap():
                    self.end_overdue()
                    time.sleep(0.02)
        finally:
            for pid in self.running:
                os.kill(pid, signal.SIGTERM)
            for pid, it in self.running.items():
                os.waitpid(pid, 0)
                machine.remove(it.temporary)
                print(f"interrupted after {time.monotonic() - it.began:.0f} s: {it.task}")

    def cores_for(self, task: Task) -> float:
        """A wide test waits for half of a large machine, and for all of a small one."""
        return max(LEAST_CORES, min(task.cost.cores, max(self.capacity / 2, 4)))

    def has_room_for(self, task: Task, busy: float, free: int) -> bool:
        if not self.running:
            return True
        wanted, taken = self.cores_for(task), sum(it.cores for it in self.running.values())
        if taken + wanted > self.capacity or free < DISK_RESERVE:
            return False
        # The measured costs may be wrong here, so the cores must really be free too. A quarter is ours in any case.
        now = time.monotonic()
        unseen = sum(it.cores * max(0, 1 - (now - it.began) / WINDOW) for it in self.running.values())
        return task.is_build or taken < self.capacity / 4 or busy + unseen + wanted <= self.capacity

    def start(self, task: Task) -> None:
        temporary, output = Path(tempfile.mkdtemp(prefix="regrow-")), tempfile.TemporaryFile()  # noqa: SIM115
        # Some jobs run as `nobody`.
        temporary.chmod(0o1777)
        pid = start(task, temporary, output.fileno())
        self.running[pid] = Running(task, self.cores_for(task), time.monotonic(), temporary, output)

    def end_overdue(self) -> None:
        for pid, it in self.running.items():
            if not it.task.is_build and time.monotonic() - it.began > TIME_LIMIT:
                os.kill(pid, signal.SIGTERM)

    def reap(self) -> bool:
        pid, status, usage = os.wait4(-1, os.WNOHANG)
        if pid not in self.running:
            return False
        it = self.running.pop(pid)
        seconds = time.monotonic() - it.began
        with it.output:
            it.output.seek(0)
            output = it.output.read().decode(errors="replace")
        counts = it.task.count(output)
        if status != 0 and not counts.failed:
            counts = Counts(failed=1) if sum(counts) <= 1 else counts._replace(failed=1)
        cost = Cost(seconds, max((usage.ru_utime + usage.ru_stime) / seconds, cores_for_ranks_in(output)))
        self.results.append(Result(it.task, counts, it.began - self.began, cost, reason_in(output) if counts.failed else []))
        self.tell(self.results[-1], output)
        self.tidy(it.temporary, counts)
        return True

    def tell(self, result: Result, output: str) -> None:
        counts, lines = result.counts, output.splitlines()
        if counts.failed:
            verdict, shown = "FAILED", lines[-300:]
        elif counts.expected:
            verdict, shown = "expected", []
        elif counts.skipped and not counts.passed:
            verdict, shown = "skipped", [line for line in lines if "skipped" in line or "... ignored" in line][:1]
        else:
            verdict, shown = "ok", [line for line in lines if line.startswith("waited ")]
        minutes, seconds = divmod(int(time.monotonic() - self.began), 60)
        print(f"{minutes:2}:{seconds:02} {verdict:8} {result.cost.seconds:6.1f} s  {result.task}")
        print("".join(f"    {line[:2000]}\n" for line in shown), end="")

    def tidy(self, temporary: Path, counts: Counts) -> None:
        if counts.failed and any(temporary.iterdir()):
            size = machine.size_of(temporary)
            if self.kept + size <= KEPT_AT_MOST:
                self.kept += size
                print(f"    Its files are kept in {temporary}.")
                return
            print(f"    Its files were deleted, since a run keeps at most {KEPT_AT_MOST // GB} GB.")
        machine.remove(temporary)
