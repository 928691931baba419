"""Reads a folder of records, and checks it against promises 1 to 5, 36 and 47.

The folder holds, at any depth, the `*.record` files of programs/record.h, and beside them:

    stdout    the job's output
    exit      its exit code
    failed    what was failed on purpose, one HOST or HOST:PROCESS a line. A bare pid stands for every process that had it
    frozen    `PROCESS NANOSECONDS` of processes that were paused. One may record nothing until its successor has
    resumes   the time of each `regrow resume`, in nanoseconds, if there were any
    late      `PROCESS LEG` of processes that a leg's daemons were seen to have, even after the next had begun
    stdout.N  what was shown before the Nth of those, from 0. `stdout` is then what `attach` gave in the end
    out/      the files of programs/scribe.c
    accepted  names among those that `--accept-wrong-files` warned of, and that are not checked

A resume begins a *leg*, and rightly undoes what came after its archive. So what was seen in a leg is held against the
history as it stood at that leg's end.

Each checker yields one sentence for each violation, and raises Unchecked if it lacks evidence.
"""

from bisect import bisect
from collections import Counter, defaultdict, namedtuple
from itertools import chain
from pathlib import Path

import files

FILES, RESUMED = 36, 47

Event = namedtuple("Event", "number before after kind args")
Incarnation = namedtuple("Incarnation", "rank host process began events")


class Unchecked(Exception):
    pass


def process_of(path):
    """The PID-START-BOOT in the name of a record."""
    return path.stem.rpartition(".")[2]


def pid_of(process):
    return int(process.partition("-")[0])


def read_incarnation(path):
    rank, host = path.stem.rpartition(".")[0].split(".", 1)
    # A machine that loses power may leave half a line, or zeros.
    text = path.read_text(errors="replace").split("\0")[0]
    rows = [line.split(" ") for line in text.split("\n")[:-1]]
    events = [Event(int(row[1]), row[2], row[3], row[4], tuple(row[5:])) for row in rows]
    return Incarnation(int(rank), host, process_of(path), int(rows[0][0]) if rows else 0, events)


def before_gap(incarnations, number):
    """The last event before `number` that surely lasted: one that an incarnation was restored from.

    Later events are no guide, as the incarnation whose file is gone may have undone them."""
    for life in reversed(incarnations):
        first = life.events[0]
        if first.number < number:
            for other in incarnations:
                for event in other.events:
                    if (event.number + 1, event.after) == (first.number, first.before):
                        return event
    return None


def lasting_history(incarnations, leg):
    """The events that led to the rank's last state, by number. Those whose file is gone are left out."""
    known = {(event.number, event.after): event for life in incarnations for event in life.events}
    ended = [life for life in incarnations if life.events[-1].kind == "end" and leg(life) == leg(incarnations[-1])]
    event = (ended or incarnations)[-1].events[-1]
    history = {}
    while event:
        history[event.number] = event
        number = event.number
        event = known.get((number - 1, event.before))
        if not event:
            event = before_gap(incarnations, number)
    return dict(sorted(history.items()))


class Record:
    def __init__(self, folder):
        folder = Path(folder)

        def optional(name):
            return (folder / name).read_text(errors="replace") if (folder / name).is_file() else None

        self.stdout, self.failed, code = optional("stdout"), optional("failed"), optional("exit")
        self.finished = code is None or int(code) == 0
        self.resumes = [int(time) for time in (optional("resumes") or "").split()]
        self.shown_earlier = [optional(f"stdout.{leg}") for leg in range(len(self.resumes))]
        self.files = files.found_in(folder / "out") if (folder / "out").is_dir() else None
        self.accepted = set((optional("accepted") or "").split())
        self.incarnations = defaultdict(list)
        lives = [read_incarnation(path) for path in folder.rglob("*.record")]
        for process, time in map(str.split, (optional("frozen") or "").splitlines()):
            lives = [life._replace(began=min(life.began, int(time)))
                     if life.process == process and self.leg(life) == bisect(self.resumes, int(time)) else life
                     for life in lives]
        for process, leg in map(str.split, (optional("late") or "").splitlines()):
            lives = [life._replace(began=min(life.began, self.resumes[int(leg)] - 1))
                     if life.process == process else life for life in lives]
        for life in sorted(lives, key=lambda life: life.began):
            if life.events:
                self.incarnations[life.rank].append(life)
        self.settle()

    def settle(self):
        self.history = {rank: lasting_history(lives, self.leg) for rank, lives in self.incarnations.items()}
        self.whole = {rank for rank, history in self.history.items() if len(history) == max(history)}

    def leg(self, life):
        return bisect(self.resumes, life.began)

    def history_after(self, leg):
        if leg == len(self.resumes):
            return self.history
        so_far = {rank: [life for life in lives if self.leg(life) <= leg] for rank, lives in self.incarnations.items()}
        return {rank: lasting_history(lives, self.leg) for rank, lives in so_far.items() if lives}

    def every(self, *kinds):
        """Events of all incarnations, whether they lasted or not."""
        for lives in self.incarnations.values():
            for life in lives:
                yield from ((life, event) for event in life.events if event.kind in kinds)

    def lines(self):
        if self.stdout is None:
            raise Unchecked("there is no file `stdout`")
        return [line.split(" ") for line in self.stdout.splitlines()]

    def steps(self):
        return max((int(event.args[0]) for _, event in self.every("step")), default=0)

    def summary(self):
        kinds = Counter(event.kind for history in self.history.values() for event in history.values())
        lives = [life for lives in self.incarnations.values() for life in lives]
        again = sum(len(life.events) for life in lives) - sum(kinds.values())
        text = (f"{self.steps()} steps, {kinds['recv']} messages, {kinds['chose']} choices, "
                f"{len(lives) - len(self.history)} restarts, {again} events done again")
        text += f", {kinds['file']} uses of files" if kinds["file"] else ""
        text += f", {len(self.resumes)} resumes" if self.resumes else ""
        gaps = sorted(set(self.history) - self.whole)
        return text + (f"; the records of ranks {gaps} have gaps, which are not checked" if gaps else "")


