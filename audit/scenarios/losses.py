"""Machines, racks and ranks that fail, in ways that must end in the right answer."""

import random
import shutil
import time
from collections import Counter
from pathlib import Path

from record import Record, Unchecked

from .common import MIB, RANKS, copies, load, redundant, require, scenario, up


@scenario("k-1-machines", [10, 12], quick=True, k=3)
@scenario("k-1-machines-k2", [10, 12], k=2)
@scenario("k-1-machines-k4", [10, 12], k=4)
def lose_machines(job, k):
    """Rank 0's machine with others that hold its checkpoint; then a lone rank; then two neighbours."""
    job.keep_checkpoints_in_stores()
    load(job, f"-k {k} --machines 6 --spares {2 * k - 3}", bulk=16384)
    job.checkpointed()
    holders = sorted({path.parent.name for path in copies(job, 0)} - {"m0"}) + ["m1", "m2"]
    job.destroy("m0", *list(dict.fromkeys(holders))[:k - 2])
    redundant(job, k)
    job.kill_rank(7)
    redundant(job, k)
    job.kill_rank(9)
    job.kill_rank(10)
    job.finish()


@scenario("rack", [11], quick=True, rack="r0")
@scenario("rack-middle", [11], rack="r1")
@scenario("rack-last", [11], rack="r2")
def lose_rack(job, rack):
    load(job, "--machines 12 --racks 3" if rack == "r1" else "--machines 9 --racks 3")
    job.checkpointed()
    job.destroy(*[machine["name"] for machine in job.status()["machines"] if machine["rack"] == rack])
    job.finish()


@scenario("same-pid", [4], quick=True, needs="pids", collisions=3)
def same_pid(job, collisions):
    """A restarted rank draws the pid that it had before. The audit must tell its incarnations apart, and so must Regrow."""
    def has_recovered():
        # Each restart draws from the same unused pids, so it does not matter how many threads the daemon starts first.
        Path("/proc/sys/kernel/ns_last_pid").write_text("20000")
        return job.step() >= goal

    load(job, "--machines 6", program="regular", pause=600)
    job.checkpointed()
    # The order in which they are drawn may differ.
    for _ in range(10 * collisions):
        pid = job.status()["ranks"][6]["pid"]
        job.kill_rank(6)
        goal = job.step() + 100
        job.until("the job goes on", has_recovered, every=0.0002)
        collisions -= job.status()["ranks"][6]["pid"] == pid
        if not collisions:
            return job.finish()
    job.finish()
    raise Unchecked("the rank did not draw its old pid often enough")


@scenario("worldly", [67])
def worldly(job):
    """What ranks are told is part of their history, so the record shows whether replay was told the same."""
    load(job, "--machines 6 --spares 4 --env WORLDLY=1", program="scribe", every="2s")
    for lost in ["m0", "m3"], ["m1", "m6"]:
        job.checkpointed()
        redundant(job)
        job.destroy(*lost)
    redundant(job)
    job.kill_rank(5)
    job.finish()
    for rank, history in Record(job.folder).history.items():
        clocks = [[*map(int, event.args[1:])] for event in history.values() if event.args[:1] == ("clocks",)]
        require(all(list(clock) == sorted(clock) for clock in zip(*clocks)), f"a clock of rank {rank} ran backwards")


@scenario("first-and-last-moments", [13], quick=True)
def first_and_last_moments(job):
    job.signal("linger")
    load(job, "--machines 6 --spares 2", every="1h")
    job.advance()
    job.destroy("m1")
    redundant(job)
    job.signal("finish")
    job.until("all have finalized", lambda: all(job.recorded(rank, "finalized") for rank in range(RANKS)))
    job.destroy("m0", "m4")
    (job.folder / "linger").unlink()
    job.ended(0)


@scenario("start-up", [13])
def start_up(job):
    load(job, "--machines 6 --spares 2")
    status = job.until("the daemons have pids",
                       lambda: (s := job.status()) and all(m["pid"] for m in s["machines"][:2]) and s)
    job.destroy("m0", "m1", status=status)
    job.finish()


@scenario("during-recovery", [13])
def during_recovery(job):
    """The machine that takes over a rank dies too, and then the next incarnation does, by itself."""
    load(job, "--machines 6 --spares 2", every="4s", bulk=65536)
    job.checkpointed()
    job.destroy("m2")
    rank = job.until("rank 4 moves", lambda: (r := job.status()["ranks"][4])["machine"] != "m2" and r)
    job.destroy(rank["machine"])
    job.until("rank 4 runs again", lambda: (r := job.status()["ranks"][4])["incarnation"] > 1 and r["pid"])
    job.kill_rank(4)
    job.finish()


@scenario("paused-and-back", [14], quick=True)
def paused_and_back(job):
    load(job, "--machines 6 --spares 1")
    job.checkpointed()
    job.silence("m0", "m3")
    job.advance()
    job.resume("m0", "m3")
    job.advance(100)
    job.finish()


@scenario("cut-and-back", [14], quick=True, needs="network", directions=["saddr", "daddr"])
@scenario("cut-from-sending", [14], needs="network", directions=["saddr"])
@scenario("cut-from-hearing", [14], needs="network", directions=["daddr"])
def cut_and_back(job, directions):
    load(job, "--machines 6 --spares 1")
    job.checkpointed()
    job.cut("m1", directions)
    job.advance()
    job.heal()
    job.until("m1 is back as a spare", lambda: len(up(job.status())) == 7)
    job.finish()


