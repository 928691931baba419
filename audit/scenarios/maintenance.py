"""`regrow doctor`, `drain` and `kill`, taken at their word."""

import os
import random
import resource
import time

from .common import let_most_exit, load, redundant, require, scenario, up


def ranks_on(status, *names):
    return [rank["rank"] for rank in status["ranks"] if rank["machine"] in names]


def must(job, verb, *arguments):
    code, said = job.ask(verb, *arguments)
    require(code == 0, f"`{verb} {' '.join(arguments)}` gave {code}: {said}")


@scenario("doctor", [63])
def doctor(job):
    def examine(code, options, program="traffic"):
        job.console = job.launch("doctor", "-n", 6, *options.split(), "--", job.programs / program, job.folder, 10)
        job.ended(code)
        require(set(os.listdir(job.folder)) <= own, f"`doctor {options}` left {set(os.listdir(job.folder)) - own}")

    own = {"exit", "failed", "faults", "stdout", "stderr"}
    examine(0, f"--machines 6 --log-memory 16MiB --job {job.directory} --store {job.store}")
    examine(1, "--machines 4")
    examine(1, "--machines 6", program="missing")
    examine(1, "--machines 6 --store /proc/store")
    examine(1, "--machines 6 --rank-memory 10000GiB")
    resource.setrlimit(resource.RLIMIT_NOFILE, (256, 1023))
    examine(1, "--machines 6")


@scenario("drain", [55], quick=True, options="--machines 6 --spares 2", drained=["m0"], rack=None)
@scenario("drain-no-spare", [55], options="--machines 8", drained=["m0", "m1"], rack=None)
@scenario("drain-rack", [55], options="--machines 12 --racks 4", drained=["m0", "m1", "m2"], rack="r0")
@scenario("drain-leavers", [55], options="--machines 6 --spares 2", drained=["m0", "m5"], rack=None, have_exited=True)
def drain(job, options, drained, rack, have_exited=False):
    """The moment that it returns, they are switched off together with as many others as `can_lose` allows."""
    load(job, options, program="scribe", every="3s", bulk=16384)
    job.checkpointed()
    if have_exited:
        let_most_exit(job)
    redundant(job)
    before = job.status()
    must(job, "drain", *(["--rack", rack] if rack else drained))
    status = job.status()
    job.blame(rank["pid"] for rank in before["ranks"] if rank["machine"] in drained)
    require(not ranks_on(status, *drained), f"ranks {ranks_on(status, *drained)} are still on drained machines")
    require(status["can_lose"] == 2, f"after a drain, can_lose is {status['can_lose']}")
    heirs = [status["ranks"][rank]["machine"] for rank in ranks_on(before, *drained)]
    others = list(dict.fromkeys(heirs + [name for name in up(status) if name not in drained]))[:2]
    job.destroy(*drained, *others, status=status | {"machines": before["machines"]}, unless_gone=True)
    job.finish()


@scenario("drain-losses", [18, 55, 56], seed=21, paused=False)
@scenario("drain-losses-2", [18, 55, 56], seed=22, paused=False)
@scenario("drain-pauses", [14, 55, 56], seed=23, paused=True)
def drain_losses(job, seed, paused):
    """At a random moment of each drain, `can_lose` machines fail: the one that is being drained, its heir, or any."""
    choose = random.Random(seed)
    load(job, "--machines 6 --spares 12 --wait-for-machines 10s", program="scribe", every="2s", bulk=65536)
    job.checkpointed()
    for turn in range(4):
        redundant(job)
        before = job.status()
        drained = choose.choice(sorted({rank["machine"] for rank in before["ranks"][:10]}))
        moving, command = ranks_on(before, drained), job.begin("drain", drained)
        time.sleep(choose.random() ** 2 * 0.6)
        status = job.status()
        status["machines"] = [machine for machine in status["machines"] if machine["state"] == "up"]
        heirs = [status["ranks"][rank]["machine"] for rank in moving]
        likely = [[drained], heirs, []][turn % 3] + choose.sample(up(status), 2)
        victims = [name for name in dict.fromkeys(likely) if name in up(status)][:status["can_lose"]]
        job.note(f"can_lose is {status['can_lose']}, and the drain has {'ended' if command.poll() == 0 else 'not'}")
        (job.silence if paused else job.destroy)(*victims, status=status, unless_gone=True)
        code, said = job.answer(command)
        job.advance()
        if paused:
            job.resume(*job.paused)
        job.blame_ranks(moving)
        require(code == 0 or drained in victims, f"the drain of {drained}, which lives, gave {code}: {said}", 55)
        require(not ranks_on(job.status(), drained), f"{drained} still has ranks", 55)
    job.finish()


