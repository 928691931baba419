#!/usr/bin/env python3
"""Usage: strangers.py restored|parent|neighbour|unwatched|orphan REGROW PROGRAM...

Kills a rank, gives its id to a stranger, and prints the signal that the stranger dies of: SIGUSR1 if the job sent none.
It runs in a process namespace of its own, where ids can be chosen and no real stranger can be hit.
Where the system does not allow that, it prints `skipped`."""

import contextlib
import ctypes
import errno
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

SCRIPTS = {
    # Scripts end what they have started, in case it still runs.
    "restored": '"$@" & echo $! >id; wait $!; kill -KILL $! 2>/dev/null; sh -c "kill -KILL $!" 2>/dev/null; echo done >end',
    # Here the id is that of the stranger's parent.
    "parent": '"$@" & echo $! >id; wait $!; kill -KILL $(cat /proc/$!/task/$!/children) 2>/dev/null; echo done >end',
    # Two ranks run this, and both signal the one that has failed.
    "neighbour": '"$@" & echo $! >>id; wait $!; read first <id; kill -KILL $first 2>/dev/null; echo done >end',
    "unwatched": '"$@" & echo $! >id; wait $!; env -u LD_PRELOAD sh -c "kill -KILL $!" 2>/dev/null; echo done >end',
    # The helper outlives its incarnation, and later gets the SIGTERM of a shutdown.
    "orphan": """setsid -f bash -c 'trap : TERM; echo $$ >helper; while :; do :; done' >/dev/null 2>&1
        until [ -s helper ]; do sleep 0.1; done; echo $$ >id; exec "$@" """,
}


def wait_until(condition):
    while not condition():
        time.sleep(0.02)


def start_stranger(pid):
    """False while the id is in use."""
    clone3, wanted = 435, ctypes.c_int(pid)
    args = (ctypes.c_uint64 * 10)(0, 0, 0, 0, signal.SIGCHLD, 0, 0, 0, ctypes.addressof(wanted), 1)
    result = ctypes.CDLL(None, use_errno=True).syscall(clone3, args, ctypes.c_size_t(ctypes.sizeof(args)))
    if result == 0 and case == "parent":
        os.execvp("sh", ["sh", "-c", "sleep 1h & echo $! >child; wait $!; kill -$(($? - 128)) $$"])
    elif result == 0:
        os.execvp("sleep", ["sleep", "1h"])
    elif result < 0 and ctypes.get_errno() != errno.EEXIST:
        sys.exit(print("skipped"))
    return result > 0


def is_free(pid):
    """A process that has lost its parent is this one's to wait for."""
    try:
        os.waitpid(pid, os.WNOHANG)
    except ChildProcessError:
        pass
    return not Path(f"/proc/{pid}").exists()


if os.getpid() != 1:
    unshare = ["unshare", "--map-root-user", "--pid", "--kill-child", "--mount-proc"]
    if subprocess.run([*unshare, "true"]).returncode != 0:
        sys.exit(print("skipped"))
    os.execvp("unshare", [*unshare, *sys.argv])

case, regrow, *program = sys.argv[1:]
options = f"--job job -n {2 if case == 'neighbour' else 1} --machines 1 --checkpoint-every 1h".split()
job = subprocess.Popen([regrow, "run", *options, "--", "bash", "-c", SCRIPTS[case], "-", *program], stdout=sys.stderr)
wait_until(lambda: Path("ready").exists() and Path("id").exists() and Path("id").read_text())
rank = int(Path("id").read_text().split()[0])
os.kill(rank, signal.SIGKILL)
wait_until(lambda: is_free(rank) and start_stranger(rank))
wait_until(lambda: case != "parent" or Path("child").exists() and Path("child").read_text())
Path("stop").touch()
job.wait()
if case == "orphan":
    helper = int(Path("helper").read_text())
    os.kill(helper, signal.SIGTERM)
    os.waitpid(helper, 0)
elif case == "unwatched":
    status = subprocess.run([regrow, "status", "job"], capture_output=True, text=True).stdout
    assert job.returncode == 1 and "which cannot be watched" in status
else:
    assert job.returncode == 0 and Path("end").exists()
with contextlib.suppress(ProcessLookupError):
    os.kill(int(Path("child").read_text()) if case == "parent" else rank, signal.SIGUSR1)
print(signal.Signals(os.WTERMSIG(os.waitpid(rank, 0)[1])).name)
