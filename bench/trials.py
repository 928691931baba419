"""What bench/scale can run. A trial keeps every machine busy: with one job, or with many small ones side by side."""

from dataclasses import dataclass, field

SIZES = (8, 32, 128)
SLOW_SECONDS = 20
RIVALS_INTERVALS = (5, 10, 20, 40, 80)
PATTERNS = {
    "inward": "-d 500 named:8:10 any:8:10 named:65536 any:65536 gather:512 gatherv:16384 ring:8:100",
    "print": "print:80:10 print:8192:2 ring:8:50",
    "collectives": "others:64 alltoall:8 ring:8:100",
    "alltoall": "alltoallv:64 alltoall:1024 ring:8:200",
    "byhand": "byhand:64 ring:8:200",
}


@dataclass
class Trial:
    program: list
    flags: list = field(default_factory=list)
    # Machines in each job. By default there is one job, and it has the spares too.
    size: int = 0
    # Seconds after the daemons start, and the machines that then fall silent. With None, you cut them off.
    faults: list = field(default_factory=list)
    # The same for machines that then get only half of their time, for SLOW_SECONDS.
    slowed: list = field(default_factory=list)
    # Whether `regrow status` is timed throughout. That would spoil a measurement of costs.
    is_watched: bool = False
    # Arguments for programs/sequential.c, if that can compute the answer soon enough.
    sequential: list = field(default_factory=list)
    has_answer: bool = True
    is_mpich: bool = False
    # With MPICH: which of programs/rival.c's two forms stands in for the program, and the seconds between its checkpoints.
    rival: tuple[str, int] | None = None


def catalogue(options):
    machines, rack, steps = options.machines, options.rack, options.steps

    def halo(program, work, count, mib=options.state):
        return [program, "-w", str(work), "-m", str(mib), "-s", str(count), "-p", "10"]

    # Little work, so that the cores are busy with messages, and so that one thread can check the answer.
    light = halo("halo", 100, steps["faults"])
    last_rack = list(range(machines - rack, machines))
    one, two = [machines // 3], [machines // 3 + 1 if machines < 6 else 1, machines // 2 + 1]

    def in_turn(*groups):
        return [(options.gap * (turn + 1), victims) for turn, victims in enumerate(groups)]

    short = halo("halo", 100, steps["short"])
    trials = {
        "faults": Trial(light, faults=in_turn(one, two, last_rack), is_watched=True, sequential=light[1:]),
        "fault": Trial(short, faults=in_turn(one), is_watched=True, sequential=short[1:]),
        "watched": Trial(short, is_watched=True, sequential=short[1:]),
    }
    # One loss, two at once, a rack, and a loss 5 s into another's recovery. Before those, a machine is slow.
    timed, brief = halo("noise", 100, steps["brief"]), in_turn(one, two, last_rack, [machines // 4])
    brief.append((brief[-1][0] + 5, [machines * 2 // 3]))
    slowed = [(options.gap // 4, [machines // 5])]
    trials["brief"] = Trial(timed, faults=brief, slowed=slowed, is_watched=True, sequential=timed[1:])
    calm = halo("noise", 100, steps["calm"])
    trials |= {f"calm-{protection}": Trial(calm, ["--protection", protection], machines, sequential=calm[1:]) for protection in ("on", "off")}
    trials |= {name: Trial(["patterns", *arguments.split()], size=machines) for name, arguments in PATTERNS.items()}
    for period in (1000, 5000):
        load = ["receipt-load", "--rate", "40000", "--seconds", "45", "--period", str(period)]
        trials[f"receipts-{period}us"] = Trial(load, size=machines, has_answer=False)
    for size in sorted({*(size for size in SIZES if machines % size == 0), machines}):
        paced = halo("paced", 100, steps["paced"])
        trials[f"paced-{size}"] = Trial(paced, size=size, sequential=[*paced[1:], "-c", "8"])
        for protection in ("on", "off"):
            # Eight machines take four times the steps in the same time, and are to have as many checkpoints.
            named = halo("halo", 40000, steps["named"] * (4 if size == 8 else 1))
            trials[f"named-{size}-{protection}"] = Trial(named, ["--protection", protection], size)
    # An uneven code with timers and memory like a model's, and an even one whose memory cannot be compressed.
    workloads = {"estuary": ["estuary", "-t", "-w", "4"], "noise": ["noise", "-w", "40000"]}
    for name, words in workloads.items():
        program = [*words, "-m", str(options.state), "-s", str(steps[name]), "-p", "100"]
        trials |= {
            f"{name}-on": Trial(program, size=machines),
            f"{name}-off": Trial(program, ["--protection", "off"], machines),
            f"{name}-mpich": Trial(program, size=machines, is_mpich=True),
            f"{name}-loss": Trial(program, faults=in_turn(one)),
            f"{name}-losses": Trial(program, faults=in_turn(one, last_rack), is_watched=True),
            f"{name}-by-hand": Trial(program, faults=[(None, one), (None, last_rack)], is_watched=True),
        }
        for number, flags in enumerate(options.variant):
            trials[f"{name}-variant-{number}"] = Trial(program, flags.split(), machines)
    # Against what a lab would do instead. The gaps are unequal, so that no interval fits both.
    program, twice = trials["noise-on"].program, [(options.gap, one), (round(2.4 * options.gap), [machines * 2 // 3])]
    trials["race"] = Trial(program, faults=twice)
    for form in ("memory", "files"):
        trials |= {f"race-{form}-{every}": Trial(program, size=machines, faults=twice, is_mpich=True, rival=(form, every)) for every in RIVALS_INTERVALS}
    for trial in trials.values():
        trial.flags += options.flags.split()
    return trials
