"""Steps for scenarios in which a job ends early and is resumed."""

import os
import random
import shutil
import signal
import subprocess
import threading
import time

from job import descendants, end_descendants, process_name, send

from .common import let_most_exit, load, require

ARCHIVES_ARE_USED, STOPS, NOTHING_TWICE = 46, 25, 49
# Fewer machines than at first, more, and in other racks.
SHAPES = ["--machines 5", "--machines 6 --spares 2", "--machines 12 --racks 4", "--machines 9 --racks 3"]
SPARES = SHAPES[1]


class Legs:
    """A job with archives. It remembers which lines of output an archive covers, since those can never be undone."""

    def __init__(self, job, options=SPARES, seed=0, archive_every="1s", program="scribe", have_exited=False, **settings):
        self.job, self.choose, self.number, self.covered = job, random.Random(seed), 0, set()
        self.only_stopped = True
        archives = f"--archive-every {archive_every}" if archive_every else ""
        load(job, f"{options} {archives} --wait-for-machines 10s", program=program, **{"bulk": 16384, **settings})
        job.advance()
        if have_exited:
            let_most_exit(job)

    def shown(self, name="stdout"):
        return self.job.text(name).split("\n")[:-1]

    def newest(self):
        return (self.job.status()["archive"] or {"archive": 0})["archive"]

    def archived(self):
        """Waits for an archive that was begun after this call."""
        shown, now = self.shown(), time.time() * 1000
        self.job.until("there is a new archive", lambda: (self.job.status()["archive"] or {}).get("cut_unix_ms", 0) > now)
        self.covered.update(shown)

    def archiving(self):
        """Waits until an archive is half written, and returns a status from just before."""
        folder, status = self.job.directory / "archives", self.job.status()
        old = set(os.listdir(folder))
        self.job.until("an archive is begun", lambda: set(os.listdir(folder)) - old, every=0.0005)
        self.dither(0.03)
        return status

    def dither(self, most):
        time.sleep(most * self.choose.random() ** 2)

    def lose_console(self):
        """Something that never ends stands in for it."""
        self.job.console.kill()
        self.job.console.wait()
        self.job.console = subprocess.Popen(["sleep", "infinity"])
        self.only_stopped = False

    def cut_power(self):
        """All stop before any dies."""
        stopped = set()
        while running := set(descendants(os.getpid())) - stopped:
            send(running, signal.SIGSTOP)
            stopped |= running
        end_descendants()
        self.job.console.wait()
        self.job.paused.clear()
        shutil.rmtree(self.job.store, ignore_errors=True)
        self.only_stopped = False
        self.job.note(f"cut the power at step {self.job.step()}, with archives {self.listed()}")

    def listed(self):
        return sorted(path.name for path in self.job.directory.glob("archives/*"))

    def stop(self):
        code, said = self.job.ask("stop")
        require(code == 75, f"`stop` gave {code}: {said}", STOPS)
        self.job.ended(75)
        self.covered.update(self.shown())
        shutil.rmtree(self.job.store, ignore_errors=True)

    def follow(self, daemons):
        """A leg that is about to be superseded may still restart ranks. Those are its own, and not the next leg's."""
        def watch(leg, seen):
            while living := [pid for pid in daemons if self.job.owns(pid)]:
                new = {process_name(pid) for daemon in living for pid in descendants(daemon)} - {None} - seen
                self.job.blame_named(new)
                with open(self.job.folder / "late", "a") as late:
                    late.writelines(f"{process} {leg}\n" for process in new)
                seen |= new
                time.sleep(0.02)

        threading.Thread(target=watch, args=(self.number, set()), daemon=True).start()

    def begin_resume(self, options=None, old_run_lives=False):
        """Records are put aside, so that their steps are not taken for the new leg's. Those of processes that live must stay."""
        job, aside = self.job, self.job.folder / f"leg.{self.number}"
        aside.mkdir(exist_ok=True)
        job.past = set(job.folder.glob("*.record")) if job.paused or old_run_lives else set()
        for path in set(job.folder.glob("*.record")) - job.past:
            path.rename(aside / path.name)
        (job.folder / "stdout").rename(job.folder / f"stdout.{self.number}")
        with open(job.folder / "resumes", "a") as resumes:
            print(time.time_ns(), file=resumes)
        self.number += 1
        job.store = job.folder / f"store.{self.number}"
        options = (self.choose.choice(SHAPES) if options is None else options).split()
        job.console = job.launch("resume", job.directory, "--store", job.store, *options)

    def runs_again(self):
        """Whether it does, or else the resume was refused."""
        job = self.job
        job.until("the job runs again", lambda: job.step() or job.console.poll() == 2)
        if job.console.poll() == 2:
            job.note("refused: " + job.text("stderr").splitlines()[-1])
            return False
        job.advance()
        return True

    def resume(self, options=None):
        self.begin_resume(options)
        require(self.runs_again(), "`resume` refused: " + " ".join(self.job.text("stderr").splitlines()[-2:]))

    def finish(self):
        self.job.finish()
        self.collect()

    def collect(self):
        """Puts the whole output in `stdout`, and compares it with what each console showed."""
        job = self.job
        (job.folder / "stdout").rename(job.folder / f"stdout.{self.number}")
        self.covered.update(self.shown(f"stdout.{self.number}"))
        job.console = job.launch("attach", job.directory)
        job.ended(0)
        whole = self.shown()
        undone = self.covered - set(whole)
        require(not undone, f"{len(undone)} lines were undone, though an archive covered them", ARCHIVES_ARE_USED)
        pieces = [line for leg in range(self.number + 1) for line in self.shown(f"stdout.{leg}")]
        require(not self.only_stopped or sorted(pieces) == sorted(whole),
                f"between stops, the consoles showed {len(pieces)} lines for {len(whole)}", NOTHING_TWICE)
