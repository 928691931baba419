"""Takes machines from a job at full load, one after another, and times each stall from outside."""

import bisect
import random
import shutil
import signal
import statistics
import time

import processes
from contenders import Regrow, Rival, contender
from measure import Failed, Run
from race import add_run, answer_of, run_once, say, scratch_for
from workloads import WORKLOADS, Workload

# A silent machine stops with its connections open, as one that loses power does, so it must be timed out.
FAULTS = {"killed": [signal.SIGSTOP, signal.SIGKILL], "silent": [signal.SIGSTOP]}
STEPS_PER_LINE = 50
# A run that is timed as a whole prints only this many lines to time each loss by.
LINES_PER_LOSS = 100
# Regrow's default --failure-timeout, which the rival's watchdog is given too.
FAILURE_TIMEOUT = 3


def phases(count):
    """When to strike, in intervals after a checkpoint has become durable.

    Each is drawn from its own part of the interval, so luck cannot leave out the last part, which has most to replay.
    """
    dice = random.Random(count)
    return dice.sample([(part + dice.random()) / count for part in range(count)], count)


class Progress:
    """When rank 0 first reached each step. The rival reaches some twice."""

    def __init__(self, run):
        self.run, self.read, self.steps, self.times, self.digests = run, 0, [], [], []

    def update(self):
        lines = self.run.lines[self.read :]
        self.read += len(lines)
        for when, line in lines:
            word, *rest = line.split() or [""]
            if word == "step" and (not self.steps or int(rest[0]) > self.steps[-1]):
                self.steps.append(int(rest[0])), self.times.append(when), self.digests.append(rest[1])
        return self

    def resumed(self, fault):
        """The end of the pause at the time `fault`, once a second's progress has followed it."""
        times = self.update().times[bisect.bisect(self.times, fault) - 1 :]
        if len(times) < 2:
            return None
        _, end = max((end - start, end) for start, end in zip(times, times[1:]) if start < fault + 1)
        return end if times[-1] > max(end, fault + 1) + 1 else None


class RegrowTarget:
    def __init__(self, entrant, run, command):
        self.entrant, self.run, self.deliveries = entrant, run, []
        entrant.flags += [] if "--spares" in entrant.flags else ["--spares", "1"]
        run.launch(entrant.commands(command, run.scratch))
        run.until(lambda: (status := entrant.ask("status", run)) and status["ranks"] and all(map(_pid, status["ranks"])))
        self.cores = {}
        if share := entrant.options.cores_per_machine:
            for n, machine in enumerate(self.look()["machines"]):
                self.cores[machine["name"]] = entrant.cores[n * share : (n + 1) * share]
                processes.confine(self.pids(machine["name"]), self.cores[machine["name"]])

    def look(self):
        self.status = self.run.until(lambda: self.entrant.ask("status", self.run))
        self.deliveries.append((time.time(), [rank["deliveries"] for rank in self.status["ranks"]]))
        return self.status

    def pids(self, machine):
        daemons = [daemon for daemon in self.status["machines"] if daemon["name"] == machine]
        return list(map(_pid, daemons + [rank for rank in self.status["ranks"] if rank["machine"] == machine]))

    def checkpoints(self):
        return min(rank["checkpoints"] for rank in self.look()["ranks"])

    def choose(self, dice):
        """Rank 0's machine is spared, since its lines show the progress."""
        homes = [rank["machine"] for rank in self.status["ranks"]]
        self.victim = dice.choice(sorted(set(homes) - {homes[0]}))
        return self.pids(self.victim)

    def recover(self, fault, pids, progress):
        before = self.status["ranks"]
        resumed = self.run.until(lambda: progress.resumed(fault), 0.1)
        # The stall must not count as work that a later failure has to replay.
        self.deliveries.append((resumed, self.deliveries[-1][1]))
        hit = [rank["rank"] for rank in before if rank["machine"] == self.victim]
        ranks = self.look()["ranks"]
        restarted = [new["rank"] for old, new in zip(before, ranks) if new["incarnation"] != old["incarnation"]]
        if restarted != hit:
            raise Failed(f"the fault hit ranks {hit}, but ranks {restarted} were restarted")
        events = self.entrant.ask("events", self.run)
        lost, restored = (
            max(event["unix_ms"] for event in events if event["kind"] == kind) / 1000
            for kind in ("machine_lost", "rank_restored")
        )
        began = min(self.time_of(rank, ranks[rank].get("restored_deliveries", 0), fault) for rank in hit)
        self.replace(pids)
        return lost, restored, resumed, began

    def has_restarted(self, rank: int) -> bool:
        """Since the last look."""
        status = self.entrant.ask("status", self.run)
        return bool(status) and status["ranks"][rank]["incarnation"] > self.status["ranks"][rank]["incarnation"]

    def replace(self, pids: list[int]) -> None:
        """Ends the machine that was struck, and brings it back as a spare."""
        processes.send(pids, signal.SIGKILL)
        self.run.until(lambda: processes.has_ended(pids[0]))
        node = [self.entrant.regrow, "node", self.run.scratch / "job", "--name", self.victim]
        self.run.start(node, self.cores.get(self.victim))
        self.run.until(lambda: all(machine["state"] == "up" for machine in self.look()["machines"]), 0.25)

    def time_of(self, rank, deliveries, before):
        """When the rank first had that many."""
        seen = [(self.run.began, 0), *((when, counts[rank]) for when, counts in self.deliveries if when <= before)]
        for (start, low), (end, high) in zip(seen, seen[1:]):
            if low <= deliveries < high:
                return start + (end - start) * (deliveries - low) / (high - low)
        return before


