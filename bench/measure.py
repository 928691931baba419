"""Measures one run from outside, including processes that detach from whoever started them."""

import contextlib
import ctypes
import os
import resource
import signal
import subprocess
import threading
import time
from collections import Counter

import processes

PR_SET_CHILD_SUBREAPER = 36


class Failed(Exception):
    """A run that gave no figure worth reporting."""


class Run:
    """All the processes of one run. Whatever is left of them as the `with` block ends is killed."""

    def __init__(self, scratch, cores, timeout):
        self.scratch, self.cores, self.timeout = scratch, cores, timeout
        self.lines = []  # each line of stdout, with the time at which it arrived
        self.peak_memory = Counter()  # by kind, and `all`
        self.launched = []
        self.seconds = self.cpu_seconds = None

    def __enter__(self):
        # Orphans become our children rather than init's, so daemons can be found and their CPU time is ours.
        ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
        self._stderr = open(self.scratch / "stderr", "w")
        reading, self._stdout = os.pipe()
        self._ended = threading.Event()
        self._threads = [threading.Thread(target=self._read, args=[reading]), threading.Thread(target=self._watch)]
        self._cpu_before, self.began = _cpu_seconds(), time.time()
        for thread in self._threads:
            thread.start()
        return self

    def __exit__(self, *failure):
        self._ended.set()
        _reap_everything(patience=10 if self.seconds else 0)
        self.cpu_seconds = _cpu_seconds() - self._cpu_before
        os.close(self._stdout)
        for thread in self._threads:
            thread.join()
        self._stderr.close()

    def start(self, command, cores=None):
        confined = ["taskset", "--cpu-list", ",".join(map(str, cores or self.cores)), *map(str, command)]
        streams = {"stdin": subprocess.DEVNULL, "stdout": self._stdout, "stderr": self._stderr}
        return subprocess.Popen(confined, cwd=self.scratch, **streams)

    def launch(self, commands):
        """These are the processes that `finish` waits for."""
        self.launched = [self.start(command) for command in commands]

    def finish(self):
        for process in self.launched:
            if code := process.wait():
                raise self._failure(code)
        self.seconds = time.time() - self.began

    def until(self, condition, pause=0.01):
        """Waits for `condition` to give something, and returns that. The run must not end first."""
        while not (outcome := condition()):
            if (code := self.launched[0].poll()) is not None:
                raise self._failure(code)
            time.sleep(pause)
        return outcome

    def printed(self, word):
        """The time and the other words of each line that starts with `word`."""
        return [(when, line.split()[1:]) for when, line in self.lines[:] if line.startswith(word + " ")]

    def line(self, word):
        if len(found := self.printed(word)) != 1:
            raise Failed(f"it printed {len(found)} {word} lines")
        return found[0][1]

    def fields(self, word):
        return {key: float(value) for key, value in (field.split("=") for field in self.line(word))}

    def _failure(self, code):
        is_late = time.time() - self.began >= self.timeout
        return Failed(f"it took longer than {self.timeout} s" if is_late else f"it ended with code {code}")

    def _read(self, reading):
        with open(reading, errors="replace") as output:
            for line in output:
                self.lines.append((time.time(), line.rstrip("\n")))

    def _watch(self):
        while not self._ended.wait(0.5):
            everyone = processes.descendants()
            memory = processes.memory(everyone)
            self.peak_memory |= memory + Counter(all=memory.total())
            if time.time() - self.began >= self.timeout:
                processes.send(everyone, signal.SIGKILL)


def _reap_everything(patience):
    """CPU time is counted only once a process has been reaped. What outstays `patience` is killed."""
    deadline = time.monotonic() + patience
    with contextlib.suppress(ChildProcessError):
        while True:
            if time.monotonic() >= deadline:
                processes.send(processes.descendants(), signal.SIGKILL)
            if os.waitpid(-1, os.WNOHANG) == (0, 0):
                time.sleep(0.02)


def _cpu_seconds():
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime
