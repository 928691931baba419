"""Starts a job on machines within this computer, strikes it, and looks at it. It uses only Regrow's commands, signals and files."""
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

HERE = Path(__file__).resolve().parent
CONTROL = os.environ.get("CONTROL") == "1"
now = time.monotonic


class CannotTell(Exception):
    pass


def sandbox():
    """Runs the script again with its own mounts, network and process ids, so that nothing outlives it."""
    if os.environ.get("IN_SANDBOX") != "1":
        home = tempfile.mkdtemp(prefix="checkpoints-")
        try:
            command = ["unshare", "--mount", "--net", "--pid", "--fork", "--kill-child", "--mount-proc", sys.executable, "-B", *sys.argv]
            code = subprocess.run(command, env={**os.environ, "IN_SANDBOX": "1", "HOME_OF_TEST": home}, check=False).returncode
        finally:
            if os.environ.get("KEEP") != "1":
                shutil.rmtree(home, ignore_errors=True)
        sys.exit(code)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    return Path(os.environ["HOME_OF_TEST"])


def main(test):
    """`test` is given the prefix and a folder, and returns whether the bug showed and a verdict."""
    home = sandbox()
    try:
        has_shown, verdict = test(Path(sys.argv[1]).resolve(), home)
    except Exception as error:  # noqa: BLE001 (whatever breaks the script, it cannot tell)
        print(f"cannot tell: {type(error).__name__}: {error}".replace("\n", " | "))
        sys.exit(99)
    print(f"{'BUG' if has_shown else 'ok'}: {verdict}")
    sys.exit(1 if has_shown else 0)


def build(prefix, home, name, *flags):
    subprocess.run([prefix / "bin/mpicc", "-O2", "-o", home / name, HERE / f"{name}.c", *flags], check=True)
    return home / name


def tmpfs(path, size):
    path.mkdir(parents=True, exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size},mode=700", "none", path], check=True)


def processes():
    found = {}
    for pid in filter(str.isdigit, os.listdir("/proc")):
        try:
            state, _, _, session = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[:4]
            if state not in "ZX":
                found[int(pid)] = int(session), Path(f"/proc/{pid}/cmdline").read_text(errors="replace").split("\0")[:-1]
        except (OSError, ValueError):
            pass
    return found


def send(pids, number):
    for pid in pids:
        try:
            os.kill(pid, number)
        except ProcessLookupError:
            pass


class Job:
    def __init__(self, prefix, home, options, *command):
        self.regrow, self.home, self.dir, self.store = prefix / "bin/regrow", home, home / "job", home / "store"
        self.store.mkdir(exist_ok=True, mode=0o700)
        self.latest = None
        with (home / "stdout").open("w") as out, (home / "stderr").open("w") as err:
            self.process = subprocess.Popen([self.regrow, "run", "--job", self.dir, "--store", self.store, *options.split(), "--", *command],
                                            cwd=home, stdin=subprocess.DEVNULL, stdout=out, stderr=err)

    @property
    def stdout(self):
        return (self.home / "stdout").read_text(errors="replace")

    @property
    def stderr(self):
        return (self.home / "stderr").read_text(errors="replace")

    def ask(self, verb, *arguments, timeout=30):
        try:
            return subprocess.run([self.regrow, verb, self.dir, *map(str, arguments)], capture_output=True, text=True, timeout=timeout, cwd=self.home, check=False)
        except subprocess.TimeoutExpired:
            return subprocess.CompletedProcess(arguments, None, "", "no answer")

    def status(self):
        text = self.ask("status", "--json").stdout
        if text.startswith("{") and (status := json.loads(text))["ranks"]:
            self.latest = status
            return status

    def events(self):
        text = self.ask("events", "--json").stdout
        return json.loads(text) if text.startswith("[") else []

    def wait(self, holds, seconds=60):
        """The first status for which that holds, or None if the job ends or the time is over."""
        deadline = now() + seconds
        while now() < deadline and self.process.poll() is None:
            if (status := self.status()) and holds(status):
                return status
            time.sleep(0.1)

    def require(self, holds, what, seconds=60):
        if not (status := self.wait(holds, seconds)):
            raise CannotTell(f"no {what}: {self.stderr[-400:]}")
        return status

    def is_calm(self, status):
        alive = processes()
        return (status["state"] == "running" and all(rank["exit"] is not None or rank["pid"] in alive and not rank["recovering"] for rank in status["ranks"])
                and all(m["state"] in ("lost", "drained") or m["state"] == "up" and m["pid"] in alive for m in status["machines"]))

    def pids(self, *names):
        """The daemons of these machines, and then all else that runs on them."""
        alive = processes()
        daemons = [pid for pid, (session, words) in alive.items()
                   if pid == session and words[1:3] == ["node", str(self.dir)] and set(names) & set(words)]
        return daemons + [pid for pid, (session, _) in alive.items() if session in daemons and pid != session]

    def kill(self, *names):
        pids = self.pids(*names)
        send(pids, signal.SIGSTOP)
        send(pids, signal.SIGKILL)

    def start(self, name, *arguments):
        with (self.home / f"{name}.log").open("a") as log:
            return subprocess.Popen([self.regrow, "node", self.dir, "--name", name, *arguments], cwd=self.home, stdin=subprocess.DEVNULL,
                                    stdout=log, stderr=log, start_new_session=True)

    def finish(self, seconds=60):
        """Tells the program to end. Returns the job's code, or None if it does not end."""
        (self.home / "finish").touch()
        try:
            return self.process.wait(seconds)
        except subprocess.TimeoutExpired:
            return None


def disk(path, size):
    """A small ext4 of its own, which goes with the sandbox."""
    path.mkdir(parents=True)
    subprocess.run(f"truncate -s {size} {path}.img && mkfs.ext4 -q -m 0 {path}.img && mount -o loop {path}.img {path} && rm {path}.img "
                   f"&& rmdir {path}/lost+found && chmod 700 {path}", shell=True, check=True)


def show_free_memory(home, mib):
    """Makes /proc/meminfo say so within the sandbox, from now on."""
    path, is_first = home / "meminfo", not (home / "meminfo").exists()
    lines = [f"MemAvailable: {mib << 10:12} kB" if line.startswith("MemAvailable") else line for line in Path("/proc/meminfo").read_text().splitlines()]
    with path.open("w" if is_first else "r+") as file:
        file.write("\n".join(lines) + "\n")
    if is_first:
        subprocess.run(["mount", "--bind", path, "/proc/meminfo"], check=True)


def limit_memory(home, program, mib):
    """Keeps /proc/meminfo saying what a computer with so much memory would have left, after the ranks and their staging.
    Returns a list of all that they have taken, in MiB."""
    def taken(pid):
        try:
            pages = [int(word) for word in Path(f"/proc/{pid}/statm").read_text().split()]
            staging = {os.stat(it).st_blocks * 512 for it in os.scandir(f"/proc/{pid}/fd") if "regrow-staging" in os.readlink(it)}
            return (pages[1] - pages[2]) * 4096 + sum(staging)
        except OSError:
            return 0

    def follow():
        while True:
            ranks = [pid for pid, (_, words) in processes().items() if words[:1] == [str(program)]]
            readings.append(sum(map(taken, ranks)) >> 20)
            show_free_memory(home, max(0, mib - readings[-1]))
            time.sleep(0.05)
    readings = []
    show_free_memory(home, mib)
    threading.Thread(target=follow, daemon=True).start()
    return readings
