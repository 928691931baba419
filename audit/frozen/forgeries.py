"""Forgeries for the checks that came after `forged-records`. They say nothing about Regrow."""
import re
import struct
import subprocess
from collections.abc import Callable
from pathlib import Path

from coupled import coupled_job, parts_are_right
from harness import JUDGED, READ, Job, Trial, Unfit
from observations import (
    BUILD,
    DIRECTORY,
    PROGRAM,
    TIMERS,
    VARIABLE,
    Observers,
    frames_are_right,
)
from scenarios import scenario
from shares import BALLAST, LAYOUTS, Coded

SEND, RECEIVE, CHOICE, CLOCK = 1, 2, 3, 6
MAGIC = 0x7265636F
Event = tuple[int, int, int]  # kind, peer, value


def must_catch(t: Trial, what: str, words: str, check: Callable[[], object]) -> None:
    held, counts = set(t.held), t.counts.copy()
    check()
    is_caught = any(re.search(words, text) for _, text in t.broken)
    t.broken.clear()
    t.held, t.counts = held, counts
    if not is_caught:
        raise Unfit(f"the checker did not catch {what}")
    t.counts["forgeries caught"] += 1


def write_life(record: Path, rank: int, pid: int, events: list[Event]) -> None:
    """Its pid is also its time."""
    body = b"".join(struct.pack("<BBHIQ", kind, 0, peer, 0, value) for kind, peer, value in events)
    (record / f"{rank}.{pid}.0").write_bytes(struct.pack("<IIIIQQ", MAGIC, len(events), pid, 0, 0, pid) + body)


@scenario(1, recovers=False)
def forged_causes(t: Trial) -> None:
    """Ranks 0 and 1 die, and a message between them is undone. That breaks P1 unless a reading came first."""
    (record := t.home / "record").mkdir()
    one, other, reading = (RECEIVE, 1, 5), (RECEIVE, 2, 5), (CLOCK, 0, 1)
    cases = {"another source": ([one], [other], True), "another source after the same reading": ([reading, one], [reading, other], True),
             "another source before another reading": ([one, reading], [other, (CLOCK, 0, 2)], True), "no cause": ([reading], [reading], True),
             "another reading": ([one, reading], [one, (CLOCK, 0, 2)], False), "another poll": ([(CHOICE, 0, 1)], [(CHOICE, 0, 2)], True)}
    for what, (tried, lasted, breaks_p1) in cases.items():
        for life, events in enumerate([tried, lasted]):
            write_life(record, 0, 10 + life, [*events, (SEND, 1, life)])
            write_life(record, 1, 20 + life, [(RECEIVE, 0, life)])
        said = subprocess.run([t.programs / "judge", record, "3", "1", "0", "0"], capture_output=True, text=True, check=True).stdout
        broken = {promise for check in re.findall(r"^wrong (\w+)", said, re.MULTILINE) for promise in JUDGED[check].split()}
        if not re.search(r"^orphan 1 20 0 \w+ 10$", said, re.MULTILINE) or ("P1" in broken) != breaks_p1:
            raise Unfit(f"for {what}, the checker blames {sorted(broken)}")
        t.counts["forgeries caught"] += 1


@scenario(15, recovers=False)
def forged_observers(t: Trial) -> None:
    """A right run of coupled programs gets a rank of the wrong program, a wrong frame, a move for no reason, and undone messages."""
    job = coupled_job(t, {**TIMERS, "frames": 200})
    job.end()
    if t.broken:
        return
    true = job.did[6, READ]
    for fact in PROGRAM, VARIABLE, DIRECTORY, BUILD:
        job.did[6, READ] = [(number, value + (number == fact)) for number, value in true]
        must_catch(t, "a rank of another program", "MPI_APPNUM", lambda: parts_are_right(job))
    job.did[6, READ] = [(number, value + (number == 0)) for number, value in true]
    must_catch(t, "a stale frame", "read other bytes", lambda: frames_are_right(job, "P82"))
    move = {"unix_ms": 0, "time": "", "message": "", "ranks": [3], "rank": 3, "incarnation": 1, "machine": "m0"}
    events, t.starved = [*job.events(), {**move, "kind": "move_begun"}, {**move, "kind": "rank_moved"}], 0
    job.events = lambda: events
    must_catch(t, "a move of a rank that no fault had packed", "nothing had been done", job.check_survivors)
    write_life(job.record, 1, 1, [(RECEIVE, 0, 7)])
    must_catch(t, "an undone message between live machines", "did not fail together", lambda: job.verify(complete=False))
    for job.last_struck in {10: 0, 20: 1}, {11: 0, 20: 0}:
        must_catch(t, "an undone message between two failures", "did not fail together", lambda: job.report_undone("1", "20", "0", "reading", "10"))


@scenario(10, recovers=False)
def forged_ballast(t: Trial) -> None:
    """One bit of a large rank's memory is flipped, as if it had been restored from a wrong share."""
    job = Coded(t, LAYOUTS[:1])
    pid = job.settle()["ranks"][0]["pid"]
    wake = job.pause_rank(0)
    spans = re.findall(r"^(\w+)-(\w+) rw-p 0+ 00:00 0 *\n(?:.*\n)*?Rss: +(\d+)", Path(f"/proc/{pid}/smaps").read_text(), re.MULTILINE)
    start = next(int(start, 16) for start, end, kib in spans if BALLAST <= int(kib) << 10 and int(end, 16) - int(start, 16) < 1.4 * BALLAST)
    with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
        memory.seek(start + BALLAST // 2)
        byte = memory.read(1)[0]
        memory.seek(start + BALLAST // 2)
        memory.write(bytes([byte ^ 1]))
    wake()
    must_catch(t, "a flipped bit", "memory does not follow", job.finish)


@scenario(5, recovers=False)
def forged_baton(t: Trial) -> None:
    """The file that ranks pass round has a wrong count from the start."""
    def command(job: Job) -> list[object]:
        (job.work / "baton").write_bytes(struct.pack("<Q", 1))
        return [t.programs / "observers"]
    job = Observers(t, LAYOUTS[:1], {"shapes": "b", "ways": "n"}, "", command)
    must_catch(t, "a wrong count", "memory does not follow", job.finish)
