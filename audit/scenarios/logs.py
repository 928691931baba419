"""Sender logs that fill, and vaults with no room for the checkpoints that would free them."""

import subprocess
import time
from contextlib import suppress
from pathlib import Path

from .common import MIB, copies, load, require, scenario


def load_with_full_disks(job, bulk):
    """Three of five disks are full from the start. Loggers keep receipts in memory, so the job runs."""
    job.keep_checkpoints_in_stores()
    job.store.mkdir(mode=0o700)
    for name in "m2", "m3", "m4":
        disk = job.folder / f"disk-{name}"
        disk.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4k", "audit", disk], check=True)
        (disk / "store").mkdir(mode=0o700)
        (job.store / name).symlink_to(disk / "store")
        (disk / "ballast").write_bytes(bytes(4096))
    # A job halts once its stores have been full for twice this long, and a busy computer is slow to take a scenario's steps.
    load(job, "--machines 5 --wait-for-machines 90s", bulk=bulk, pause=20000)
    job.advance(50)
    job.until("rank 4 has a checkpoint in the 2 vaults with room", lambda: len(copies(job, 4)) == 2)


def make_room(job, name):
    subprocess.run(["mount", "-o", "remount,size=2g", job.folder / f"disk-{name}"], check=True)


def require_durable_within(job, seconds):
    """Room has just been made, so that exactly k vaults have some."""
    made = time.monotonic()
    job.until("checkpoints are durable with exactly k vaults", lambda: min(job.checkpoints()) > 0)
    took = time.monotonic() - made
    job.note(f"checkpoints were durable {took:.1f} s after room was made")
    require(took < seconds, f"checkpoints were durable only {took:.0f} s after room was made")


@scenario("full-vaults", [8], quick=True, needs="mounts")
def full_vaults(job):
    bulk, logs, complaints = 16384, {}, {}
    load_with_full_disks(job, bulk)

    def watch(steps):
        """No log shrinks or falls far short of what was sent, and no checkpoint counts."""
        start = job.step()

        def look():
            for rank in job.status()["ranks"]:
                who = f"rank {rank['rank']} (incarnation {rank['incarnation']})"
                kept = rank["log_bytes"] + rank.get("spilled_bytes", 0)
                if rank["checkpoints"]:
                    complaints[who, "counts"] = f"{who} counts a checkpoint that only 2 vaults can hold"
                if rank["pid"] and not rank.get("recovering"):
                    if kept < logs.get(who, 0):
                        complaints[who, "frees"] = f"{who} freed its log from {logs[who]} to {kept} bytes"
                    logs[who] = kept
            return job.step() >= start + steps

        job.until(f"the job takes {steps} more steps", look)
        time.sleep(1)
        for rank in job.status()["ranks"]:
            kept = rank["log_bytes"] + rank.get("spilled_bytes", 0)
            if kept < start * bulk:
                complaints[rank["rank"], "lacks"] = f"rank {rank['rank']} sent {start * bulk} bytes, but keeps {kept}"

    watch(100)
    # Whatever rank 4 is restored from, it needs every payload that was sent to it since.
    job.kill_rank(4)
    watch(60)
    peak = sum(rank["log_bytes"] for rank in job.status()["ranks"])
    make_room(job, "m3")
    require_durable_within(job, 10)
    job.until("the logs shrink", lambda: sum(rank["log_bytes"] for rank in job.status()["ranks"]) < peak / 2)
    job.finish()
    require(not complaints, "; ".join(complaints.values()))


@scenario("full-vaults-then-loss", [8, 18], needs="mounts")
def full_vaults_then_loss(job):
    """Rank 4 is restored from a checkpoint with 2 copies. Then both go, so nothing may have relied on them."""
    load_with_full_disks(job, 16384)
    job.kill_rank(4)
    job.advance(100)
    status = job.status()
    job.note(f"can_lose is {status['can_lose']}")
    job.destroy("m0", "m1", status=status)
    for name in "m2", "m3", "m4":
        make_room(job, name)
    # That includes the recovery from the loss.
    require_durable_within(job, 15)
    job.finish()


@scenario("log-memory", [9], quick=True)
def log_memory(job):
    """Each rank sends 24 times its limit, and no checkpoint falls due by the clock."""
    limit, bulk, steps = 4 * MIB, MIB // 4, 384
    load(job, "--machines 6 --log-memory 4MiB", every="1h", bulk=bulk, pause=0)
    job.advance(2)
    most = {"log": 0, "resident": 0}

    def watch(goal):
        for rank in job.status()["ranks"]:
            most["log"] = max(most["log"], rank["log_bytes"])
            with suppress(OSError):
                rows = [line.split() for line in Path(f"/proc/{rank['pid']}/status").read_text().splitlines()]
                resident = sum(1024 * int(row[1]) for row in rows if row[0] in ("RssAnon:", "RssShmem:"))
                most["resident"] = max(most["resident"], resident)
        return job.step() >= goal

    for goal in range(32, steps + 1, 32):
        job.until(f"the job reaches step {goal}", lambda: watch(goal))
        if goal == steps // 2:
            job.kill_rank(5)
    job.note(f"at most {most}")
    require(most["log"] <= limit, f"a log of {most['log']} bytes, with a limit of {limit}")
    require(most["resident"] < steps * bulk / 2, f"a rank that sent {steps * bulk} bytes holds {most['resident']}")
    require(min(job.checkpoints()) > 0, "full logs brought no checkpoints")
    job.finish()
