"""Changes that a resume cannot take back, and what it leaves alone.

In each, rank 0 runs an errand after the only archive, on files in `side/` that the load does not otherwise know of."""

import os
import re
import shutil
import subprocess
from pathlib import Path

import files
from record import Unchecked

from .common import require, scenario
from .legs import SPARES, Legs

REFUSES, ACCEPTS, SPARES_THE_REST = 64, 65, 66
ACCEPT = "--accept-wrong-files"
OLD = b"as at the archive\n" * 100


def own_disk(job):
    """Puts the job directory on another file system than the program's files."""
    disk = job.folder / "disk"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1g", "audit", disk], check=True)
    job.directory = disk / "job"
    return disk


def described(folder):
    """The contents and permissions of everything in it, and when each file was last written."""
    def facts(path):
        return path.lstat().st_mode, path.is_file() and path.lstat().st_mtime_ns

    return {name: (content, *facts(folder / name)) for name, content in files.found_in(folder).items()}


def state(job):
    return [described(folder) for folder in (job.folder / "out", job.folder / "side", job.directory / "archives",
                                             job.directory / "undo", job.directory / "set-aside")]


def refuses(job, naming, *flags):
    """Both `--check` and the real thing must give 2 and words that fit `naming`, and change nothing."""
    before, promise = state(job), ACCEPTS if flags else REFUSES
    for arguments in ["--check", *flags], [*SPARES.split(), "--store", str(job.folder / "store.refused"), *flags]:
        code, said = job.ask("resume", *arguments)
        what = f"`resume {' '.join(arguments)}`"
        require(code == 2 and re.search(naming, said.replace(str(job.folder), "")),
                f"{what} gave {code}, and should refuse and name `{naming}`: {said}", promise)
        require(state(job) == before, f"{what} refused, but changed something: {said}", promise)


def accept(legs, naming):
    """Returns what fits `naming` in the warnings."""
    job = legs.job
    before, told = state(job), len(job.text("stderr"))
    code, said = job.ask("resume", "--check", ACCEPT)
    require(code == 0 and state(job) == before, f"`--check {ACCEPT}` gave {code}, or changed something: {said}", ACCEPTS)
    legs.resume(f"{SPARES} {ACCEPT}")
    warnings = [line for line in job.text("stderr")[told:].splitlines() if "warning" in line]
    warned = set(re.findall(naming, "\n".join(warnings).replace(str(job.folder), "")))
    require(warned, f"the job went on, and no warning names `{naming}`: {warnings}", ACCEPTS)
    return warned


class Errand:
    """A job whose power was cut after its errand. `other` is always changed too, and can always be put back."""

    def __init__(self, job, script, prepare=lambda side: None):
        self.job, self.side = job, job.folder / "side"
        self.side.mkdir()
        for name in "data", "other":
            (self.side / name).write_bytes(OLD)
        self.archived = described(self.side)
        prepare(self.side)
        # With the job directory on a disk of its own, the load's links would be refused as well.
        self.legs = Legs(job, SPARES + " --env LEAVE_LINKS=1 --trust tee --trust unwatched", archive_every=None)
        self.legs.stop()
        self.legs.resume(SPARES)
        (job.folder / "draft").write_text(f"cd side\necho later >> other\n{script}\n")
        (job.folder / "draft").rename(job.folder / "errand")
        code = job.until("the errand is done", lambda: job.recorded(0, "errand"))[0][0]
        require(code == "0", f"the errand ended with {code}")
        self.legs.cut_power()
        (job.folder / "errand").unlink()

    def finish(self, wrong=()):
        self.legs.finish()
        found = described(self.side)
        differing = {name for name in found.keys() | self.archived.keys() if found.get(name) != self.archived.get(name)}
        require(differing <= set(wrong), f"{sorted(differing - set(wrong))} are not as they were at the archive", 48)


@scenario("file-replaced", [48, REFUSES, ACCEPTS], script="echo later >> data")
@scenario("file-replaced-after-rewrite", [48, REFUSES, ACCEPTS], script="echo later 1<> data")
def replaced(job, script):
    """By a copy with the same bytes. Only the job's own file will do, and the flag does not change that."""
    errand = Errand(job, script)
    data, own = errand.side / "data", job.folder / "own"
    data.rename(own)
    shutil.copy2(own, data)
    refuses(job, "side/data")
    refuses(job, "side/data", ACCEPT)
    own.rename(data)
    errand.legs.resume()
    errand.finish()


@scenario("file-cut-short", [48, REFUSES, ACCEPTS])
def cut_short(job):
    errand = Errand(job, "echo later >> data")
    data = errand.side / "data"
    whole = data.read_bytes()
    os.truncate(data, len(OLD) - 1)
    refuses(job, "side/data")
    refuses(job, "side/data", ACCEPT)
    data.write_bytes(whole)
    errand.legs.resume()
    errand.finish()


