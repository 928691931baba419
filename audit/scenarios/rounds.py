"""Scenarios that stop a round of checkpoints at each of its phases, with programs/libraries/gate.c."""

import os
import random
import signal
import time

from job import send
from record import Unchecked

from .common import MIB, RANKS, copies, load, redundant, require, scenario, up

# With bulk, rank 2 sends most of its bytes to rank 5.
SENDER, RECEIVER, BULK = 2, 5, 32768


class Gates:
    def __init__(self, job):
        self.job, self.folder = job, job.folder / "gates"
        self.folder.mkdir()
        job.keep_checkpoints_in_stores()
        os.environ |= {"LD_PRELOAD": str(job.programs / "gate.so"), "GATES": str(self.folder)}

    def close(self, gate, pattern):
        """Returns once a daemon is waiting there."""
        (self.folder / "reached").unlink(missing_ok=True)
        (self.folder / gate).symlink_to(pattern)
        self.job.until(f"a daemon comes to {gate} {pattern}", (self.folder / "reached").exists, every=0.0005)
        self.job.note(f"holding {gate} of {pattern}")

    def open(self):
        for gate in "write", "sync", "retire":
            (self.folder / gate).unlink(missing_ok=True)


def soon(condition):
    """Waits a little, since a vault that is held for long is passed over, and the round is then in another phase."""
    deadline = time.monotonic() + 1.5
    while not condition() and time.monotonic() < deadline:
        time.sleep(0.005)


def has_new_copies(job, rank, old):
    return len(set(copies(job, rank)) - old) >= 3


def captured(job, gates, victims, status):
    gates.close("write", "*/rank-*")
    time.sleep(0.1)
    status["ranks"] = job.status()["ranks"]


def depositing(job, gates, victims, status, straggler=RECEIVER, vaults="*"):
    """All have stored their checkpoints, with short tails, but for one."""
    old = set(job.store.glob("*/*.checkpoint"))
    gates.close("sync", f"*/{vaults}/rank-{straggler}-*")
    soon(lambda: all(has_new_copies(job, rank, old) for rank in range(RANKS) if rank != straggler))
    # Rounds that the straggler stayed out of may have ended since.
    status["ranks"] = job.status()["ranks"]


def stored(job, gates, victims, status):
    """The last checkpoint is on k vaults too, but its rank's machine froze before it could hear of that."""
    straggler = RECEIVER if status["ranks"][RECEIVER]["machine"] in victims else SENDER
    host, old = status["ranks"][straggler]["machine"], set(copies(job, straggler))
    depositing(job, gates, victims, status, straggler, vaults=f"m[!{host[1:]}]")
    job.pause(host, status=status)
    gates.open()
    soon(lambda: has_new_copies(job, straggler, old))
    job.note(f"rank {straggler} has {len(set(copies(job, straggler)) - old)} new copies")


def committing(job, gates, victims, status):
    """The last checkpoint is let through, and the victims freeze while the news goes up or the commit comes down."""
    depositing(job, gates, victims, status)
    old, daemons = set(copies(job, RECEIVER)), [m["pid"] for m in status["machines"] if m["name"] in victims]
    gates.open()
    job.until("a copy is in place", lambda: set(copies(job, RECEIVER)) - old, every=0)
    time.sleep(random.random() * 0.004)
    send(daemons, signal.SIGSTOP)


def committed(job, gates, victims, status):
    """The first vault has heard of the commit, and is about to let go of an older checkpoint."""
    gates.close("retire", "*")
    send([m["pid"] for m in status["machines"] if m["name"] in victims], signal.SIGSTOP)


def trimmed(job, gates, victims, status):
    """The older checkpoints have just gone, and with them any way back."""
    old = set(job.store.glob("*/*.checkpoint"))
    job.until("older checkpoints go", lambda: sum(path.exists() for path in old) < len(old) / 2, every=0.001)


PHASES = [captured, depositing, stored, committing, committed, trimmed]


def pair(status, number):
    """The sender's machine, with the receiver's or else with the first, which leads at the start."""
    machines = [status["ranks"][rank]["machine"] for rank in (SENDER, RECEIVER)]
    return list(dict.fromkeys([machines[0], *machines[1:][:number % 2], *up(status)]))[:2]


def rack(status, number):
    racks = {machine["name"]: machine["rack"] for machine in status["machines"]}
    doomed = racks[status["ranks"][RECEIVER if number % 2 else SENDER]["machine"]]
    return [name for name in racks if racks[name] == doomed]


SPARES, RACKS = "--machines 6 --spares 2", "--machines 9 --racks 3"


