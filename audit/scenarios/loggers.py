"""Loggers whose acknowledgements are withheld."""

import struct
import time
from contextlib import suppress

from job import Broken
from record import Unchecked

from .common import load, require, scenario, up


def marker(pid):
    """The bytes that held.c makes after its receipt."""
    hashes = [((pid ^ i) * 0x9E3779B97F4A7C15 + 1) % 2**64 for i in range(4)]
    return struct.pack("=4Q", *[value ^ value >> 29 for value in hashes])


@scenario("held", [6, 7], quick=True, cause="delivery", k=3, last="m4")
@scenario("held-wtime", [6, 7], cause="wtime", k=3, last="m2")
@scenario("held-poll", [6, 7], cause="poll", k=3, last="m3")
@scenario("held-other-source", [6, 7], cause="other-source", k=3, last="m2")
@scenario("held-other-order", [6, 7], cause="other-order", k=3, last="m3")
@scenario("held-late-reading", [6, 7], cause="late-reading", k=3, last="m4")
@scenario("held-k4", [6, 7], cause="delivery", k=4, last="m5")
def held(job, cause, k, last):
    """Of 2k-1 machines, k-1 answer. Then `last` does too, which makes exactly k."""
    job.keep_checkpoints_in_stores()
    interval = 8
    job.start(f"-n 6 -k {k} --machines {2 * k - 1} --slots 3 --failure-timeout 10m --checkpoint-every {interval}s",
              "held", cause)
    job.until("all are ready", lambda: all(job.recorded(rank, "ready") for rank in range(6)))
    job.until("all receipts are saved",
              lambda: all(rank["receipts_saved"] >= rank["deliveries"] for rank in job.status()["ranks"]))
    time.sleep(1)
    ranks = job.status()["ranks"]
    if [rank["machine"] for rank in ranks] != ["m0"] * 3 + ["m1"] * 3:
        raise Unchecked("the ranks were not placed three to a machine")

    def stored():
        for path in job.store.glob("*/*"):
            with suppress(OSError):
                if marker(ranks[0]["pid"]) in path.read_bytes():
                    return True

    def witness(rank):
        return lambda: job.recorded(rank, "witnessed")

    effects = {"a message within the machine": witness(1), "a message to another machine": witness(3),
               "a collective": witness(5), "stdout": lambda: job.text("stdout"),
               "stderr": lambda: "after the receipt" in job.text("stderr"), "a checkpoint": stored}
    if cause == "delivery":
        effects |= {"Ssend's acknowledgement within the machine": witness(2),
                    "Ssend's acknowledgement to another machine": witness(4)}

    job.pause(*[f"m{number}" for number in range(k - 1, 2 * k - 1)])
    job.signal("go")
    is_habit, deadline = cause.startswith("other"), time.monotonic() + 5
    while is_habit and not job.recorded(3, "foreseen") and time.monotonic() < deadline:
        time.sleep(0.05)
    was_foreseen = job.recorded(3, "foreseen")
    job.signal("break")
    job.until("rank 0 has tried everything", lambda: job.recorded(0, "tried"))
    # Long enough for the first checkpoint to fall due while the receipt is unsaved.
    time.sleep(max(4, job.began + interval + 4 - time.monotonic()))
    leaked = [name for name, seen in effects.items() if seen()]
    require(not leaked, f"with {k - 1} loggers answering, these left the rank: {', '.join(leaked)}", 6)
    job.resume(last)
    for name, seen in effects.items():
        try:
            job.until(f"{name} gets through with exactly k loggers", seen)
        except Broken as broken:
            raise Broken(broken.args[0], 7) from None
    job.resume(*job.paused)
    job.signal("finish")
    job.ended(0)
    if is_habit and not was_foreseen:
        raise Unchecked("the habit was not being forecast when it was broken")


@scenario("silent-loggers", [7], quick=True)
def silent_loggers(job):
    load(job, "--machines 5 --slots 4", timeout="10m")
    job.checkpointed()
    idle = set(up(job.status())) - {rank["machine"] for rank in job.status()["ranks"]}
    if len(idle) != 2:
        raise Unchecked("the ranks were not placed four to a machine")
    goal = max(job.checkpoints()) + 2
    job.pause(*idle)
    job.advance(100)
    job.until("checkpoints go on", lambda: min(job.checkpoints()) >= goal)
    job.resume(*idle)
    job.finish()
