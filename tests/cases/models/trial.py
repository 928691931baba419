"""What the scripts of `models`, `process` and `suspected` share: a job on a small cluster, its faults, and the verdict."""
import contextlib
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import cluster

HERE = Path(__file__).parent.resolve()
IS_CONTROL = os.environ.get("CONTROL") == "1"


class Unclear(Exception):
    pass


class Trial:
    """Four ranks on four hosts, and two spares, with default settings."""

    def __init__(self, prefix, home, hosts=6, spares=2, own_disks=False):
        self.home, self.prefix = Path(home), Path(prefix).resolve()
        self.work, self.job = self.home / "work", self.home / "job"
        self.work.mkdir()
        self.cluster = cluster.Cluster(prefix, self.home / "cluster", hosts, spares=spares, own_disks=own_disks)
        self.launcher = None

    def shell(self, line):
        done = subprocess.run(line, shell=True, cwd=self.work, env=self.cluster.env, capture_output=True, text=True, timeout=60, check=False)
        if done.returncode != 0:
            raise Unclear(f"`{line}` failed: {done.stderr[-300:]}")
        return done.stdout

    def build(self, source, flags="", name="model"):
        compiler = {".c": "mpicc.mpich", ".cc": "mpicxx.mpich"}.get(Path(source).suffix, "mpif90.mpich")
        self.shell(f"{compiler} -O1 {HERE / source} -o {name} {flags}")

    def script(self, name, text):
        (self.work / name).write_text(text)
        (self.work / name).chmod(0o755)

    def launch(self, *words):
        with open(self.home / "stdout", "ab") as out, open(self.home / "stderr", "ab") as err:
            self.launcher = self.cluster.start([self.cluster.regrow, *words], cwd=self.work, stdout=out, stderr=err)

    def hold(self):
        """Keeps the program from its last steps. See ../hold.h."""
        (self.work / "hold").touch()

    def release(self):
        (self.work / "hold").unlink(missing_ok=True)

    def run(self, *program, options=(), ranks=4):
        self.hold()
        self.launch("run", "-n", ranks, "--hosts", self.cluster.hosts, "--store", self.cluster.store, "--job", self.job,
                     *options, "--", *program)

    def resume(self, *options):
        for name in self.cluster.names:
            if name not in self.cluster.holders:
                self.cluster.boot(name)
        self.launch("resume", self.job, *options)

    def stdout(self):
        return (self.home / "stdout").read_text(errors="replace")

    def stderr(self):
        return (self.home / "stderr").read_text(errors="replace")

    def wait_until(self, is_true, what, limit=60):
        """The limit begins anew with each step that is printed. These programs have only so many."""
        steps = None
        while not is_true():
            if steps != (steps := len(set(re.findall(r"^step \d+", self.stdout(), re.MULTILINE)))):
                end = time.time() + limit
            if time.time() > end or self.launcher.poll() is not None and not is_true():
                raise Unclear(f"{what} did not come: {self.stderr()[-600:]}")
            time.sleep(0.02)

    def await_file(self, name):
        self.wait_until((self.work / name).exists, name)

    def await_line(self, text):
        self.wait_until(lambda: text in self.stdout(), f"`{text}`")

    def host_of(self, rank):
        self.wait_until(lambda: self.cluster.status(self.job).get("ranks"), "a status")
        return next(it["machine"] for it in self.cluster.status(self.job)["ranks"] if it["rank"] == rank)

    def crash(self, rank):
        before = self.stderr().count(" is lost: ")
        self.cluster.crash(self.host_of(rank))
        self.wait_until(lambda: self.stderr().count(" is lost: ") > before, "the news of the crash")

    def archive(self):
        done = self.cluster.command("archive", self.job)
        if done.returncode != 0:
            raise Unclear(f"no archive: {done.stderr[-400:]}")

    def stop(self):
        done = self.cluster.command("stop", self.job)
        if done.returncode != 75:
            raise Unclear(f"the job was not stopped: {done.stderr[-400:]}")
        self.launcher.wait(30)

    def cut_power(self):
        self.cluster.crash(*self.cluster.holders)
        self.launcher.kill()
        self.launcher.wait()

    def end(self, limit=80):
        self.release()
        self.wait_until(lambda: self.launcher.poll() is not None, "the job's end", limit)
        return self.launcher.returncode

    def reason(self):
        """The console's words for a halt, a doubt or a refusal."""
        lines = [it for it in self.stderr().splitlines() if re.search("halted:|the answer may be wrong|refus", it)]
        return re.sub(r"^regrow: (\d\S+ \S+ )?", "", (lines or self.stderr().splitlines() or [""])[-1]).replace(str(self.home), "")[:300]


@contextlib.contextmanager
def trial(prefix, kind=Trial, **shape):
    home = tempfile.mkdtemp(prefix="regrow-trial-")
    it = None
    try:
        it = kind(prefix, home, **shape)
        yield it
    finally:
        if it:
            if os.environ.get("VERBOSE") and it.launcher:
                print(it.stderr(), it.stdout()[-600:])
            it.cluster.close()
        subprocess.run(["umount", "-l", f"{home}/disk"], stderr=subprocess.DEVNULL, check=False)
        shutil.rmtree(home, ignore_errors=True)


def main(case, **shape):
    """`case` is given a trial, and returns what is wrong, or None."""
    cluster.enter_namespaces()
    try:
        with trial(sys.argv[1], **shape) as it:
            wrong = case(it)
    except Exception as error:  # noqa: BLE001 (whatever breaks the script, it cannot tell)
        print(f"UNCLEAR: {type(error).__name__}: {error}")
        sys.exit(99)
    print(f"BUG: {wrong}" if wrong else "right: the job ended with 0, and with the right output")
    sys.exit(1 if wrong else 0)


def lines_of_steps(steps, ranks=4):
    """What each of the programs beside this file prints."""
    values, lines = list(range(ranks)), []
    for step in range(steps):
        values = [(sum(values) * 31 + rank + step) % 1000003 for rank in range(ranks)]
        if step % 10 == 0:
            lines.append(f"step {step} {values[0]}")
    return lines


def judge(it, ranks=4):
    """What is wrong with the job's end, or None."""
    code = it.end()
    if code != 0:
        return f"exit {code}: {it.reason()}"
    if [line for line in it.stdout().splitlines() if line.startswith("step")] != lines_of_steps(200, ranks):
        return "exit 0 with other lines than an undisturbed run's"
