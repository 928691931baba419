"""Checks the readings of MPI_Wtime that programs/regular.c left against the true times around each."""

import struct
from collections import defaultdict, namedtuple

Reading = namedtuple("Reading", "number before shown after")
RESOLUTION = 1e-6


def incarnations(folder):
    """For each rank, the readings of each of its processes, oldest first."""
    found = defaultdict(list)
    for path in folder.glob("*.readings"):
        if readings := [Reading(*fields) for fields in struct.iter_unpack("4d", path.read_bytes())]:
            found[int(path.name.split(".")[0])].append(readings)
    # A rank that is restored inside MPI_Wtime brings its `before` along.
    return {rank: sorted(lives, key=lambda life: life[0].after) for rank, lives in found.items()}


def fresh(life, predecessors):
    """Leaves out what is replayed, which includes one reading that may have been saved but never noted."""
    if not predecessors:
        return life
    reached = max(other[-1].number for other in predecessors)
    return [reading for reading in life if reading.number > reached + 1]


def errors(readings, origin):
    """How far each reading surely is from the truth. `origin` is the rank's first."""
    for reading in readings:
        shown = reading.shown - origin.shown
        yield max(0, shown - (reading.after - origin.before), (reading.before - origin.after) - shown)


def complaints(lives):
    for place, life in enumerate(lives):
        for earlier, later in zip(life, life[1:]):
            if later.shown < earlier.shown:
                yield f"reading {later.number:.0f} is {earlier.shown - later.shown:.6f} s before the last"
        readings = fresh(life, lives[:place])
        for reading, error in zip(readings, errors(readings, lives[0][0])):
            if error > RESOLUTION:
                yield f"reading {reading.number:.0f} of incarnation {place} is off by {error:.6f} s"
        for earlier, later in zip(readings, readings[1:]):
            shown = later.shown - earlier.shown
            least, most = later.before - earlier.after, later.after - earlier.before
            if not least - RESOLUTION <= shown <= most + RESOLUTION:
                yield (f"the interval before reading {later.number:.0f} was {least * 1e6:.0f} to {most * 1e6:.0f} us, "
                       f"and is shown as {shown * 1e6:.0f}")


def totals(life, timers=3):
    """For each timer of the loop, its total as shown, and the least and the most that it can have been."""
    for timer in range(timers):
        pairs = list(zip(life[timer::timers], life[timer + 1::timers]))
        yield (sum(later.shown - earlier.shown for earlier, later in pairs),
               sum(later.before - earlier.after for earlier, later in pairs),
               sum(later.after - earlier.before for earlier, later in pairs))
