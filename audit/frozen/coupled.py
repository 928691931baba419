"""Coupled programs: three builds, each with its own directory and variable, that exchange readings and polls."""
from pathlib import Path

from harness import Job, Trial
from observations import (
    BUILD,
    DEATHS,
    DIRECTORY,
    PROGRAM,
    SILENCES,
    VARIABLE,
    Observers,
    lose,
)
from scenarios import hunt, resume, scenario
from shares import rack_of

SIZES = {"ocean": 5, "ice": 3, "server": 1}


def build(job: Job, name: str, number: int) -> Path:
    program = job.home / name / "model"
    program.parent.mkdir(exist_ok=True)
    program.unlink(missing_ok=True)
    program.write_bytes((job.trial.programs / "observers").read_bytes().replace(b"BUILD=0", b"BUILD=%d" % number))
    program.chmod(0o755)
    return program


def command(job: Job) -> list[object]:
    words: list[object] = []
    for number, (name, size) in enumerate(SIZES.items(), 1):
        program = build(job, name, number)
        (program.parent / "part").write_bytes(bytes(number))
        (program.parent / "frames").symlink_to(job.work / "frames")
        words += [":", "-n", size] * (number > 1) + ["--env", f"PART={number}", "--cwd", program.parent, "./model"]
        words += [f"{option}={value}" for option, value in job.load.items()]
    return words


def coupled_job(t: Trial, load: dict[str, object] | None = None) -> Observers:
    job = Observers(t, [(SIZES["ocean"], "--machines 9 --racks 3 --rebalance-after 1s")], load, command=command)
    job.ranks = sum(SIZES.values())
    return job


def parts_are_right(job: Observers) -> None:
    wanted = [(number, *[number + 1] * 3) for number, size in enumerate(SIZES.values()) for _ in range(size)]
    told = list(zip(*map(job.facts, (PROGRAM, VARIABLE, DIRECTORY, BUILD)), strict=True))
    job.expect("P40 P80", told == wanted, f"{job.context}each rank's MPI_APPNUM, variable, directory and build were {told}")


@scenario(60, random=True)
def coupled_programs(t: Trial) -> None:
    """All three are rebuilt. Then a rack fails, two machines where programs meet, and the server's twice in a row. Ranks move back, and are resumed."""
    job = coupled_job(t)
    job.warm()
    for name in SIZES:
        build(job, name, 9)
    lose(job, rack_of(job, job.host(t.random.choice([4, 8]))), DEATHS + SILENCES[:3], "P2 P7 P13 P80")
    for pair in (4, 5), (8, 0):
        job.warm()
        lose(job, list({job.host(rank) for rank in pair}), DEATHS + SILENCES, "P2 P7 P80")
    job.warm()
    cure = job.kill(first := job.host(8))
    job.until(lambda _: job.host(8) not in (first, None), f"verdict on {first}", 60)
    hunt(job, 0.3)
    job.kill(job.host(8))()
    cure()
    job.warm()
    job.ask("stop", timeout=120)
    job.wait(30, "P43")
    resume(job, crashed=False, promises="P44 P80")
    if job.end("P13 P80") == 0:
        parts_are_right(job)
