"""One command of a run, and the process that looks after it."""

import contextlib
import ctypes
import os
import signal
import subprocess
import traceback
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple, NoReturn

from .counts import Counts, of_script

REPOSITORY = Path(__file__).resolve().parents[2]
PR_SET_CHILD_SUBREAPER = 36


class Cost(NamedTuple):
    seconds: float
    cores: float


@dataclass
class Task:
    suite: str
    name: str
    command: Sequence[str | Path]
    # A guess, until tests/times.txt has a measurement.
    cost: Cost
    count: Callable[[str], Counts] = of_script
    directory: Path = REPOSITORY
    variables: dict[str, str] = field(default_factory=dict)
    is_build: bool = False
    is_unit_test: bool = False

    def __str__(self) -> str:
        return f"{self.suite} {self.name}"


def start(task: Task, temporary: Path, output: int) -> int:
    """Returns the id of a child that exits as the command does, and whose CPU time includes that of detached daemons."""
    if pid := os.fork():
        return pid
    code = 125
    try:
        code = supervise(task, temporary, output)
    except SystemExit:
        pass
    except OSError:
        os.write(output, traceback.format_exc().encode())
    finally:
        try:
            for number in signal.SIGINT, signal.SIGTERM, signal.SIGHUP:
                signal.signal(number, signal.SIG_IGN)
            end_descendants()
        finally:
            os._exit(code)


def leave(*_: object) -> NoReturn:
    raise SystemExit(130)


def supervise(task: Task, temporary: Path, output: int) -> int:
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
    # A caller such as nohup leaves signals ignored. With a session of its own, a test gets a fair share of the cores, and
    # finds its orphans adopted from outside, as by init.
    command = subprocess.Popen(["env", "--default-signal", *task.command], cwd=task.directory,
                               env=os.environ | task.variables | {"TMPDIR": str(temporary)},
                               stdin=subprocess.DEVNULL, stdout=output, stderr=output, start_new_session=not task.is_build)
    while True:
        pid, status = os.wait()
        if pid == command.pid:
            command.returncode = code = os.waitstatus_to_exitcode(status)
            return code if code >= 0 else 128 - code


def end_descendants() -> None:
    """Each child that is killed leaves its own children to us."""
    with contextlib.suppress(ChildProcessError):
        while True:
            if os.waitpid(-1, os.WNOHANG)[0] == 0 and (left := children()):
                for pid in left:
                    os.kill(pid, signal.SIGKILL)
                os.wait()


def children() -> list[int]:
    found = []
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError, IndexError):
            if int((process / "stat").read_bytes().rpartition(b")")[2].split()[1]) == os.getpid():
                found.append(int(process.name))
    return found