class RivalTarget:
    """Plain MPI notices a killed rank and ends the job. It never notices a silent one, so a watchdog does."""

    def __init__(self, entrant, run, command):
        self.entrant, self.run, self.command = entrant, run, command
        run.launch(entrant.commands(command, run.scratch))

    def checkpoints(self):
        return len(self.run.printed("checkpoint"))

    def choose(self, dice):
        shape = self.entrant.shape
        self.victim = dice.randrange(1, shape.machines)
        ranks = {pid: processes.variable(pid, "OMPI_COMM_WORLD_RANK") for pid in processes.descendants()}
        return [pid for pid, rank in ranks.items() if rank and int(rank) // shape.per_machine == self.victim]

    def recover(self, fault, pids, progress):
        launcher, store = self.run.launched[0], self.run.scratch / "store"
        while launcher.poll() is None and time.time() < progress.update().times[-1] + FAILURE_TIMEOUT:
            time.sleep(0.005)
        lost = time.time()
        processes.send(processes.descendants(), signal.SIGKILL)
        (store / f"m{self.victim}").rename(store / "lost")
        self.run.launch(self.entrant.commands(self.command, self.run.scratch))
        resumed = self.run.until(lambda: progress.resumed(fault), 0.1)
        shutil.rmtree(store / "lost")
        restored, [step] = self.run.printed("resumed")[-1]
        self.run.until(lambda: self.run.printed("checkpoint")[-1][0] > restored, 0.1)
        return lost, restored, resumed, progress.times[bisect.bisect_left(progress.steps, int(step))]


def _pid(process):
    return process["pid"]


def suffer(entrant, fault_name, moments, workload):
    """Returns the figures of each failure, and the last step that was reached, with its digest."""
    command = [entrant.prepare(workload.program), *workload.arguments(10**12), "-p", STEPS_PER_LINE]
    failures, dice = [], random.Random(0)
    with scratch_for(entrant) as scratch, Run(scratch, entrant.cores, entrant.options.timeout) as run:
        progress = Progress(run)
        target = {Regrow: RegrowTarget, Rival: RivalTarget}[type(entrant)](entrant, run, command)
        for phase in moments:
            so_far = target.checkpoints()
            run.until(lambda: target.checkpoints() > so_far, 0.1)
            due = time.time() + phase * entrant.options.checkpoint_every
            run.until(lambda: target.checkpoints() and time.time() > due - 0.25, 0.1)
            pids = target.choose(dice)
            time.sleep(max(0, due - time.time()))
            fault = time.time()
            for number in FAULTS[fault_name]:
                processes.send(pids, number)
            lost, restored, resumed, began = target.recover(fault, pids, progress)
            after = progress.update().times[bisect.bisect(progress.times, resumed) :]
            times = {"stall": resumed - fault, "detection": lost - fault, "restore": restored - lost}
            times |= {"replay": resumed - restored, "original": fault - began}
            times["step_after_us"] = statistics.median(b - a for a, b in zip(after, after[1:])) / STEPS_PER_LINE * 1e6
            say(" ".join(f"{key}={value:.2f}" for key, value in times.items()))
            failures.append(times)
    return failures, (progress.steps[-1], progress.digests[-1])


def outlast(entrant: Regrow, workload: Workload, steps: int, moments: list[float]) -> tuple[list[str], Run, int]:
    """Runs to the end, while a machine falls silent at each of these shares of the steps. Returns the answer, the run, and its checkpoints."""
    per_line = max(1, steps // LINES_PER_LOSS // len(moments))
    command = [entrant.prepare(workload.program), *workload.arguments(steps), "-p", per_line]
    dice, restarts, pids = random.Random(0), [0] * entrant.shape.ranks, []
    with scratch_for(entrant) as scratch:
        with Run(scratch, entrant.cores, entrant.options.timeout) as run:
            progress, target = Progress(run), RegrowTarget(entrant, run, command)
            for moment in moments:
                if pids:
                    target.replace(pids)
                due = min(moment * steps, steps - 3 * per_line)
                run.until(lambda: progress.update().steps and progress.steps[-1] >= due)
                target.look()
                processes.send(pids := target.choose(dice), signal.SIGSTOP)
                hit = [rank["rank"] for rank in target.status["ranks"] if rank["machine"] == target.victim]
                restarts = [count + (rank in hit) for rank, count in enumerate(restarts)]
                while run.launched[0].poll() is None and not target.has_restarted(hit[0]):
                    time.sleep(0.5)
                processes.send(pids, signal.SIGKILL)
            run.finish()
        if not (status := entrant.ask("status", run)):
            raise Failed("`regrow status` gave no answer")
        if (seen := [rank["incarnation"] for rank in status["ranks"]]) != restarts:
            raise Failed(f"the ranks were restarted {seen} times, but the faults hit them {restarts} times")
        return answer_of(run), run, min(rank["checkpoints"] for rank in status["ranks"] if not rank["incarnation"])


def check(reached, workload, options, plain="mpich-shm --cores 4096"):
    """The runs are cut short, so their last digests are compared. Each depends on all of every rank's state."""
    arguments = [*workload.arguments(max(step for step, _ in reached) + 1), "-p", STEPS_PER_LINE]
    plain = contender(plain, options)
    _, digests = run_once(plain, workload.program, arguments, lambda run: dict(line for _, line in run.printed("step")))
    for step, digest in reached:
        if digests[str(step)] != digest:
            raise Failed(f"WRONG ANSWER: step {step} had the digest {digest}, but {digests[str(step)]} under plain MPI.")


def stalls(trials, runs, options, workload=WORKLOADS["named"]):
    """`trials` gives each name a contender and a fault. They take turns, and `runs` has the moments for each turn."""
    results, reached = {name: {} for name in trials}, []
    for moments in runs:
        for name, (who, fault) in trials.items():
            failures, end = suffer(contender(who, options), fault, moments, workload)
            reached.append(end)
            for figures in failures:
                add_run(results[name], figures)
    check(reached, workload, options)
    return results
