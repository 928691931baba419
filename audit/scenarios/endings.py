"""Failures that must end in a report, and exit codes."""

from record import Unchecked

from .common import halted, load, require, scenario, up


@scenario("all-copies-lost", [16], quick=True)
def all_copies_lost(job):
    job.keep_checkpoints_in_stores()
    load(job, "--machines 12 --wait-for-machines 3s", every="2s")
    job.checkpointed()
    job.until("logs have been trimmed", lambda: min(job.checkpoints()) > 1)
    status = job.status()
    job.pause(*up(status), status=status)
    lost = {path.parent.name for path in job.store.glob("*/rank-5-*")} | {status["ranks"][5]["machine"]}
    job.destroy(*lost, status=status)
    job.resume(*job.paused)
    if len(lost) < 3:
        raise Unchecked("the checkpoint files were not found")
    job.ended(70)
    halted(job, lost)


@scenario("most-machines-lost", [16], lost=["m0", "m1", "m2", "m3"])
@scenario("all-machines-lost", [16], lost=["m0", "m1", "m2", "m3", "m4", "m5"])
def most_machines_lost(job, lost):
    load(job, "--machines 6 --wait-for-machines 3s")
    job.checkpointed()
    job.destroy(*lost)
    job.ended(70)
    halted(job, lost, none_left=len(lost) == 6)


@scenario("diverge", [17], quick=True, options="--machines 5 --checkpoint-every 1h", how="diverge", code=70)
@scenario("exit-codes", [19], quick=True, options="--machines 5", how="codes", code=9)
@scenario("exit-abort", [19], quick=True, options="--machines 5", how="abort", code=42)
@scenario("exit-crash", [19], quick=True, options="--machines 5", how="crash", code=139)
@scenario("exit-too-few", [19], quick=True, options="--machines 4", how="codes", code=2)
@scenario("exit-usage", [19], quick=True, options="--machines 5 --log-memory lots", how="codes", code=2)
def ending(job, options, how, code):
    job.start(f"-n 5 --failure-timeout 60s {options}", "ending", how)
    job.ended(code)
    require(not job.text("stdout"), f"it printed {job.text('stdout')!r}")


@scenario("sigterm", [20], quick=True)
def sigterm(job):
    load(job, "--machines 6")
    job.advance()
    job.console.terminate()
    require(job.ended() != 0, "a job that was ended early exits with 0")
