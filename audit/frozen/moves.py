"""Scenarios in which ranks get new processes with no failure: they move back to a machine that has returned, or are resumed at once."""
import contextlib
from collections.abc import Callable
from pathlib import Path
from time import sleep

from harness import STOPPED, Job, Over, Trial, Unfit, now
from observations import DEATHS, POLLS, SILENCES, TIMERS, Observers
from scenarios import LOADS, a_while, other_than, scenario
from shares import Coded, cut_short, harm_shares, lasting_shares, overwrite

NO_SPARES = [(6, "--machines 6"), (12, "--machines 6"), (7, "--machines 7"), (8, "--machines 8 --racks 4")]
SOON = "--rebalance-after 1s"


def crowd(job: Job) -> list[int]:
    """A machine dies, and returns once its ranks have been packed onto others. Returns those ranks."""
    job.settle()
    name = job.random.choice(job.up(busy=True))
    ranks = [rank for rank in range(job.ranks) if job.host(rank) == name]
    cure = job.kill(name)
    job.settle()
    cure()
    return ranks


def is_even(job: Job) -> bool:
    return not job.latest["moving"] and set(job.up(busy=True)) == set(job.addresses)


def await_move(job: Job) -> dict[str, object] | None:
    """A move that is under way, or None if it was over before `status` showed it."""
    deadline = now() + 60
    while job.process.poll() is None and now() < deadline:
        if job.status() and job.latest["moving"]:
            job.trial.counts["moves that were caught under way"] += 1
            return job.random.choice(job.latest["moving"])
        if is_even(job):
            return None
    job.until(lambda _: is_even(job), "move to the machine that returned", 1, "P91")
    return None


def require_a_caught_move(t: Trial) -> None:
    if not t.counts["moves that were caught under way"]:
        raise Unfit("every move was over before it was seen")


@scenario(55, random=True)
def ranks_move_back(t: Trial) -> None:
    """With `--rebalance-after`, packed ranks go to a machine that returns. No other restarts, and `can_lose` stays. By default, they stay."""
    job = Coded(t, NO_SPARES, "--rebalance-after 15s")
    packed, before, tolerances = crowd(job), job.latest, []

    def has_moved(status: dict[str, object]) -> bool:
        if status["moving"]:
            tolerances.append(status["can_lose"])
        return is_even(job)
    after = job.until(has_moved, "move to the machine that returned", 90, "P91")
    moved = [rank["rank"] for rank, was in zip(after["ranks"], before["ranks"], strict=True) if rank["incarnation"] != was["incarnation"]]
    t.expect("P91", moved == packed, f"{job.context}ranks {packed} were packed, and {moved} moved")
    t.expect("P92", min(tolerances, default=2) == 2, f"{job.context}during the move, can_lose was {tolerances}")
    job.settle()
    job.recover(job.kill(job.host(packed[0]), before["ranks"][packed[0]]["machine"]))
    job.end("P91 P92")
    job.close()
    job = Coded(t, NO_SPARES, "")
    crowd(job)
    pids = [rank["pid"] for rank in job.latest["ranks"]]
    job.all_return()
    sleep(20)
    t.expect("P93", pids == [rank["pid"] for rank in job.settle()["ranks"]], f"{job.context}a rank moved")
    job.finish()


def disturb_move(job: Job, targets: Callable[[str, str], list[str]]) -> None:
    """`targets` is given the machines that a rank moves from and to. If it names none, the rank is killed."""
    crowd(job)
    if not (move := await_move(job)):
        return
    names = list(dict.fromkeys(targets(job.host(move["rank"]), move["to"])))
    sleep(job.random.choice([0, 0.1, 0.4]) * job.random.random())
    if names:
        fault = job.random.choice(DEATHS[:3] * 2 + SILENCES)
        cure = fault(job, names)
        sleep(a_while(job.trial) if fault in SILENCES else 1)
        cure()
        sleep(1)  # a verdict may still be on its way
    else:
        job.kill_rank(move["rank"])
    job.settle(promises="P2 P7 P92")
    job.all_return()
    job.until(lambda _: is_even(job), "move after the one that was disturbed", 90, "P91")


def draw_targets(t: Trial, count: int) -> list[Callable[[str, str], list[str]]]:
    return t.random.sample([lambda old, new: [old, new], lambda old, new: [old, other_than(t.jobs[-1], old)],
                            lambda old, new: [new, other_than(t.jobs[-1], new)], lambda old, new: [new], lambda old, new: []], count)


