"""`regrow stop`, and the ways of going on after it."""

import shutil
import time

import files

from .common import require, scenario
from .legs import SPARES, Legs


@scenario("stop-and-resume", [25, 47, 48, 49], quick=True, times=1, seed=40, archive_every=None)
@scenario("stops", [25, 47, 48, 49], times=16, seed=41, archive_every=None)
@scenario("stops-amid-archives", [25, 47, 48, 49], times=10, seed=42, archive_every="200ms")
@scenario("stops-wildcards", [25, 47, 49], times=10, seed=43, program="traffic")
@scenario("stops-leavers", [25, 47, 48, 49], times=4, seed=47, archive_every=None, have_exited=True)
def stops(job, times, **settings):
    legs = Legs(job, **settings)
    for _ in range(times):
        legs.dither(0.5)
        legs.stop()
        legs.resume()
    legs.finish()
    require("put back" not in job.text("stderr"), "after a stop, the files were not those of the archive", 25)


@scenario("stop-then-power-cut", [25, 46, 48], seed=46)
def stop_then_power_cut(job, seed):
    """The only archive is that of a stop, and it is needed again and again, each time after other changes."""
    legs = Legs(job, seed=seed, archive_every=None)
    legs.stop()
    for _ in range(3):
        legs.resume()
        legs.dither(2)
        legs.cut_power()
    legs.resume()
    legs.finish()


@scenario("other-shapes", [25, 47, 49])
def other_shapes(job):
    """Another k each time, a single machine, and last of all the same machines as before."""
    legs = Legs(job, archive_every="2s")
    for shape, lost in [("-k 1 --machines 1", []), ("-k 4 --machines 8", ["m0", "m1", "m2"]),
                        ("-k 2 --machines 4", ["m0"]), ("", ["m1"])]:
        legs.stop()
        legs.resume(shape)
        job.until("can_lose is k-1", lambda: job.status()["can_lose"] == len(lost))
        job.destroy(*lost)
        job.advance()
    legs.finish()


@scenario("stop-unattended", [25, 49])
def stop_unattended(job):
    """There is no console, and `stop` is killed once it has asked. What nobody collected must not be lost."""
    legs = Legs(job, archive_every=None)
    legs.lose_console()
    job.advance(50)
    job.signal("hush")
    time.sleep(0.5)
    command = job.begin("stop")
    job.until("the job has been asked", lambda: job.status()["stopping"])
    command.kill()
    (job.folder / "hush").unlink()
    job.until("it has stopped", lambda: job.status()["state"] == "stopped")
    job.console.kill()
    job.ended()
    legs.resume()
    legs.finish()


@scenario("stop-while-computing", [25, 50])
def stop_while_computing(job):
    """Ranks make no call for longer than `stop` waits. The job must go on, and stop when it is asked again."""
    legs = Legs(job, archive_every="2s")
    legs.archived()
    job.signal("hush")
    time.sleep(1)
    code, said = job.ask("stop")
    require(code == 2, f"`stop` gave {code}, though no rank could be captured: {said}")
    (job.folder / "hush").unlink()
    job.advance(100)
    legs.archived()
    legs.stop()
    legs.resume()
    legs.finish()


@scenario("resume-refuses", [52, 59])
def resume_refuses(job):
    """There are files to put back, so a resume that refuses too late would show."""
    def state():
        return [files.found_in(job.folder / part) for part in ("out", "job/archives", "job/undo")]

    def unchanged(code, *arguments):
        got, said = job.ask("resume", *arguments)
        require(got == code, f"`resume {' '.join(arguments)}` gave {got}, not {code}: {said}")
        require(state() == before, f"`resume {' '.join(arguments)}` changed something: {said}")

    job.programs = shutil.copytree(job.programs, job.folder / "programs")
    legs = Legs(job, archive_every="3s")
    legs.archived()
    require(job.ask("resume", "--check")[0] == 2, "`resume --check` does not say no to a job that runs")
    job.advance()
    legs.cut_power()
    before, program = state(), job.programs / "scribe"
    unchanged(0, "--check")
    unchanged(2, "--machines", "4")
    unchanged(2, "--hosts", "missing")
    # The job keeps a copy of its program, and either will do.
    (kept,) = job.directory.glob("code/**/scribe")
    program.rename(job.folder / "original")
    unchanged(0, "--check")
    kept.unlink()
    unchanged(2, "--check")
    unchanged(2, *SPARES.split())
    shutil.copy(job.programs / "traffic", program)
    unchanged(2, "--check")
    unchanged(2, *SPARES.split())
    shutil.copy(job.folder / "original", program)
    legs.resume()
    legs.finish()
    require(job.ask("resume", "--check")[0] == 3, "`resume --check` does not say that the job has finished")
