"""Scenarios for observers.c: carried observations, logger lanes, several programs, the user's signals, collective MPI-IO and chosen archives."""
import contextlib
import os
import re
import shutil
import signal
import struct
import threading
from collections.abc import Callable
from pathlib import Path
from time import sleep

from harness import (
    ANSWER,
    PRINT,
    READ,
    STOPPED,
    WRITE,
    Job,
    Over,
    Trial,
    Unfit,
    now,
    send,
)
from scenarios import FAULTS, KILLS, a_while, hunt, resume, scenario, storm

SIGNALS, PROGRAM, VARIABLE, DIRECTORY, BUILD = range(1 << 30, (1 << 30) + 5)
PIECES = 64

# The letters are those of `communicate` and `collect` in observers.c.
TIMERS = {"shapes": "hrrot", "ways": "n"}
POLLS = {"shapes": "hrrot", "ways": "nastuvic"}
WILDCARDS = {"shapes": "mmhr", "ways": "nNAIU"}
MIXED = {"shapes": "hrotm", "ways": "nnnastuvicNSI", "burst": 40, "print": 500, "flood": 1500, "long": 700}
LOADS = [TIMERS, POLLS, WILDCARDS, MIXED]
LAYOUTS = [(5, "--machines 5"), (5, "--machines 5 --spares 2"), (10, "--machines 5 --spares 1"), (12, "--machines 3 --spares 3"), (8, "--machines 8 --racks 4")]
RACKS = [(9, "--machines 9 --racks 3"), (12, "--machines 12 --racks 3"), (12, "--machines 12 --spares 4 --racks 4"), (18, "--machines 9 --spares 3 --racks 3")]
SETTINGS = ["", "", "", "--checkpoint-every 1s", "--checkpoint-every 300ms", "--log-memory 4MiB", "--checkpoint-every 2s --archive-every 3s"]

Cure = Callable[[], None]


class Observers(Job):
    """A job of observers.c. Whatever is not given is drawn."""

    def __init__(self, t: Trial, layouts: list[tuple[int, str]] = LAYOUTS, load: dict[str, object] | None = None, settings: str | None = None,
                 command: Callable[[Job], list[object]] | None = None) -> None:
        (ranks, layout), load = t.random.choice(layouts), load or t.random.choice(LOADS)
        settings = t.random.choice(SETTINGS) if settings is None else settings
        super().__init__(t, ranks, f"{layout} --wait-for-machines 40s {settings}", load, command or (lambda job: [t.programs / "observers"]))
        self.context = f"[{load['shapes']} {load['ways']}, -n {ranks} {layout} {settings}] "

    def has_logger_lanes(self, pid: int) -> bool:
        """A rank that may ask its loggers has a timer."""
        with contextlib.suppress(OSError):
            return any(os.readlink(path) == "anon_inode:[timerfd]" for path in Path(f"/proc/{pid}/fd").iterdir())
        return False

    def warm(self, promises: str = "P2 P6 P7 P14 P76") -> None:
        """Waits for the repair, and then up to 5 s for every rank to have a lane. Without lanes, nothing is carried."""
        pids, deadline = [rank["pid"] for rank in self.settle(promises=promises)["ranks"]], now() + 5
        while not (is_warm := all("regrow-lane" in Path(f"/proc/{pid}/maps").read_text() for pid in pids if Path(f"/proc/{pid}").exists())) and now() < deadline:
            sleep(0.1)
        sleep(self.random.uniform(0.2, 1))
        self.trial.counts["looks that found all observers with lanes"] += is_warm
        self.trial.counts["looks that found logger lanes"] += any(map(self.has_logger_lanes, pids))

    def neighbours(self, count: int) -> list[str]:
        """Machines of consecutive ranks, which are the first to hold each other's observations. Rank 0, the master, is often among them."""
        first = self.random.choice([0, self.random.randrange(self.ranks), self.random.randrange(self.ranks)])
        return list(dict.fromkeys(self.host((first + i) % self.ranks) for i in range(self.ranks)))[:count]

    def end(self, promises: str = "") -> int:
        self.warm()
        self.last_pids = [rank["pid"] for rank in self.latest["ranks"]]
        if not self.trial.counts["looks that found all observers with lanes"]:
            self.finish()
            raise Unfit("the ranks never all had lanes")
        code = self.finish(f"P76 {promises}" + " P79" * bool(self.trial.counts["looks that found logger lanes"]))
        return code

    def facts(self, which: int) -> list[int]:
        return [dict(self.did[rank, READ])[which] for rank in range(self.ranks)]

    def check_answer(self) -> None:
        steps = self.did[0, ANSWER][0][0]
        same = [f"{name}={self.load[name]}" for name in ("seed", "shapes", "burst") if name in self.load]
        calm = self.trial.regrow("run", "-n", self.ranks, "--machines", 1, "--protection", "off", "--job", self.home / "memory/calm", "--",
                                 self.trial.programs / "observers", f"steps={steps}", *same, timeout=300, cwd=self.home)
        if calm.returncode != 0:
            raise Unfit(f"the run without failures ended with {calm.returncode}: {calm.stderr[-300:]}")
        wrong = [rank for rank in range(self.ranks) if self.lines(rank).splitlines()[-1] not in calm.stdout.splitlines()]
        self.expect("P2 P7", not wrong, f"{self.context}after {steps} steps, ranks {wrong} have other bits than in a run without failures")


