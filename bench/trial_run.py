"""One machine's part in one trial of bench/scale: its daemon, its faults, and what it measures."""

import argparse
import json
import shutil
import signal
import subprocess
import threading
import time
from collections import Counter
from pathlib import Path
from typing import Any

import processes
from kit import mpich_commands
from trials import SLOW_SECONDS

SAMPLE_EVERY = 1
ASK_EVERY = 3
# A rival is ended this long after a fault, and started again when Regrow's default --failure-timeout has passed.
END_AFTER, RELAUNCH_AFTER = 2, 3


def read_output(stream):
    progress, lines, phases, counts = [], [], [], Counter()
    for line in stream:
        kind = line.split(" ", 1)[0]
        counts[kind[:20]] += 1
        if kind == "step":
            progress.append((time.time(), int(line.split()[1])))
        elif kind == "PHASES":
            phases.append(line.split(" ", 1)[1])
        elif kind != "LINE":
            lines.append(line.strip())
    return {"progress": progress, "lines": lines, "phases": phases, "line_counts": counts}


class MpichRun:
    def __init__(self, kit, plan, trial, job, address, _scratch):
        program = ["timeout", str(plan.timeout), kit / "bin" / trial["program"][0], *trial["program"][1:]]
        first, self.ranks = mpich_commands(kit, plan, job["addresses"], job["addresses"].index(address), program)
        self.rendezvous = [subprocess.Popen(command) for command in first]
        self.record = {"address": address, "job": job["name"], "samples": []}

    def run(self, start):
        time.sleep(max(0, start - time.time()))
        self.record.update(began=time.time(), start=start)
        ranks = [subprocess.Popen(command, stdout=subprocess.PIPE, text=True) for command in self.ranks]
        output = read_output(ranks[0].stdout)
        code = max((rank.wait() for rank in ranks), key=abs)
        if self.rendezvous:
            self.record.update(output, job_code=code, said="", statuses=[], console=[])
        return self.record | {"ended": time.time(), "code": code}

    def clear_up(self):
        processes.send(processes.descendants(), signal.SIGKILL)


class RivalRun:
    """A program with its own checkpoints, which is started again as a whole. Every machine knows when, from the plan.

    A lost machine stands in for its own spare. It loses its copies in memory, but keeps its restart files, as a shared file system would.
    """

    def __init__(self, kit: Path, plan: argparse.Namespace, trial: dict[str, Any], job: dict[str, Any], address: str, scratch: Path) -> None:
        form, every = trial["rival"]
        self.is_in_memory, self.faults, self.address, self.output = form == "memory", trial["faults"], address, scratch / "output"
        self.store = Path("/dev/shm/regrow-scale" if self.is_in_memory else plan.store, address)
        program = ["env", f"PARTNERS_ADDRESS={address}", "timeout", str(plan.timeout), kit / "bin" / form, *trial["program"][1:]]
        program += ["-d", self.store, "-n", str(plan.ranks), "-e", str(every)]
        self.first, self.ranks = mpich_commands(kit, plan, job["addresses"], job["addresses"].index(address), program)
        self.record = {"address": address, "job": job["name"], "samples": []}

    def launch(self, at: float) -> list[subprocess.Popen[bytes]]:
        self.store.mkdir(parents=True, exist_ok=True)
        for command in self.first:
            subprocess.Popen(command)
        time.sleep(max(0, at - time.time()))
        with self.output.open("a") as output:
            return [subprocess.Popen(command, stdout=output) for command in self.ranks]

    def run(self, start: float) -> dict[str, Any]:
        ranks, losses = self.launch(start), []
        for after, victims in self.faults:
            time.sleep(max(0, start + after - time.time()))
            if ranks[0].poll() is not None:
                break
            losses += [{"kind": "machine_lost", "machine": victim, "unix_ms": (start + after + END_AFTER) * 1000} for victim in victims]
            if self.address in victims:
                processes.send(processes.descendants(), signal.SIGSTOP)
                if self.is_in_memory:
                    shutil.rmtree(self.store)
            time.sleep(max(0, start + after + END_AFTER - time.time()))
            processes.send(processes.descendants(), signal.SIGKILL)
            ranks = self.launch(start + after + RELAUNCH_AFTER)
        code = max((rank.wait() for rank in ranks), key=abs)
        if self.first:
            lines = self.output.read_text().splitlines()
            said = [line for line in lines if line.startswith(("resumed", "RESULT"))]
            counts = Counter(line.partition(" ")[0] for line in lines)
            self.record.update(lines=said, line_counts=counts, progress=[], events=losses, job_code=code, said="", statuses=[], console=[])
        return self.record | {"began": start, "start": start, "ended": time.time(), "code": code}

    def clear_up(self) -> None:
        processes.send(processes.descendants(), signal.SIGKILL)
        shutil.rmtree(self.store)