@scenario(70, random=True)
def moves_are_struck(t: Trial) -> None:
    """While a large rank moves back, it dies, or its old or new machine dies or falls silent, alone or with another."""
    for targets in draw_targets(t, 3):
        job = Coded(t, NO_SPARES, f"{SOON} {t.random.choice(['', '--checkpoint-every 3s'])}")
        disturb_move(job, targets)
        job.end("P91 P92")
        job.close()
    require_a_caught_move(t)


@scenario(60, random=True)
def shares_harmed_in_a_move(t: Trial) -> None:
    """A share of a rank is deleted, cut short or damaged while that rank moves back. Its new machine then dies."""
    for harm in Path.unlink, cut_short, overwrite:
        job = Coded(t, NO_SPARES, f"{SOON} --checkpoint-every 10m")
        lasting_shares(job)
        crowd(job)
        if move := await_move(job):
            holders = [name for name in job.holdings(move["rank"]) if name not in (job.host(move["rank"]), move["to"])]
            with contextlib.suppress(FileNotFoundError):
                harm_shares(job, move["rank"], [t.random.choice(holders)], harm)
            job.until(lambda _, job=job: is_even(job), "end of the move", 90, "P90 P91")
            job.settle(promises="P2 P7 P90 P92")
            job.recover(job.kill(move["to"]))
        job.end("P90 P92")
        job.close()
    require_a_caught_move(t)


@scenario(55, random=True)
def moving_observers_are_struck(t: Trial) -> None:
    """The same for ranks that carry readings and polls on lanes."""
    for targets in draw_targets(t, 2):
        job = Observers(t, NO_SPARES, {**t.random.choice([TIMERS, POLLS]), "kib": 20000, "print": 500}, SOON)
        job.warm()
        disturb_move(job, targets)
        job.end("P91 P92")
        job.close()
    require_a_caught_move(t)


@scenario(25, random=True)
def moves_at_the_end(t: Trial) -> None:
    """The program ends as ranks move, or just afterwards."""
    for pause in 0, t.random.uniform(0, 0.3), 1:
        job = Observers(t, NO_SPARES, settings=SOON)
        crowd(job)
        job.last_pids = [rank["pid"] for rank in job.latest["ranks"]]
        await_move(job)
        sleep(pause)
        job.finish("P92")
        job.close()
    require_a_caught_move(t)


def stop_and_go_on(job: Job, *options: object) -> None:
    """As `regrow stop; regrow resume` would, without waiting for the console or for any other process."""
    answer, console = job.ask("stop", timeout=120), job.process
    if not job.expect("P43", answer.returncode == STOPPED, f"{job.context}`stop` ended with {answer.returncode}: {answer.stderr[-300:]}"):
        raise Over
    job.resume(*options, crashed=False)
    job.until(lambda s: s["resumes"] == job.resumes and s["state"] == "running", "resumed job", promises="P44 P100")
    job.expect("P43", (code := console.wait(60)) == STOPPED, f"{job.context}the stopped job ended with {code}")


@scenario(50, random=True)
def resume_at_once(t: Trial) -> None:
    """A job that keeps changing files is resumed as soon as `stop` returns: with no fault, during a move, and with a daemon paused whose ranks run on."""
    job = Job(t, 6, f"--machines 6 {SOON}", {**LOADS["files"], "mix": "nRW", "files": 20, "look": 64, "ballast": t.random.choice([0, 24])})
    for _ in range(3):
        job.settle(promises="P44")
        sleep(t.random.choice([0, 1]) * t.random.random())
        stop_and_go_on(job)
    job.settle(promises="P44")
    waits = [rank["lateness"].get("waited_us", {}).get("predecessor", 0) / 1e6 for rank in job.latest["ranks"]]
    t.expect("P100", max(waits) < 0.5 + t.starved, f"after a stop with no fault, the ranks waited {waits} s for leases")
    crowd(job)
    await_move(job)
    stop_and_go_on(job)
    job.settle(promises="P44 P92")
    cure = job.pause(t.random.choice(job.up(busy=True)), daemon_only=True)
    stop_and_go_on(job, "--machines", 6, "--store", job.store / "elsewhere")
    cure()
    sleep(2)
    job.settle(promises="P44 P48")
    job.finish("P43 P44 P48 P100")