# Carried observations and logger lanes


def kill_unsaved(job: Job, names: list[str]) -> Cure:
    """The daemons stop first, so their ranks go on sending observations that nobody saves."""
    send(job.pids(names)[0], signal.SIGSTOP)
    sleep(job.random.uniform(0.05, 0.6))
    return job.kill(*names, silently=job.random.random() < 0.2)


def kill_unheard(job: Job, names: list[str]) -> Cure:
    """In their last moment, what they send is lost on the way to some of the others, and their daemons save nothing. That is no reason to lose those others."""
    send(job.pids(names)[0], signal.SIGSTOP)
    others = [name for name in job.up() if name not in names]
    mend = job.filter(job.isolation(names, "out", peers=job.random.sample(others, job.random.randint(1, len(others) - 1))))
    cure = job.kill(*names, silently=True)
    mend()
    return cure


def kill_at_once(job: Job, names: list[str]) -> Cure:
    return job.kill(*names)


DEATHS = [kill_at_once, kill_at_once, kill_unsaved, kill_unheard]
SILENCES = [lambda job, names: job.pause(*names), lambda job, names: job.pause(*names, daemon_only=True), lambda job, names: job.cut(*names),
            lambda job, names: job.cut(*names, way=job.random.choice(["in", "out"]))]


def lose(job: Job, names: list[str], faults: list[Callable[[Job, list[str]], Cure]], promises: str = "P2 P6 P7 P76") -> None:
    """The machines come back once their ranks have been placed elsewhere, which is often during the recovery."""
    cure = job.random.choice(faults)(job, names)
    job.until(lambda s: not set(names) & {rank["machine"] for rank in s["ranks"]}, f"verdict on {names}", 60, promises)
    sleep(job.random.choice([0, 0.3, 1.5]) * job.random.random())
    cure()
    job.settle(promises=promises)
    job.all_return()


def rounds(job: Observers, seconds: float, fault: Callable[[], None]) -> None:
    end = now() + seconds
    while now() < end:
        job.warm()
        fault()


@scenario(45, random=True)
def observers_lose_machines(t: Trial) -> None:
    """A machine dies, alone or with the next, which alone may hold what it has observed."""
    job = Observers(t)
    rounds(job, 30, lambda: lose(job, job.neighbours(t.random.choice([1, 2, 2, 2])), DEATHS))
    job.end()


@scenario(45, random=True)
def observers_lose_loggers(t: Trial) -> None:
    """Under wildcards that cannot be foreseen, a machine dies with any other, which may be one of the two that have answered it."""
    job = Observers(t, LAYOUTS[:3], WILDCARDS)

    def fault() -> None:
        asker = job.neighbours(1)[0]
        lose(job, [asker, t.random.choice([name for name in job.up(busy=True) if name != asker])], [*DEATHS, kill_unheard], "P2 P6 P7 P79")
    rounds(job, 30, fault)
    job.end()