def messages(record):
    sent, received = {}, set()
    for rank, history in record.history.items():
        for event in history.values():
            if event.kind == "send":
                to, tag, sequence, digest = event.args
                sent[rank, int(to), tag, int(sequence)] = digest
    for rank, history in record.history.items():
        due, previous, from_start = {}, 0, True
        for event in history.values():
            if event.number != previous + 1:
                due, from_start = {}, False
            previous = event.number
            if event.kind != "recv":
                continue
            source, tag, sequence, digest = int(event.args[0]), event.args[1], int(event.args[2]), event.args[3]
            key = source, rank, tag, sequence
            name = f"rank {rank}, event {event.number}: message {sequence} with tag {tag} from rank {source}"
            expected = due.get((source, tag), 0 if from_start else sequence)
            if key in received:
                yield f"{name} is a duplicate"
            elif sequence != expected:
                yield f"{name} is out of order: {expected} was due"
            if sent.get(key, digest) != digest:
                yield f"{name} is not what was sent"
            if key not in sent and record.finished and source in record.whole:
                yield f"{name} was never sent"
            due[source, tag] = sequence + 1
            received.add(key)
    if record.finished:
        for source, to, tag, sequence in sorted(sent.keys() - received):
            if to in record.whole:
                yield f"message {sequence} with tag {tag} from rank {source} to rank {to} was lost"


def matching(record):
    """Receives are recorded in the order of their posting, and each takes the first message that fits it."""
    for rank, history in record.history.items():
        passed = {}
        for asked in history.values():
            event = history.get(asked.number + 1)
            if asked.kind != "asked" or not event:
                continue
            (source, tag), sent_at = event.args[:2], int(event.args[4])
            name = f"rank {rank}, event {event.number}: the message with tag {tag} from rank {source}"
            if asked.args[0] not in ("any", source) or asked.args[1] not in ("any", tag):
                yield f"{name} does not fit a receive of {asked.args}"
            if sent_at < passed.get(source, 0):
                yield f"{name} was overtaken in an earlier receive of any tag"
            if asked.args[1] == "any":
                passed[source] = sent_at


def blocks(record):
    """In each collective, the hashes of all blocks that were given add up to those of all that were taken."""
    if len(record.whole) < len(record.history):
        return
    balance, ranks = Counter(), Counter()
    for history in record.history.values():
        for event in history.values():
            if event.kind == "blocks":
                *collective, given, taken = event.args
                balance[" ".join(collective)] += int(given, 16) - int(taken, 16)
                ranks[" ".join(collective)] += 1
    for collective, difference in balance.items():
        if ranks[collective] == len(record.history) and difference % 2**64:
            yield f"the blocks that came out of `{collective}` are not those that went in"


