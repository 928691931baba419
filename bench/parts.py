"""The parts of bench/all. Each takes a few minutes, and returns its settings and its contenders' figures."""

import argparse
import statistics
import time
from collections import Counter

import failures
import processes
from contenders import Shape, contender
from race import race, run_once, trial
from workloads import STATE_MIB, WORKLOADS, Workload

PEERS = ["openmpi", "mpich"]
SIZES = [8, 64, 1 << 10, 8 << 10, 64 << 10, 256 << 10, 1 << 20]
# A peer whose trial takes this much longer than the other's is not run at full length.
OUT_OF_THE_RUNNING = 1.1
# The stall's target is set at this interval.
STALL_INTERVAL = 10
FAILURES = 10


def _entrants(options, contenders, shape=Shape()):
    """`contenders` maps each name in the results to how that contender is written."""
    flags = {name: options.flags if who.startswith("regrow") else "" for name, who in contenders.items()}
    return {name: contender(f"{who} {flags[name]}", options, shape) for name, who in contenders.items()}


def _plainly(*names):
    return dict(zip(names, names))


def _whole_runs(options, name, contenders, peers=None, repeats=None):
    workload = WORKLOADS[name]
    seconds, length = trial(workload, [*PEERS, "regrow-off"], options)
    best = min(seconds[peer] for peer in PEERS)
    if peers is None:
        peers = [peer for peer in PEERS if seconds[peer] <= OUT_OF_THE_RUNNING * best]
    entrants = _entrants(options, _plainly(*peers) | contenders)
    results = race(entrants, workload.program, workload.arguments(length), repeats or options.repeats)
    setting = {"length": [length], "every": [options.checkpoint_every]}
    return {"setting": setting | {f"trial_{peer}": [seconds[peer]] for peer in PEERS}} | results


def named(options):
    contenders = _plainly("regrow", "regrow-off", "rival", *["baseline"] * bool(options.baseline_build))
    return _whole_runs(options, "named", contenders, PEERS)


def defaults(options):
    options = argparse.Namespace(**vars(options) | {"checkpoint_every": 0})
    return _whole_runs(options, "named", _plainly("regrow", "regrow-off"), ["openmpi"])


def confined(options):
    cores = f"--cores {Shape().ranks}"
    contenders = {"openmpi": f"openmpi {cores}", "regrow": f"regrow {cores}", "regrow-disk": "regrow --store disk"}
    return _whole_runs(options, "named", contenders, peers=[])


def _against_the_peer(name, repeats=None):
    return lambda options: _whole_runs(options, name, _plainly("regrow"), repeats=repeats)


def _by_size(results):
    """The runs of one contender become one list, which has the median for each size."""
    return {name: [statistics.median(figures[size]) for size in SIZES] for name, figures in results.items()}


def sizes(options):
    def netpipe(run):
        rows = [row.split() for row in (run.scratch / "np.out").read_text().splitlines()]
        return {int(size): float(seconds) * 1e6 for size, _, seconds in rows}

    def allreduce(run):
        return {int(size): float(us) for _, (size, us) in run.printed("SIZE")}

    ping_pong = ("netpipe", ["-n", 100, "-p", 0, "-l", SIZES[0], "-u", SIZES[-1]], netpipe)
    kinds = {"between": (Shape(2, 1), *ping_pong), "within": (Shape(2, 2), *ping_pong)}
    kinds["allreduce"] = (Shape(), "allreduce", [], allreduce)
    results = {"setting": {"bytes": SIZES}}
    for kind, (shape, program, arguments, read) in kinds.items():
        # So that no checkpoint falls on one size and not on another. The other parts measure checkpoints.
        contenders = _plainly(*PEERS, "regrow-off") | {"regrow": "regrow --checkpoint-every 3600 --log-memory 8G"}
        runs = race(_entrants(options, contenders, shape), program, arguments, options.repeats, read=read)
        for name, times in _by_size(runs).items():
            results.setdefault(name, {})[kind] = times
    return results


def _cores_while_waiting(run):
    run.until(lambda: run.printed("waiting"))
    time.sleep(1)
    before, began = {pid: processes.cpu_seconds(pid) for pid in processes.descendants()}, time.monotonic()
    time.sleep(2)
    used = Counter()
    for pid, seconds in before.items():
        used[processes.name(pid)] += (processes.cpu_seconds(pid) - seconds) / (time.monotonic() - began)
    return {"rank_pc": 100 * used["waiting"] / (Shape().ranks - 1), "daemon_pc": 100 * used["regrow"] / Shape().machines}


def _steadiness(run):
    times = [when for when, _ in run.printed("step")]
    seconds = Counter(int(when - times[0]) for when in times)
    lines = [seconds[second] for second in range(int(times[-1] - times[0]))] or [1]
    steps = run.fields("STEPS")
    figures = {"wall": run.seconds, "cpu": run.cpu_seconds, "p50": steps["p50_us"], "p99": steps["p99_us"]}
    return figures | {"max_ms": steps["max_ms"], "worst_second_pc": 100 * min(lines) / statistics.median(lines)}


def cores(options):
    entrants = _entrants(options, _plainly(*PEERS, "regrow"))
    waiting = race(entrants, "waiting", [], 1, read=lambda run: {}, meanwhile=_cores_while_waiting)
    results = {name: {key: figures[key] for key in ("rank_pc", "daemon_pc")} for name, figures in waiting.items()}

    # The daemons are confined to the same three cores, and each core has the state of one rank of the other runs.
    crowded, workload, length = Shape(24, 4), Workload("halo", f"-w 40000 -m {STATE_MIB // 8}"), options.steps or 6000
    entrants = _entrants(options, {"crowded": "regrow --cores 3"}, crowded)
    run = race(entrants, workload.program, [*workload.arguments(length), "-p", 10], 1, read=_steadiness)["crowded"]
    results["crowded"] = {key: run[key] for key in ("wall", "cpu", "p50", "p99", "max_ms", "worst_second_pc", "checkpoints")}

    _, copy = run_once(contender("mpich-shm", options), "copy", [], lambda run: run.fields("COPY"))
    return {"setting": {"length": [length]}, "copy": {key: [value] for key, value in copy.items()}} | results


def _stalls(options, trials, count):
    options_there = f"--checkpoint-every {STALL_INTERVAL}"
    trials = {
        name: (f"{who} {options_there} {options.flags if who == 'regrow' else ''}", fault)
        for name, (who, fault) in trials.items()
    }
    return {"setting": {"every": [STALL_INTERVAL]}} | failures.stalls(trials, [failures.phases(count)], options)


def stall(options):
    return _stalls(options, {"regrow-silent": ("regrow", "silent")}, options.failures)


def relaunch(options):
    trials = {f"{who}-{fault}": (who, fault) for fault in failures.FAULTS for who in ("regrow", "rival")}
    return _stalls(options, trials, options.repeats)


PARTS = {
    "named": named,
    "defaults": defaults,
    "confined": confined,
    **{name: _against_the_peer(name) for name in ("wildcard", "waitany", "waitsome", "coast", "zipf")},
    # Its targets are for real machines.
    "deep": _against_the_peer("deep", repeats=1),
    "sizes": sizes,
    "cores": cores,
    "stall": stall,
    "relaunch": relaunch,
}
