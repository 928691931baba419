"""The programs that are measured, and how each is built."""

import functools
import subprocess
from dataclasses import dataclass, replace
from pathlib import Path

BENCH = Path(__file__).resolve().parent
ROOT = BENCH.parent
STATE_MIB = 256


@dataclass(frozen=True)
class Workload:
    program: str
    flags: str = ""
    trial: int = 0  # a length that takes a second or so
    length_flag: str = "-s"
    messages_per_step: int = 0  # that each rank sends, if all are alike

    def arguments(self, length):
        return [*self.flags.split(), *([self.length_flag, str(length)] if length else [])]

    def with_state(self, mib: int) -> "Workload":
        return replace(self, flags=self.flags.replace(f"-m {STATE_MIB}", f"-m {mib}"))


WORKLOADS = {
    "named": Workload("halo", f"-w 40000 -m {STATE_MIB}", 5000, messages_per_step=8),
    "unclocked": Workload("unclocked", f"-w 40000 -m {STATE_MIB}", 5000, messages_per_step=8),
    "wildcard": Workload("halo", f"-w 40000 -m {STATE_MIB} -a", 5000, messages_per_step=8),
    "waitany": Workload("edges", f"-w 40000 -m {STATE_MIB} -c waitany", 5000, messages_per_step=8),
    "waitsome": Workload("edges", f"-w 40000 -m {STATE_MIB} -c waitsome", 5000, messages_per_step=8),
    "testall": Workload("edges", f"-w 40000 -m {STATE_MIB} -c testall", 5000, messages_per_step=8),
    **{role: Workload("farm", f"-w 40000 -m {STATE_MIB} -r {role}", 5000) for role in ("collector", "master", "server")},
    "coast": Workload("coast", "--cells 384", 1, "--tides"),
    "zipf": Workload("zipf", f"-w 40000 -m {STATE_MIB}", 3000),
    "estuary": Workload("estuary", f"-w 4 -m {STATE_MIB}", 5000),
    "estuary-timers": Workload("estuary", f"-w 4 -m {STATE_MIB} -t", 5000),
    "ocean": Workload("ocean", "-w 30000 -m 48", 5000, messages_per_step=4),
    "deep": Workload("halo", f"-w 200000 -m {STATE_MIB} -f 5", 1000, messages_per_step=40),
}
NETPIPE = {"mpich": ("netpipe-mpich2", "NPmpich2"), "openmpi": ("netpipe-openmpi", "NPopenmpi")}


def install(*packages):
    subprocess.run([ROOT / "scripts/install-packages", *packages], check=True, stdout=2)


@functools.cache
def build(program, mpi, tools):
    """Returns the path of `program`, built against Debian's `mpi`. Regrow runs what is built for MPICH."""
    if program == "netpipe":
        install(NETPIPE[mpi][0])
        return NETPIPE[mpi][1]
    install("gcc", *{"mpich": ["mpich", "libmpich-dev"], "openmpi": ["openmpi-bin", "libopenmpi-dev"]}[mpi])
    out, programs = tools / mpi, BENCH / "programs"
    out.mkdir(parents=True, exist_ok=True)
    compiler = [f"mpicc.{mpi}", "-O2", "-Wall"]
    if program == "coast":
        install("gfortran", "libnetcdff-dev")
        subprocess.run([*compiler, "-c", programs / "ballast.c", programs / "stopwatch.c"], cwd=out, check=True)
        fortran = f"mpifort.{mpi} -w -Wl,--wrap=mpi_waitall_ {out}/ballast.o {out}/stopwatch.o"
        make = ["make", "-sB", "-C", ROOT / "examples/coast", f"MPIFORT={fortran}", f"OUT={out}"]
        subprocess.run(make, check=True, stdout=2)
    elif program == "timers":
        install("gfortran")
        subprocess.run([*compiler, "-c", programs / "stopwatch.c"], cwd=out, check=True)
        fortran = [f"mpifort.{mpi}", "-O2", "-w", programs / "timers.f90", "stopwatch.o", "-o", program]
        subprocess.run(fortran, cwd=out, check=True)
    else:
        compiler += ["-DUNCLOCKED"] * (program == "unclocked")
        sources = [BENCH / "halo.c" if program in ("halo", "unclocked") else programs / f"{program}.c", programs / "stopwatch.c"]
        sources += [programs / "own_core.c"] * (program in ("pingpong", "allreduce", "exchanges"))
        sources += [programs / "partners.c"] * (program == "rival")
        sources += [programs / "rival.c"] * (program == "restart_files")
        subprocess.run([*compiler, *sources, "-pthread", "-lm", "-o", out / program], check=True)
    return out / program
