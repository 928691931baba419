"""How a scenario is declared, and the steps that many share."""

from collections import namedtuple

import files
from job import Broken

Scenario = namedtuple("Scenario", "play promises quick needs")
SCENARIOS = {}
RANKS = 12
MIB = 1 << 20


def scenario(name, promises, quick=False, needs=None, **arguments):
    def register(play):
        SCENARIOS[name] = Scenario(lambda job: play(job, **arguments), promises, quick, needs)
        return play

    return register


def require(condition, otherwise, promise=None):
    if not condition:
        raise Broken(otherwise, promise)


def load(job, options, every="1s", timeout="5s", bulk=0, steps=0, pause=3000, program="traffic", script=None,
         ranks=RANKS):
    if program == "scribe":
        files.prepare(job.folder / "out")
    job.start(f"-n {ranks} --checkpoint-every {every} --failure-timeout {timeout} {options}",
              program, steps, pause, bulk, script=script)


def let_most_exit(job):
    """All ranks of `scribe` pass MPI_Finalize. The odd ones that stayed go on writing files, which then show the steps."""
    job.signal("linger")
    job.signal("finish")
    job.until("the last ranks have exited", lambda: all(rank["exit"] == 0 for rank in job.status()["ranks"][-2:]))
    job.pace = 1, "file"


def redundant(job, k=3):
    job.advance()
    job.until(f"can_lose is {k - 1} again", lambda: job.status()["can_lose"] == k - 1)


def up(status):
    return [machine["name"] for machine in status["machines"] if machine["state"] == "up"]


def copies(job, rank):
    return list(job.store.glob(f"*/rank-{rank}-*.checkpoint"))


def failure_free(job, program, ranks, steps):
    load(job, "--machines 6", steps=steps, pause=0, timeout="60s", program=program, ranks=ranks)
    # Each wait is short, however long the run, and the job may end during any of them.
    while job.console.poll() is None and (step := job.step()) < steps:
        job.until(f"the job gets past step {step}", lambda: job.console.poll() is not None or job.step() > step)
    job.ended(0)


def halted(job, lost, none_left=False):
    report = job.text("stderr").partition("halted")[2]
    require(any(name in report for name in lost) or none_left and "all machines" in report,
            f"the report names none of {sorted(lost)}: {report.strip()}")