class Run:
    def __init__(self, kit, plan, trial, job, address, scratch):
        self.regrow, self.plan, self.trial, self.address = kit / "bin/regrow", plan, trial, address
        # That is a spare if there is any, as a user's console shares no core with ranks either.
        self.job, self.scratch, self.has_console = scratch / "job", scratch, address == job["addresses"][-1]
        shutil.copytree(kit / "jobs" / job["name"], self.job)
        self.record = {"address": address, "job": job["name"], "samples": []}
        self.threads = []

    def ask(self, what):
        answer = subprocess.run([self.regrow, what, self.job, "--json"], capture_output=True)
        return json.loads(answer.stdout) if answer.returncode == 0 else None

    def run(self, start):
        """Returns when the job has ended, or this machine has fallen silent. `start` is the same on all machines."""
        time.sleep(max(0, start - time.time()))
        self.record.update(began=time.time(), start=start)
        busy = processes.busy_seconds()
        with open(self.scratch / "daemon.log", "w") as log:
            self.daemon = subprocess.Popen([self.regrow, "node", self.job, "--name", self.address], stderr=log)
        if self.has_console:
            self.threads = [threading.Thread(target=work) for work in (self.attach, self.watch)]
        self.threads += [threading.Thread(target=self.limp, args=[start + after]) for after, victims in self.trial["slowed"] if self.address in victims]
        for thread in self.threads:
            thread.start()
        mine = [start + after for after, victims in self.trial["faults"] if after and self.address in victims]
        until = min([start + self.plan.timeout, *mine])
        while self.daemon.poll() is None and time.time() < until:
            self.sample()
            time.sleep(max(0, min(SAMPLE_EVERY, until - time.time())))
        self.record.update(busy=processes.busy_seconds() - busy, ended=time.time(), code=self.daemon.poll())
        if not mine:
            self.read_counters()
        if self.record["code"] is None:
            # A stopped process closes no connection, and answers nothing, as when the power fails.
            self.daemon.send_signal(signal.SIGSTOP if mine else signal.SIGKILL)
            processes.send(processes.descendants(), signal.SIGSTOP if mine else signal.SIGKILL)
        for thread in self.threads:
            thread.join()
        self.record["log"] = (self.scratch / "daemon.log").read_text()[-2000:]
        return self.record

    def clear_up(self):
        processes.send(processes.descendants(), signal.SIGKILL)
        self.daemon.wait()
        shutil.rmtree(Path(self.plan.store) / self.address, ignore_errors=True)

    def limp(self, since):
        time.sleep(max(0, since - time.time()))
        pids = [self.daemon.pid, *processes.descendants([self.daemon.pid])]
        while time.time() < since + SLOW_SECONDS and self.daemon.returncode is None:
            for number in (signal.SIGSTOP, signal.SIGCONT):
                processes.send(pids, number)
                time.sleep(0.1)

    def sample(self):
        if usage := processes.usage(self.daemon.pid):
            self.record["samples"].append({"time": time.time(), "machine_mib": processes.machine_mib(), **usage})

    def attach(self):
        with open(self.scratch / "attach.log", "w") as log:
            self.console = subprocess.Popen([self.regrow, "attach", self.job], stdout=subprocess.PIPE, stderr=log, text=True)
        self.record.update(read_output(self.console.stdout), job_code=self.console.wait())
        self.record["said"] = (self.scratch / "attach.log").read_text()[-4000:]

    def watch(self):
        self.record.update(statuses=[], console=[])
        while self.daemon.returncode is None and "ended" not in self.record:
            time.sleep(ASK_EVERY)
            self.record["console"].append(processes.usage(self.console.pid))
            asked = time.time()
            if self.trial["is_watched"] and (status := self.ask("status")):
                counted = sum(rank["deliveries"] > 0 for rank in status["ranks"])
                summary = {"state": status["state"], "can_lose": status["can_lose"], "counted": counted}
                summary["checkpoints"] = min((rank["checkpoints"] for rank in status["ranks"]), default=0)
                self.record["statuses"].append({"time": asked, "seconds": time.time() - asked, **summary})

    def read_counters(self):
        status = self.ask("status") or {"machines": [], "ranks": []}
        self.record["ranks"] = [rank for rank in status["ranks"] if rank["machine"] == self.address]
        self.record["machine"] = next((one for one in status["machines"] if one["name"] == self.address), None)
        if self.has_console:
            self.record["events"] = self.ask("events")