@scenario("many-silent", [15], silent=["m0", "m1", "m2", "m3"])
@scenario("k-silent", [15], silent=["m0", "m1", "m2"])
def many_silent(job, silent):
    load(job, "--machines 6 --spares 1")
    job.checkpointed()
    job.silence(*silent)
    time.sleep(12)
    job.resume(*silent)
    job.finish()


@scenario("can-lose", [18], quick=True, machines=8, seed=1)
@scenario("can-lose-2", [18], machines=12, seed=2)
@scenario("can-lose-3", [18], machines=7, seed=3)
def can_lose(job, machines, seed):
    """Takes `status` at its word as soon as it has heard of the last loss, even in the middle of a recovery."""
    choose, dead = random.Random(seed), set()
    load(job, f"--machines {machines} --wait-for-machines 10s")
    job.checkpointed()
    redundant(job)

    def informed():
        status = job.status()
        lost = {machine["name"] for machine in status["machines"] if machine["state"] == "lost"}
        return dead <= lost and (status["can_lose"] > 0 or machines - len(dead) < 5) and status

    while True:
        status = job.until("can_lose is above 0", informed)
        if not status["can_lose"]:
            job.advance(50)
            if not (status := job.status())["can_lose"]:
                break
        job.note(f"can_lose is {status['can_lose']}")
        victims = choose.sample(up(status), status["can_lose"] if dead else 1)
        job.destroy(*victims, status=status)
        dead.update(victims)
    job.finish()


@scenario("attrition", [13, 18, 22], losses=12, seed=4)
@scenario("attrition-files", [13, 36], losses=6, seed=11, program="scribe")
def attrition(job, losses, seed, program="traffic"):
    """Random machines die at random moments. Every other replacement takes the dead machine's name."""
    choose = random.Random(seed)
    load(job, "--machines 6 --spares 1", every="500ms", bulk=32768, program=program)
    job.checkpointed()
    for loss in range(losses):
        time.sleep(choose.random())
        victims = [job.machine(name) for name in choose.sample(sorted(up(job.status())), 1 + loss % 2)]
        job.destroy(*[victim["name"] for victim in victims])
        job.advance()
        for number, victim in enumerate(victims):
            job.replace(victim, f"new{loss}" if number else victim["name"])
        job.until("the replacements have joined", lambda: len(up(job.status())) == 7)
        redundant(job)
    job.finish()


@scenario("old-disk", [22])
def old_disk(job):
    """A machine comes back with the store that it had some checkpoints ago. Then two others die."""
    job.keep_checkpoints_in_stores()
    load(job, "--machines 6 --spares 1")
    job.checkpointed()
    job.pause("m1")
    shutil.copytree(job.store / "m1", job.folder / "old-store")
    job.resume("m1")
    goal = max(job.checkpoints()) + 2
    job.until("there are newer checkpoints", lambda: min(job.checkpoints()) >= goal)
    machine = job.machine("m1")
    job.destroy("m1")
    shutil.copytree(job.folder / "old-store", job.store / "m1", dirs_exist_ok=True)
    job.replace(machine, "m1")
    job.advance()
    job.until("m1 is back as a spare", lambda: len(up(job.status())) == 7)
    redundant(job)
    job.destroy("m0", "m2")
    job.finish()


@scenario("resets", [13], needs="network")
def resets(job):
    """Now and then a packet is answered with a reset, while large messages are on their way."""
    load(job, "--machines 6", bulk=MIB // 4, timeout="60s")
    job.checkpointed()
    job.filter("meta l4proto tcp meta length > 1000 numgen random mod 200 == 0 reject with tcp reset")
    job.advance(100)
    job.kill_rank(3)
    job.advance(100)
    job.heal()
    job.finish()


@scenario("rank-storm", [12, 13], quick=True, kills=25, seed=5)
@scenario("rank-storm-long", [12, 13], kills=150, seed=6)
def rank_storm(job, kills, seed):
    """Ranks die in threes, amid checkpoints and each other's replays, but never twice at one point."""
    choose = random.Random(seed)
    load(job, "--machines 6", every="300ms", bulk=32768, pause=0)
    job.advance()
    for _ in range(0, kills, 3):
        for rank in choose.sample(range(RANKS), 3):
            time.sleep(choose.random() / 20)
            job.kill_rank(rank)
        job.advance(10)
    job.finish()


@scenario("children-and-script", [35], quick=True, every="1h")
@scenario("children-and-script-checkpointed", [35], every="1s")
def children_and_script(job, every):
    """Every rank runs inside a script that appends to a file before and after it, and has had five children."""
    load(job, "--machines 6 --spares 1 --env ERRANDS=1", every=every, script="around.sh")
    job.until("the children have run", lambda: job.step() > 60)
    job.checkpointed()
    job.destroy("m0", "m1")
    redundant(job)
    job.kill_rank(7)
    job.advance()
    job.kill_rank(0)
    job.finish()
    lines = Counter(job.text("script").splitlines())
    require(sorted(lines.values()) == [2] * RANKS, f"a script's halves did not each run once, as one shell: {lines}")
    for rank, history in Record(job.folder).history.items():
        told = [event.args[1] for event in history.values() if event.args[:1] == ("errand",)]
        ran = job.text(f"errands.{rank}").split()
        require(told == ran and len(ran) == 5, f"rank {rank}'s children said {ran}, but it remembers {told}")
