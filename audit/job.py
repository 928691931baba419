"""Starts one job, watches it from outside, and fails its machines."""

import ctypes
import json
import os
import shutil
import signal
import socket
import subprocess
import tempfile
import time
from contextlib import suppress
from pathlib import Path

from record import pid_of, process_of

# No wait is longer. It is far more than anything needs, so that a busy machine breaks no promise.
PATIENCE = 90


class Broken(Exception):
    """The scenario's promise does not hold."""


class Hung(Broken):
    pass


def adopt_orphans():
    """Keeps every daemon a descendant of this process, even when `regrow run` is gone."""
    set_child_subreaper = 36
    ctypes.CDLL(None).prctl(set_child_subreaper, 1, 0, 0, 0)


def descendants(ancestor):
    children, alive = {}, set()
    for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
        with suppress(OSError, ValueError):
            state, parent = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[:2]
            children.setdefault(int(parent), []).append(pid)
            if state not in "ZX":
                alive.add(pid)
    found = list(children.get(ancestor, []))
    for pid in found:
        found += children.get(pid, [])
    return [pid for pid in found if pid in alive]


def process_name(pid):
    """As programs/record.h makes it. None once the process has gone."""
    with suppress(OSError):
        started = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[19]
        return f"{pid}-{started}-{Path('/proc/sys/kernel/random/boot_id').read_text().strip()}"


def send(pids, number):
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, number)


def end_descendants():
    while pids := descendants(os.getpid()):
        send(pids, signal.SIGKILL)
        time.sleep(0.05)


