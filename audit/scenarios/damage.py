"""Archives and undo data that are not what was written, and a job directory with no room for them."""

import shutil
import subprocess
import time

import files

from .common import MIB, require, scenario
from .legs import SPARES, Legs
from .refusals import ACCEPT, accept, own_disk, refuses, state


def flip(path, other):
    data = bytearray(path.read_bytes())
    data[len(data) * 2 // 3] ^= 4
    path.write_bytes(data)


def truncate(path, other):
    path.write_bytes(path.read_bytes()[:path.stat().st_size // 2])


def empty(path, other):
    path.write_bytes(b"")


def remove(path, other):
    path.rename(path.parents[3] / "removed")


def swap(path, other):
    path.write_bytes(other.read_bytes())


def by_age(folder):
    return sorted((path for path in folder.iterdir() if path.is_dir() and path.name[0].isdigit()),
                  key=lambda path: float(path.name.split(".")[0]))


def whole_archives(job):
    return [archive for archive in by_age(job.directory / "archives") if (archive / "index").exists()]


# Each gives a file to harm, and another of its kind.


def rank_of_newest(legs):
    *_, older, newest = whole_archives(legs.job)
    return newest / "3", older / "3"


def rank_beside_another(legs):
    newest = whole_archives(legs.job)[-1]
    return newest / "10", newest / "11"


def index_of_newest(legs):
    *_, older, newest = whole_archives(legs.job)
    return newest / "index", older / "index"


def undo_data(legs):
    """Its files that are not also the program's own files."""
    number = int(whole_archives(legs.job)[-1].name.split(".")[0])
    return [path for path in (legs.job.directory / f"undo/{number}").iterdir()
            if path.is_file() and path.stat().st_nlink == 1 and path.stat().st_size]


def undo_of_contents(legs):
    return sorted(undo_data(legs), key=lambda path: -path.stat().st_size)[:2]


def undo_of_anything(legs):
    return legs.choose.sample(sorted(undo_data(legs)), 2)


def kept_file(legs):
    """The copy of a file as it was at the archive, which has been replaced or rewritten since."""
    kept = sorted((path for path in undo_data(legs) if path.stat().st_size > 2200),
                  key=lambda path: path.stat().st_mtime_ns)
    return kept[0], kept[-1]


HARMS = [flip, truncate, empty, remove, swap]


@scenario("damaged-archives", [48, 53], target=rank_of_newest, harms=HARMS)
@scenario("damaged-archives-of-leavers", [48, 53], target=rank_beside_another, harms=[swap, flip], have_exited=True)
@scenario("damaged-indexes", [48, 53], target=index_of_newest, harms=HARMS)
@scenario("damaged-undo", [48, 54], target=undo_of_contents, harms=HARMS)
@scenario("damaged-undo-any", [48, 54], target=undo_of_anything, harms=HARMS * 2)
@scenario("damaged-kept-files", [48, 54], target=kept_file, harms=HARMS)
def damaged(job, target, harms, have_exited=False):
    """A resume may go on, from an archive that is sound, or refuse and touch nothing. Then the damage is mended."""
    legs = Legs(job, seed=70, archive_every="2s", have_exited=have_exited)
    for harm in harms:
        covered = set(legs.covered)
        legs.archived()
        legs.archived()
        job.advance(30)
        legs.cut_power()
        # An older archive may rightly be used.
        legs.covered = covered
        path, other = target(legs)
        sound, before = path.read_bytes(), files.found_in(job.folder / "out")
        harm(path, other)
        job.note(f"did `{harm.__name__}` to {path.relative_to(job.directory)}")
        legs.begin_resume()
        if legs.runs_again():
            used = int(job.events("resumed")[-1]["message"].split()[-1])
            job.note(f"went on from archive {used}")
            require(path.parents[1].name != "archives" or used != int(path.parent.name.split(".")[0]),
                    f"archive {used} was used after `{harm.__name__}` of its file {path.name}", 53)
            continue
        require(path.parents[1].name != "archives", "the older archive, which is sound, was not used", 53)
        require(files.found_in(job.folder / "out") == before, "a resume that refused has changed the program's files")
        if harm is remove:
            (job.folder / "removed").rename(path)
        else:
            path.write_bytes(sound)
        legs.resume()
    legs.finish()


@scenario("all-archives-damaged", [53])
def all_damaged(job):
    legs = Legs(job)
    legs.archived()
    legs.archived()
    legs.cut_power()
    sound = {archive / "5": (archive / "5").read_bytes() for archive in whole_archives(job)}
    before = files.found_in(job.folder / "out")
    for path in sound:
        flip(path, None)
    require(job.ask("resume", "--check")[0] == 2, "`resume --check` does not say no")
    legs.begin_resume()
    require(not legs.runs_again(), "a damaged archive was used")
    require(files.found_in(job.folder / "out") == before, "a resume that refused has changed the program's files")
    for path, data in sound.items():
        path.write_bytes(data)
    legs.resume()
    legs.finish()


@scenario("undo-gone", [48, 54, 64, 65])
def undo_gone(job):
    """First the newest archive's records are missing, and then all."""
    legs = Legs(job, archive_every="3s")
    legs.archived()
    job.advance()
    legs.cut_power()
    before = files.found_in(job.folder / "out")
    for path in by_age(job.directory / "undo")[-1], job.directory / "undo":
        path.rename(job.folder / "removed")
        legs.begin_resume()
        require(not legs.runs_again(), f"the job went on without {path}", 54)
        require(files.found_in(job.folder / "out") == before, "a resume that refused has changed the program's files")
        refuses(job, "undo")
        refuses(job, "undo", ACCEPT)
        shutil.rmtree(path, ignore_errors=True)
        (job.folder / "removed").rename(path)
    legs.resume()
    legs.finish()


def resume_despite_links(legs):
    """From another file system, hard links may not be found. Then it must refuse, and when told to, put back the rest."""
    job, linked = legs.job, r"\b(?:large|twin|shape|swap)\.(\d+)"
    before = state(job)
    legs.begin_resume()
    if legs.runs_again():
        return
    require(state(job) == before, "a resume that refused has changed something", 64)
    refuses(job, linked)
    warned = accept(legs, linked)
    names = [f"{name}.{rank}\n" for rank in warned for name in ("large", "twin", "shape", "swap")]
    (job.folder / "accepted").write_text("".join(names))


@scenario("no-room-for-archives", [46, 53], needs="mounts", room=6 * MIB, cut=True, program="traffic")
@scenario("no-room-for-undo", [46, 48, 53], needs="mounts", room=2 * MIB, cut=False)
@scenario("no-room-at-all", [46, 48, 53], needs="mounts", room=0, cut=True)
@scenario("no-room-for-a-while", [46, 48, 53], needs="mounts", room=0, cut=False)
@scenario("no-room-links-left-alone", [46, 48, 53], needs="mounts", room=2 * MIB, cut=False, links=False)
def no_room(job, room, cut, program="scribe", links=True):
    """The job directory fills. The archive that it has must stay good, and `stop` must not claim to have written one."""
    def shrink():
        """It fails if the job has meanwhile written more than would fit."""
        size = shutil.disk_usage(disk).used + room + MIB
        return subprocess.run(["mount", "-o", f"remount,size={size}", disk], capture_output=True).returncode == 0

    disk = own_disk(job)
    try:
        legs = Legs(job, SPARES + ("" if links else " --env LEAVE_LINKS=1"), archive_every="2s", program=program)
        legs.archived()
        job.until("the disk is made small", shrink)
        subprocess.run(f"head -c {MIB} /dev/zero > {disk}/ballast", shell=True, capture_output=True)
        job.note(f"{room} bytes are left")
        time.sleep(5)
        if room:
            require(job.ask("stop")[0] == 2, "`stop` did not say that the job goes on")
        if cut:
            legs.cut_power()
        subprocess.run(["mount", "-o", "remount,size=1g", disk], check=True)
        if not cut and job.console.poll() is None:
            legs.archived()
            legs.dither(1)
        if not cut:
            legs.cut_power()
        resume_despite_links(legs) if links and program == "scribe" else legs.resume()
        legs.finish()
    finally:
        shutil.copytree(disk / "job/logs", job.folder / "logs")