@scenario(40, random=True)
def deliveries_outlast_their_holders(t: Trial) -> None:
    """The same deaths under wildcards with no clock or poll. Every receipt is then a delivery's, so not even a rank that dies too may have got what is undone."""
    ranks, layout = t.random.choice(LAYOUTS[:4])
    job, end = Job(t, ranks, f"{layout} --wait-for-machines 40s", {"mix": "zmmR", "burst": 300}), now() + 25
    job.context = f"[-n {ranks} {layout}] "
    while now() < end:
        job.settle()
        sleep(t.random.uniform(0.5, 2))
        lose(job, [job.host(0), t.random.choice([name for name in job.up() if name != job.host(0)])], [*DEATHS, kill_unheard, *SILENCES[1:3]], "P2 P6 P7 P79")
    job.finish("P79")


@scenario(55, random=True)
def observers_lose_racks(t: Trial) -> None:
    """A rack of k or more machines dies or falls silent, so k holders are not enough. Or two machines do."""
    job = Observers(t, RACKS)

    def fault() -> None:
        rack = job.racks[job.neighbours(1)[0]]
        names = [name for name in job.up() if job.racks[name] == rack]
        lose(job, names if t.random.random() < 0.8 else job.neighbours(2), DEATHS * 2 + SILENCES[:3], "P2 P7 P13 P76")
    rounds(job, 35, fault)
    job.end("P13")


@scenario(70, random=True)
def many_observers_in_racks(t: Trial) -> None:
    """48 ranks in three racks carry readings, and those of a machine tell each other which are safe. A rack dies, or two machines do."""
    job = Observers(t, [(48, "--machines 12 --racks 3"), (48, "--machines 6 --spares 3 --racks 3")], {**TIMERS, "shapes": "hhro", "print": 200},
                    t.random.choice(["", "--checkpoint-every 5s"]))

    def fault() -> None:
        rack = job.racks[job.neighbours(1)[0]]
        names = [name for name in job.up() if job.racks[name] == rack]
        lose(job, job.neighbours(2) if job.strikes and t.random.random() < 0.4 else names, DEATHS, "P2 P7 P13 P76")
    rounds(job, 35, fault)
    job.end("P13")


@scenario(45, random=True)
def observers_wake_late(t: Trial) -> None:
    """One or two machines, or only their daemons, are paused or cut off. Their ranks still have lanes when they come back, replaced."""
    job = Observers(t)
    rounds(job, 30, lambda: lose(job, job.neighbours(t.random.randint(1, 2)), SILENCES))
    job.end("P17")


@scenario(35, random=True)
def observers_crash_alone(t: Trial) -> None:
    """One rank, several in a row or all are killed, and some again as they recover."""
    job = Observers(t, [*LAYOUTS, (6, "--machines 3 -k 2"), (6, "--machines 2 -k 1")])

    def fault() -> None:
        first = t.random.randrange(job.ranks)
        for rank in (job.latest["ranks"] * 2)[first:first + t.random.choice([1, 1, 2, 3, job.ranks])]:
            job.kill_process(rank["rank"], rank["pid"])
        while t.random.random() < 0.5:
            hunt(job, 1)
            job.kill_rank((first + t.random.randint(-1, 1)) % job.ranks)
    rounds(job, 25, fault)
    job.end("P15")


@scenario(45, random=True)
def observers_fail_in_recovery(t: Trial) -> None:
    """A machine dies. During its recovery a holder of its observations dies or falls silent, or the successor's machine does."""
    job = Observers(t, LAYOUTS + RACKS[:1])

    def fault() -> None:
        first, holder = job.neighbours(2)
        rank = next(rank for rank in range(job.ranks) if job.host(rank) == first)
        cure = t.random.choice(DEATHS[:3])(job, [first])
        while job.process.poll() is None and job.host(rank) == first and now() < deadline:
            job.status()
        sleep(t.random.choice([0, 0, 0.03, 0.3]) * t.random.random())
        second = t.random.choice(DEATHS * 2 + SILENCES)
        other_cure = second(job, [t.random.choice([holder, job.host(rank)])])
        sleep(a_while(t) if second in SILENCES else 0.5)
        other_cure()
        cure()
        sleep(1)  # a verdict may still be on its way
        job.settle()
        job.all_return()
    deadline = now() + 120
    rounds(job, 30, fault)
    job.end()


