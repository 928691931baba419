"""Scenarios for long messages, large logs, and lanes between ranks that replay."""
import contextlib
from pathlib import Path
from time import sleep

from harness import Job, Trial, Unfit, now
from observations import LAYOUTS, Observers
from scenarios import FAULTS, hunt, scenario, storm
from shares import MIB, freeze_at

BULK = {"mix": "LLLnR", "burst": 20, "print": 20, "look": 16}


@scenario(50, random=True)
def long_messages(t: Trial) -> None:
    """Every fault, while messages of up to 4 MiB are under way, with derived datatypes at either end."""
    ranks, layout = t.random.choice(LAYOUTS[:3])
    settings = t.random.choice(["--log-memory 128MiB", "--log-memory 128MiB --checkpoint-every 1s", "--log-memory 16MiB", "--log-memory 64MiB --encrypt"])
    job = Job(t, ranks, f"{layout} --wait-for-machines 40s --log-spill 64MiB {settings}", BULK)
    job.context = f"[-n {ranks} {layout} {settings}] "
    storm(job, FAULTS, 30)
    job.finish("P98")


@scenario(40, random=True)
def long_messages_within_machines(t: Trial) -> None:
    """Small logs spill and use their pages again, while a neighbour that has yet to read a long message is paused. Its sender is often killed meanwhile."""
    settings = t.random.choice(["--log-memory 4MiB", "--log-memory 8MiB", "--log-memory 32MiB --checkpoint-every 500ms"])
    job, end = Job(t, 6, f"--machines 2 --spares 3 --wait-for-machines 40s --log-spill 64MiB {settings}", {**BULK, "mix": "L"}), now() + 25
    job.context = f"[{settings}] "
    while now() < end:
        job.settle()
        sleep(t.random.uniform(0.3, 1))
        wake = job.pause_rank(receiver := t.random.choice([1, 2, 4, 5]))
        sleep(t.random.uniform(0, 0.5))
        if t.random.random() < 0.7:
            job.kill_rank(receiver - 1)
        sleep(t.random.choice([0, 0.1, 1]) * t.random.random())
        wake()
    job.settle()
    job.finish("P15 P98")


@scenario(70, random=True)
def large_logs(t: Trial) -> None:
    """With over 64 MiB in the logs, a machine dies during a round, so that the others discard their captures. Then one of those dies too."""
    job = Job(t, 4, "--machines 4 --spares 3 --wait-for-machines 40s --log-memory 256MiB --log-spill 128MiB --checkpoint-every 10m", {**BULK, "ballast": 24, "nap": 5000})
    for stage in "partial", "checkpoint", t.random.choice(["partial", "checkpoint"]):
        job.settle(promises="P2 P7 P14 P96")
        job.until(lambda s: min(rank["log_bytes"] for rank in s["ranks"]) > 70 * MIB and s["can_lose"] == 2, "logs of 70 MiB", 90, "P96")
        first = t.random.choice(job.up(busy=True))
        t.counts["rounds given up with large logs"] += freeze_at(job, [first], stage, 40)
        cures = [job.kill(first, silently=t.random.random() < 0.3)]
        hunt(job, 10)
        second = t.random.choice(job.up(busy=True))
        freeze_at(job, [second], t.random.choice([None, "partial", "checkpoint"]))
        cures.append(job.kill(second))
        job.settle(promises="P2 P4 P7 P96")
        for cure in cures:
            cure()
        job.all_return()
    job.settle()
    job.finish("P4 P96 P98")
    if not t.counts["rounds given up with large logs"]:
        raise Unfit("no failure came during a round")


def replaying_on_lanes(job: Job, seconds: float) -> list[int]:
    """Waits for ranks that replay and have a lane."""
    deadline = now() + seconds
    while now() < deadline and job.process.poll() is None and not job.calm(job.status() or job.latest):
        with contextlib.suppress(OSError):
            if ranks := [r["rank"] for r in job.latest["ranks"] if r["recovering"] and r["pid"] and "regrow-lane" in Path(f"/proc/{r['pid']}/maps").read_text()]:
                return ranks
    return []


def strike_replays(job: Job) -> None:
    caught = 0
    for _ in range(2):
        job.settle(promises="P2 P7 P14 P99")
        sleep(6)
        first = job.random.randrange(job.ranks)
        cure = job.kill(*list(dict.fromkeys(job.host((first + i) % job.ranks) for i in range(job.ranks)))[:2])
        for _ in range(job.random.randint(1, 2)):
            if ranks := replaying_on_lanes(job, 20):
                caught += 1
                sleep(job.random.uniform(0, 0.3))
                job.kill_rank((job.random.choice(ranks) + job.random.choice([0, 0, 1, -1])) % job.ranks)
        job.settle(can_lose=0, promises="P2 P7 P99")
        cure()
        job.all_return()
    job.settle(promises="P2 P7 P14 P99")
    job.trial.counts["replays that were struck on lanes"] += caught


@scenario(65, random=True)
def lanes_in_replay(t: Trial) -> None:
    """Neighbours replay several seconds together. Once they have lanes, one is killed again, or a survivor next to them. The second job carries readings."""
    job = Job(t, 10, "--machines 5 --spares 2 --checkpoint-every 10m", {"mix": t.random.choice(["n", "nNRW"]), "burst": 500, "print": 500})
    strike_replays(job)
    job.finish("P99")
    job.close()
    observers = Observers(t, LAYOUTS[1:3], settings="--checkpoint-every 10m")
    strike_replays(observers)
    observers.end("P99")
    if not t.counts["replays that were struck on lanes"]:
        raise Unfit("no rank was seen to replay with a lane")
