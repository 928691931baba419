"""Scenarios for how a job starts and ends, for disks that hang or rot, and for what ordinary programs do. Each is of a kind that once showed a bug."""
import random
import resource

from scenarios import *


def flip_a_bit(path, at):
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ 1]), at)


def stop_and_go_on(job, promises="P43 P44"):
    answer = job.ask("stop", timeout=120)
    if not job.expect("P43", answer.returncode == STOPPED, f"{job.context}`stop` ended with {answer.returncode}: {answer.stderr.strip()[-300:]}"):
        raise Over
    job.wait(30, "P43")
    resume(job, crashed=False, promises=promises)


def kill_rank_or_machine(job, rank, promises):
    job.kill_rank(rank) if job.random.random() < 0.5 else job.kill(job.host(rank))()
    job.settle(promises=f"P2 P7 {promises}")


# Recoveries that nothing helps along


@scenario(40, random=True)
def storm_without_intervals(t):
    """Kills, with checkpoints that only filling logs and archives bring on, so that none comes to end a stall."""
    weather(t, KILLS[:2], seconds=30, load=t.random.choice(["named", "wildcards", "choices", "zipf", "backlog"]),
            settings="--checkpoint-every 1h " + t.random.choice(["--log-memory 1MiB", "--log-memory 2MiB --log-spill 16MiB", "--archive-every 2s"]))


@scenario(30, random=True, recovers=False)
def short_silences(t):
    """Machines are paused or cut off for a third of the failure timeout, again and again. None may be lost for it."""
    job = any_job(t)
    for _ in range(6):
        job.settle()
        sleep(2)
        cure = t.random.choice([job.pause, job.cut])(t.random.choice(job.up()))
        sleep(t.random.uniform(0.1, 1) * FAILURE_TIMEOUT / 3)
        cure()
    job.settle()
    job.finish("P17")


# SIGTERM


@scenario(30, random=True)
def shutdowns(t):
    """Machines are shut down in order, under a program whose handler of SIGTERM exits, or calls MPI_Abort, with 0 or another code."""
    for handler in {"term": 0}, {"term": 1}, {"term": 0, "aborts": 1}, {"term": 59, "aborts": 1}:
        job = short_job(t, **handler)
        job.context += f"{handler} "
        for _ in range(2):
            job.settle()
            sleep(t.random.uniform(0, 1))
            cure = job.shut_down(t.random.choice(job.up(busy=True)))
            sleep(t.random.uniform(0.5, 2))
            cure()
        job.settle()
        job.finish("P52")
        job.close()


@scenario(20, random=True)
def shutdowns_under_a_script(t):
    """The same under two scripts, one within the other, with last lines and a trap for their exit. Each must take effect once."""
    job = outside_job(t, "plain", script="""trap 'echo trap >> trap.log' EXIT
                                            bash -c 'trap "echo inner >> inner.log" EXIT; $RUN; echo last >> last.log'; echo after >> after.log""")
    reach(job, 5)
    for _ in range(4):
        job.settle(promises="P2 P7 P39")
        cure = job.shut_down(t.random.choice(job.up(busy=True)))
        sleep(t.random.uniform(0.5, 2))
        cure()
    job.settle(promises="P2 P7 P39")
    same_as_mpich(job, "P39")


@scenario(25, random=True)
def time_limit(t):
    """The ranks, the daemons and then `run` get SIGTERM, as at a time limit, and the program's handler exits with 0. The job has not finished, and must go on."""
    job = Job(t, 5, "--machines 5 --archive-every 1s", {**LOADS["files"], "term": 0, "aborts": t.random.randint(0, 1)})
    for _ in range(3):
        known = (job.settle(promises="P44")["archive"] or {"archive": 0})["archive"]
        job.until(lambda s: s["archive"] and s["archive"]["archive"] > known, "archive", promises="P44")
        daemons, others = job.pids(job.up())
        send(others, signal.SIGTERM)
        sleep(t.random.uniform(0, 0.1))  # the signals of many machines do not come in one instant
        send(daemons, signal.SIGTERM)
        sleep(0.1)
        job.process.terminate()
        sleep(2)
        job.power_cut()
        if not t.expect("P9 P44 P47", (check := job.ask("resume", "--check")).returncode == 0, f"after the time limit, `resume --check` says {check.stderr}"):
            raise Over
        resume(job, crashed=True)
    job.settle(promises="P44")
    job.finish("P44 P47")


