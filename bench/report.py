"""The tables of journal/earlier-measurements.md. Each is written between `<!-- table NAME -->` and `<!-- end -->`."""

import re
from statistics import median

from workloads import STATE_MIB, WORKLOADS

PEERS = ("openmpi", "mpich")
# The parts that time a whole workload against the peer.
WHOLE_RUNS = ["named", "defaults", *(name for name in WORKLOADS if name != "named")]
LOG_MIB, SLACK_MIB = 1024, 32
NAMES = {
    "regrow": "Regrow",
    "regrow-off": "Regrow, protection off",
    "regrow-disk": "Regrow, store on disk, all cores",
    "baseline": "Regrow at `bench/BASELINE`",
    "openmpi": "Open MPI",
    "mpich": "MPICH",
    "rival": "Open MPI with its own checkpoints",
    "regrow-killed": "Regrow, killed",
    "regrow-silent": "Regrow, silent",
    "rival-killed": "Relaunch, killed",
    "rival-silent": "Relaunch, silent",
}


def peer_of(part):
    return min((name for name in PEERS if name in part), key=lambda name: median(part[name]["wall"]))


def over_peer(part, name="regrow", key="wall"):
    return median(part[name][key]) / median(part[peer_of(part)][key])


def _contenders(part):
    return {name: part[name] for name in NAMES if name in part}


def _measured(parts):
    return {name: parts[name] for name in WHOLE_RUNS if name in parts}


def _each(values, decimals=0):
    return ", ".join(f"{value:,.{decimals}f}" for value in values)


def _table(headings, rows):
    rule = ["---", *["--:"] * (len(headings) - 1)]
    return "\n".join("| " + " | ".join(map(str, row)) + " |" for row in [headings, rule, *rows])


def _overhead_pc(runs):
    return sum(median(runs[f"{kind}_pc"]) for kind in ("receipts", "notices", "tails"))


def _target_rows(parts):
    """Each is what is measured, its target, and a function that gives the figure, how to show it, and whether it is met."""

    def at_most(limit, figure, form="{:.2f}"):
        return lambda: (form.format(figure()), figure() <= limit)

    def everywhere(figure):
        return lambda: max(figure(part) for part in [parts["named"], *_measured(parts).values()])

    def on_over_off(name):
        return lambda: median(parts[name]["regrow"]["wall"]) / median(parts[name]["regrow-off"]["wall"])

    def pause():
        return median(parts["named"]["regrow"]["pause_ms"]) / parts["cores"]["copy"]["together_ms"][0]

    def replay():
        stall = parts["stall"]["regrow-silent"]
        return sum(stall["replay"]) / sum(stall["original"])

    def idle():
        return max(parts["cores"]["regrow"]["rank_pc"] + parts["cores"]["regrow"]["daemon_pc"])

    for name, limit in {"named": 1, "wildcard": 1.15, "waitany": 1.15, "waitsome": 1.15, "coast": 1.15, "zipf": 1.15}.items():
        yield f"`{name}`: time over the peer's", f"{limit:.2f}", at_most(limit, lambda name=name: over_peer(parts[name]))
    yield "`named`: protection on over off", "1.05", at_most(1.05, on_over_off("named"))
    yield "`named`, default settings: time over the peer's", "1.00", at_most(1, lambda: over_peer(parts["defaults"]))
    yield "`named`, default settings: protection on over off", "1.05", at_most(1.05, on_over_off("defaults"))
    p99 = everywhere(lambda part: over_peer(part, key="p99"))
    yield "Slowest 1% of steps over the peer's, in the worst workload", "2.00", at_most(2, p99)
    yield "A checkpoint's pause over a bare copy on all ranks at once", "1.50", at_most(1.5, pause)
    overhead = everywhere(lambda part: _overhead_pc(part["regrow"]))
    yield "Bytes for protection, images apart, in the worst workload", "10%", at_most(10, overhead, "{:.1f}%")
    worst = at_most(12, lambda: max(parts["stall"]["regrow-silent"]["stall"]), "{:.1f} s")
    yield "The worst stall at a silent machine", "12 s", worst
    yield "Replay over the original execution", "under 1", at_most(1, replay)
    budget, memory = LOG_MIB + STATE_MIB + SLACK_MIB, everywhere(lambda part: max(part["regrow"]["extra_mib"]))
    yield "Memory per rank beyond the program's", f"{budget:,} MiB", at_most(budget, memory, "{:,.0f} MiB")
    yield "A waiting rank or an idle daemon", "gives up its core", at_most(5, idle, "{:.1f}% of a core")