class Job:
    def __init__(self, build, programs, folder):
        self.regrow, self.programs, self.folder = str(build / "bin/regrow"), programs, folder
        self.directory, self.store = folder / "job", folder / "store"
        self.began = time.monotonic()
        self.console = None
        self.paused = {}
        # The rank, and the kind of its events, that show which step the job has reached.
        self.pace = 0, "step"
        # Records of an earlier run, which say nothing of this one's progress.
        self.past = set()
        (folder / "failed").touch()

    def keep_checkpoints_in_stores(self):
        """For a scenario that finds, holds or damages their files. Call it before the start."""
        os.environ["REGROW_CHECKPOINTS_IN"] = "store"

    def note(self, text):
        with open(self.folder / "faults", "a") as faults:
            print(f"{time.monotonic() - self.began:6.2f} s: {text}", file=faults)

    def launch(self, *arguments, stdout="stdout", mode="w"):
        self.note("regrow " + " ".join(map(str, arguments)))
        with open(self.folder / stdout, mode) as out, open(self.folder / "stderr", "a") as err:
            return subprocess.Popen([self.regrow, *map(str, arguments)], cwd=self.folder,
                                    stdin=subprocess.DEVNULL, stdout=out, stderr=err)

    def begin(self, verb, *arguments, directory=None):
        """Starts a command beside the job. `answer` waits for it."""
        self.note(f"regrow {verb} " + " ".join(map(str, arguments)))
        said = tempfile.TemporaryFile("w+", errors="replace")
        command = subprocess.Popen([self.regrow, verb, directory or self.directory, *map(str, arguments)],
                                   cwd=self.folder, stdin=subprocess.DEVNULL, stdout=said, stderr=said)
        command.said = said
        return command

    def answer(self, command):
        """Its exit code, and all that it said."""
        try:
            code = command.wait(PATIENCE)
        except subprocess.TimeoutExpired:
            raise Hung(f"`regrow {command.args[1]}` did not return within {PATIENCE} s") from None
        with command.said as file:
            file.seek(0)
            said = " ".join(file.read().split())
        self.note(f"`{command.args[1]}` gave {code}: {said[:600]}")
        return code, said

    def ask(self, verb, *arguments, directory=None):
        return self.answer(self.begin(verb, *arguments, directory=directory))

    def start(self, options, program, *arguments, script=None):
        (self.folder / "program").write_text(program)
        wrapper = [Path(__file__).resolve().parent / "programs" / script] if script else []
        self.console = self.launch("run", "--job", self.directory, "--store", self.store, *options.split(),
                                   "--", *wrapper, self.programs / program, self.folder, *arguments)

    def text(self, name):
        return (self.folder / name).read_text(errors="replace")

    def signal(self, name):
        (self.folder / name).touch()

    def status(self):
        def ask():
            answer = subprocess.run([self.regrow, "status", self.directory, "--json"], capture_output=True,
                                    timeout=PATIENCE)
            return answer.returncode == 0 and json.loads(answer.stdout)

        return self.until("`regrow status` answers", ask)

    def events(self, kind):
        answer = subprocess.run([self.regrow, "events", self.directory, "--json"], capture_output=True)
        return [event for event in json.loads(answer.stdout) if event["kind"] == kind]

    def restorations(self):
        return self.events("rank_restored")

    def machine(self, name):
        return [machine for machine in self.status()["machines"] if machine["name"] == name][-1]

    def until(self, what, condition, every=0.05):
        deadline = time.monotonic() + PATIENCE
        while True:
            ended = self.console.poll() is not None
            if value := condition():
                return value
            if ended:
                raise Broken(f"the job ended with {self.console.returncode} while waiting until {what}: "
                             + " ".join(self.text("stderr").splitlines()[-2:]))
            if time.monotonic() > deadline:
                raise Hung(f"waited {PATIENCE} s in vain until {what}")
            time.sleep(every)

    def recorded(self, rank, kind, within=""):
        """The arguments of the latest events of this kind, from each incarnation that has one near its end."""
        found = []
        for path in set(self.folder.glob(f"{within}{rank}.*.record")) - self.past:
            with open(path, "rb") as file:
                file.seek(max(0, path.stat().st_size - 16384))
                rows = [line.split() for line in file.read().decode().split("\n")[:-1]]
            found += [row[5:] for row in rows if row[4:5] == [kind]][-1:]
        return found

    def step(self):
        return max((int(arguments[0]) for arguments in self.recorded(*self.pace)), default=0)

    def furthest_step(self):
        """Counts those that a resume undid."""
        return max([self.step()] + [int(arguments[0]) for arguments in self.recorded(0, "step", within="leg.*/")])

    def ranks(self):
        paths = [*self.folder.glob("*.record"), *self.folder.glob("leg.*/*.record")]
        return len({path.name.split(".")[0] for path in paths})

    def advance(self, steps=20):
        """Steps are collective, so a few new ones prove that every rank has caught up."""
        goal = self.step() + steps
        self.until(f"the job reaches step {goal}", lambda: self.step() >= goal)

    def checkpoints(self):
        return [rank["checkpoints"] for rank in self.status()["ranks"]]

    def checkpointed(self):
        self.advance()
        self.until("every rank has a checkpoint", lambda: min(self.checkpoints()) > 0)
        self.advance(10)

    def named(self, pids):
        """The job's processes that have these pids now. For one that has gone, it is the last that recorded with that pid."""
        mine = set(descendants(os.getpid()))
        for pid in filter(None, pids):
            if pid in mine and (name := process_name(pid)):
                yield name
            elif names := [name for name in map(process_of, self.folder.glob("*.record")) if pid_of(name) == pid]:
                yield max(names, key=lambda name: int(name.split("-")[1]))

    def blame(self, pids):
        self.blame_named(self.named(pids))

    def blame_named(self, processes):
        with open(self.folder / "failed", "a") as failed:
            failed.writelines(f"{os.uname().nodename}:{process}\n" for process in processes)

    def blame_ranks(self, ranks):
        """Every process that they have had so far."""
        self.blame_named(process_of(path) for rank in ranks for path in self.folder.glob(f"{rank}.*.record"))

    def owns(self, pid):
        return pid in descendants(os.getpid())

    def processes(self, name):
        daemon = self.machine(name)["pid"]
        return [daemon, *descendants(daemon)]

    def pause(self, *names, status=None, unless_gone=False):
        """Returns those that were paused, which with `unless_gone` leaves out any whose daemon is not running."""
        daemons = {machine["name"]: machine["pid"] for machine in (status or self.status())["machines"]}
        mine = descendants(os.getpid())
        if (strangers := [name for name in names if daemons[name] not in mine]) and not unless_gone:
            raise Broken(f"`status` gives pids for {strangers} that are not the job's")
        names = [name for name in names if name not in strangers]
        send([daemons[name] for name in names], signal.SIGSTOP)
        self.note(f"paused {names}")
        for name in names:
            self.paused[name] = [daemons[name], *descendants(daemons[name])]
            send(self.paused[name], signal.SIGSTOP)
        return names

    def resume(self, *names):
        self.note(f"resumed {names}")
        mine = set(descendants(os.getpid()))
        for name in names:
            send([pid for pid in self.paused.pop(name) if pid in mine], signal.SIGCONT)

    def silence(self, *names, status=None, unless_gone=False):
        """A pause after which the machines' ranks may rightly be restarted."""
        status = status or self.status()
        names = self.pause(*names, status=status, unless_gone=unless_gone)
        # A rank that has already exited is no longer among the machine's processes, but goes with it.
        self.blame(rank["pid"] for rank in status["ranks"] if rank["machine"] in names)
        paused = list(self.named(pid for name in names for pid in self.paused[name]))
        self.blame_named(paused)
        with open(self.folder / "frozen", "a") as frozen:
            frozen.writelines(f"{process} {time.time_ns()}\n" for process in paused)
        return names

    def destroy(self, *names, status=None, unless_gone=False):
        """All stop before any dies, and their disks go first, so that none can help another."""
        names = self.silence(*names, status=status, unless_gone=unless_gone)
        for name in names:
            shutil.rmtree(self.store / name, ignore_errors=True)
        doomed = {pid for name in names for pid in self.paused.pop(name)}
        send(doomed, signal.SIGKILL)
        self.note(f"killed and wiped {names}")

    def replace(self, machine, name):
        """Starts a daemon at a destroyed machine's address, once the kernel has let go of it."""
        host, port = machine["address"].split(":")

        def free():
            with suppress(OSError), socket.socket(type=socket.SOCK_DGRAM) as gossip:
                gossip.bind((host, int(port)))
                socket.create_server((host, int(port))).close()
                return True

        self.until(f"{machine['address']} is free", free)
        self.launch("node", self.directory, "--name", name, "--address", machine["address"], "--rack", machine["rack"],
                    stdout="nodes", mode="a")

    def kill_rank(self, rank):
        self.kill_ranks(rank)

    def kill_ranks(self, *ranks):
        """All stop before any dies."""
        status = self.status()
        pids = [status["ranks"][rank]["pid"] for rank in ranks]
        if not set(pids) <= set(descendants(os.getpid())):
            raise Broken(f"`status` gives a pid for one of ranks {ranks} that is not the job's")
        self.blame(pids)
        self.note(f"killed ranks {ranks}")
        send(pids, signal.SIGSTOP)
        send(pids, signal.SIGKILL)

    def filter(self, *rules):
        """Only for a scenario that has a network namespace to itself."""
        table = ["table ip audit {", "chain faults {", "type filter hook input priority 0", *rules, "}", "}", ""]
        subprocess.run(["nft", "-f", "-"], input="\n".join(table).encode(), check=True)
        self.note(f"filtering: {rules}")

    def cut(self, name, directions):
        address = self.machine(name)["address"].split(":")[0]
        self.blame(self.processes(name))
        self.filter(*[f"ip {direction} {address} drop" for direction in directions])

    def heal(self):
        subprocess.run(["nft", "delete", "table", "ip", "audit"], check=True)
        self.note("healed")

    def ended(self, *codes):
        try:
            code = self.console.wait(PATIENCE)
        except subprocess.TimeoutExpired:
            raise Hung(f"the job did not end within {PATIENCE} s") from None
        (self.folder / "exit").write_text(f"{code}\n")
        self.note(f"ended with {code}")
        if codes and code not in codes:
            raise Broken(f"the job ended with {code}, not {' or '.join(map(str, codes))}: "
                         + " ".join(self.text("stderr").splitlines()[-2:]))
        deadline = time.monotonic() + PATIENCE
        while left := descendants(os.getpid()):
            if time.monotonic() > deadline:
                raise Hung(f"processes {left} were still there {PATIENCE} s after the job ended")
            time.sleep(0.1)
        return code

    def finish(self):
        self.advance()
        self.signal("finish")
        (self.folder / "linger").unlink(missing_ok=True)
        self.ended(0)
