"""What is done to each job. A scenario that returns has kept its promises, if its record is clean too."""

import os
import random
import shutil
import socket
import struct
import subprocess
import time
from collections import Counter, namedtuple
from contextlib import suppress
from pathlib import Path

from job import Broken
from record import Record, Unchecked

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
    job.start(f"-n {ranks} --checkpoint-every {every} --failure-timeout {timeout} {options}",
              program, steps, pause, bulk, script=script)


def redundant(job, k=3):
    job.advance()
    job.until(f"can_lose is {k - 1} again", lambda: job.status()["can_lose"] == k - 1)


def up(status):
    return [machine["name"] for machine in status["machines"] if machine["state"] == "up"]


def copies(job, rank):
    return list(job.store.glob(f"*/rank-{rank}-*.checkpoint"))


def failure_free(job, program, ranks, steps):
    load(job, "--machines 6", steps=steps, pause=0, timeout="60s", program=program, ranks=ranks)
    while job.console.poll() is None and job.step() < steps - 20:
        job.advance()
    job.ended(0)


# Failures that must end in the right answer.


@scenario("k-1-machines", [10, 12], quick=True, k=3)
@scenario("k-1-machines-k2", [10, 12], k=2)
@scenario("k-1-machines-k4", [10, 12], k=4)
def lose_machines(job, k):
    """Rank 0's machine with others that hold its checkpoint; then a lone rank; then two neighbours."""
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
def attrition(job, losses, seed):
    """Random machines die at random moments. Every other replacement takes the dead machine's name."""
    choose = random.Random(seed)
    load(job, "--machines 6 --spares 1", every="500ms", bulk=32768)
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


@scenario("launcher", [21, 24], quick=True)
def launcher_and_strangers(job):
    load(job, "--machines 6 --spares 1")
    job.checkpointed()
    for path in [job.directory, job.directory / "key", *job.store.glob("*"), *job.store.glob("*/*")]:
        with suppress(FileNotFoundError):
            require(path.stat().st_mode & 0o077 == 0, f"others may use {path}", 24)
    idle = []
    for machine in job.status()["machines"]:
        host, port = machine["address"].split(":")
        for garbage in [b"", b"", b"\xff" * 4096, os.urandom(1400)] * 20:
            with suppress(OSError), socket.socket(type=socket.SOCK_DGRAM) as datagrams:
                datagrams.sendto(garbage, (host, int(port)))
                idle.append(socket.create_connection((host, int(port)), timeout=5))
                idle[-1].sendall(garbage)
    job.advance()
    job.console.kill()
    job.console.wait()
    job.destroy("m0")
    goal, deadline = job.step() + 50, time.monotonic() + 90
    while job.step() < goal:
        require(time.monotonic() < deadline, "the job does not go on without `run`", 21)
        time.sleep(0.1)
    job.console = job.launch("attach", job.directory)
    job.finish()


@scenario("damaged-copies", [23], stale=None)
@scenario("stale-copies", [23, 34], stale=1)
@scenario("half-stale-copies", [23, 34], stale=0.5)
def damaged_copies(job, stale):
    """`stale` is the part of each file that holds the rank's previous checkpoint, as if writing over it was lost."""
    load(job, "--machines 6", every="6s")
    job.checkpointed()
    if stale and copies(job, 4):
        previous, goal = copies(job, 4)[0].read_bytes(), job.checkpoints()[4] + 1
        job.until("rank 4 has another checkpoint", lambda: job.checkpoints()[4] >= goal and len(copies(job, 4)) <= 3)
    before = job.checkpoints()[4]
    # The copy on the rank's own machine is the likeliest to be read.
    found = sorted(copies(job, 4), key=lambda path: path.parent.name != "m2")
    if len(found) < 3:
        raise Unchecked("the checkpoint files were not found")
    for path in found[:2]:
        with open(path, "r+b") as file:
            start = int(len(previous) * (1 - stale)) if stale else path.stat().st_size // 2
            file.seek(start)
            file.write(previous[start:] if stale else b"damaged!" * 512)
            if stale == 1:
                file.truncate()
    job.kill_rank(4)
    job.finish()
    if [event.get("checkpoint") for event in job.restorations()] != [before]:
        raise Unchecked("a new checkpoint came before the damaged one was needed")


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


