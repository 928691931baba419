"""Scenarios for the promises that were added after the list was frozen."""
import struct
import subprocess
from pathlib import Path
from time import sleep

from edges import stop_and_go_on
from harness import HALTED, Job, Trial, Unfit, now, processes, text_of, tmpfs
from scenarios import (
    FAULTS,
    KILLS,
    LOADS,
    crash_and_resume_once,
    resume,
    scenario,
    storm,
)

CLOCK, TRUE_TIME = 6, 7
MONOTONIC, CALENDAR, WTIME = range(3)


def wrapped(t: Trial, script: str, options: str, load: dict[str, object]) -> Job:
    """Six ranks of load.c behind a script, in which "$@" is the program."""
    return Job(t, 6, f"--machines 3 --spares 3 --wait-for-machines 40s {options}", load, command=lambda job: ["sh", "-c", script, "sh", t.programs / "load"])


# Doubts


def doubts(job: Job) -> list[str]:
    return [doubt["text"] for doubt in job.latest["doubts"]]


def finish_with_doubt(job: Job, words: str, promises: str) -> None:
    """The job must exit with 1 and give the doubt among its last lines. Its record must be right all the same."""
    (job.home / "finish").touch()
    code = job.wait()
    job.expect(promises, code == 1 and words in "".join(job.stderr.splitlines()[-12:]), f"{job.context}a job with a doubt ended with {code}: {job.last_words()}")
    job.expect(promises, (code := job.ask("attach").returncode) == 1, f"{job.context}after a job with a doubt, `attach` gives {code}")
    job.expect(promises, any(event["kind"] == "doubt" and words in event["message"] for event in job.events()), "`events` lacks the doubt")
    job.verify()
    job.check_survivors()


@scenario(60, random=True)
def doubt_outlives_everything(t: Trial) -> None:
    """One replay leaves a doubt, which nothing raises again. It must outlive two machines, a stop, the console, a storm and a power cut."""
    words = "has replayed a `vfork`"
    job = Job(t, 6, "--machines 6 --spares 2 --wait-for-machines 40s --checkpoint-every 10m", {**LOADS["files"], "nap": 200, "vfork": 1})

    def still_doubted(after: str) -> None:
        job.settle()
        t.expect("P60", any(words in text for text in doubts(job)), f"after {after}, `status` has the doubts {doubts(job)}")
    job.settle()
    t.expect("P61", not doubts(job), f"with no failure there are the doubts {doubts(job)}")
    if job.latest["ranks"][1]["checkpoints"]:
        raise Unfit("a checkpoint has come between the vfork and the failure")
    job.kill_rank(1)
    job.until(lambda s: s["doubts"], "doubt", 30, "P60")
    cure = job.kill(*t.random.sample([name for name in job.up() if name != job.host(1)], 2))
    still_doubted("the loss of two machines")
    t.expect("P60", words in job.stderr, "the console did not give the doubt as it arose")
    cure("empty")
    job.settle()
    job.ask("stop", timeout=120)
    job.wait(30, "P43")
    job.resume("--archive-every", "2s", "--checkpoint-every", "1s", crashed=False)
    job.until(lambda s: s["resumes"] and s["state"] == "running", "resumed job", promises="P44")
    still_doubted("a stop")
    storm(job, FAULTS, 15)
    still_doubted("a storm")
    job.replace_console()
    job.settle()
    crash_and_resume_once(job, damage=False)
    still_doubted("a power cut")
    finish_with_doubt(job, words, "P60")


@scenario(30, random=True)
def unwatched_helper(t: Trial) -> None:
    """One rank's script runs a program without Regrow's library. Kills then leave a doubt, unless that program is trusted."""
    for trust in "", "--trust uname":
        job = wrapped(t, '[ $REGROW_RANK != 3 ] || env -u LD_PRELOAD uname >/dev/null; "$@"', trust, LOADS["wildcards"])
        job.context = f"[{trust}] "
        job.settle(checkpoints=1)
        t.expect("P68", not doubts(job), f"with no failure there are the doubts {doubts(job)}")
        job.kill_rank(t.random.randrange(6))
        storm(job, KILLS[:2], 5)
        if trust:
            job.finish("P68")
        else:
            finish_with_doubt(job, "which cannot be watched", "P60 P68")
        job.close()


# Fences, and what a rank is told

TOLD = "echo $REGROW_RANK $PMI_RANK $REGROW_SIZE $PMI_SIZE $REGROW_LOCAL_RANK $MPI_LOCALRANKID $REGROW_LOCAL_SIZE $MPI_LOCALNRANKS >> told"
STARTED = "echo $REGROW_RANK >> started"
BRISK = {**LOADS["wildcards"], "look": 16, "print": 100}


def await_sleepers(job: Job, count: int) -> None:
    deadline = now() + 60
    while sum(words[:1] == ["sleep"] for *_, words in processes().values()) < count:
        if now() > deadline or job.process.poll() is not None:
            raise Unfit(f"the scripts did not get to their `sleep`: {job.last_words()}")
        sleep(0.005)


def told_right(job: Job) -> None:
    told = sorted(text_of(job.work / "told").splitlines())
    job.expect("P39 P63", told == [f"{rank} {rank} 6 6 {rank % 2} {rank % 2} 2 2" for rank in range(6)], f"{job.context}exit 0, but the last lines wrote {told}")


