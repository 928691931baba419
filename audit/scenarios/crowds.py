"""Scenarios for jobs of more than 16 machines, whose output and status pass through daemons that relay."""

import os
import random
import re
import shutil
import signal
import statistics
import subprocess
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

from job import PATIENCE, Broken, process_name
from record import Unchecked, process_of

from .common import halted, load, require, scenario, up

# Machines with ranks, spares, racks and ranks. A rack holds more than k-1 machines.
SMALL, LARGE, DENSE = (20, 4, 4, 40), (60, 6, 6, 120), (34, 6, 8, 272)


def crowd(job, size, options="", every="3s", long_lines=1):
    machines, spares, racks, ranks = size
    load(job, f"--machines {machines} --spares {spares} --racks {racks} {options}", every=every, bulk=long_lines,
         pause=20000, program="crowd", ranks=ranks)
    job.advance(5)
    return settled(job)


def settled(job):
    """A status from which victims can be chosen: all is repaired, and every machine has answered or is lost."""
    def look():
        status = job.status()
        status["machines"] = [machine for machine in status["machines"] if machine["state"] != "lost"]
        return (status["can_lose"] == 2 and len(up(status)) == len(status["machines"])
                and all(rank["checkpoints"] and rank["pid"] for rank in status["ranks"]) and status)

    job.advance(5)
    return job.until("every rank has a checkpoint, and can_lose is 2", look, every=0.2)


def sockets(pid):
    found = set()
    for descriptor in Path(f"/proc/{pid}/fd").iterdir():
        with suppress(OSError):
            kind, _, inode = os.readlink(descriptor).partition(":")
            found |= {inode.strip("[]")} if kind == "socket" else set()
    return found


def heard(job, status):
    """The bytes that the console has had from each machine that it is connected to, the most first."""
    if not shutil.which("ss"):
        raise Unchecked("there is no `ss`")
    rows = subprocess.run(["ss", "-tnipOH", "state", "established"], capture_output=True, text=True).stdout
    passed = Counter()
    for row in rows.splitlines():
        if f"pid={job.console.pid}," in row and (count := re.search(r"bytes_received:(\d+)", row)):
            passed[row.split()[3]] += int(count[1])
    names = {machine["address"]: machine["name"] for machine in status["machines"]}
    found = {names[address]: count for address, count in passed.most_common() if address in names}
    job.note(f"the console has had these bytes: {found}")
    if len(found) < 2:
        raise Unchecked("the console's connections were not found")
    return found


def relays(job, status):
    return list(heard(job, status))


def rack_of(status, rank):
    racks = {machine["name"]: machine["rack"] for machine in status["machines"]}
    return [name for name in racks if racks[name] == racks[status["ranks"][rank]["machine"]]]


def is_true(job, status):
    """`status` names the process that is really recording for each rank."""
    for rank in status["ranks"]:
        latest = max(job.folder.glob(f"{rank['rank']}.*.record"), key=lambda path: path.stat().st_mtime_ns)
        require(process_of(latest) == process_name(rank["pid"]), f"`status` says {rank}, but {latest.name} is at work", 38)


def without_console(job, steps):
    goal, deadline = job.step() + steps, time.monotonic() + PATIENCE
    while job.step() < goal:
        require(time.monotonic() < deadline, "the job does not go on without its console", 21)
        time.sleep(0.1)


@scenario("crowd-rack", [11, 38, 42, 44], quick=True, size=SMALL, victim=1)
@scenario("crowd-rack-large", [11, 38, 42, 44], size=LARGE, victim=60)
@scenario("crowd-rack-dense", [11, 38, 42, 44], size=DENSE, victim=136)
def crowd_rack(job, size, victim):
    """The rack of a rank that all send to."""
    status = crowd(job, size)
    job.destroy(*rack_of(status, victim), status=status)
    is_true(job, settled(job))
    job.finish()


