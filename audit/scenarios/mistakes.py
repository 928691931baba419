"""Commands that are given a wrong directory, a wrong key, another version or a job that has ended."""

import json
import re
import shutil
import subprocess
from contextlib import suppress

import files

from .common import require, scenario
from .legs import Legs

RESUME = ["resume", "--machines", "5"]
CHANGING = [["stop"], ["drain", "m1"], ["kill", "--machine", "m2"], ["kill", "--rank", "3"], RESUME]
LOOKING = [["status"], ["events"], ["attach"], ["top"], ["report"]]
JOINING = [["node", "--name", "stranger", "--address", "127.0.0.1:29999", "--rack", "r9"]]


def objections(job, directory, commands, what, naming=""):
    """Each command must give 2, and an error that fits the pattern `naming`."""
    for verb, command in [(words[0], job.begin(*words, directory=directory)) for words in commands]:
        code, said = job.answer(command)
        if code != 2 or not said or "panicked" in said or not re.search(naming, said.replace(str(job.folder), "")):
            yield f"`{verb}` on {what} gave {code}: {said[:120]}"


def copy_of(job, name):
    # The job may remove a file while this copies.
    with suppress(shutil.Error):
        shutil.copytree(job.directory, job.folder / name)
    return job.folder / name


@scenario("wrong-directories", [58], quick=True)
def wrong_directories(job):
    place = job.folder / "place"
    for name in "empty", "other":
        (place / name).mkdir(parents=True)
    for name in "file", "other/job.json", "other/key":
        (place / name).write_text('{"precious": true}\n')
    before = files.found_in(place)
    wrong = [text for name in ("missing", "empty", "file", "other")
             for text in objections(job, place / name, CHANGING + LOOKING + JOINING, f"`{name}`")]
    require(not wrong, "; ".join(wrong))
    require(files.found_in(place) == before, "a command changed a directory that is no job's")


def forge_key(directory):
    sound = (directory / "key").read_text()
    (directory / "key").write_text("5" * len(sound.strip()))
    return sound


@scenario("wrong-jobs", [52, 58])
def wrong_jobs(job):
    """The record shows whether the job was harmed: no rank may restart, and no file may be put back."""
    legs = Legs(job, archive_every="4s")
    legs.archived()
    twin, forged, later = copy_of(job, "twin"), copy_of(job, "forged"), copy_of(job, "later")
    forge_key(forged)
    description = json.loads((later / "job.json").read_text())
    known = description["format"]
    (later / "job.json").write_text(json.dumps(description | {"format": known + 1}))
    both_and_advice = rf"(format|version) {known + 1}\b.*\b{known}\b.*Regrow"
    wrong = [*objections(job, job.directory, [RESUME], "a job that runs", "running"),
             *objections(job, twin, [RESUME], "a copy of a job that runs", "running"),
             *objections(job, forged, CHANGING + LOOKING[:1], "a copy with a wrong key", "key"),
             *objections(job, later, CHANGING + LOOKING + JOINING, "a copy of another version", both_and_advice)]
    legs.finish()
    before = files.found_in(job.directory / "archives"), files.found_in(job.folder / "out")
    wrong += objections(job, job.directory, CHANGING + JOINING, "a job that has finished")
    require(before == (files.found_in(job.directory / "archives"), files.found_in(job.folder / "out")),
            "a command changed the files of a job that has finished", 58)
    require(not wrong, "; ".join(wrong), 58)


@scenario("wrong-key-in-place", [52, 58])
def wrong_key_in_place(job):
    """With no console and a key that they do not know, the daemons give `resume` no answer. But they are at work."""
    legs = Legs(job, archive_every="5s")
    legs.archived()
    job.advance(50)
    job.console.kill()
    job.console.wait()
    sound = forge_key(job.directory)
    command = job.begin(*RESUME)
    with suppress(subprocess.TimeoutExpired):
        command.wait(20)
    require(command.poll() is not None, "`resume` with a wrong key went ahead, beside the job that runs", 58)
    code, said = job.answer(command)
    require(code == 2 and "put back" not in said, f"`resume` with a wrong key gave {code}: {said}", 58)
    (job.directory / "key").write_text(sound)
    job.console = job.launch("attach", job.directory)
    job.finish()
