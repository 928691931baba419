"""Kills rank 0 once it has printed `done`, and compares its replay with its first run, as record/replay-with-any-tag-is-quadratic does."""
import os
import sys
from pathlib import Path

from cluster import SIGKILL, Job, build, enter_sandbox, now, signal_all


def run(name, options, *arguments):
    home = enter_sandbox()
    build(sys.argv[1], home, f"{name}.c")
    cpu = lambda pid: sum(map(int, Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13])) / os.sysconf("SC_CLK_TCK")
    job = Job(sys.argv[1], home / "run", options, [home / Path(name).name, *arguments])
    if not (status := job.until_worked(lambda it: "done" in job.stdout and it["ranks"][0]["pid"], 120)):
        print("UNDECIDED:", job.last_words()), sys.exit(99)
    first, began = cpu(old := status["ranks"][0]["pid"]), now()
    signal_all([old], SIGKILL)
    limit, new = 5 * first + 3, lambda status: status["ranks"][0]["pid"] not in (None, 0, old) and status["ranks"][0]["pid"]
    if not (status := job.until(lambda it: new(it) and (job.running(it) or cpu(new(it)) > 2 * limit), 400)):
        print("UNDECIDED:", job.last_words()), sys.exit(99)
    again = cpu(new(status))
    print("BUG:" if again > limit else "OK:", f"rank 0 took {began - job.began:.1f} s at first ({first:.2f} s of CPU), and {now() - began:.1f} s in replay ({again:.2f} s of CPU)",
          "" if job.running(status) else f"and has done only {status['ranks'][0].get('replayed_percent')}%")
    sys.exit(int(again > limit))