@scenario("stop-and-resume", [25])
def stop_and_resume(job):
    if subprocess.run([job.regrow, "stop", "--help"], capture_output=True).returncode:
        raise Unchecked("this build has no `regrow stop`")
    load(job, "--machines 6")
    job.checkpointed()
    job.blame(rank["pid"] for rank in job.status()["ranks"])
    job.launch("stop", job.directory, stdout="nodes")
    job.ended(75)
    job.console = job.launch("resume", job.directory, "--machines", 6, stdout="resumed")
    job.finish()
    job.console = job.launch("attach", job.directory)
    job.ended(0)


# Acknowledgements withheld.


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


def load_with_full_disks(job, bulk):
    """Three of five disks are full from the start. Loggers keep receipts in memory, so the job runs."""
    job.store.mkdir(mode=0o700)
    for name in "m2", "m3", "m4":
        disk = job.folder / f"disk-{name}"
        disk.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4k", "audit", disk], check=True)
        (disk / "store").mkdir(mode=0o700)
        (job.store / name).symlink_to(disk / "store")
        (disk / "ballast").write_bytes(bytes(4096))
    load(job, "--machines 5 --wait-for-machines 10s", bulk=bulk, pause=20000)
    job.advance(50)
    job.until("rank 4 has a checkpoint in the 2 vaults with room", lambda: len(copies(job, 4)) == 2)


def make_room(job, name):
    subprocess.run(["mount", "-o", "remount,size=2g", job.folder / f"disk-{name}"], check=True)


@scenario("full-vaults", [8], quick=True, needs="mounts")
def full_vaults(job):
    bulk, logs, complaints = 16384, {}, {}
    load_with_full_disks(job, bulk)

    def watch(steps):
        """No log shrinks or falls far short of what was sent, and no checkpoint counts."""
        start = job.step()

        def look():
            for rank in job.status()["ranks"]:
                who = f"rank {rank['rank']} (incarnation {rank['incarnation']})"
                kept = rank["log_bytes"] + rank.get("spilled_bytes", 0)
                if rank["checkpoints"]:
                    complaints[who, "counts"] = f"{who} counts a checkpoint that only 2 vaults can hold"
                if rank["pid"] and not rank.get("recovering"):
                    if kept < logs.get(who, 0):
                        complaints[who, "frees"] = f"{who} freed its log from {logs[who]} to {kept} bytes"
                    logs[who] = kept
            return job.step() >= start + steps

        job.until(f"the job takes {steps} more steps", look)
        time.sleep(1)
        for rank in job.status()["ranks"]:
            kept = rank["log_bytes"] + rank.get("spilled_bytes", 0)
            if kept < start * bulk:
                complaints[rank["rank"], "lacks"] = f"rank {rank['rank']} sent {start * bulk} bytes, but keeps {kept}"

    watch(100)
    # Whatever rank 4 is restored from, it needs every payload that was sent to it since.
    job.kill_rank(4)
    watch(60)
    peak = sum(rank["log_bytes"] for rank in job.status()["ranks"])
    make_room(job, "m3")
    job.until("checkpoints are durable with exactly k vaults", lambda: min(job.checkpoints()) > 0)
    job.until("the logs shrink", lambda: sum(rank["log_bytes"] for rank in job.status()["ranks"]) < peak / 2)
    job.finish()
    require(not complaints, "; ".join(complaints.values()))


@scenario("full-vaults-then-loss", [8, 18], needs="mounts")
def full_vaults_then_loss(job):
    """Rank 4 is restored from a checkpoint with 2 copies. Then both go, so nothing may have relied on them."""
    load_with_full_disks(job, 16384)
    job.kill_rank(4)
    job.advance(100)
    status = job.status()
    job.note(f"can_lose is {status['can_lose']}")
    job.destroy("m0", "m1", status=status)
    for name in "m2", "m3", "m4":
        make_room(job, name)
    job.finish()