@scenario(30, random=True)
def ranks_keep_their_variables(t: Trial) -> None:
    """A machine is lost under scripts that have changed nothing, so they start afresh elsewhere. After a storm and a resume they write down who they are."""
    job = wrapped(t, f'sleep 3; "$@"; {TOLD}', "", BRISK)
    await_sleepers(job, 6)
    job.kill(f"m{t.random.randrange(3)}")()
    job.settle(checkpoints=1, promises="P2 P7 P62")
    storm(job, KILLS[:2], 8)
    stop_and_go_on(job)
    job.settle(promises="P44")
    if job.finish("P62 P63") == 0:
        told_right(job)


@scenario(45, random=True)
def fenced_starts(t: Trial) -> None:
    """Scripts append to a log before the program. A machine is lost before MPI_Init, which must halt the job, and then at any moment around it. No line may come twice."""
    for turn in range(6):
        job = wrapped(t, f'{STARTED}; sleep {0.5 if turn else 5}; "$@"; {TOLD}', "", BRISK)
        await_sleepers(job, 1 if turn else 6)
        sleep(t.random.uniform(0.4, 1) if turn else 0)
        is_past = job.progress() > 0  # MPI_Init has returned in some rank
        t.random.choice([job.kill, job.kill, job.pause])(f"m{t.random.randrange(3)}")
        code = job.finish("P62", may_halt=not is_past)
        started = sorted(text_of(job.work / "started").split())
        t.expect("P39 P62", len(started) == len(set(started)) and (code != 0 or len(started) == 6), f"it ended with {code}, and the first lines wrote {started}")
        t.expect("P62", turn or code == HALTED, f"a script that had made a change was lost before MPI_Init, and the job ended with {code}")
        if code == HALTED:
            t.expect("P62", "it failed before its first checkpoint" in job.stderr, job.last_words())
        elif code == 0:
            told_right(job)
        job.close()


# Clocks


def last_lags(job: Job, rank: int) -> dict[int, float]:
    """How many seconds each clock of a rank was behind the kernel's, at its latest reading."""
    job.read_record()
    life = max((life for life in job.lives if life.rank == rank), key=lambda life: life.began)
    data, at, true, lags = next(job.record.glob(f"{rank}.{life.pid}.*")).read_bytes(), 0, 0, {}
    while at + 32 <= len(data) and (end := at + 32 + 16 * struct.unpack_from("<I", data, at + 4)[0]) <= len(data):
        for kind, which, _, _, value in struct.iter_unpack("<BBHIQ", data[at + 32:end]):
            if kind == TRUE_TIME:
                true = value
            elif kind == CLOCK:
                lags[which] = (true - value) / 1e9
        at = end
    return lags


@scenario(35, random=True)
def clocks_across_resumes(t: Trial) -> None:
    """The job lies stopped for 4 s, twice, and machines are killed after each resume. Only the calendar may count that time, and the other clocks lose no more."""
    job = Job(t, 6, "--machines 6 --spares 2 --checkpoint-every 2s", {**LOADS["clocks"], "nap": 200})
    job.settle()
    sleep(1)
    for _ in range(2):
        before, asked = [last_lags(job, rank) for rank in range(6)], now()
        job.ask("stop", timeout=120)
        job.wait(30, "P43")
        sleep(4)
        resume(job, crashed=False)
        job.settle(promises="P44")
        longest = now() - asked
        job.addresses.clear()  # until the resume had begun, `status` still named the machines of the last leg
        storm(job, KILLS[:2], 4)
        sleep(1)
        for rank in range(6):
            lost = {which: lag - before[rank][which] for which, lag in last_lags(job, rank).items()}
            slack = 0.5 + t.starved + t.stepped()
            t.expect("P64", abs(lost[CALENDAR]) < slack and all(4 - slack < lost[which] < longest + slack for which in (MONOTONIC, WTIME)),
                     f"the job was away for 4 to {longest:.1f} s, and the clocks of rank {rank} left out {lost}")
    job.finish("P64")


# Stores


@scenario(40, random=True)
def stores_fill_up(t: Trial) -> None:
    """The three stores that hold a rank's checkpoint fill up under load. They are named and passed over, two other machines are killed, and room comes back."""
    def own_stores(job: Job) -> None:
        for number in range(8):
            tmpfs(job.store / f"m{number}", "256m")

    def ballast(name: str) -> Path:
        return job.store / name / "ballast"
    job = Job(t, 6, "--machines 6 --spares 2 --checkpoint-every 1s --log-memory 8MiB", {**LOADS["wildcards"], "words": 128}, before=own_stores)
    job.settle(checkpoints=2)
    full = sorted({path.parent.name for path in job.copies(t.random.randrange(6))})[:3]
    job.strike("fill a store", [])
    for name in full:
        subprocess.run(["dd", "if=/dev/zero", f"of={ballast(name)}", "bs=64k"], stderr=subprocess.DEVNULL, check=False)
    job.until(lambda s: sorted(s["full_stores"]) == full, f"word of the full stores {full}", 3 + 2 * t.starved, "P65")
    goal = max(rank["checkpoints"] for rank in job.latest["ranks"]) + 3
    job.settle(checkpoints=goal, seconds=60, promises="P7 P65")
    t.expect("P65", not any(rank["incarnation"] for rank in job.latest["ranks"]), "a rank was restarted because a store was full")
    told = " ".join(event["message"] for event in job.events() if event["kind"] == "store_full")
    t.expect("P65", all(name in told and any(name in line and "full" in line for line in job.stderr.splitlines()) for name in full), f"of {full}, `events` says: {told}")
    cure = job.kill(*t.random.sample([name for name in job.up(busy=True) if name not in full], 2))
    job.settle(can_lose=0, promises="P2 P7 P14 P65")
    cure("kept")
    for name in full:
        ballast(name).unlink()
    job.until(lambda s: not s["full_stores"], "return of the stores", 30, "P65")
    job.settle(promises="P14 P65")
    job.finish("P65")
