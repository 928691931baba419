"""Two runs of one job, of which only one may go on."""

import signal
import time

from job import send
from record import Unchecked, process_of

from .common import require, scenario, up
from .legs import Legs


def hush(job):
    """A machine that freezes in the very act of changing a file may make that one change late, so none is in the act."""
    job.signal("hush")
    seen = None
    while seen != (seen := [path.stat().st_size for path in sorted(job.folder.glob("*.record"))]):
        time.sleep(0.7)


@scenario("old-run-wakes", [48, 51], seed=60, asleep=8, console=False)
@scenario("old-run-wakes-in-part", [48, 51], seed=61, asleep=3, console=False)
@scenario("old-run-wakes-with-console", [48, 51], seed=62, asleep=8, console=True)
def old_run_wakes(job, seed, asleep, console):
    """Its machines were only paused. They wake once the job runs again, and must neither do harm nor stay."""
    legs = Legs(job, seed=seed)
    legs.only_stopped = False
    legs.archived()
    legs.dither(1)
    hush(job)
    status, old_console = job.status(), job.console
    old_console.send_signal(signal.SIGSTOP if console else signal.SIGKILL)
    job.silence(*up(status)[:asleep], status=status)
    job.destroy(*up(status)[asleep:], status=status)
    (job.folder / "hush").unlink()
    legs.begin_resume()
    if not legs.runs_again():
        if not console:
            raise Unchecked("`resume` refuses while the old daemons are there")
        old_console.kill()
        old_console.wait()
        legs.resume()
    job.resume(*job.paused)
    old_console.send_signal(signal.SIGCONT)
    job.advance(200)
    legs.archived()
    legs.stop()
    legs.resume()
    legs.finish()


@scenario("old-run-wakes-archiving", [46, 51, 53], seed=66)
def old_run_wakes_archiving(job, seed):
    """It wakes with an archive half written, which must not displace those of the new leg. This load has no files."""
    legs = Legs(job, seed=seed, program="traffic")
    legs.only_stopped = False
    for turn in range(4):
        legs.archived()
        status = legs.archiving()
        send([machine["pid"] for machine in status["machines"]], signal.SIGSTOP)
        job.console.kill()
        job.console.wait()
        job.silence(*up(status), status=status)
        legs.resume()
        if turn % 2:
            legs.archived()
        job.resume(*job.paused)
        time.sleep(0.5)
        legs.cut_power()
        legs.resume()
    legs.finish()


@scenario("old-run-wakes-in-resume", [48, 51], seed=63)
def old_run_wakes_in_resume(job, seed):
    """Either may win. If both give way, the next resume must do."""
    legs = Legs(job, seed=seed)
    legs.only_stopped = False
    for delay in 0.02, 0.3, 1, 2, 3, 5:
        legs.archived()
        hush(job)
        status = job.status()
        job.console.kill()
        job.console.wait()
        job.silence(*up(status), status=status)
        (job.folder / "hush").unlink()
        old = [pid for pids in job.paused.values() for pid in pids]
        legs.begin_resume()
        time.sleep(delay)
        job.resume(*job.paused)
        if legs.runs_again():
            job.advance(100)
            job.until("the old run has gone", lambda: not any(map(job.owns, old)), every=0.5)
        else:
            legs.cut_power()
            legs.resume()
    legs.finish()


def late_changes(job):
    """What the first leg's ranks did to files once the next leg ran. Replay and stdio's buffers touch no file."""
    old = {line.split()[0] for line in job.text("late").splitlines()}
    lives = [(process_of(path) in old, [line.split() for line in path.read_text().splitlines()])
             for path in job.folder.glob("*.record")]
    lives = sorted((life for life in lives if life[1]), key=lambda life: life[1][0][0])
    asked = int(job.text("resumes"))
    takeover = min(int(rows[0][0]) for is_old, rows in lives if not is_old and int(rows[0][0]) > asked)
    done = set()
    for rows in (rows for is_old, rows in lives if is_old):
        for now, _, before, after, kind, *more in rows:
            # A predecessor may have died between a change and its record, so the event after its last is replay too.
            if kind == "file" and int(now) > takeover and before not in done:
                if more[1] not in ("read", "failed", "create") and not more[2].startswith("log."):
                    yield " ".join(more[1:3])
        done |= {state for row in rows for state in row[2:4]}


@scenario("old-run-out-of-reach", [48, 51], needs="network", seed=65)
def old_run_out_of_reach(job, seed):
    """Its machines are all at work, on the same files, but nothing else can reach them."""
    legs = Legs(job, seed=seed, archive_every="3s")
    legs.only_stopped = False
    legs.archived()
    job.advance(50)
    status = job.status()
    hosts = "{ " + ", ".join(machine["address"].split(":")[0] for machine in status["machines"]) + " }"
    job.console.kill()
    job.console.wait()
    job.filter(f"ip saddr != {hosts} ip daddr {hosts} drop")
    old = [machine["pid"] for machine in status["machines"]]
    legs.follow(old)
    legs.begin_resume(old_run_lives=True)
    if not legs.runs_again():
        job.heal()
        legs.cut_power()
        legs.resume()
    job.advance(200)
    job.until("the old run has gone", lambda: not any(map(job.owns, old)), every=0.5)
    legs.finish()
    changes = list(late_changes(job)) if legs.number == 1 else []
    require(not changes, f"the old leg still changed files after the new one had begun: {changes[:5]}", 51)


@scenario("two-resumes", [48, 52], seed=64)
def two_resumes(job, seed):
    legs = Legs(job, seed=seed)
    for delay in 0, 0, 0.01, 0.1, 0.3, 1, 2.5:
        legs.archived()
        legs.dither(1)
        legs.cut_power()
        legs.begin_resume()
        time.sleep(delay)
        rivals = [job.console, job.launch("resume", job.directory, "--machines", 7, "--store", job.folder / "rival",
                                          mode="a")]
        loser = job.until("one gives way", lambda: next((rival for rival in rivals if rival.poll() is not None), None))
        require(loser.returncode == 2, f"the resume that gave way did so with {loser.returncode}")
        job.console = rivals[loser is rivals[0]]
        require(legs.runs_again(), "both resumes gave way")
    legs.finish()
