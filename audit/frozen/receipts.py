"""Scenarios at the border between P1 and P76: a delivery holds the sends after it, and a reading rides on them."""
import signal
from time import sleep

from harness import Trial, Unfit, send
from observations import (
    DEATHS,
    LAYOUTS,
    POLLS,
    RACKS,
    READINGS,
    SILENCES,
    TIMERS,
    Observers,
    lose,
    rounds,
    withhold,
)
from scenarios import scenario
from shares import rack_of

# The letters are those of `receive` in load.c.
WAYS = {"r": "Recv", "b": "Probe", "i": "Iprobe", "p": "Mprobe", "j": "Improbe", "t": "Test", "a": "Waitany"}


@scenario(60, recovers=False)
def deliveries_among_readings(t: Trial) -> None:
    """With k-1 loggers, each kind of wildcard stops ranks that carry readings. Without the wildcards they go on, which shows that this can fail."""
    for way, call in WAYS.items():
        reached = withhold(t, {**READINGS, "mix": "z", "way": way})[0]
        t.expect("P1 P79", reached <= 1, f"with two loggers, ranks went on through {20 * reached} steps of readings and MPI_{call} from any source")
    if withhold(t, READINGS)[0] <= 1:
        raise Unfit("ranks stood still with named receives too")


@scenario(40, random=True)
def unsaved_readings_die(t: Trial) -> None:
    """No daemon runs, so none saves, and ranks go on sending their readings. A sender and its receiver die just then."""
    for load in TIMERS, POLLS:
        job = Observers(t, LAYOUTS[:3], load, "--failure-timeout 10s")
        for _ in range(4):
            job.warm()
            names = job.neighbours(2)
            daemons, ranks = job.pids(job.up())[0], job.pids(names)[1]
            send(daemons, signal.SIGSTOP)
            before = job.progress()
            sleep(t.random.uniform(0.02, 0.3))
            send(ranks, signal.SIGSTOP)
            t.counts["deaths after sends that nobody had saved"] += job.progress() - before > 10000
            cure = job.kill(*names)
            send(daemons, signal.SIGCONT)
            job.settle(can_lose=0, promises="P2 P7 P76")
            cure()
            job.all_return()
        job.end()
        job.close()
    if not t.counts["deaths after sends that nobody had saved"]:
        raise Unfit("the ranks never sent while their daemons stood still")


@scenario(45, random=True)
def readings_at_the_loggers(t: Trial) -> None:
    """With `--receipts loggers`, neighbours die together. No message may be undone, so no lost reading can hide a lost delivery."""
    job = Observers(t, settings="--receipts loggers")
    rounds(job, 30, lambda: lose(job, job.neighbours(2), DEATHS, "P2 P6 P7"))
    job.end()


@scenario(45, random=True)
def findings_in_files(t: Trial) -> None:
    """Each rank in turn looks at a file, rewrites or replaces it, and tells the next on a lane. Neighbours fail together, or a rack does."""
    has_racks = t.random.random() < 0.3
    job = Observers(t, RACKS[:1] if has_racks else LAYOUTS, {"shapes": "bfff", "ways": "nnt", "burst": 5, "print": 500})

    def fault() -> None:
        names = job.neighbours(t.random.choice([1, 2, 2]))
        lose(job, rack_of(job, names[0]) if has_racks else names, DEATHS * 2 + SILENCES[1:3], "P2 P7 P32 P77 P103")
    rounds(job, 30, fault)
    job.end("P32 P77 P103")