# The end of a job


@scenario(20, random=True)
def late_leavers(t):
    """Two ranks stay after MPI_Finalize. They and the machines of the ranks that have exited are killed, so a replay needs the logs of those."""
    for _ in range(2):
        job = Job(t, 6, f"--machines 6 --spares 2 {t.random.choice(SETTINGS)}", {**LOADS["wildcards"], "nap": 200, "look": 64, "leave": t.home / f"leave-{len(t.jobs)}"})
        job.settle()
        sleep(t.random.uniform(0.5, 2))
        (job.home / "finish").touch()
        job.hindered = True
        job.until(lambda s: all(rank["exit"] is not None for rank in s["ranks"][:4]), "exit of four ranks", 30, "P58")
        for _ in range(2):
            names = {job.host(t.random.choice([4, 5])), job.host(t.random.randrange(4))}
            job.kill(*names & set(job.up()))()
            job.until(lambda s: job.calm(s) and s["can_lose"] == 2 and len(job.up()) == 8, "recovery after MPI_Finalize", 60, "P2 P4 P7")
        job.load["leave"].touch()
        job.finish("P4")
        job.close()


@scenario(15, random=True, recovers=False)
def files_joined_at_the_end(t):
    """Rank 0 joins the others' files after MPI_Finalize: with no failure, and with a rank that is killed before it has written its part."""
    for struck in False, True:
        job = outside_job(t, "parts")
        reach(job, 20)
        if struck:
            victim = job.latest["ranks"][3]
            (job.home / "finish").touch()
            job.until(lambda s: (job.work / "part.0").exists(), "first part", promises="", may_end=True)
            job.kill_process(3, victim["pid"])
        same_as_mpich(job, "P32 P58")
        job.close()


@scenario(12, recovers=False)
def left_running(t):
    """No failure. The program leaves a child in the background, and a script sends its output through a `tee` that outlives it."""
    for case, script in ("background", None), ("plain", "exec bash -c 'exec > >(sleep 1; while read line; do echo $line; sleep 0.2; done | tee -a tee.log); $RUN'"):
        job = outside_job(t, case, "", script)
        reach(job, 20)
        same_as_mpich(job, "P31 P58")
        job.close()


@scenario(8, recovers=False)
def aborts(t):
    """MPI_Abort is called by a handler, and by a second thread, while the rank waits in MPI. The job ends with its code."""
    for case in "alarmed", "watched":
        job = outside_job(t, case, "")
        t.expect("P52 P58", (code := job.wait(30, "P52 P58")) == 9, f"{job.context}MPI_Abort with 9 gave {code}: {job.last_words()}")
        job.close()


# Output and input


def whole_or_says_so(job, what, code, printed, whole):
    job.expect("P9 P31", code != 0 or sorted(printed.splitlines()) == sorted(whole.splitlines()),
               f"{what}, and it exits with 0 after {len(printed.splitlines())} of {len(whole.splitlines())} lines")