def choices(record):
    """Whatever anyone saw of a rank is part of the history that lasted, unless a failure has undone that look too.

    Readings ride on messages, so ranks that are lost together may make them afresh. One that has gone on to see the other's
    successor was not lost with it."""
    histories = [record.history_after(leg) for leg in range(len(record.resumes) + 1)]
    last_lives = {(rank, record.leg(life)): life for rank, lives in record.incarnations.items() for life in lives}

    def is_replaced(life):
        return life is not last_lives[life.rank, record.leg(life)]

    replaced = [life for lives in record.incarnations.values() for life in lives if is_replaced(life)]
    replaced_states = {(life.rank, event.number, event.after) for life in replaced for event in life.events}
    outlived = {(life.process, event.args[0]) for life, event in record.every("recv", "saw")
                if (int(event.args[0]), int(event.args[-2]), event.args[-1]) not in replaced_states}
    seen = defaultdict(list)
    for life, event in record.every("recv", "saw"):
        lasting = histories[record.leg(life)].get(life.rank, {}).get(event.number)
        is_undone = is_replaced(life) and (not lasting or lasting.after != event.after)
        if is_undone and (life.process, event.args[0]) not in outlived:
            continue
        seen[record.leg(life)].append((f"rank {life.rank} (process {life.process})", event.args[0], *event.args[-2:]))
    for leg, shown in enumerate([*record.shown_earlier, record.stdout]):
        is_last, history = leg == len(record.resumes), record.history_after(leg)
        lines = [line.split(" ") for line in (shown or "").split("\n")[:-1]]
        seen[leg] += [("stdout", *line[1:4]) for line in lines if is_printed(line)]
        for witness, rank, number, state in seen[leg]:
            event = history.get(int(rank), {}).get(int(number))
            if event.after != state if event else is_last and record.finished and int(rank) in record.whole:
                yield f"{witness} saw rank {rank} in state {state} at event {number}, which replay did not repeat"


def result(record, reference):
    if reference is None:
        raise Unchecked("there is no failure-free run to compare with")
    right = {(life.rank, event.args[0]): event.args[1] for life, event in reference.every("step")}
    if reference.steps() < record.steps():
        raise Unchecked("the failure-free run is shorter than this one")
    for life, event in record.every("step"):
        if right.get((life.rank, event.args[0])) != event.args[1]:
            yield f"rank {life.rank} (process {life.process}) has other bits at step {event.args[0]}"


def survivors(record):
    for rank, lives in record.incarnations.items():
        for life in lives:
            for earlier, later in zip(life.events, life.events[1:]):
                if (later.number, later.before) != (earlier.number + 1, earlier.after):
                    yield f"rank {rank} (process {life.process}) went from event {earlier.number} to {later.number}"
    if record.failed is None:
        raise Unchecked("there is no file `failed` to say who should have survived")
    failed = set(record.failed.split())
    for rank, lives in record.incarnations.items():
        for life, successor in zip(lives, lives[1:]):
            names = {life.host, f"{life.host}:{life.process}", f"{life.host}:{pid_of(life.process)}"}
            if record.leg(life) == record.leg(successor) and not names & failed:
                yield f"rank {rank} (process {life.process} on {life.host}) was restarted, though nothing was done to it"


def is_printed(line):
    """A long line repeats its last word, as often as its number says."""
    return (len(line) >= 4 and line[0] in ("line", "long") and line[1].isdigit() and line[2].isdigit()
            and line[4:] == line[3:4] * (int(line[2]) % 200 if line[0] == "long" else 0))


def output(record):
    shown = defaultdict(list)
    for line in record.lines():
        if is_printed(line):
            shown[int(line[1])].append(int(line[2]))
        else:
            yield f"stdout has a line that no rank printed: {' '.join(line)!r}"
    for rank, numbers in shown.items():
        for earlier, later in zip(numbers, numbers[1:]):
            if later <= earlier:
                yield f"rank {rank}'s line {later} is repeated or out of order"
    for rank, history in record.history.items():
        numbers = set(shown[rank])
        # A job that halts may stop short, but may not leave holes.
        due = max(history) if record.finished else max(numbers, default=0)
        for event in history.values():
            if event.kind == "print" and event.number <= due and event.number not in numbers:
                yield f"rank {rank}'s line {event.number} is missing"
        if record.finished and rank in record.whole and history[max(history)].kind != "end":
            yield f"the job ended with 0, but rank {rank} never reached its end"


def written(record):
    if not record.finished or len(record.whole) < len(record.history):
        raise Unchecked("the job did not finish, or its record has gaps")
    yield from files.complaints(record.history, record.files, record.accepted)


def readings(record):
    for rank, history in record.history.items():
        times = [float.fromhex(event.args[1]) for event in history.values() if event.args[:1] == ("wtime",)]
        for earlier, later in zip(times, times[1:]):
            if later < earlier:
                yield f"rank {rank}'s clock went back from {earlier} to {later}"


def violations(record, reference):
    """For each promise, a list of violations, or an Unchecked."""
    found = {}
    checkers = {1: chain(messages(record), matching(record), blocks(record)), 2: choices(record),
                3: result(record, reference), 4: survivors(record), 5: output(record)}
    if record.files is not None:
        checkers[FILES] = written(record)
    if record.resumes:
        checkers[RESUMED] = readings(record)
    for promise, checker in checkers.items():
        found[promise] = []
        try:
            if not record.history:
                raise Unchecked("nothing was recorded")
            for violation in checker:
                found[promise].append(violation)
        except Unchecked as reason:
            found[promise] = found[promise] or reason
    return found