def targets(parts):
    def row(what, target, judge):
        try:
            figure, is_met = judge()
        except KeyError:
            return what, target, "not measured", ""
        return what, target, figure, "met" if is_met else "**missed**"

    return _table(["What", "Target", "Measured", ""], [row(*target) for target in _target_rows(parts)])


def _run_rows(part):
    for name, runs in _contenders(part).items():
        counts = runs.get("checkpoints", []) if name != "regrow-off" else []
        checkpoints = _each(counts) + (" (too few)" if min(counts, default=3) < 3 else "")
        times = [_each(runs["wall"], 2), f"{over_peer(part, name):.2f}", _each(runs["cpu"])]
        yield [NAMES[name], *times, *(f"{median(runs[key]):,.0f}" for key in ("rate", "p50", "p99")), checkpoints]


RUN_HEADINGS = ["wall s, each run", "over the peer", "CPU s", "steps/s", "p50 us", "p99 us", "checkpoints"]


def _setting(part):
    setting = {key: values[0] for key, values in part["setting"].items()}
    every = f"a checkpoint every {setting['every']:.0f} s" if setting["every"] else "no `--checkpoint-every`"
    return f"{setting['length']:,.0f} steps, {every}, on a computer of {setting['cores']:.0f} cores."


def named(parts):
    part = parts["named"]
    text = f"{_table(['', *RUN_HEADINGS], _run_rows(part))}\n\n{_setting(part)}"
    if "baseline" in part:
        gains = [old / new for old, new in zip(part["baseline"]["wall"], part["regrow"]["wall"])]
        text += f" Run for run, `bench/BASELINE` took {_each(gains, 2)} times as long as Regrow does now."
    return text


def defaults(parts):
    return f"{_table(['', *RUN_HEADINGS], _run_rows(parts['defaults']))}\n\n{_setting(parts['defaults'])}"


def confined(parts):
    return f"{_table(['', *RUN_HEADINGS], _run_rows(parts['confined']))}\n\n{_setting(parts['confined'])}"


def workloads(parts):
    others = {name: part for name, part in _measured(parts).items() if name not in ("named", "defaults")}
    rows = [[f"`{name}`, {who}", *cells] for name, part in others.items() for who, *cells in _run_rows(part)]
    settings = [
        [f"`{name}`", *(_each(part["setting"][key]) for key in ("length", "every"))]
        + [f"{part['setting']['trial_mpich'][0] / part['setting']['trial_openmpi'][0]:.2f}"]
        for name, part in others.items()
    ]
    headings = ["", "steps (tides for `coast`)", "s between checkpoints", "MPICH over Open MPI in the trial"]
    return f"{_table(['', *RUN_HEADINGS], rows)}\n\n{_table(headings, settings)}"


def traffic(parts):
    def row(name, runs):
        receipts, notices, tails, images = (median(runs[f"{kind}_pc"]) for kind in ("receipts", "notices", "tails", "images"))
        return [f"`{name}`", *(f"{share:.1f}%" for share in (receipts, notices, tails, _overhead_pc(runs), images))]

    rows = [row(name, part["regrow"]) for name, part in _measured(parts).items()]
    return _table(["Over payload bytes", "receipts", "notices", "tails", "those three", "images"], rows)


def memory(parts):
    keys = ("extra_mib", "log_mib", "staging_mib", "private_mib")
    rows = [
        [f"`{name}`", *(f"{max(part['regrow'][key]):,.0f}" for key in keys)]
        + [_each(part["regrow"]["pause_ms"]), _each([max(part["regrow"]["pause_max_ms"])])]
        for name, part in _measured(parts).items()
    ]
    copy = parts["cores"]["copy"]
    headings = ["", "extra MiB", "of it log", "staging", "the rest", "mean pause ms, each run", "longest ms"]
    bare = f"{copy['together_ms'][0]:.0f} ms on all ranks at once, and {copy['alone_ms'][0]:.0f} ms on one alone"
    return f"{_table(headings, rows)}\n\nA bare copy of {STATE_MIB} MiB takes {bare}."


