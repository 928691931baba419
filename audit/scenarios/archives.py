"""Power cuts, and machines that fail during an archive, a stop or a resume."""

import os
import signal
import time
from collections import Counter

import files
from job import send
from record import Unchecked

from .common import RANKS, redundant, require, scenario, up
from .legs import SHAPES, SPARES, Legs
from .rounds import Gates

RACKS = SHAPES[3]


# Moments for a power cut. Each is given a job that runs, and has an archive.


def any_time(legs):
    legs.dither(1.5)


def in_archive(legs):
    """Finding every process can take longer than an archive does, so the daemons stop first."""
    send([machine["pid"] for machine in legs.archiving()["machines"] if machine["state"] == "up"], signal.SIGSTOP)


def in_stop(legs):
    legs.job.begin("stop")
    legs.dither(0.2)


def in_recovery(legs):
    legs.job.destroy(*legs.choose.sample(sorted({rank["machine"] for rank in legs.job.status()["ranks"]}), 2))
    legs.dither(2)


def in_drain(legs):
    moving = legs.job.status()["ranks"]
    legs.job.blame(rank["pid"] for rank in moving if rank["machine"] == moving[0]["machine"])
    legs.job.begin("drain", moving[0]["machine"])
    legs.dither(0.5)


def unwatched(legs):
    """The archive must hold the output that nobody has collected."""
    legs.lose_console()
    legs.job.advance()
    legs.archived()


def in_resume(legs):
    legs.dither(1)
    legs.cut_power()
    legs.begin_resume()
    legs.dither(3)


def in_roll_back(legs):
    """Three times over, as soon as the resume has changed a file."""
    def changes():
        return [(entry.name, entry.inode()) for entry in os.scandir(out)], (out / "grid").stat().st_mtime_ns

    time.sleep(0.7)
    out = legs.job.folder / "out"
    for _ in range(3):
        legs.cut_power()
        before = changes()
        legs.begin_resume()
        legs.job.until("the files change", lambda: changes() != before, every=0.0002)
        legs.dither(0.02)


def in_storm(legs):
    """Ranks die all the while, so archives are cut beside restores and replays."""
    for _ in range(6):
        legs.job.kill_rank(legs.choose.randrange(RANKS - 2))
        legs.job.advance(3)
        legs.dither(0.3)


def in_drain_and_stop(legs):
    in_drain(legs)
    code, said = legs.job.ask("stop")
    require(code == 75, f"during a drain, `stop` gave {code}: {said}", 25)


MOMENTS = [any_time, in_archive, in_stop, in_resume, in_recovery, in_drain]


@scenario("power-cut", [46, 47, 48], quick=True, moments=[in_archive], seed=30)
@scenario("power-cuts", [46, 47, 48], moments=MOMENTS * 2, seed=31)
@scenario("power-cuts-leavers", [46, 47, 48], moments=MOMENTS, seed=27, have_exited=True)
@scenario("power-cuts-archiving", [46, 47, 48], moments=[in_archive] * 10, seed=32)
@scenario("power-cuts-stopping", [46, 47, 48], moments=[in_stop] * 10, seed=33)
@scenario("power-cuts-rolling-back", [46, 47, 48], moments=[in_roll_back] * 4, seed=34)
@scenario("power-cuts-unwatched", [21, 46, 49], moments=[unwatched] * 3, seed=29)
@scenario("power-cuts-storm", [12, 46, 48, 50], moments=[in_storm] * 3, seed=28, archive_every="100ms", every="200ms")
@scenario("power-cuts-storm-forecasts", [30, 46, 50], moments=[in_storm] * 6, seed=27, archive_every="100ms",
          program="regular", pause=1500)
