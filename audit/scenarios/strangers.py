"""Callers without the key, and stored checkpoints that are not what was written."""

import os
import socket
import time
from contextlib import suppress

from record import Unchecked

from .common import copies, load, require, scenario


@scenario("launcher", [21, 24], quick=True)
def launcher_and_strangers(job):
    job.keep_checkpoints_in_stores()
    load(job, "--machines 6 --spares 1")
    job.checkpointed()
    for path in [job.directory, job.directory / "key", *job.store.glob("*"), *job.store.glob("*/*")]:
        with suppress(FileNotFoundError):
            require(path.stat().st_mode & 0o077 == 0, f"others may use {path}", 24)
    idle = []
    for machine in job.status()["machines"]:
        host, port = machine["address"].split(":")
        for garbage in [b"", b"", b"\xff" * 4096, os.urandom(1400)] * 20:
            with suppress(OSError), socket.socket(type=socket.SOCK_DGRAM) as datagrams:
                datagrams.sendto(garbage, (host, int(port)))
                idle.append(socket.create_connection((host, int(port)), timeout=5))
                idle[-1].sendall(garbage)
    job.advance()
    job.console.kill()
    job.console.wait()
    job.destroy("m0")
    goal, deadline = job.step() + 50, time.monotonic() + 90
    while job.step() < goal:
        require(time.monotonic() < deadline, "the job does not go on without `run`", 21)
        time.sleep(0.1)
    job.console = job.launch("attach", job.directory)
    job.finish()


@scenario("damaged-copies", [23], stale=None)
@scenario("stale-copies", [23, 34], stale=1)
@scenario("half-stale-copies", [23, 34], stale=0.5)
def damaged_copies(job, stale):
    """`stale` is the part of each file that holds the rank's previous checkpoint, as if writing over it was lost."""
    job.keep_checkpoints_in_stores()
    load(job, "--machines 6", every="6s")
    job.checkpointed()
    if stale and copies(job, 4):
        previous, goal = copies(job, 4)[0].read_bytes(), job.checkpoints()[4] + 1
        job.until("rank 4 has another checkpoint", lambda: job.checkpoints()[4] >= goal and len(copies(job, 4)) <= 3)
    before = job.checkpoints()[4]
    # The copy on the rank's own machine is the likeliest to be read.
    found = sorted(copies(job, 4), key=lambda path: path.parent.name != "m2")
    if len(found) < 3:
        raise Unchecked("the checkpoint files were not found")
    for path in found[:2]:
        with open(path, "r+b") as file:
            start = int(len(previous) * (1 - stale)) if stale else path.stat().st_size // 2
            file.seek(start)
            file.write(previous[start:] if stale else b"damaged!" * 512)
            if stale == 1:
                file.truncate()
    job.kill_rank(4)
    job.finish()
    if [event.get("checkpoint") for event in job.restorations()] != [before]:
        raise Unchecked("a new checkpoint came before the damaged one was needed")