@scenario(45, random=True)
def observers_in_a_storm(t: Trial) -> None:
    """Every fault of the other storms, also with k of 2 or 4."""
    job = Observers(t, [*LAYOUTS, (6, "--machines 3 --spares 1 -k 2"), (7, "--machines 7 --spares 2 -k 4")])
    rounds(job, 30, lambda: storm(job, FAULTS, 0.1))
    job.end("P14 P17")


@scenario(60, random=True)
def observers_far_and_wide(t: Trial) -> None:
    """On 24 machines, or with encryption, a machine dies. Any other, through which a gather may pass, dies or falls silent at about the same time."""
    wide = t.random.random() < 0.7
    job = Observers(t, [(24, "--machines 24 --spares 2 --racks 4")]) if wide else Observers(t, LAYOUTS[2:4], settings="--encrypt")

    def fault() -> None:
        first, other = t.random.sample(job.up(busy=True), 2)
        cure = t.random.choice(DEATHS[:3])(job, [first])
        sleep(t.random.uniform(0, 0.7))
        lose_too = t.random.choice(DEATHS + SILENCES)(job, [other])
        sleep(a_while(t))
        lose_too()
        cure()
        sleep(1)  # a verdict may still be on its way
        job.settle()
        job.all_return()
    rounds(job, 35, fault)
    job.end()


@scenario(40, random=True, recovers=False)
def observers_last_holders(t: Trial) -> None:
    """Three neighbours of twelve machines are silent for longer than the failure timeout. They may be the only holders, so no halt may come of it."""
    job = Observers(t, [(12, "--machines 12")], t.random.choice([TIMERS, POLLS]))

    def fault() -> None:
        cure = t.random.choice([job.pause, job.cut])(*job.neighbours(3))
        sleep(t.random.uniform(5, 8))
        cure()
        sleep(1)
        job.settle(promises="P7 P19 P78")
    rounds(job, 25, fault)
    job.end("P19 P78")


@scenario(45, random=True)
def observers_drain_and_stop(t: Trial) -> None:
    """A machine is drained and switched off, and the next two die at once. The job is stopped, often as a machine dies, and resumed."""
    job = Observers(t, [(6, "--machines 6 --spares 2"), (10, "--machines 5 --spares 3"), (9, "--machines 9")])
    for _ in range(3):
        job.warm()
        name, *others = job.neighbours(3)
        t.expect("P50", (code := job.drain(name)) == 0, f"{job.context}`drain` ended with {code}")
        cure = job.kill(*others)
        job.settle(promises="P2 P7 P50 P76")
        cure()
        job.warm()
        timer = threading.Timer(t.random.uniform(0, 0.3), job.kill, job.neighbours(t.random.randint(1, 2)))
        timer.start()
        answer = job.ask("stop", timeout=120)
        timer.join()
        if not t.expect("P43", answer.returncode == STOPPED == job.wait(30, "P43"), f"{job.context}`stop` ended with {answer.returncode}: {answer.stderr[-300:]}"):
            raise Over
        job.leftovers()
        job.resume(crashed=False)
        job.until(lambda s: s["resumes"] == job.resumes and s["state"] == "running", "resumed job", promises="P44")
        job.joiners[name] = ["--address", f"127.0.9.{job.resumes}", "--rack", job.racks[name]]  # a resume leaves out one that was drained
        job.restart(name, "empty")
        job.until(lambda _, name=name: name in job.up(), "return of the drained machine", 60, "P26")
    job.end("P43 P44 P50")