@scenario("round-deposit", [33], quick=True, options=SPARES, choose=pair, phases=[depositing], first=1)
@scenario("round-phases", [33], options=SPARES, choose=pair, phases=PHASES, first=0)
@scenario("round-phases-other-pair", [33], options=SPARES, choose=pair, phases=PHASES, first=1)
@scenario("round-phases-rack", [11, 33], options=RACKS, choose=rack, phases=PHASES, first=0)
@scenario("round-phases-other-rack", [11, 33], options=RACKS, choose=rack, phases=PHASES, first=1)
@scenario("round-commits", [33], options=SPARES, choose=pair, phases=[committing] * 8, first=0)
@scenario("round-phases-forecast", [30, 33], options=SPARES, choose=pair, phases=PHASES, first=1, program="regular")
def round_phases(job, options, choose, phases, first, program="traffic"):
    """At each phase k-1 machines or a rack are destroyed, and then replaced."""
    gates = Gates(job)
    load(job, options, bulk=BULK, program=program, pause=10000 if program == "traffic" else 1500)
    job.checkpointed()
    for number, phase in enumerate(phases, first):
        redundant(job)
        before = job.checkpoints()
        job.until("a round has just ended", lambda: all(now > then for now, then in zip(job.checkpoints(), before)))
        time.sleep(0.2)
        status = job.status()
        living = {machine["name"]: machine for machine in status["machines"] if machine["state"] == "up"}
        status["machines"] = list(living.values())
        victims = choose(status, number)
        phase(job, gates, victims, status)
        job.destroy(*victims, status=status)
        gates.open()
        job.advance()
        # Shows on which side of the commit the failure fell.
        restored = {event["rank"]: event.get("checkpoint") for event in job.restorations()}
        ahead = [(restored.get(rank["rank"]) or 0) - rank["checkpoints"]
                 for rank in status["ranks"] if rank["machine"] in victims]
        job.note(f"at `{phase.__name__}`, ranks were restored from checkpoints this much newer than the last: {ahead}")
        for name in victims if number - first + 1 < len(phases) else []:
            job.replace(living[name], name)
            job.until(f"{name} has joined", lambda: name in up(job.status()))
    job.finish()


@scenario("receipts-pile-up", [39])
def receipts_pile_up(job):
    """A rank reads a quarter of a MiB a step, from a file that keeps changing. Then its checkpoints hang."""
    gates, per_mib, slack = Gates(job), 4, 16
    (job.folder / "input").write_bytes(bytes(MIB // per_mib))

    def step():
        with open(job.folder / "input", "r+b") as file:
            file.write(os.urandom(4096))
        return job.step()

    load(job, f"--machines 6 --spares 2 --env READER={RECEIVER}", every="1h")
    job.until("receipts bring a checkpoint on", lambda: step() and job.checkpoints()[RECEIVER])
    gates.close("sync", f"*/rank-{RECEIVER}-*")
    # The last durable checkpoint is at least 32 MiB older than the one that now hangs.
    limit, seen, since = step() + 32 * per_mib + slack, 0, time.monotonic()
    while time.monotonic() < since + 5:
        if (now := step()) > seen:
            seen, since = now, time.monotonic()
        require(seen <= limit, f"rank {RECEIVER} went on to step {seen}, with over 64 MiB of receipts")
        time.sleep(0.05)
    job.note(f"waiting at step {seen}; the limit is {limit}")
    job.destroy("m1", "m2")
    gates.open()
    job.until("the job goes on", lambda: step() > seen + 40 * per_mib)
    job.kill_rank(RECEIVER)
    job.finish()


@scenario("unsynced", [8, 26, 33], seconds=3)
@scenario("unsynced-past-falling-back", [8, 26, 33], seconds=20)
def unsynced(job, seconds):
    """Only 2 vaults can sync the receiver's checkpoints. Its sender must keep all since, and take it into its own."""
    gates = Gates(job)
    load(job, "--machines 6 --spares 2", bulk=BULK, pause=10000)
    job.checkpointed()
    if job.status()["ranks"][RECEIVER]["machine"] != "m2":
        raise Unchecked("the ranks were not placed two to a machine")
    gates.close("sync", f"*/m[!23]/rank-{RECEIVER}-*")
    start, deadline = job.step() + 2, time.monotonic() + seconds
    time.sleep(0.5)
    durable = job.checkpoints()[RECEIVER]
    while time.monotonic() < deadline:
        # `status` is a report, and may be a moment old.
        steps = job.step() - start
        time.sleep(1)
        ranks = job.status()["ranks"]
        kept = ranks[SENDER]["log_bytes"] + ranks[SENDER]["spilled_bytes"]
        require(ranks[RECEIVER]["checkpoints"] == durable, "a checkpoint counts that only 2 vaults have synced", 26)
        require(kept >= steps * BULK, f"rank {SENDER} keeps {kept} bytes of {steps * BULK} that are not covered", 8)
    job.note(f"checkpoints: {job.checkpoints()}")
    job.destroy("m1", "m2")
    gates.open()
    job.finish()
