"""Says where the time of one trial of bench/scale went, from programs/phases.c and from each machine's gauges."""

import json
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from itertools import pairwise
from statistics import mean, median
from typing import Any

Json = dict[str, Any]
ACTIVITIES = ("computing", "posting", "awaiting neighbours", "reducing")
CORE_USES = ("ranks_user", "ranks_system", "daemon", "busy", "idle", "on_disk", "stolen")
# In seconds: the least that a machine's ranks pause for a checkpoint, and the least gap before another's pause.
LEAST_PAUSE, APART = 0.02, 1.5


@dataclass
class Machine:
    record: Json
    ranks: list[Json]

    def gained(self, gauge: str, start: float, end: float) -> float:
        values = [one[gauge] for one in self.record["gauges"] if start <= one["time"] <= end and gauge in one]
        return float(values[-1] - values[0]) if values else 0

    def checkpoints(self, end: float) -> Iterator[tuple[float, float, float]]:
        """When each was captured, when nearly all that followed it had been sent, and the bytes."""
        readings = [one for one in self.record["gauges"] if "paused" in one and one["time"] <= end]
        pauses = [new["time"] for old, new in pairwise(readings) if new["paused"] > old["paused"] + LEAST_PAUSE]
        firsts = [new for old, new in pairwise([0, *pauses]) if new > old + APART]
        for captured, following in pairwise([*firsts, end]):
            if sent := self.gained("deposited", captured, following):
                done = next(one["time"] for one in readings if self.gained("deposited", captured, one["time"]) >= 0.95 * sent)
                yield captured, done, sent


def quantile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[min(len(ordered) - 1, int(share * len(ordered)))]


def finishes(values: Iterable[float], digits: int = 1) -> str:
    known = list(values)
    return " / ".join(f"{quantile(known, share):.{digits}f}" for share in (0.5, 0.9, 1)) if known else "none"


def computing_a_step(rank: Json) -> float:
    """In the rank's better seconds, in which little else took its core."""
    return quantile((second[2] / second[0] for second in rank["seconds"] if second[0] > 1), 0.1)


def uses(machines: list[Machine], start: float, end: float) -> str:
    spent = {use: sum(machine.gained(use, start, end) for machine in machines) for use in CORE_USES}
    whole = sum(spent[use] for use in ("busy", "idle", "on_disk", "stolen")) or 1
    spent["others"] = spent.pop("busy") - spent["ranks_user"] - spent["ranks_system"] - spent["daemon"]
    return ", ".join(f"{use} {100 * seconds / whole:.1f}%" for use, seconds in spent.items())


def checkpoints(machines: list[Machine], start: float, end: float) -> Iterator[str]:
    each = [list(machine.checkpoints(end)) for machine in machines]
    firsts, later = [one for its in each for one in its[:1]], [one for its in each for one in its[1:]]
    if firsts:
        yield f"first checkpoint: captured {finishes(one[0] - start for one in firsts)}, sent {finishes(one[1] - start for one in firsts)}"
        yield f"  cores meanwhile: {uses(machines, median(one[0] for one in firsts), quantile((one[1] for one in firsts), 0.9))}"
    for name, some in ("first", firsts), ("later", later):
        yield (f"{name} checkpoints, {len(some)} in all: seconds to send {finishes(one[1] - one[0] for one in some)}, "
               f"MiB {finishes((one[2] / 2**20 for one in some), 0)}")


def report(trial: Json, records: list[Json]) -> Iterator[str]:
    first = next(record for record in records if record.get("phases"))
    ranks, start, slots = [json.loads(line) for line in first["phases"]], first["start"], trial["slots"]
    by_address, lost = {record["address"]: record for record in records}, {it for _, victims in trial["faults"] for it in victims}
    homes = enumerate(trial["jobs"][0]["addresses"][: len(ranks) // slots])
    machines = [Machine(by_address[it], ranks[place * slots : (place + 1) * slots]) for place, it in homes if it in by_address and it not in lost]
    ranks = [rank for machine in machines for rank in machine.ranks]

    yield "Figures with strokes are those of half of the machines, of 90%, and of the last. Times are seconds from the start."
    yield f"round trip, ms: {finishes((one.record['link']['round_trip'] * 1e3 for one in machines), 2)}"
    yield f"ms to take in 100 MB: {finishes((1e11 / one.record['link']['bytes_a_second'] for one in machines), 0)}"
    for phase in ("launched", "initialized", "first_step", "last_step", "finalizing"):
        yield f"{phase}: {finishes(max(rank[phase] for rank in machine.ranks) - start for machine in machines)}"
    yield f"ended: {finishes(machine.record['ended'] - start for machine in machines)}"

    began, ended = quantile((rank["first_step"] for rank in ranks), 0.9), quantile((rank["last_step"] for rank in ranks), 0.9)
    # Repairs after a loss would count as deposits.
    yield from checkpoints(machines, start, min([ended, *(start + after for after, _ in trial["faults"] if after)]))
    spent = [sum(second[2 + place] for rank in ranks for second in rank["seconds"]) for place in range(len(ACTIVITIES))]
    yield "ranks, in steps: " + ", ".join(f"{name} {100 * it / sum(spent):.1f}%" for name, it in zip(ACTIVITIES, spent, strict=True))
    waits = (f"{gauge} {mean(machine.gained(gauge, began, ended) for machine in machines) / slots:.2f}" for gauge in ("paused", "held", "log_full"))
    yield f"seconds of a rank that Regrow counts: {', '.join(waits)}"
    yield f"cores, in steps: {uses(machines, began, ended)}"
    yield f"MiB written to disk: {finishes((machine.gained('written', began, ended) / 2**20 for machine in machines), 0)}"
    yield f"ms of a step, typical: {median(rank['p50'] for rank in ranks) * 1e3:.2f}; slowest 1%: {median(rank['p99'] for rank in ranks) * 1e3:.2f}"
    yield f"ms of computing in a step: {finishes((max(map(computing_a_step, machine.ranks)) * 1e3 for machine in machines), 3)}"
    yield "steps in each second: " + " ".join(str(second[0]) for second in ranks[len(ranks) // 2]["seconds"])
    # In a coupled job all finish together, so the last machines are those that wait least.
    for machine in sorted(machines, key=lambda it: min(sum(second[4] + second[5] for second in rank["seconds"]) for rank in it.ranks))[:3]:
        computing = max(sum(second[2] for second in rank["seconds"]) for rank in machine.ranks)
        yield (f"waits least: {machine.record['address']}, computing {computing:.1f} s, round trip "
               f"{machine.record['link']['round_trip'] * 1e3:.2f} ms; {uses([machine], began, ended)}")