def withhold(t: Trial, load: dict[str, object]) -> tuple[int, int]:
    """Leaves busy ranks, which talk only within their machine, with k-1 loggers. Returns the most further lines that one of them gets to, and that are printed.
    Twenty steps lie between two lines."""
    job = Job(t, 15, "--machines 5 --failure-timeout 20s", {"groups": 5, "model": 0, "print": 20, "look": 4096, **load})
    job.settle()
    sleep(2.5)
    cure = job.pause("m2", "m3", "m4")
    sleep(0.2 + t.starved)  # a signal stops a process only once that has a core
    job.read_record()
    made = [len(job.did[rank, PRINT]) for rank in range(6)]
    sleep(2)
    job.read_record()
    printed = max(len(re.findall(f"^rank {rank} line", job.stdout, re.MULTILINE)) - made[rank] for rank in range(6))
    reached = max(len(job.did[rank, PRINT]) - made[rank] for rank in range(6))
    cure()
    t.say(f"{load}: after the lines {made}, {reached} more were reached and {printed} printed")
    job.finish()
    job.close()
    return reached, printed


READINGS = {"mix": "n", "clock": 1, "clocks": 7}


@scenario(20, recovers=False)
def withheld_on_lanes(t: Trial) -> None:
    """With k-1 loggers, nothing that follows a new reading may be printed, and wildcards whose sources differ in each step stop ranks that have lanes."""
    t.expect("P10 P77", (printed := withhold(t, READINGS)[1]) <= 1, f"with two loggers, {printed} lines were printed that depend on new readings")
    t.expect("P1 P10 P79", (reached := withhold(t, {"mix": "z"})[0]) <= 1, f"with two loggers, ranks went on through {20 * reached} steps of wildcards")


@scenario(10, recovers=False)
def sent_before_saved(t: Trial) -> None:
    """With k-1 loggers, ranks that have lanes read clocks and send. P76 lets them go on, and P10 does not."""
    job = Job(t, 10, "--machines 5 --failure-timeout 20s", {**READINGS, "groups": 5, "model": 0, "nap": 100, "look": 16384})
    job.settle()
    sleep(2.5)
    cure = job.pause("m2", "m3", "m4")
    sizes = []
    for seconds in 0.2, 1:
        sleep(seconds)
        sizes.append(sum(path.stat().st_size for path in job.record.glob("[0-3].*")))
    cure()
    job.finish()
    t.expect("P10", sizes[1] - sizes[0] < 10000, "with two loggers, ranks went on sending messages that depend on new readings of clocks")


# Launching, files and archives


@scenario(35, random=True)
def several_programs(t: Trial) -> None:
    """Three programs, each with its own file and variable, share a job through a storm, the deletion of one, and a resume."""
    def command(job: Job) -> list[object]:
        options = [f"{name}={value}" for name, value in job.load.items()]
        first, second, third = (shutil.copy(t.programs / "observers", job.home / name) for name in ("ocean", "ice", "server"))
        return [first, *options, ":", "-n", 3, "--env", "PART=7", second, *options, ":", "-n", 1, "--env", "PART=9", third]
    job = Observers(t, [(3, "--machines 4 --spares 3")], command=command)
    job.ranks = 7
    job.warm()
    (job.home / "ice").unlink()
    storm(job, FAULTS, 10)
    job.ask("stop", timeout=120)
    job.wait(30, "P43")
    resume(job, crashed=False, promises="P44 P80")
    job.warm()
    job.kill(job.host(4))()
    if job.end("P40 P80") == 0:
        told = job.facts(PROGRAM), job.facts(VARIABLE)
        t.expect("P80", told == ([0, 0, 0, 1, 1, 1, 2], [0, 0, 0, 7, 7, 7, 9]), f"{job.context}MPI_APPNUM and the variable were {told}")