@scenario("crowd-rack-paused", [11, 14, 38, 44], size=LARGE)
def crowd_rack_paused(job, size):
    """Rank 0's rack falls silent, is replaced, and wakes. `status` is asked all the while."""
    status = crowd(job, size)
    rack = rack_of(status, 0)
    job.silence(*rack, status=status)
    job.until("the rack is lost", lambda: not set(rack) & {rank["machine"] for rank in job.status()["ranks"]})
    job.advance(5)
    job.resume(*rack)
    job.until("the rack is back as spares", lambda: len(up(job.status())) == size[0] + size[1])
    status = settled(job)
    is_true(job, status)
    job.destroy(*{status["ranks"][rank]["machine"] for rank in (1, size[3] // 2)}, status=status)
    job.finish()


@scenario("relays", [10, 14, 37, 38], size=SMALL)
@scenario("relays-large", [10, 14, 37, 38], size=LARGE)
def lose_relays(job, size):
    """While every rank prints, the two busiest relays are paused briefly, destroyed, and paused for long."""
    status = crowd(job, size, long_lines=4)
    job.pause(*(victims := relays(job, status)[:2]), status=status)
    time.sleep(1.5)
    job.resume(*victims)
    status = settled(job)
    job.destroy(*relays(job, status)[:2], status=status)
    status = settled(job)
    job.silence(*(victims := relays(job, status)[:2]), status=status)
    job.advance(5)
    printed = (job.folder / "stdout").stat().st_size
    job.advance(5)
    job.until("output goes on", lambda: (job.folder / "stdout").stat().st_size > printed)
    job.resume(*victims)
    is_true(job, status := settled(job))
    victims = relays(job, status)[:2]
    job.signal("finish")
    job.until("a rank has finalized", lambda: job.recorded(size[3] - 1, "finalized"), every=0.002)
    try:
        job.destroy(*victims, status=status)
    except Broken:
        job.note(f"{victims} had already left")
    job.ended(0)


@scenario("crowd-console-killed", [21, 37], size=SMALL)
@scenario("crowd-console-killed-large", [21, 37], size=LARGE)
def console_killed(job, size):
    """Three consoles die, one with two of its relays. The fourth must repeat what they showed, and go on from there."""
    status, shown = crowd(job, size, long_lines=4), set()
    for number in range(3):
        victims = relays(job, status)[:2] if number == 1 else []
        job.console.kill()
        job.console.wait()
        job.note("killed the console")
        shown |= set(job.text("stdout").split("\n")[:-1])
        if victims:
            job.destroy(*victims, status=status)
        without_console(job, 8)
        job.console = job.launch("attach", job.directory)
        status = settled(job)
    job.finish()
    gone = shown - set(job.text("stdout").split("\n"))
    require(not gone, f"{len(gone)} lines that an earlier console showed are not in the last one's output")


@scenario("crowd-console-stopped", [11, 37], size=SMALL, at_end=False)
@scenario("crowd-console-stopped-at-end", [11, 37], size=SMALL, at_end=True)
def console_stopped(job, size, at_end):
    """The console sleeps through the loss of a rack, and perhaps through the job's end and its 10 s of grace."""
    status = crowd(job, size, long_lines=4)
    job.console.send_signal(signal.SIGSTOP)
    job.note("paused the console")
    job.advance(10)
    job.destroy(*rack_of(status, size[3] // 2), status=status)
    job.advance(10)
    if at_end:
        job.signal("finish")
        job.until("all have ended", lambda: all(job.recorded(rank, "end") for rank in range(size[3])), every=0.5)
    time.sleep(15 if at_end else 5)
    job.console.send_signal(signal.SIGCONT)
    job.note("resumed the console")
    if at_end:
        job.ended(0)
    else:
        job.finish()


@scenario("crowd-no-console", [21, 37], size=SMALL)
def no_console(job, size):
    """The job loses a rack and ends with nobody listening. Only then is its output asked for."""
    status = crowd(job, size, long_lines=4)
    job.console.kill()
    job.console.wait()
    without_console(job, 10)
    job.destroy(*rack_of(status, 0), status=status)
    without_console(job, 10)
    job.signal("finish")
    job.ended()
    job.console = job.launch("attach", job.directory)
    job.ended(0)


@scenario("crowd-idle", [10, 40], size=LARGE)
def idle(job, size):
    """All have talked to all. Once those connections are closed, machines fail, and all talk to all again."""
    status = crowd(job, size, long_lines=0)
    job.advance(12)

    def usual():
        return statistics.median(len(sockets(machine["pid"])) for machine in status["machines"][:size[0]])

    busy, began = usual(), time.monotonic()
    job.signal("lull")
    # Of a connection to each other machine, 16 may stay. Some more are in use, or serve other ends.
    job.until(f"most of a daemon's {busy} sockets are closed", lambda: usual() <= busy - (size[0] - 17) / 2, every=0.5)
    job.note(f"{busy} sockets became {usual()} in {time.monotonic() - began:.0f} s")
    job.destroy(*[status["ranks"][rank]["machine"] for rank in (1, size[3] // 2)], status=status)
    # Rank 0 is about to replay, and must not wake at a step that its predecessor slept through.
    (job.folder / "wake-step").symlink_to(str(job.step() + 1))
    job.signal("wake")
    job.finish()


@scenario("crowd-storm", [12, 13, 42], size=SMALL, seed=9)
@scenario("crowd-storm-large", [12, 13, 42], size=LARGE, seed=10)
def storm(job, size, seed):
    """The ranks that all send to die again and again, with some of their senders, while logs are short of memory."""
    choose = random.Random(seed)
    crowd(job, size, "--log-memory 4MiB", every="2s")
    for _ in range(10):
        time.sleep(choose.random() / 2)
        job.kill_ranks(*{choose.choice([1, size[3] // 2]), *choose.sample(range(size[3]), 4)})
        job.advance(4)
    job.finish()


@scenario("crowd-resets", [13, 37], needs="network", size=SMALL)
def resets(job, size):
    """Now and then a packet is answered with a reset: between daemons, and on the way to the console."""
    status = crowd(job, size, long_lines=4)
    job.filter("meta l4proto tcp meta length > 1000 numgen random mod 200 == 0 reject with tcp reset")
    job.advance(20)
    job.destroy(*relays(job, status)[:2], status=status)
    job.advance(20)
    job.heal()
    job.finish()


@scenario("crowd-racks-lost", [16], size=SMALL)
def racks_lost(job, size):
    status = crowd(job, size, "--wait-for-machines 3s")
    lost = [machine["name"] for machine in status["machines"] if machine["rack"] != "r1"]
    job.destroy(*lost, status=status)
    job.ended(70)
    halted(job, lost)
