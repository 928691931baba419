"""Scenarios for receipts that are written ahead. Those that break a habit with too few loggers are `held-*`."""

import random
import signal
import time

import clock
from job import send
from record import Unchecked

from .common import RANKS, load, redundant, require, scenario, up

MOST_UNSAVED_RECEIVES = 25000


def load_regularly(job, options, **settings):
    load(job, options, program="regular", pause=600, **settings)
    job.advance(300)


def finish(job):
    """Ends the job, and checks its clock."""
    job.advance(100)
    job.finish()
    ranks = clock.incarnations(job.folder)
    found = [f"rank {rank}: {text}" for rank, lives in ranks.items() for text in clock.complaints(lives)]
    job.note("rank 0's timers: " + ", ".join("%.3f s for %.3f to %.3f" % total for total in clock.totals(ranks[0][0])))
    require(not found, f"{found[:1]} and {len(found) - 1} more", 32)


@scenario("exact-clock", [32])
def exact_clock(job):
    """Every step is timed, and sends its readings. Two ranks die."""
    load(job, "--machines 6", program="regular", pause=-1)
    job.advance(1000)
    job.kill_ranks(2, 5)
    job.advance(3000)
    finish(job)
    tick = max(float(path.read_text()) for path in job.folder.glob("*.tick"))
    require(tick <= clock.RESOLUTION, f"MPI_Wtick is {tick} s", 32)


def is_lost(job, name):
    return any(machine["name"] == name and machine["state"] == "lost" for machine in job.status()["machines"])


@scenario("forecast-losses", [30, 32], quick=True, every="1s")
@scenario("forecast-losses-from-start", [30, 32], every="1h")
def forecast_losses(job, every):
    """Senders die with their receivers: two machines side by side, and then three ranks in a row."""
    load_regularly(job, "--machines 6 --spares 2", every=every)
    if every != "1h":
        job.checkpointed()
    job.destroy("m1", "m2")
    job.advance(200)
    redundant(job)
    job.kill_ranks(5, 6, 7)
    finish(job)


@scenario("forecast-storm", [30, 32], waves=30, seed=7)
def forecast_storm(job, waves, seed):
    """A row of ranks dies, up to all of them. Every other time one more does while they replay their forecasts."""
    choose = random.Random(seed)
    load_regularly(job, "--machines 6", every="400ms")
    for wave in range(waves):
        first, count = choose.randrange(RANKS), choose.choice([2, 3, 4, 6, RANKS - 1, RANKS])
        job.kill_ranks(*[(first + offset) % RANKS for offset in range(count)])
        if wave % 2 and count < RANKS:
            time.sleep(choose.random() / 5)
            job.kill_rank((first - 1) % RANKS)
        job.advance(choose.randrange(60, 200))
    finish(job)


@scenario("forecast-zombies", [14, 30, 32], whole=True)
@scenario("forecast-zombie-daemons", [14, 30, 32], whole=False)
def forecast_zombies(job, whole):
    """Two machines wake the moment that they have been replaced, and race their successors. Unless they are paused
    `whole`, their ranks have run on meanwhile, as far as they could."""
    load_regularly(job, "--machines 6 --spares 1")
    job.checkpointed()
    for rank in 2, 6, 10:
        ranks = job.status()["ranks"]
        names = {ranks[rank]["machine"], ranks[(rank + 2) % RANKS]["machine"]}
        job.silence(*names)
        for name in names if not whole else []:
            send(job.paused[name][1:], signal.SIGCONT)
        job.until(f"rank {rank} is replaced",
                  lambda: job.status()["ranks"][rank]["incarnation"] > ranks[rank]["incarnation"], every=0.001)
        job.resume(*names)
        job.advance(200)
        job.until("they are back as spares", lambda: len(up(job.status())) == 7)
        redundant(job)
    finish(job)


@scenario("forecast-cut", [14, 30, 32], needs="network", rules=["ip saddr {} drop", "ip daddr {} drop"])
@scenario("forecast-cut-from-hearing", [14, 30, 32], needs="network", rules=["ip daddr {} drop"])
@scenario("forecast-cut-from-sending", [14, 30, 32], needs="network", rules=["ip saddr {} drop"])
@scenario("forecast-cut-from-gossip", [14, 30, 32], needs="network",
          rules=["meta l4proto udp ip saddr {} drop", "meta l4proto udp ip daddr {} drop"])
def forecast_cut(job, rules):
    """The cut heals as soon as the machine is lost. If only its gossip is cut, its ranks take part until then."""
    load_regularly(job, "--machines 6 --spares 1")
    job.checkpointed()
    job.blame(job.processes("m1"))
    job.filter(*[rule.format(job.machine("m1")["address"].split(":")[0]) for rule in rules])
    deadline = time.monotonic() + 15
    while not (was_lost := is_lost(job, "m1")) and time.monotonic() < deadline:
        time.sleep(0.01)
    job.heal()
    finish(job)
    if not was_lost:
        raise Unchecked("the machine was not replaced")


@scenario("forecast-bound", [31], quick=True)
def forecast_bound(job):
    """With k-1 loggers answering, a habit that never breaks comes to a stop all the same."""
    job.start("-n 6 --machines 5 --slots 3 --failure-timeout 10m --checkpoint-every 1h", "habit")
    job.until("all are ready", lambda: all(job.recorded(rank, "ready") for rank in range(6)))
    time.sleep(1)
    job.pause("m2", "m3", "m4")
    job.signal("go")
    before, answered = None, []
    while answered != before:
        time.sleep(2)
        before, answered = answered, [int(count) for rank in (3, 4, 5) for count, in job.recorded(rank, "answered")]
    job.note(f"receives answered with 2 loggers: {answered}")
    job.resume(*job.paused)
    job.ended(0)
    if not answered:
        raise Unchecked("nothing was forecast")
    require(max(answered) <= MOST_UNSAVED_RECEIVES, f"with 2 loggers, ranks went on for {answered} receives")