@scenario("drain-too-many", [55])
def drain_too_many(job):
    """All are drained at once, each by a command of its own. Those that are refused stay, and must be enough."""
    load(job, "--machines 8 --wait-for-machines 10s", program="scribe")
    job.checkpointed()
    before = job.status()
    commands = {name: job.begin("drain", name) for name in up(before)}
    drained = [name for name, command in commands.items() if job.answer(command)[0] == 0]
    job.blame_ranks(ranks_on(before, *drained))
    status = job.status()
    require(not ranks_on(status, *drained), f"{drained} were drained, but have ranks")
    job.destroy(*drained, status=status | {"machines": before["machines"]}, unless_gone=True)
    redundant(job)
    job.finish()


@scenario("drain-while-computing", [55])
def drain_while_computing(job):
    """It cannot end while its ranks take no checkpoint. It must go on without its command, which can be run again."""
    load(job, "--machines 6 --spares 1", program="scribe", every="5s")
    job.checkpointed()
    job.signal("hush")
    time.sleep(1)
    before, command = job.status(), job.begin("drain", "m1")
    job.until("m1 is draining", lambda: job.machine("m1")["state"] == "draining")
    time.sleep(2)
    require(job.status()["can_lose"] == 2, "the job can lose fewer machines during a drain", 56)
    command.kill()
    (job.folder / "hush").unlink()
    job.blame(rank["pid"] for rank in before["ranks"] if rank["machine"] == "m1")
    must(job, "drain", "m1")
    job.destroy("m1", "m0", "m6", status=job.status() | {"machines": before["machines"]}, unless_gone=True)
    job.finish()


@scenario("kill", [57], options="")
@scenario("kill-silent", [57], options="--silent")
def kill(job, options):
    load(job, "--machines 12 --racks 4", program="scribe")
    job.checkpointed()
    for what, name, machines in [("--rank", "7", []), ("--rack", "r0", ["m0", "m1", "m2"]), ("--machine", "m5", ["m5"])]:
        redundant(job)
        before = job.status()
        doomed = ranks_on(before, *machines) or [7]
        rehearsals = job.ask("events")[1].count("rehears")
        job.blame(before["ranks"][rank]["pid"] for rank in doomed)
        must(job, "kill", what, name, *(options.split() if machines else []))
        # It returns once the job has agreed, which may be just before they die.
        job.until(f"ranks {doomed} are dead", lambda: not any(job.owns(before["ranks"][rank]["pid"]) for rank in doomed))
        job.advance()
        status = job.status()
        restarts = {old["rank"]: new["incarnation"] - old["incarnation"]
                    for old, new in zip(before["ranks"], status["ranks"]) if new["incarnation"] != old["incarnation"]}
        require(restarts == dict.fromkeys(doomed, 1), f"`kill {what} {name}` caused these restarts: {restarts}")
        require(job.ask("events")[1].count("rehears") > rehearsals, f"no event calls `kill {what} {name}` a rehearsal")
        require(set(up(before)) - set(up(status)) == set(machines), f"`kill {what} {name}` left {up(status)}")
    job.finish()


@scenario("kill-too-many", [57], options="", at_once=False)
@scenario("kill-too-many-silent", [57], options="--silent", at_once=False)
@scenario("kill-too-many-at-once", [57], options="", at_once=True)
@scenario("kill-too-many-at-once-silent", [57], options="--silent", at_once=True)
def kill_too_many(job, options, at_once):
    """Without --force, every machine is killed, as fast as `kill` will have it. Whatever it accepts must be survived."""
    load(job, "--machines 7 --wait-for-machines 10s", program="scribe")
    job.checkpointed()
    redundant(job)
    before = job.status()
    everything = [word for name in up(before)[:5] for word in ("--machine", name)]
    require(job.ask("kill", *everything)[0] != 0, "`kill` took five machines of seven")
    commands = ((name, job.begin("kill", "--machine", name, *options.split())) for name in up(before))
    killed = [name for name, command in (list(commands) if at_once else commands) if job.answer(command)[0] == 0]
    job.note(f"{killed} were killed")
    require(killed or at_once, "`kill` refused even one machine")
    job.advance()
    job.blame_ranks(ranks_on(before, *killed))
    job.finish()