@scenario("file-moved", [48, REFUSES], script="echo later >> data", target="data", back=True)
@scenario("file-renamed-and-moved", [48, REFUSES], script="mv data renamed", target="renamed", back=True)
@scenario("file-moved-accepted", [48, REFUSES, ACCEPTS], script="echo later 1<> data", target="data", back=False)
def moved(job, script, target, back):
    errand = Errand(job, script)
    (errand.side / target).rename(job.folder / "away")
    refuses(job, f"side/(data|{target})")
    if back:
        (job.folder / "away").rename(errand.side / target)
        errand.legs.resume()
    else:
        accept(errand.legs, "side/data")
    errand.finish(wrong=[] if back else ["data"])


def right_or_refused(errand, naming, wrong=("data",)):
    """Resumes, and returns the names that may now be wrong: none, unless it refused and had to be told to go on."""
    if errand.job.ask("resume", "--check")[0] == 0:
        errand.legs.resume()
        return []
    refuses(errand.job, naming)
    accept(errand.legs, naming)
    return wrong


@scenario("static-program", [48, REFUSES, ACCEPTS])
def static_program(job):
    source = Path(__file__).resolve().parents[1] / "programs/static/append.c"
    if subprocess.run(["cc", "-static", source, "-o", job.folder / "unwatched"], capture_output=True).returncode:
        raise Unchecked("`cc -static` does not work here")
    errand = Errand(job, "../unwatched data")
    errand.finish(right_or_refused(errand, "unwatched"))


@scenario("preload-unset", [48, REFUSES, ACCEPTS], script="echo unseen | env -u LD_PRELOAD tee -a data > /dev/null")
@scenario("preload-replaced", [48, REFUSES, ACCEPTS], script="echo unseen | LD_PRELOAD=libm.so.6 tee -a data > /dev/null")
@scenario("environment-emptied", [48, REFUSES, ACCEPTS], script="echo unseen | env -i tee -a data > /dev/null")
def without_preload(job, script):
    errand = Errand(job, script)
    errand.finish(right_or_refused(errand, r"\btee\b"))


@scenario("file-unreadable", [48, REFUSES, ACCEPTS], needs="no privilege")
def unreadable(job):
    errand = Errand(job, "printf later | dd of=data conv=notrunc status=none", lambda side: (side / "data").chmod(0o200))
    # The audit must read it, before the resume and after that has put its permissions back.
    (errand.side / "data").chmod(errand.archived["data"][1])
    wrong = right_or_refused(errand, "side/data")
    (errand.side / "data").chmod(errand.archived["data"][1])
    errand.finish(wrong)


@scenario("links-parted", [48], apart=False)
@scenario("links-parted-other-disk", [48, REFUSES, ACCEPTS], needs="mounts", apart=True)
def links_parted(job, apart):
    """One of a file's two names is removed, and it is changed through the other. They must be one file again."""
    if apart:
        own_disk(job)
    errand = Errand(job, "rm data\necho later 1<> twin", lambda side: os.link(side / "data", side / "twin"))
    errand.archived["twin"] = errand.archived["data"]
    if apart and job.ask("resume", "--check")[0]:
        return errand.finish(right_or_refused(errand, "side/(?:data|twin)", wrong=["data", "twin"]))
    errand.legs.resume()
    errand.finish()
    require((errand.side / "data").samefile(errand.side / "twin"), "two names of one file now name two files", 48)


@scenario("set-aside", [48, SPARES_THE_REST])
def set_aside(job):
    """Somebody else has made two files, one of them in a directory that the job made."""
    errand = Errand(job, "echo made > new\necho rewritten > data\nchmod 600 other\nmkdir folder")
    for name in "theirs", "folder/theirs":
        (errand.side / name).write_text(name + "\n")
    errand.archived["theirs"] = described(errand.side)["theirs"]
    refuses(job, "folder/theirs")
    (errand.side / "folder/theirs").rename(job.folder / "away")
    code, said = job.ask("resume", "--check")
    require(code == 0, f"a file beside the job's own makes a resume refuse: {said}", SPARES_THE_REST)
    (job.folder / "away").rename(errand.side / "folder/theirs")
    warned = accept(errand.legs, r"\w+/theirs")
    require(warned == {"folder/theirs"}, f"the warnings name {warned}", SPARES_THE_REST)
    errand.finish()
    kept = [path.read_bytes() for path in job.directory.glob("set-aside/**/*") if path.is_file()]
    lost = [text for text in (b"made\n", b"rewritten\n", b"folder/theirs\n") if text not in kept]
    require(not lost, f"files that held {lost} were not set aside", SPARES_THE_REST)
    left = [path.name for path in job.directory.glob("undo/**/*")
            if path.parent.name.isdigit() or path.is_file() and path.stat().st_size > 64]
    require(not left, f"a job that finished has left undo records: {left[:5]}", SPARES_THE_REST)


@scenario("moved-after-stop", [25, SPARES_THE_REST])
def moved_after_stop(job):
    """Finished output may be taken away."""
    legs = Legs(job, archive_every="1s")
    legs.archived()
    job.advance()
    legs.stop()
    parcel = job.folder / "out/sent/parcel.7"
    parcel.rename(job.folder / "away")
    legs.resume()
    legs.finish()
    require(not parcel.exists(), "a file that was moved away after a stop has come back", SPARES_THE_REST)
    (job.folder / "away").rename(parcel)