def stall(parts):
    runs = parts["stall"]["regrow-silent"]
    columns = [runs[key] for key in ("stall", "detection", "restore", "replay", "original")]
    failures = sorted(zip(*columns))
    rows = [[n + 1, *(f"{seconds:.2f}" for seconds in failure)] for n, failure in enumerate(failures)]
    rows.append(["median", *(f"{median(column):.2f}" for column in columns)])
    return _table(["Failure", "stall s", "detection", "restore", "replay", "the replayed work first took"], rows)


def relaunch(parts):
    keys = ("stall", "detection", "restore", "replay", "original")
    rows = [[NAMES[name], *(_each(runs[key], 1) for key in keys)] for name, runs in _contenders(parts["relaunch"]).items()]
    return _table(["", "stall s, each failure", "detection", "restore", "replay or redo", "that work first took"], rows)


def verdict(parts):
    def winner(what, regrow, rival):
        who, factor = ("**the rival wins**", regrow / rival) if rival < regrow else ("Regrow wins", rival / regrow)
        return f"- {what}: {who}, by a factor of {factor:.2f}. Regrow takes {regrow:,.1f} s, and the rival {rival:,.1f} s."

    named, relaunch = parts["named"], parts["relaunch"]
    lines = [
        winner(what, *(median(named[who][key]) for who in ("regrow", "rival")))
        for what, key in {"Time with no failure": "wall", "CPU time with no failure": "cpu"}.items()
    ]
    for fault in ("killed", "silent"):
        stalls = (median(relaunch[f"{who}-{fault}"]["stall"]) for who in ("regrow", "rival"))
        lines.append(winner(f"The stall at a {fault} machine", *stalls))
    return "\n".join(lines)


def size_name(size):
    return next(f"{size / unit:.0f} {name}" for name, unit in (("MiB", 1 << 20), ("KiB", 1 << 10), ("B", 1)) if size >= unit)


def sizes(parts):
    part = parts["sizes"]
    lengths = part["setting"]["bytes"]
    titles = {"between": "Between machines, us", "within": "Within a machine, us", "allreduce": "Allreduce on 20 ranks, us"}

    def table(kind):
        rows = [[NAMES[name], *(f"{us:,.1f}" for us in runs[kind])] for name, runs in _contenders(part).items()]
        if kind == "allreduce":
            return _table([titles[kind], *map(size_name, lengths)], rows)
        rates = [f"{lengths[-1] / runs[kind][-1]:,.0f}" for runs in _contenders(part).values()]
        return _table([titles[kind], *map(size_name, lengths), "MB/s at that size"], [[*row, rate] for row, rate in zip(rows, rates)])

    return "\n\n".join(map(table, titles))


def cores(parts):
    part = parts["cores"]
    rows = [
        [NAMES[name], f"{runs['rank_pc'][0]:.1f}%", f"{runs['daemon_pc'][0]:.1f}%" if name == "regrow" else ""]
        for name, runs in _contenders(part).items()
    ]
    run = {key: values[0] for key, values in part["crowded"].items()}
    return (
        f"{_table(['Share of a core', 'a waiting rank', 'an idle daemon'], rows)}\n\n"
        f"With 24 ranks of {STATE_MIB // 8} MiB and their 6 daemons on 3 cores, {part['setting']['length'][0]:,.0f} steps of `named` took {run['wall']:.1f} s "
        f"and {run['cpu']:.0f} CPU s, with {run['checkpoints']:.0f} checkpoint(s). The median step took {run['p50'] / 1000:.1f} ms, "
        f"the 99th percentile {run['p99'] / 1000:.1f} ms and the longest {run['max_ms']:,.0f} ms. "
        f"The worst second had {run['worst_second_pc']:.0f}% of the median second's steps."
    )


def commits(parts):
    measured = {}
    for name, part in parts.items():
        measured.setdefault(part["setting"].get("commit", ["unknown"])[0], []).append(f"`{name}`")
    return _table(["Commit", "Parts"], [[commit, ", ".join(names)] for commit, names in measured.items()])


TABLES = [targets, named, defaults, confined, workloads, traffic, memory, stall, relaunch, verdict, sizes, cores, commits]


def fill(page, parts):
    def section(match):
        try:
            text = {table.__name__: table for table in TABLES}[match[1]](parts)
        except KeyError as missing:
            text = f"Not measured: the results lack {missing}."
        return f"<!-- table {match[1]} -->\n{text}\n<!-- end -->"

    return re.sub(r"<!-- table (\w+) -->.*?<!-- end -->", section, page, flags=re.DOTALL)
