"""Scenarios on Linux's NFS server and clients, in the emulated computer of tests/emulated. `nfs-guest` strikes the job, and its record is judged here."""
import collections
import json
import os
import shutil
import subprocess
import time
from pathlib import Path

from harness import STOPPED, Job, Trial, Unfit, text_of, tmpfs
from observations import POLLS, Observers, frames_are_right
from scenarios import scenario

HERE = Path(__file__).resolve().parent
EMULATED = HERE.parents[1] / "tests/emulated"
EMULATOR = Path(os.environ.get("REGROW_EMULATOR", HERE.parents[1] / "build/emulator"))
SECONDS = 780
TIMED_OUT = 124
LONGEST_STALL = 240  # a failure timeout, the lease of NFS 4 and a replay. A job that runs out of time otherwise is undecided
# Plain writes from several machines to one page undo each other on NFS under any MPI, so the common table needs O_DSYNC.
FILES = {"mix": "nNRWz", "burst": 20, "files": 10, "dsync": 1, "print": 20, "look": 16}
FRAMES = {**POLLS, "ways": "nastuvicNI", "burst": 10, "frames": 16, "print": 16}


class Emulated(Job):
    """A job that has run to its end in the emulated computer. It can be judged like any other, and not struck."""

    def __init__(self, t: Trial, version: str, program: str, load: dict[str, object]) -> None:
        if not (EMULATOR / "stamp").exists():
            raise Unfit(f"run `{EMULATED}/install {EMULATOR}` first, since a scenario has no network")
        self.trial, self.ranks, self.expect, self.context, self.since, self.last_pids = t, 5, t.expect, f"[NFS {version}] ", 0, []
        self.home, build = t.home / "out", t.home / "build"
        self.record, self.work, self.legs = self.home / "record", self.home / "work", [self.home / "stdout"]
        self.load = {"seed": t.seed % 1000003, "kib": 256, **load}
        self.killed, self.lost = t.random.randrange(5), t.random.sample(range(5), 2)
        tmpfs(build)
        tmpfs(self.home / "memory")
        subprocess.run([EMULATED / "copy-build", t.prefix, build], check=True)
        shutil.copy(t.programs / program, build)
        build.chmod(0o755)  # the job belongs to another user there
        self.carries, self.pause = True, t.random.choice([0, 0, 22])
        plan = [self.killed, *(f"m{rank}" for rank in self.lost), self.pause]
        t.say(f"killed rank, lost machines and the seconds between them: {plan}")
        words = [EMULATED / "computer", "-v", version, "-m", 6, "-c", 4, "-g", 3, "-t", SECONDS, "-s", build, "-w", self.home,
                 HERE / "nfs-guest", build, *plan, build / program, *(f"{name}={value}" for name, value in self.load.items())]
        code = subprocess.run(list(map(str, words)), stdout=t.diary, stderr=t.diary, check=False).returncode
        has_hung = code == TIMED_OUT and self.stdout and time.time() - self.legs[0].stat().st_mtime > LONGEST_STALL
        if code and not has_hung or not self.stdout:
            raise Unfit(f"the emulated computer ended with {code}: {self.last_words()}")
        codes = list(map(int, text_of(self.home / "codes").split()))
        t.counts.update({"jobs": 1, "jobs on NFS": 1, "faults": 3, "resumes": 1})
        self.has_finished = t.expect("P2 P7 P43 P44 P73", codes == [STOPPED, 0], f"{self.context}its legs ended with {codes} within {SECONDS} s: {self.last_words()}")

    def ask(self, verb: str, *_: object) -> subprocess.CompletedProcess[str]:
        return subprocess.CompletedProcess(verb, 0, {"attach": self.stdout, "events": text_of(self.home / "events.json")}[verb])

    @property
    def last_struck(self) -> dict[int, int]:
        """Machines that fail one after the other excuse no undone message."""
        return {life.pid: 0 for life in self.lives if life.rank in self.lost and not self.pause}

    def check_survivors(self) -> None:
        """Ranks begin each leg on the machine of their number. One that is placed on the second machine to fail may be restarted twice."""
        lost = sorted(event["machine"] for event in json.loads(self.ask("events").stdout) if event["kind"] == "machine_lost")
        lives = collections.Counter(life.rank for life in self.lives)
        extra = [rank for rank in lives if lives[rank] > 2 + (rank == self.killed) + 2 * (rank in self.lost)]
        self.expect("P3 P6 P15", not extra and lost == sorted(f"m{rank}" for rank in self.lost),
                    f"{self.context}machines {self.lost} failed, {lost} were replaced, and ranks {extra} had too many processes")

    def judge_files(self) -> None:
        self.check_files()

    def judge(self, forged: str) -> None:
        """Then zeroes are put in the file `forged`, as a client's stale page would, and that must be caught."""
        if not self.has_finished:
            return
        self.verify()
        self.check_survivors()
        self.judge_files()
        if self.trial.broken:
            return
        with (self.work / forged).open("r+b") as file:
            file.write(bytes(8))
        self.judge_files()
        if not self.trial.broken:
            raise Unfit(f"the checker did not catch zeroes in {forged}")
        self.trial.broken.clear()
        self.trial.counts["forgeries caught"] += 1


class EmulatedObservers(Emulated):
    check_answer = Observers.check_answer

    def judge_files(self) -> None:
        frames_are_right(self, "P73 P76 P82")


@scenario(300)
def files_on_nfs3(t: Trial) -> None:
    """Ranks with wildcards append, update, rename and take turns, through a killed rank, a resume, and two machines that lose their power and caches."""
    Emulated(t, "3", "load", FILES).judge("table")


@scenario(300)
def files_on_nfs4(t: Trial) -> None:
    """The same on NFS 4.2."""
    Emulated(t, "4.2", "load", FILES).judge("turns.0")


@scenario(300)
def frames_on_nfs3(t: Trial) -> None:
    """The same faults, while ranks that send their readings and polls write one file by collective MPI-IO."""
    EmulatedObservers(t, "3", "observers", FRAMES).judge("frames")


@scenario(300)
def frames_on_nfs4(t: Trial) -> None:
    """The same on NFS 4.2."""
    EmulatedObservers(t, "4.2", "observers", FRAMES).judge("frames")