@scenario("log-memory", [9], quick=True)
def log_memory(job):
    """Each rank sends 24 times its limit, and no checkpoint falls due by the clock."""
    limit, bulk, steps = 4 * MIB, MIB // 4, 384
    load(job, "--machines 6 --log-memory 4MiB", every="1h", bulk=bulk, pause=0)
    job.advance(2)
    most = {"log": 0, "resident": 0}

    def watch(goal):
        for rank in job.status()["ranks"]:
            most["log"] = max(most["log"], rank["log_bytes"])
            with suppress(OSError):
                rows = [line.split() for line in Path(f"/proc/{rank['pid']}/status").read_text().splitlines()]
                resident = sum(1024 * int(row[1]) for row in rows if row[0] in ("RssAnon:", "RssShmem:"))
                most["resident"] = max(most["resident"], resident)
        return job.step() >= goal

    for goal in range(32, steps + 1, 32):
        job.until(f"the job reaches step {goal}", lambda: watch(goal))
        if goal == steps // 2:
            job.kill_rank(5)
    job.note(f"at most {most}")
    require(most["log"] <= limit, f"a log of {most['log']} bytes, with a limit of {limit}")
    require(most["resident"] < steps * bulk / 2, f"a rank that sent {steps * bulk} bytes holds {most['resident']}")
    require(min(job.checkpoints()) > 0, "full logs brought no checkpoints")
    job.finish()


# Failures that must end in a report.


def halted(job, lost, none_left=False):
    report = job.text("stderr").partition("halted")[2]
    require(any(name in report for name in lost) or none_left and "all machines" in report,
            f"the report names none of {sorted(lost)}: {report.strip()}")


@scenario("all-copies-lost", [16], quick=True)
def all_copies_lost(job):
    load(job, "--machines 12 --wait-for-machines 3s", every="2s")
    job.checkpointed()
    job.until("logs have been trimmed", lambda: min(job.checkpoints()) > 1)
    status = job.status()
    job.pause(*up(status), status=status)
    lost = {path.parent.name for path in job.store.glob("*/rank-5-*")} | {status["ranks"][5]["machine"]}
    job.destroy(*lost, status=status)
    job.resume(*job.paused)
    if len(lost) < 3:
        raise Unchecked("the checkpoint files were not found")
    job.ended(70)
    halted(job, lost)


@scenario("most-machines-lost", [16], lost=["m0", "m1", "m2", "m3"])
@scenario("all-machines-lost", [16], lost=["m0", "m1", "m2", "m3", "m4", "m5"])
def most_machines_lost(job, lost):
    load(job, "--machines 6 --wait-for-machines 3s")
    job.checkpointed()
    job.destroy(*lost)
    job.ended(70)
    halted(job, lost, none_left=len(lost) == 6)


@scenario("diverge", [17], quick=True, options="--machines 5 --checkpoint-every 1h", how="diverge", code=70)
@scenario("exit-codes", [19], quick=True, options="--machines 5", how="codes", code=9)
@scenario("exit-abort", [19], quick=True, options="--machines 5", how="abort", code=42)
@scenario("exit-crash", [19], quick=True, options="--machines 5", how="crash", code=139)
@scenario("exit-too-few", [19], quick=True, options="--machines 4", how="codes", code=2)
@scenario("exit-usage", [19], quick=True, options="--machines 5 --log-memory lots", how="codes", code=2)
def ending(job, options, how, code):
    job.start(f"-n 5 --failure-timeout 60s {options}", "ending", how)
    job.ended(code)
    require(not job.text("stdout"), f"it printed {job.text('stdout')!r}")


@scenario("sigterm", [20], quick=True)
def sigterm(job):
    load(job, "--machines 6")
    job.advance()
    job.console.terminate()
    require(job.ended() != 0, "a job that was ended early exits with 0")
