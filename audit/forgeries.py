"""Shows that the checkers can fire: each forgery of a clean record must draw the complaint named for it."""

import copy

import clock
from record import FILES, Unchecked, violations


def receives(record):
    """Rank 1's events, and the places in them of its halos from rank 0."""
    events = record.incarnations[1][0].events
    return events, [i for i, event in enumerate(events) if event.kind == "recv" and event.args[:2] == ("0", "0")]


def lose_message(record):
    events, places = receives(record)
    events[places[-1]] = events[places[-1]]._replace(kind="chose")


def repeat_message(record):
    events, places = receives(record)
    events[places[3]] = events[places[3]]._replace(args=events[places[2]].args)


def swap_messages(record):
    events, (first, second, *_) = receives(record)
    one, other = events[first], events[second]
    events[first], events[second] = one._replace(args=other.args), other._replace(args=one.args)


def alter_payload(record):
    events, places = receives(record)
    args = events[places[0]].args
    events[places[0]] = events[places[0]]._replace(args=(*args[:3], "bad", *args[4:]))


def match_wrongly(record):
    events, places = receives(record)
    events[places[0] - 1] = events[places[0] - 1]._replace(kind="asked", args=("5", "any"))


def overtake(record):
    swap_messages(record)
    events, places = receives(record)
    for place in places[:2]:
        events[place - 1] = events[place - 1]._replace(kind="asked", args=("any", "any"))


def alter_block(record):
    for rank, (life,) in record.incarnations.items():
        life.events[1] = life.events[1]._replace(kind="blocks", args=("1", "alltoall", "8", "a", "a" if rank else "b"))


def restart(record, change=""):
    life = record.incarnations[1][0]
    first, *rest = life.events[len(life.events) // 2:]
    events = [first._replace(after=first.after + change)]
    events += [event._replace(before=event.before + change, after=event.after + change) for event in rest]
    record.incarnations[1].append(life._replace(process=life.process + "0", events=events))


def restart_with_the_same_pid(record):
    """The first process was failed on purpose, which does not excuse the end of a later one that has its pid."""
    restart(record)
    first, second = record.incarnations[1]
    record.failed = f"{first.host}:{first.process}"
    record.incarnations[1].append(second._replace(process=second.process + "0"))


def choose_differently(record):
    restart(record, change="0")


def change_result(record):
    events = record.incarnations[1][0].events
    place = max(i for i, event in enumerate(events) if event.kind == "step")
    events[place] = events[place]._replace(args=(events[place].args[0], "bad"))


def roll_back(record):
    events = record.incarnations[1][0].events
    events[50:50] = events[40:50]


def repeat_line(record):
    record.stdout += record.stdout.splitlines(keepends=True)[0]


def lose_line(record):
    record.stdout = record.stdout.split("\n", 1)[1]


def cut_line_short(record):
    record.stdout += "long 0 199 a a\n"


def keep_undone_line(record):
    record.files["log.1"] += record.files["log.1"][-32:]


def lose_shared_line(record):
    record.files["shared.log"] = record.files["shared.log"][32:]


def leave_file_behind(record):
    record.files["parcel.99"] = b""


def lose_input(record):
    del record.files["input.99"]


def read_from_the_future(record):
    events = record.incarnations[1][0].events
    place = max(i for i, event in enumerate(events) if event.kind == "file" and event.args[1] == "read")
    events[place] = events[place]._replace(args=(*events[place].args[:-1], "0"))


FORGERIES = [
    (lose_message, 1, "was lost"),
    (repeat_message, 1, "duplicate"),
    (swap_messages, 1, "out of order"),
    (alter_payload, 1, "not what was sent"),
    (match_wrongly, 1, "does not fit"),
    (overtake, 1, "was overtaken"),
    (alter_block, 1, "not those that went in"),
    (choose_differently, 2, "did not repeat"),
    (change_result, 3, "other bits"),
    (restart, 4, "was restarted"),
    (restart_with_the_same_pid, 4, "was restarted"),
    (roll_back, 4, "went from event"),
    (repeat_line, 5, "repeated"),
    (lose_line, 5, "missing"),
    (cut_line_short, 5, "no rank printed"),
]
FILE_FORGERIES = [
    (keep_undone_line, FILES, "log.1 has"),
    (lose_shared_line, FILES, "shared.log has"),
    (leave_file_behind, FILES, "should not be there"),
    (lose_input, FILES, "is missing"),
    (read_from_the_future, FILES, "read other bytes"),
]

# What each shows for the nth tick.
FALSE_CLOCKS = {
    "drifting_clock": (lambda n: n * 1.2, "is off by"),
    "ticking_clock": (lambda n: n - n % 5, "is shown as"),
    "jittery_clock": (lambda n: n + 0.02 * (n % 2), "is shown as"),
    "backward_clock": (lambda n: n - 2 * (n == 9), "before the last"),
}
# The readings between which each stands still. The rank is restarted at 3000.
STANDSTILLS = {
    "clock_that_stands_still": (1000, 2500),
    "clock_that_stands_still_after_a_restart": (2990, 9000),
    "clock_that_goes_on_late_after_a_restart": (2990, 6000),
}


def forgeries_caught(clean):
    """Yields each forgery's name, and whether it was caught. `clean` is a short run without failures."""
    for forge, promise, complaint in FILE_FORGERIES if clean.files else FORGERIES:
        record = copy.copy(clean)
        record.files = copy.copy(clean.files)
        record.incarnations = {rank: [life._replace(events=list(life.events)) for life in lives]
                               for rank, lives in clean.incarnations.items()}
        forge(record)
        record.settle()
        found = violations(record, clean)[promise]
        yield forge.__name__, not isinstance(found, Unchecked) and any(complaint in text for text in found)


def false_clocks_caught():
    for name, (shown, complaint) in FALSE_CLOCKS.items():
        readings = [clock.Reading(n, n / 1e4, shown(n) / 1e4, n / 1e4) for n in range(1000)]
        yield name, any(complaint in text for text in clock.complaints([readings]))
    # Each has a thousand readings a second.
    for name, (since, until) in STANDSTILLS.items():
        readings = [clock.Reading(n, n / 1e3, (since if since < n < until else n) / 1e3, n / 1e3) for n in range(9000)]
        lives = [readings[:3000], readings[2000:]]
        yield name, any("is off by" in text for text in clock.complaints(lives))