@scenario("drains-and-stops", [25, 48, 55], moments=[in_drain_and_stop] * 5, seed=26)
@scenario("power-cuts-wildcards", [46, 47], moments=MOMENTS, seed=35, program="traffic")
@scenario("power-cuts-forecasts", [30, 46, 47], moments=MOMENTS, seed=36, program="regular", pause=1500)
@scenario("power-cuts-spilling", [46, 47], moments=MOMENTS, seed=37, options=SPARES + " --log-memory 4MiB", bulk=262144)
def power_cuts(job, moments, **settings):
    legs = Legs(job, **settings)
    for number, moment in enumerate(moments):
        # Half of the time, the archive that is needed is still that of an earlier leg.
        if number == 0 or legs.choose.random() < 0.5:
            legs.archived()
        if moment in (in_recovery, in_drain, in_drain_and_stop):
            redundant(job)
        job.note(f"next: `{moment.__name__}`")
        moment(legs)
        legs.cut_power()
        legs.resume()
    legs.finish()


@scenario("power-cuts-crowd", [37, 46, 47], seed=38)
def crowd(job, seed):
    legs = Legs(job, "--machines 20 --spares 4 --racks 4", seed, "2s", "crowd", ranks=40, bulk=2, pause=20000, every="3s")
    for moment, shape in (in_archive, "--machines 40 --racks 5"), (unwatched, SHAPES[0]), (in_stop, SHAPES[2]):
        legs.archived()
        moment(legs)
        legs.cut_power()
        legs.resume(shape)
    legs.finish()


@scenario("power-cuts-children", [35, 46, 48], seed=39)
def children_and_script(job, seed):
    """Children append to files, and so does a script before and after each rank, two of which have left already."""
    legs = Legs(job, SPARES + " --env CHILDREN=1", seed, script="around.sh")
    for moment in any_time, in_archive, in_roll_back, in_stop:
        legs.archived()
        moment(legs)
        legs.cut_power()
        legs.resume()
    legs.finish()
    lines = Counter(job.text("script").splitlines())
    require(sorted(lines.values()) == [2] * RANKS, f"a script's halves did not each run once: {lines}")


@scenario("no-archive", [53])
def no_archive(job):
    """The power fails during the first."""
    legs = Legs(job, archive_every="1h")
    daemons = [machine["pid"] for machine in job.status()["machines"]]
    job.begin("stop")
    job.until("an archive is begun", legs.listed, every=0.0002)
    send(daemons, signal.SIGSTOP)
    legs.cut_power()
    code, before = job.ask("resume", "--check")[0], files.found_in(job.folder / "out")
    if code == 0:
        raise Unchecked("the archive was finished before the power failed")
    require(code == 1, f"with no archive, `resume --check` gives {code}")
    require(job.ask("resume", "--machines", 5)[0] == 2, "`resume` with no archive does not give 2")
    require(files.found_in(job.folder / "out") == before, "a resume that refused has changed the program's files")


@scenario("archive-unsynced", [53, 61], held="5")
@scenario("archive-unsynced-leaver", [53, 61], held="11", have_exited=True)
def unsynced(job, held, have_exited=False):
    """One rank's part hangs in its sync. Until that ends the archive must not count, and older ones must stay."""
    gates = Gates(job)
    legs = Legs(job, have_exited=have_exited)
    legs.archived()
    gates.close("sync", f"*/archives/*/{held}*")
    time.sleep(1)
    newest = legs.newest()
    time.sleep(4)
    legs.cut_power()
    gates.open()
    legs.resume()
    used = job.events("resumed")[-1]["message"]
    require(used.endswith(f" {newest}"), f"archive {newest} is the last that was synced, but the job {used}")
    legs.finish()


@scenario("ranks-have-left", [25, 46, 48], seed=44)
def ranks_have_left(job, seed):
    """All have finalized, most have exited, and the rest still write files. The last cut comes as those end too."""
    def resume():
        legs.begin_resume()
        job.until("the ranks that linger run again", lambda: all(job.recorded(rank, "file") for rank in (1, 3, 9)))

    job.signal("linger")
    legs = Legs(job, seed=seed)
    job.signal("finish")
    job.until("rank 0 has ended", lambda: job.recorded(0, "end"))
    legs.archived()
    legs.dither(1)
    legs.cut_power()
    resume()
    legs.stop()
    resume()
    (job.folder / "linger").unlink()
    job.until("rank 1 has ended", lambda: job.recorded(1, "end"), every=0.001)
    legs.cut_power()
    if job.ask("resume", "--check")[0] != 3:
        legs.begin_resume()
        job.ended(0)
    legs.collect()


