"""Measures one run from outside, including processes that detach from whoever started them."""

import contextlib
import ctypes
import os
import resource
import signal
import statistics
import subprocess
import threading
import time
from dataclasses import dataclass
from pathlib import Path

PR_SET_CHILD_SUBREAPER = 36


class Failed(Exception):
    """A run that gave no figure worth reporting."""


@dataclass
class Measurement:
    seconds: float
    cpu_seconds: float
    peak_memory: int
    lines: list[tuple[float, str]]  # each line of stdout, with the time at which it arrived

    def line(self, word):
        found = [line for _, line in self.lines if line.startswith(word + " ")]
        if len(found) != 1:
            raise Failed(f"it printed {len(found)} {word} lines")
        return found[0]

    def stall_at(self, fault):
        """How much longer than usual the progress lines paused at the time `fault`.

        Lines that were on their way still arrive just after it, so the pause may begin a little later.
        """
        times = [when for when, line in self.lines if line.startswith("step ")]
        gaps = list(zip(times, times[1:]))
        pauses = [end - start for start, end in gaps if end > fault and start < fault + 1]
        if not pauses:
            raise Failed("it had taken its last step before the fault. Raise --steps")
        return max(pauses) - statistics.median(end - start for start, end in gaps)


def descendants():
    children = {}
    for stat in Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(OSError, IndexError):
            parent = int(stat.read_text().rpartition(") ")[2].split()[1])
            children.setdefault(parent, []).append(int(stat.parent.name))
    found = [os.getpid()]
    for pid in found:
        found += children.get(pid, [])
    return found[1:]


def send(pids, number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


def _memory_of(pid):
    """Resident bytes, with each shared page divided among those that share it."""
    with contextlib.suppress(OSError):
        for line in Path(f"/proc/{pid}/smaps_rollup").read_text().splitlines():
            if line.startswith("Pss:"):
                return int(line.split()[1]) * 1024
    return 0


def _reap_everything(patience):
    """CPU time is counted only once a process has been reaped. What outstays `patience` is killed."""
    deadline = time.monotonic() + patience
    with contextlib.suppress(ChildProcessError):
        while True:
            if time.monotonic() >= deadline:
                send(descendants(), signal.SIGKILL)
            if os.waitpid(-1, os.WNOHANG) == (0, 0):
                time.sleep(0.02)


def _cpu_seconds():
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def measure(commands, stderr, timeout, meanwhile=None):
    """Runs `commands` together. `meanwhile` runs beside them, and is given an event that is set as they end."""
    # Orphans become our children rather than init's, so daemons can be found and their CPU time is ours.
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
    ended, lines, memory = threading.Event(), [], [0]
    reading, writing = os.pipe()

    def read_output():
        with open(reading) as output:
            lines.extend((time.monotonic(), line.rstrip("\n")) for line in output)

    def sample_memory():
        while not ended.wait(1):
            memory.append(sum(map(_memory_of, descendants())))

    reader = threading.Thread(target=read_output)
    watchers = [threading.Thread(target=sample_memory)]
    if meanwhile:
        watchers.append(threading.Thread(target=meanwhile, args=[ended]))
    for thread in [reader, *watchers]:
        thread.start()

    cpu_before, start, patience = _cpu_seconds(), time.monotonic(), 0
    watchdog = threading.Timer(timeout, lambda: send(descendants(), signal.SIGKILL))
    watchdog.start()
    try:
        streams = {"stdin": subprocess.DEVNULL, "stdout": writing, "stderr": stderr}
        for process in [subprocess.Popen(command, **streams) for command in commands]:
            if code := process.wait():
                late = time.monotonic() - start >= timeout
                raise Failed(f"it took longer than {timeout} s" if late else f"it ended with code {code}")
        seconds, patience = time.monotonic() - start, 10
    finally:
        watchdog.cancel()
        ended.set()
        for thread in watchers:
            thread.join()
        _reap_everything(patience)
        os.close(writing)
        reader.join()
    return Measurement(seconds, _cpu_seconds() - cpu_before, max(memory), lines)