@scenario(45, random=True)
def user_signals(t: Trial) -> None:
    """SIGUSR1 and SIGUSR2 go to the launcher just before or after ranks or machines die. Every message depends on how many its sender has had."""
    job, wanted = Observers(t), 0
    for _ in range(6):
        job.warm("P2 P7 P81")
        number, names, began = t.random.choice([signal.SIGUSR1, signal.SIGUSR2]), job.neighbours(t.random.randint(1, 2)), now()
        wanted += 1 if number == signal.SIGUSR1 else 1000
        timer = threading.Timer(delay := t.random.choice([0, 0.05, 0.5]) * t.random.random(), job.process.send_signal, [number])
        t.say(f"{number.name} in {delay:.3f} s")
        timer.start()
        sleep(t.random.choice([0, 0.05, 0.5]) * t.random.random())
        if t.random.random() < 0.3:
            job.kill_rank(t.random.randrange(job.ranks))
        else:
            lose(job, names, DEATHS + SILENCES[:1], "P2 P7 P81")
        timer.join()
        sleep(max(0, began + 4 - now()))  # those within three seconds may count as one
    job.warm("P2 P7 P81")
    sleep(2)
    if job.end("P81") == 0:
        t.expect("P81", job.facts(SIGNALS) == [wanted] * job.ranks, f"{job.context}the ranks counted {job.facts(SIGNALS)} for {wanted}, with 1000 for each SIGUSR2")


def frames_are_right(job: Observers, promises: str) -> None:
    frames = list(zip(*([value for _, value in job.did[rank, WRITE]] for rank in range(job.ranks)), strict=True))
    wanted = b"".join(struct.pack("<Q", (value + i) % 2 ** 64) for frame in [frames[-1], *frames] for i in range(PIECES) for value in frame)
    got = (job.work / "frames").read_bytes()
    job.trial.counts["frames written collectively"] += len(frames)
    job.expect(f"P2 P7 P42 {promises}", got == wanted, f"{job.context}exit 0, but the file's {len(got)} bytes are not the {len(wanted)} that the histories wrote")
    stale = [(rank, number) for rank in range(job.ranks) for number, total in job.did[rank, READ]
             if number < SIGNALS and total != (frames[number][(rank + 1) % job.ranks] * PIECES + sum(range(PIECES))) % 2 ** 64]
    job.expect(f"P2 P7 {promises}", not stale, f"{job.context}these ranks and frames read other bytes than had been written: {stale[:5]}")


@scenario(40, random=True)
def collective_files(t: Trial) -> None:
    """All ranks write and read alternate words of one file by collective MPI-IO, most of the time, while ranks and machines are killed."""
    job = Observers(t, load={**MIXED, "frames": 20})
    job.warm()
    storm(job, KILLS, 25)
    if job.end("P82") == 0:
        frames_are_right(job, "P82")


@scenario(40, random=True)
def chosen_archives(t: Trial) -> None:
    """`regrow archive` is asked three times, once as a machine dies. All power goes, and the job goes on from any of them, twice over."""
    job = Observers(t, load={**MIXED, "frames": 200}, settings="--keep-archives 4")
    for _ in range(2):
        numbers, struck = [], t.random.randrange(3)
        for turn in range(3):
            job.warm("P44 P84")
            job.read_record()
            before, cures = {life.rank: life.end for life in sorted(job.lives, key=lambda life: life.began)}, []
            timer = threading.Timer(t.random.uniform(0, 0.2), lambda cures=cures: cures.append(job.kill(*job.neighbours(1))))
            if turn == struck:
                timer.start()
            answer = job.ask("archive", timeout=120)
            if turn == struck:
                timer.join()
                cures[0]()
            if not t.expect("P83", answer.returncode == 0, f"{job.context}`archive` ended with {answer.returncode}: {answer.stderr[-300:]}"):
                continue
            numbers.append((job.until(lambda s: s["archive"], "archive", 10, "P83")["archive"]["archive"], before))
        job.power_cut()
        number, before = t.random.choice(numbers)
        job.resume("--archive", number, crashed=True)
        job.until(lambda s: s["resumes"] == job.resumes and s["state"] == "running", "resumed job", promises="P44 P84")
        job.warm("P44 P84")
        job.read_record()
        starts = {life.rank: life.first for life in job.lives if life.began > job.since}
        later = [ends for other, ends in numbers if other > number][:1]
        t.expect("P83 P84", all(before[rank] <= start and all(start <= ends[rank] for ends in later) for rank, start in starts.items()),
                 f"{job.context}archive {number} was asked for at the events {before}, and the next at {later}, but the ranks went on from {starts}")
    if job.end("P44 P83 P84") == 0:
        frames_are_right(job, "P45 P82 P84")