@scenario("halt-and-resume", [16, 46, 48], seed=45)
def halt_and_resume(job, seed):
    legs = Legs(job, "--machines 6", seed)
    legs.only_stopped = False
    for lost in ["m0", "m1", "m2", "m3"], ["m1", "m2", "m3", "m4", "m5"]:
        legs.archived()
        job.destroy(*lost, status=legs.archiving())
        job.ended(70)
        require("regrow resume" in job.text("stderr").rpartition("halted")[2], "the report does not offer the archive")
        legs.resume("--machines 6")
    legs.finish()


# Machines that fail meanwhile.


def victims(legs, status, whole_rack):
    if not whole_rack:
        return legs.choose.sample(up(status), 2)
    rack = legs.choose.choice(status["machines"])["rack"]
    return [machine["name"] for machine in status["machines"] if machine["rack"] == rack]


def wake(legs):
    legs.job.resume(*legs.job.paused)


@scenario("archive-losses", [46, 48, 50], seed=50, shape=SPARES, paused=False)
@scenario("archive-rack-losses", [46, 48, 50], seed=51, shape=RACKS, paused=False)
@scenario("archive-pauses", [46, 48, 50], seed=52, shape=SPARES, paused=True)
def archive_losses(job, seed, shape, paused):
    """Archives must go on. Whichever is newest a moment after the recovery is then put to the test."""
    legs = Legs(job, shape, seed)
    for turn in range(4):
        legs.archived()
        redundant(job)
        status = legs.archiving()
        (job.silence if paused else job.destroy)(*victims(legs, status, shape == RACKS), status=status)
        job.advance()
        wake(legs)
        legs.archived() if turn % 2 else legs.dither(1)
        legs.cut_power()
        legs.resume(shape)
    legs.finish()


@scenario("stop-losses", [25, 48, 49, 50], seed=53, shape=SPARES, paused=False)
@scenario("stop-rack-losses", [25, 48, 49, 50], seed=54, shape=RACKS, paused=False)
@scenario("stop-pauses", [25, 48, 49, 50], seed=55, shape=SPARES, paused=True)
def stop_losses(job, seed, shape, paused):
    legs = Legs(job, shape, seed, archive_every=None)
    for _ in range(5):
        redundant(job)
        status = job.status()
        doomed, command = victims(legs, status, shape == RACKS), job.begin("stop")
        legs.dither(0.08)
        (job.silence if paused else job.destroy)(*doomed, status=status, unless_gone=True)
        code, said = job.answer(command)
        require(code == 75, f"`stop` gave {code}: {said}")
        wake(legs)
        job.ended(75)
        legs.covered.update(legs.shown())
        legs.resume(shape)
    legs.finish()


@scenario("resume-losses", [47, 48, 50], seed=56, shape=SPARES, paused=False)
@scenario("resume-rack-losses", [47, 48, 50], seed=57, shape=RACKS, paused=False)
@scenario("resume-pauses", [47, 48, 50], seed=58, shape=SPARES, paused=True)
def resume_losses(job, seed, shape, paused):
    """From the moment that `status` knows the new daemons."""
    def started():
        status = job.status()
        return all(machine["pid"] and job.owns(machine["pid"]) for machine in status["machines"][:2]) and status

    legs = Legs(job, shape, seed)
    for _ in range(4):
        legs.archived()
        legs.dither(1)
        legs.cut_power()
        legs.begin_resume(shape)
        status = job.until("the daemons have pids", started, every=0.005)
        legs.dither(0.3)
        (job.silence if paused else job.destroy)(*victims(legs, status, shape == RACKS), status=status, unless_gone=True)
        require(legs.runs_again(), "the resume gave up: " + job.text("stderr").splitlines()[-1])
        wake(legs)
    legs.finish()
