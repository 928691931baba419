"""Runs fields.c under `ulimit -d`, as messages/replay-buffers-posted-receives does, and kills rank 1 once after a step."""
import resource
import sys

from cluster import SIGKILL, Job, build, enter_sandbox, signal_all


def run(arguments, limit_mib, kills, step=0):
    home = enter_sandbox()
    build(sys.argv[1], home, "fields.c")
    resource.setrlimit(resource.RLIMIT_DATA, (limit_mib << 20,) * 2)
    job = Job(sys.argv[1], home / "run", "-n 2 --machines 5 --log-memory 4GiB --checkpoint-every 5m", [home / "fields", *arguments])
    if not (status := job.until_worked(lambda it: f"step {step}" in job.stdout and it["ranks"][1]["pid"], 90)):
        print("UNDECIDED:", job.last_words()), sys.exit(99)
    signal_all([status["ranks"][1]["pid"]] * kills, SIGKILL)
    code = job.wait(120)
    if code == 0 and job.stdout == "step 0\nstep 1\nstep 2\n":
        print("OK: the job ended with 0, and with every step"), sys.exit(0)
    shows = kills and code is not None
    print("BUG:" if shows else "UNDECIDED:", f"the job ended with {code}:", [it for it in job.stderr.splitlines() if "allocation" in it or "fault in" in it][-2:] or job.last_words())
    sys.exit(1 if shows else 99)
