"""Runs contenders by turns, and checks that all give plain MPI's answer."""

import contextlib
import math
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from contenders import Shape, add_settings, contender
from measure import Failed, Run
from workloads import ROOT

# A run of this many intervals has time for its third checkpoint to become durable.
INTERVALS = 3.5
# With Regrow's own settings the yardstick fills its log, which brings a checkpoint about this often, in seconds.
DEFAULTS_INTERVAL = 20
MOST_TOUCHED, TOUCHERS = 128 << 30, 16


def add_options(parser):
    add_settings(parser)
    add = parser.add_argument
    add("--baseline-build", type=Path, metavar="DIR", help="a build of the commit in bench/BASELINE")
    add("--steps", type=int, help="by default, enough for three checkpoints. For coast, tides")
    add("--repeats", type=int, default=3, choices=range(1, 100), metavar="N")
    add("--timeout", type=int, default=600, metavar="SECONDS", help="the limit on one run")


def get_ready(options):
    if not options.build:
        subprocess.run(["make", "-s", "-C", ROOT], check=True, stdout=sys.stderr)
    options.build = (options.build or ROOT / "build").resolve()
    options.tools = options.build / "bench"
    if (cores := min(len(os.sched_getaffinity(0)), options.cores or math.inf)) < Shape().ranks:
        say(f"Plain MPI spins, so its figures mean nothing with {Shape().ranks} ranks on {cores} cores.")


def touch_memory():
    """A virtual machine's host backs each page on its first use, which would slow whichever contender came first."""
    available = next(line for line in Path("/proc/meminfo").read_text().splitlines() if "MemAvailable" in line)
    share = min(MOST_TOUCHED, int(available.split()[1]) * 1024 * 19 // 20) // TOUCHERS
    # Each holds its share until all have theirs, or it would be given the pages that another had just freed.
    script = f"import mmap; held = mmap.mmap(-1, {share}, mmap.MAP_PRIVATE | mmap.MAP_POPULATE); print(); input()"
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    touchers = [subprocess.Popen([sys.executable, "-uc", script], **pipes) for _ in range(TOUCHERS)]
    for toucher in touchers:
        toucher.stdout.readline()
    for toucher in touchers:
        toucher.stdin.write(b"\n"), toucher.stdin.close()
    for toucher in touchers:
        toucher.wait()


def say(text):
    print(text, file=sys.stderr, flush=True)


@contextlib.contextmanager
def scratch_for(entrant):
    """A directory in the contender's store. What a failure leaves there is kept, except for checkpoints."""
    scratch = Path(tempfile.mkdtemp(prefix="regrow-bench-", dir=entrant.store))
    try:
        yield scratch
    except Failed as failure:
        last_words = (scratch / "stderr").read_text(errors="replace")[-500:]
        raise Failed(f"{failure}. Its logs are in {scratch}, and it ended with:\n{last_words}") from None
    finally:
        shutil.rmtree(scratch / "store", ignore_errors=True)
    shutil.rmtree(scratch)


def timing(run):
    steps = run.fields("STEPS")
    figures = {"wall": run.seconds, "cpu": run.cpu_seconds, "rate": steps["count"] / steps["seconds"]}
    return figures | {"p50": steps["p50_us"], "p99": steps["p99_us"], "max_ms": steps["max_ms"]}


def answer_of(run: Run) -> list[str]:
    return [" ".join(words) for _, words in run.printed("RESULT")]


def run_once(entrant, program, arguments, read=timing, meanwhile=None):
    """Returns the answer, and the figures that `read` and `meanwhile` give."""
    command = [entrant.prepare(program), *arguments]
    with scratch_for(entrant) as scratch:
        with Run(scratch, entrant.cores, entrant.options.timeout) as run:
            run.launch(entrant.commands(command, scratch))
            figures = meanwhile(run) if meanwhile else {}
            run.finish()
        return answer_of(run), read(run) | figures | entrant.figures(run)


def add_run(runs, figures):
    for key, value in figures.items():
        runs.setdefault(key, []).append(value)


def race(entrants, program, arguments, repeats, **how):
    """Returns, for each contender's name, each figure's values in the order of the runs."""
    # Plain MPI goes first, so that a wrong answer is caught as soon as it is given.
    order = sorted(entrants, key=lambda name: not entrants[name].plain)
    first, expected = entrants[order[0]], None
    if not first.plain:
        expected, _ = run_once(contender("mpich-shm --cores 4096", first.options, first.shape), program, arguments, **how)
    results = {name: {} for name in entrants}
    for name in order * repeats:
        try:
            answer, figures = run_once(entrants[name], program, arguments, **how)
        except Failed as failure:
            raise Failed(f"{name} failed: {failure}") from None
        expected = answer if expected is None else expected
        if answer != expected:
            raise Failed(f"WRONG ANSWER: {name} printed {answer}, but plain MPI printed {expected}.")
        say(f"{name}: {figures['wall']:.2f} s" if "wall" in figures else name)
        add_run(results[name], figures)
    return results


def trial(workload, names, options):
    """The seconds of one short run of each, and a length that gives even the fastest three checkpoints."""
    entrants = {name: contender(name, options) for name in names}
    runs = race(entrants, workload.program, workload.arguments(workload.trial), 1, read=lambda run: run.fields("STEPS"))
    seconds = {name: figures["seconds"][0] for name, figures in runs.items()}
    # The median step is taken, since a short run has more than its share of slow ones.
    shortest = min(figures["p50_us"][0] * figures["count"][0] / 1e6 for figures in runs.values())
    length = workload.trial * INTERVALS * (options.checkpoint_every or DEFAULTS_INTERVAL) / shortest
    return seconds, options.steps or (math.ceil(length) if length < 1000 else int(round(length, -3)))
