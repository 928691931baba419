"""Descriptors and connections, of which a large job may use only so many."""

import os
import re
import resource
import shutil
import subprocess
import time
from collections import Counter

from job import PATIENCE
from record import Unchecked

from .common import load, require, scenario
from .crowds import LARGE, SMALL, crowd, heard, is_true, rack_of, settled, sockets

LEAST_DESCRIPTORS = 1024
# A call that only finds the job brings a handshake and a headline. One that answers for a machine brings over twice this.
HANDSHAKE = 160


@scenario("crowd-few-descriptors", [41], size=SMALL)
def few_descriptors(job, size):
    """A rack is lost at the least hard limit. That is more than this job should need, so descriptors are counted too."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (256, LEAST_DESCRIPTORS))
    (peaks := job.folder / "peaks").mkdir()
    os.environ |= {"LD_PRELOAD": str(job.programs / "peak.so"), "PEAKS": str(peaks)}

    def count(status):
        for machine in status["machines"]:
            name, pid = machine["name"], machine["pid"]
            limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
            require(limits == (LEAST_DESCRIPTORS,) * 2, f"{name}'s limits on descriptors are {limits}")
            require((peaks / str(pid)).exists(), f"{name}'s descriptors could not be counted")
            allowed = size[0] + size[1] + 10 * sum(rank["machine"] == name for rank in status["ranks"]) + 200
            now = len(os.listdir(f"/proc/{pid}/fd"))
            most = max(now, *map(int, (peaks / str(pid)).read_text().split()))
            job.note(f"{name} has {now} descriptors, and has had {most}")
            require(most <= allowed, f"{name} has had {most} descriptors, and should need only {allowed}")

    count(status := crowd(job, size))
    job.destroy(*rack_of(status, 1), status=status)
    count(status := settled(job))
    is_true(job, status)
    job.finish()


@scenario("too-few-descriptors", [19, 41], quick=True)
def too_few_descriptors(job):
    resource.setrlimit(resource.RLIMIT_NOFILE, (256, LEAST_DESCRIPTORS - 1))
    load(job, "--machines 6")
    job.ended(2)
    require(not job.ranks() and "ulimit" in job.text("stderr"), f"ranks ran, or no advice came: {job.text('stderr')}")


@scenario("few-calls", [38], size=SMALL)
@scenario("few-calls-large", [38], size=LARGE)
def few_calls(job, size):
    """The console and `status` talk to 16 daemons, and the console watches five. Any other call must carry nothing."""
    status = crowd(job, size, long_lines=4)
    time.sleep(2)
    before = heard(job, status)
    job.advance(20)
    time.sleep(2)
    after = heard(job, status)
    connections = len(sockets(job.console.pid))
    asked = [calls_of_status(job) for _ in range(3)]
    job.finish()
    gains = [count - before.get(name, 0) for name, count in after.items()]
    # In 20 steps any one rank prints far more than this, and a daemon that is only watched says far less.
    talking, active = sum(gain > 16384 for gain in gains), sum(gain > 0 for gain in gains)
    # But one of those may be asked for its whole view, which is no more than `status` reads from the one that it asks.
    # However large views grow, what one rank prints must not pass for one.
    view = min(*(max(received.values()) for received, _ in asked), sum(gains) // len(status["ranks"]) // 2)
    talking -= any(16384 < gain <= view for gain in gains)
    require(talking <= 16, f"output comes from {talking} daemons")
    require(active <= 16 + 5, f"the console hears from {active} daemons")
    require(connections <= 32, f"the console has {connections} connections")
    for received, most in asked:
        talking = sum(count > HANDSHAKE for count in received.values())
        require(talking <= 16, f"`status` talks to {talking} daemons")
        require(most <= 32, f"`status` has {most} connections")


def calls_of_status(job):
    """The bytes that one `regrow status` read from each address that it called, and the most calls that it had open."""
    trace = job.folder / "status.trace"
    command = ["strace", "-f", "-qq", "-s0", "-e", "trace=connect,close,read,readv,recvfrom,recvmsg", "-o", trace]
    if not shutil.which("strace") or subprocess.run([*command, "true"], capture_output=True).returncode:
        raise Unchecked("`strace` does not work here")
    answer = subprocess.run([*command, job.regrow, "status", job.directory, "--json"], capture_output=True,
                            timeout=PATIENCE)
    require(answer.returncode == 0, f"`status` failed: {answer.stderr}")
    open_calls, received, most, begun = {}, Counter(), 0, {}
    for line in trace.read_text().splitlines():
        thread, call = line.split(None, 1)
        if call.startswith("<..."):
            call = begun.pop(thread, "") + call
        elif found := re.match(r'connect\((\d+), .*htons\((\d+)\).*?"([\d.]+)"', call):
            open_calls[found[1]] = address = f"{found[3]}:{found[2]}"
            received[address] += 0
            most = max(most, len(open_calls))
        elif found := re.match(r"close\((\d+)", call):
            open_calls.pop(found[1], None)
        elif call.endswith("<unfinished ...>"):
            begun[thread] = call
        if (found := re.match(r"re\w+\((\d+),.* = (\d+)$", call)) and found[1] in open_calls:
            received[open_calls[found[1]]] += int(found[2])
    job.note(f"`status` had {most} calls open at once, and read {dict(received.most_common())}")
    if not received:
        raise Unchecked("the calls of `status` were not found")
    return received, most