@scenario(15, random=True, recovers=False)
def damaged_output(t):
    """The saved output of a finished job gets a wrong bit, is cut short, and is deleted. `attach` prints all or fails, and destroys nothing."""
    job = Job(t, 5, "--machines 5", {"mix": "n", "print": 5, "nap": 1000, "look": 16})
    job.settle()
    sleep(2)
    job.finish()
    journal = job.dir / "output.journal"
    sound = journal.read_bytes()
    harms = {"has a wrong bit": lambda: flip_a_bit(journal, t.random.randrange(len(sound) // 10, len(sound) // 2)),
             "is cut short": lambda: os.truncate(journal, t.random.randrange(len(sound) // 2)), "is deleted": journal.unlink}
    for what, harm in harms.items():
        journal.write_bytes(sound)
        harm()
        job.strike("harm the output", [])
        answer = job.ask("attach")
        t.expect("P31", answer.returncode is not None, f"the saved output {what}, and `attach` hangs")
        whole_or_says_so(job, f"the saved output {what}", answer.returncode, answer.stdout, job.stdout)
        if "bit" in what:
            t.expect("P9", journal.read_bytes()[len(sound) // 2:len(sound)] == sound[len(sound) // 2:], "`attach` has destroyed the output after one wrong bit")


@scenario(35, recovers=False)
def rival_consoles(t):
    """The saved output is deleted under `run`; a second console attaches to a copy of the job directory; and one attaches while `run` is paused."""
    for what in "deleted", "copy", "paused":
        job = Job(t, 5, "--machines 5", {"mix": "n", "print": 20, "nap": 1000, "look": 16})
        job.settle()
        job.strike(f"disturb the console: {what}", [])
        consoles, place = {"run": (job.process, job.legs[0])}, job.home / "copy" if what == "copy" else job.dir
        if what == "deleted":
            (job.dir / "output.journal").unlink()
        else:
            send([job.process.pid] * (what == "paused"), SIGSTOP)
            if what == "copy":
                subprocess.run(["cp", "-a", job.dir, place], stderr=subprocess.DEVNULL)
            with (job.home / "rival").open("w") as out:
                rival = subprocess.Popen([t.prefix / "bin/regrow", "attach", place], stdin=subprocess.DEVNULL, stdout=out, stderr=subprocess.DEVNULL)
            if what == "paused":  # on a copy it may rightly have only a part
                consoles["attach"] = rival, job.home / "rival"
        sleep(2)
        (job.home / "finish").touch()
        deadline = now() + 16
        while what == "paused" and rival.poll() is None and now() < deadline:
            sleep(0.2)
        send([job.process.pid], SIGCONT)
        job.wait(60, "P25 P31")
        job.read_record()
        for name, (process, output) in consoles.items():
            whole_or_says_so(job, f"`{name}` was disturbed ({what})", process.wait(60), text_of(output), "".join(map(job.lines, range(5))))
        job.close()


@scenario(20, random=True)
def late_stdin(t):
    """Rank 0's input comes through a pipe, late and in two parts, and then rank 0 is killed. A job that never reads an idle pipe starts at once."""
    source, (reading, writing) = t.home / "stdin", os.pipe()
    source.write_bytes(data := t.random.randbytes(20000))
    job = outside_job(t, "plain", stdin=reading)
    for part in data[:100], data[100:]:
        sleep(t.random.uniform(1, 2.5))
        os.write(writing, part)
    os.close(writing)
    reach(job, 150)
    kill_rank_or_machine(job, 0, "P37")
    same_as_mpich(job, "P37 P58 P66", stdin=source.open())
    job.close()
    job = Job(t, 5, "--machines 5", {"mix": "n", "steps": 100, "finish": None}, stdin=os.pipe()[0])
    job.finish("P58")


# Disks and memory


@scenario(60, random=True)
def hung_stores(t):
    """A store hangs: that of a busy machine while archives are due, and then that of a spare while a machine is lost. The ranks must go on."""
    for spare in False, True:
        job = Job(t, 5, "--machines 5 --spares 1 --checkpoint-every 1s --log-memory 8MiB" + " --archive-every 3s" * (not spare),
                  {"mix": t.random.choice(["n", "N"]), "words": 128, "print": 500}, sick_disks=True)
        job.settle(checkpoints=1)
        job.sick = {t.random.choice(job.up(busy=not spare))}
        job.context = f"[the store of {min(job.sick)} hangs] "
        cure = job.ail("hang", f"/store/{min(job.sick)}/")
        if spare:
            job.kill(t.random.choice(job.up(busy=True)))
        else:
            sleep(5)
        counts = [rank["checkpoints"] for rank in job.status()["ranks"]]
        goal = max(rank["deliveries"] for rank in job.latest["ranks"]) + 50000  # more than the logs hold
        job.until(lambda s: all(r["deliveries"] > goal and r["checkpoints"] > was + 1 for r, was in zip(s["ranks"], counts)), "progress", 60, "P7 P30")
        cure()
        job.hindered = True  # how soon a disk that is back is trusted again is not promised
        job.finish("P30")
        job.close()


@scenario(15)
def copies_that_cannot_be_made(t):
    """Copies of a checkpoint are deleted one by one while no store takes a write. `can_lose` must follow within 2 s, and come back afterwards."""
    job = Job(t, 5, "--machines 5 --spares 1 --checkpoint-every 10m --log-memory 4MiB", {"mix": "n", "words": 128}, sick_disks=True)
    job.settle(checkpoints=1)
    cures = [job.pause_rank(rank) for rank in range(5)]
    sleep(2)
    mend = job.ail("fail", "/store/")
    for name in sorted({path.parent.name for path in job.copies(1)})[1:]:
        for path in job.copies(1):
            if path.parent.name == name:
                path.unlink()
        sleep(3 + t.starved)
        claimed, left = job.status()["can_lose"], len({path.parent for path in job.copies(1)})
        t.expect("P14 P28", claimed < left, f"3 s after a copy was deleted, rank 1 has {left}, and can_lose is {claimed}")
    mend()
    for cure in cures:
        cure()
    job.hindered = True
    job.settle(promises="P14 P28")
    job.kill(job.host(1))
    job.settle(promises="P2 P7 P28")
    job.finish("P28")


@scenario(30, random=True)
def rotting_store(t):
    """One machine's store keeps getting wrong bits in its checkpoints, while its ranks are killed and the job is stopped and resumed."""
    job = Job(t, 6, "--machines 6 --spares 1 --checkpoint-every 500ms --archive-every 2s", {**LOADS["wildcards"], "kib": 4096})
    job.settle(checkpoints=1)
    over, dice = threading.Event(), random.Random(t.seed)

    def rot():
        while not over.wait(dice.uniform(0, 0.1)):
            for path in job.store.glob("**/m1/rank-*.checkpoint"):
                try:
                    flip_a_bit(path, dice.randrange(path.stat().st_size))
                except (OSError, ValueError, IndexError):
                    pass
    threading.Thread(target=rot, daemon=True).start()
    job.strike("rot a store", [])
    for turn in range(12):
        job.settle(can_lose=0, promises="P2 P7 P28")
        sleep(t.random.uniform(0, 1))
        stop_and_go_on(job, "P44 P46") if turn % 4 == 3 else job.kill_rank(t.random.choice([1, t.random.randrange(6)]))
    job.settle(can_lose=0, promises="P2 P7 P28")
    over.set()
    job.finish("P9 P28 P46")


def show_free_memory(t):
    """Puts another /proc/meminfo in the sandbox, and returns what sets its free MiB."""
    file = os.open(t.home / "meminfo", os.O_WRONLY | os.O_CREAT)

    def show(mib):
        os.pwrite(file, f"MemTotal: 99999999 kB\nMemAvailable: {mib << 10:12} kB\n".encode(), 0)
    show(64 << 10)
    subprocess.run(["mount", "--bind", t.home / "meminfo", "/proc/meminfo"], check=True)
    return show


@scenario(15, recovers=False)
def memory_runs_short(t):
    """No failure, and default settings. Free memory falls, and the log's budget with it, while 200 MiB wait for their receiver."""
    show = show_free_memory(t)
    job = outside_job(t, "late_receiver", "--failure-timeout 30s", ranks=2)
    job.until(lambda s: s["ranks"][0]["log_bytes"] + s["ranks"][0]["spilled_bytes"] >= 200 << 20, "long message", promises="")
    show(300)
    job.until(lambda s: s["ranks"][0]["log_budget_bytes"] < 200 << 20, "smaller budget", 30, promises="")
    sleep(3)
    (job.home / "go").touch()
    same_as_mpich(job, "P4 P29")


@scenario(35, random=True)
def storm_of_budgets(t):
    """Kills, with default settings and long messages, while free memory jumps between little and plenty."""
    show, dice = show_free_memory(t), random.Random(t.seed)

    def jump():
        while not sleep(dice.uniform(0.5, 4)):
            show(dice.choice([0, 300, 1000, 64 << 10]))
    threading.Thread(target=jump, daemon=True).start()
    job = Job(t, 6, "--machines 3 --spares 3", {**LOADS["long"], "long": 10, "backlog": 500})
    storm(job, KILLS[:2], 20)
    job.finish("P4 P29")


# What a restore must bring back


@scenario(15, random=True)
def unlimited_stack(t):
    """A script lifts the limit on the stack, of which the program needs 300 MiB after a restore, and after a resume."""
    resource.setrlimit(resource.RLIMIT_STACK, (8 << 20, resource.getrlimit(resource.RLIMIT_STACK)[1]))
    if resource.getrlimit(resource.RLIMIT_STACK)[1] != resource.RLIM_INFINITY:
        raise Unfit("the stack has a hard limit")
    for stopped in False, True:
        job = outside_job(t, "stack", "--checkpoint-every 500ms", f"ulimit -s unlimited; {t.random.choice(['', 'exec '])}$RUN", ranks=2)
        job.settle(checkpoints=2)
        stop_and_go_on(job) if stopped else kill_rank_or_machine(job, 1, "P39")
        same_as_mpich(job, "P44" if stopped else "P39")
        job.close()


@scenario(10, random=True)
def sleeping_threads(t):
    """A second thread sleeps for an hour. Neither checkpoints nor a restore may wake it."""
    job = outside_job(t, "sleeper", "--checkpoint-every 300ms")
    job.settle(checkpoints=3)
    kill_rank_or_machine(job, 1, "P58")
    same_as_mpich(job, "P58")


@scenario(12, random=True)
def child_reaped_by_a_handler(t):
    """A handler of SIGCHLD has reaped the rank's one child. Long afterwards the rank is killed, and the job is stopped."""
    job = outside_job(t, "reaper", "--checkpoint-every 500ms")
    reach(job, 300)
    kill_rank_or_machine(job, 1, "P38")
    stop_and_go_on(job)
    same_as_mpich(job, "P38 P43")


@scenario(20, random=True)
def datatypes(t):
    """A program's own reduction, a datatype and a receive that are freed in use, and a struct with a resized member, while ranks and machines are killed."""
    job = outside_job(t, "datatypes")
    storm(job, KILLS[:2], 8, ranks=0.6)
    same_as_mpich(job, "P11 P58")


@scenario(10, recovers=False)
def stop_with_a_deleted_file(t):
    """Somebody deletes a file that a rank has open. `stop` must refuse, or leave an archive from which the job goes on."""
    job = outside_job(t, "header", "")
    reach(job, 20)
    (job.work / "header.1").unlink()
    job.strike("delete an open file", [])
    code = job.ask("stop").returncode
    t.expect("P43", code in (2, STOPPED), f"`stop` ended with {code}")
    if code == STOPPED:
        job.wait(30, "P43")
        resume(job, crashed=False, promises="P9 P43 P44")
    job.finish("P9 P43 P44")


@scenario(12, recovers=False)
def data_of_others(t):
    """A store has the user's own files in it. A stopped job is moved aside and resumed, beside a new one of its old name. A description is lost."""
    own = []

    def plant(job):
        for name in "code/model.f90", "notes":
            own.append(job.store / "m1" / name)
            own[-1].parent.mkdir(parents=True, exist_ok=True)
            own[-1].write_text("mine")
    job = Job(t, 5, "--machines 5", {"mix": "n", "nap": 1000, "look": 8}, before=plant)
    job.settle()
    job.finish()
    t.expect("P9", all(text_of(path) == "mine" for path in own), "the job has deleted files of the user's from its store")

    def start():
        words = "run", "-n", "5", "--machines", "5", "--job", job.dir, "--", t.programs / "load", "mix=n", "nap=1000"
        job.launch(*words)
        job.seen, job.load = {}, None
        job.settle()
    job.dir = job.home / "again"
    start()
    t.expect("P43", job.ask("stop").returncode == job.wait() == STOPPED, f"it did not stop: {job.last_words()}")
    earlier = job.dir.rename(job.home / "earlier")
    start()
    (witness := job.dir / "store/witness").touch()
    t.regrow("resume", earlier, "--no-start")
    t.expect("P9", witness.exists(), "the resume of a job that was moved has deleted the store of the job that now has its name")
    for description in earlier.glob("**/job.json"):
        description.unlink()
    t.expect("P9 P47", t.regrow("resume", earlier, "--check").returncode != 1, "beside a good archive, `resume --check` says that no job has been started")


@scenario(25, recovers=False)
def bystanders_of_a_silent_rank(t):
    """Three groups never talk, and logs fill. Machines that have none of the first group's ranks or checkpoints fall silent in turn, each for 2 s."""
    job = Job(t, 6, "--machines 6 --spares 6 --log-memory 32MiB --log-spill 1MiB --failure-timeout 60s", {"groups": 3, "mix": "n", "long": 2, "look": 16})
    windows = []
    for turn in range(8):
        job.settle(checkpoints=job.latest["ranks"][0]["checkpoints"] + 2 if turn else 2)
        needed = {job.host(rank) for rank in range(2)} | {path.parent.name for rank in range(2) for path in job.copies(rank)}
        if names := sorted(set(job.up(busy=True)) - needed):
            began, cure = now(), job.pause(t.random.choice(names))
            sleep(2)
            windows.append((began, now()))
            cure()
    job.finish()
    if not windows:
        raise Unfit("every machine with ranks holds something of the first group's")
    gap = max(job.longest_gap(range(2), *window) for window in windows)
    t.expect("P3 P6 P16", gap <= 1, f"ranks that need nothing from a silent machine stood still for {gap:.1f} s")
