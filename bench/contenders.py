"""The ways of running a program. A contender is written as a name and any flags, such as `regrow --protection off`."""

import argparse
import json
import os
import re
import shlex
import socket
import statistics
import subprocess
import sys
import time
from dataclasses import dataclass
from pathlib import Path

import workloads
from measure import Failed
from workloads import BENCH, STATE_MIB

PYPI_MPICH = "mpich==5.0.2"
STORES = {"disk": "/var/tmp", "tmpfs": "/dev/shm"}


@dataclass(frozen=True)
class Shape:
    ranks: int = 20
    per_machine: int = 4

    @property
    def machines(self):
        """Regrow needs five for k = 3, even if some have no ranks."""
        return max(5, self.ranks // self.per_machine)


def shape_of(text: str) -> Shape:
    if not (match := re.fullmatch(r"([1-9]\d*)x([1-9]\d*)", text)) or text == "1x1":
        raise argparse.ArgumentTypeError(f"`{text}` is not MACHINESxRANKS with two ranks or more, such as 5x4")
    return Shape(int(match[1]) * int(match[2]), int(match[2]))


def add_settings(parser):
    """What the whole race may be given, and any one contender too."""
    add = parser.add_argument
    add("--build", type=Path, help="a Regrow that is built already; by default this checkout's, after `make`")
    add("--store", help="disk, tmpfs, or a directory")
    add("--cores", type=int, help="confine each run to this many cores")
    add("--cores-per-machine", type=int, help="with failures: give each of Regrow's machines cores of its own")
    add("--checkpoint-every", type=int, metavar="SECONDS", help="0 leaves it to Regrow")
    add("--log-memory", metavar="SIZE", help="by default it is left to Regrow")


class Contender:
    mpi = "mpich"
    plain = True  # whether its answer is one to check others against

    def __init__(self, words, options, shape):
        parser = argparse.ArgumentParser(allow_abbrev=False)
        add_settings(parser)
        self.options, self.flags = parser.parse_known_args(words, argparse.Namespace(**vars(options)))
        self.shape = shape
        self.cores = sorted(os.sched_getaffinity(0))[: self.options.cores]
        self.store = STORES.get(self.options.store, self.options.store)

    def install(self) -> None:
        """Gets what it needs to run any program."""

    def prepare(self, program):
        self.install()
        return workloads.build(program, self.mpi, self.options.tools)

    def figures(self, run):
        """What only this contender can say about a run that has ended."""
        return {}


class MpichSharedMemory(Contender):
    """No network at all: the limit."""

    def commands(self, program, scratch):
        return [["mpiexec.mpich", "-n", self.shape.ranks, *self.flags, *program]]


class Mpich(Contender):
    """Shared memory within each machine, and TCP between them. Debian's MPICH cannot do that reliably."""

    def install(self) -> None:
        venv = self.options.tools / PYPI_MPICH.replace("==", "-")
        self.libraries = venv / "lib"
        debian_name = self.libraries / "libmpich.so.12"
        if not debian_name.exists():
            install_from_pypi(venv, PYPI_MPICH)
            debian_name.symlink_to("libmpi.so.12")

    def commands(self, program, scratch):
        with socket.create_server(("", 0)) as probe:
            port = probe.getsockname()[1]
        settings = ["MPIR_CVAR_CH4_NETMOD=ofi", "FI_PROVIDER=tcp", "FI_TCP_IFACE=lo"]
        settings += [f"LD_LIBRARY_PATH={self.libraries}", f"PMI_PORT=127.0.0.1:{port}", *self.flags]
        yield [sys.executable, BENCH / "pmi-rendezvous", port, self.shape.ranks, self.shape.per_machine]
        # A probing connection would count as a rank that has left, so this reads the table of sockets.
        deadline = time.monotonic() + 30
        while f":{port:04X} 00000000:0000 0A" not in Path("/proc/net/tcp").read_text():
            if time.monotonic() > deadline:
                raise Failed("pmi-rendezvous did not start")
            time.sleep(0.005)
        for rank in range(self.shape.ranks):
            yield ["env", *settings, f"PMI_ID={rank}", *program]


class OpenMpi(Contender):
    """TCP between all ranks, unless there is only one machine."""

    mpi = "openmpi"

    def commands(self, program, scratch):
        launch = "--allow-run-as-root --use-hwthread-cpus --bind-to none --mca odls_base_sigkill_timeout 0"
        medium = "vader" if self.shape.ranks == self.shape.per_machine else "tcp"
        network = f"--mca pml ob1 --mca btl {medium},self --mca btl_tcp_if_include lo"
        return [["mpiexec.openmpi", *launch.split(), *network.split(), "-n", self.shape.ranks, *self.flags, *program]]


class OpenMpiCluster(Contender):
    """Open MPI as a cluster runs it: shared memory within each machine, and TCP between them."""

    mpi = "openmpi"

    def commands(self, program, scratch):
        slots = self.shape.per_machine
        hosts = ",".join(f"m{machine}:{slots}" for machine in range(self.shape.ranks // slots))
        launch = ["--allow-run-as-root", "--bind-to", "none", "-n", self.shape.ranks, "--host", hosts]
        settings = {"plm_rsh_agent": BENCH / "as-machine", "plm_rsh_no_tree_spawn": 1, "oob_tcp_if_include": "lo"}
        settings |= {"pml": "ob1", "btl": "vader,tcp,self", "btl_tcp_if_include": "lo"}
        mca = [word for setting in settings.items() for word in ("--mca", *setting)]
        return [["mpiexec.openmpi", *launch, *mca, *self.flags, *program]]


class Rival(OpenMpiCluster):
    """Open MPI, and a yardstick that takes its own checkpoints to memory."""

    plain = False
    program, medium = "rival", "tmpfs"

    def prepare(self, program):
        if program != "halo":
            sys.exit("The rival has checkpoint code only for the `named` workload.")
        self.store = STORES[self.medium]
        return super().prepare(self.program)

    def commands(self, program, scratch):
        (scratch / "store").mkdir(exist_ok=True)
        own = ["-d", scratch / "store", "-n", self.shape.per_machine, "-e", self.options.checkpoint_every]
        return super().commands([*program, *own], scratch)

    def figures(self, run):
        return {"checkpoints": len(run.printed("checkpoint"))}


class RestartFiles(Rival):
    """The same, with restart files on a disk."""

    program, medium = "restart_files", "disk"


class Regrow(Contender):
    """Flags that are not the harness's go to `regrow run`, and any NAME=VALUE before them to its environment."""

    plain = False

    @property
    def regrow(self):
        return self.options.build.resolve() / "bin/regrow"

    def commands(self, program, scratch):
        count = next((n for n, word in enumerate(self.flags) if word.startswith("-")), len(self.flags))
        shape = ["-n", self.shape.ranks, "--machines", self.shape.machines, "--slots", self.shape.per_machine]
        places = ["--job", scratch / "job", "--store", scratch / "store"]
        interval = ["--checkpoint-every", f"{self.options.checkpoint_every}s"] if self.options.checkpoint_every else []
        log = ["--log-memory", self.options.log_memory] if self.options.log_memory else []
        run = [self.regrow, "run", *shape, *places, *interval, *log]
        return [["env", *self.flags[:count], *run, *self.flags[count:], "--", *program]]

    def ask(self, question, run):
        command = ["timeout", str(run.timeout), self.regrow, question, run.scratch / "job", "--json"]
        answer = subprocess.run(command, capture_output=True)
        return json.loads(answer.stdout) if answer.returncode == 0 else None

    def figures(self, run):
        if not (status := self.ask("status", run)):
            raise Failed("`regrow status` gave no answer")
        ranks, machines = status["ranks"], status["machines"]
        if restarted := [rank["rank"] for rank in ranks if rank["incarnation"]]:
            raise Failed(f"ranks {restarted} were restarted, with no fault")
        mib = {kind: size / 2**20 / len(ranks) for kind, size in run.peak_memory.items()}
        figures = {"checkpoints": min(rank["checkpoints"] for rank in ranks)}
        if mib:
            figures.update(extra_mib=mib["all"] - STATE_MIB, private_mib=mib["private"] - STATE_MIB)
            figures.update(log_mib=mib.get("shared", 0), staging_mib=mib.get("staging", 0))
        # Builds from before these counters are measured too.
        if payload := sum(rank.get("payload_bytes", 0) for rank in ranks):
            for kind in ("receipts", "notices", "tails", "images"):
                figures[f"{kind}_pc"] = 100 * sum(machine["sent"].get(kind, 0) for machine in machines) / payload
        if paused := [rank["pauses"] for rank in ranks if rank.get("pauses", {}).get("count")]:
            figures["pause_ms"] = statistics.mean(pauses["total_us"] / pauses["count"] for pauses in paused) / 1000
            figures["pause_max_ms"] = max(pauses["longest_us"] for pauses in paused) / 1000
        return figures


# Each name's class, and the flags that it stands for.
CONTENDERS = {
    "regrow": (Regrow, ""),
    "regrow-off": (Regrow, "--protection off"),
    "baseline": (Regrow, "--build {baseline_build}"),
    "mpich": (Mpich, ""),
    "openmpi": (OpenMpi, ""),
    "openmpi-cluster": (OpenMpiCluster, ""),
    "mpich-shm": (MpichSharedMemory, ""),
    "rival": (Rival, ""),
    "restart-files": (RestartFiles, ""),
}


def contender(written, options, shape=Shape()):
    name, *words = shlex.split(written)
    if name not in CONTENDERS:
        sys.exit(f"There is no contender `{name}`. There are: {', '.join(CONTENDERS)}.")
    if name == "baseline" and not options.baseline_build:
        sys.exit("`baseline` needs --baseline-build DIR, a build of the commit in bench/BASELINE.")
    kind, flags = CONTENDERS[name]
    return kind([word.format(**vars(options)) for word in flags.split()] + words, options, shape)


def install_from_pypi(venv, package):
    workloads.install("python3-venv")
    subprocess.run([sys.executable, "-m", "venv", venv], check=True)
    subprocess.run([venv / "bin/pip", "--quiet", "--disable-pip-version-check", "install", package], check=True)
