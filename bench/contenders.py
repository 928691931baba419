"""The ways of running the yardstick in the desk shape."""

import json
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path

from measure import Failed, measure, send

BENCH = Path(__file__).resolve().parent
MACHINES, RANKS_PER_MACHINE = 5, 4
RANKS = MACHINES * RANKS_PER_MACHINE
PYPI_MPICH = "mpich==5.0.2"


class Contender:
    compiler = "mpicc.mpich"
    packages = ["mpich", "libmpich-dev"]
    plain = True  # whether its answer is one to check Regrow's against

    def __init__(self, options):
        self.options = options
        self.tools = options.build / "bench"
        self.halo = self.tools / f"halo-{self.compiler}"

    def prepare(self):
        self.tools.mkdir(parents=True, exist_ok=True)
        subprocess.run([BENCH.parent / "scripts/install-packages", "gcc", *self.packages], check=True)
        subprocess.run([self.compiler, "-O2", BENCH / "halo.c", "-o", self.halo], check=True)

    def run(self, args, scratch, stderr):
        """Returns the measurement, and any figures that only this contender has."""
        return measure(self.commands([self.halo, *args], scratch), stderr, self.options.timeout), {}


class MpichSharedMemory(Contender):
    """No network at all: the limit."""

    def commands(self, program, scratch):
        return [["mpiexec.mpich", "-n", str(RANKS), *program]]


class Mpich(Contender):
    """Shared memory within each machine, and TCP between them. Debian's MPICH cannot do that reliably."""

    packages = [*Contender.packages, "python3-venv"]

    def prepare(self):
        super().prepare()
        venv = self.tools / PYPI_MPICH.replace("==", "-")
        self.libraries = venv / "lib"
        debian_name = self.libraries / "libmpich.so.12"
        if not debian_name.exists():
            subprocess.run([sys.executable, "-m", "venv", venv], check=True)
            pip = [venv / "bin/pip", "--quiet", "--disable-pip-version-check"]
            subprocess.run([*pip, "install", PYPI_MPICH], check=True)
            debian_name.symlink_to("libmpi.so.12")

    def commands(self, program, scratch):
        with socket.create_server(("", 0)) as probe:
            port = probe.getsockname()[1]
        settings = ["MPIR_CVAR_CH4_NETMOD=ofi", "FI_PROVIDER=tcp", "FI_TCP_IFACE=lo"]
        settings += [f"LD_LIBRARY_PATH={self.libraries}", f"PMI_PORT=127.0.0.1:{port}"]
        yield [sys.executable, BENCH / "pmi-rendezvous", str(port), str(RANKS), str(RANKS_PER_MACHINE)]
        # A probing connection would count as a rank that has left, so this reads the table of sockets.
        deadline = time.monotonic() + 30
        while f":{port:04X} 00000000:0000 0A" not in Path("/proc/net/tcp").read_text():
            if time.monotonic() > deadline:
                raise Failed("pmi-rendezvous did not start")
            time.sleep(0.005)
        for rank in range(RANKS):
            yield ["env", *settings, f"PMI_ID={rank}", *program]


class OpenMpi(Contender):
    """TCP between all ranks."""

    compiler = "mpicc.openmpi"
    packages = ["openmpi-bin", "libopenmpi-dev"]

    def commands(self, program, scratch):
        launch = "--allow-run-as-root --use-hwthread-cpus --bind-to none"
        tcp = "--mca pml ob1 --mca btl tcp,self --mca btl_tcp_if_include lo"
        return [["mpiexec.openmpi", *launch.split(), *tcp.split(), "-n", str(RANKS), *program]]


class Regrow(Contender):
    plain = False
    flags = []

    def commands(self, program, scratch):
        shape = f"-n {RANKS} --machines {MACHINES} --checkpoint-every {self.options.checkpoint_every}s"
        places = ["--job", scratch / "job", "--store", scratch / "store"]
        return [[self.options.build / "bin/regrow", "run", *shape.split(), *places, *self.flags, "--", *program]]

    def status(self, scratch):
        command = [self.options.build / "bin/regrow", "status", scratch / "job", "--json"]
        answer = subprocess.run(command, capture_output=True)
        return json.loads(answer.stdout) if answer.returncode == 0 else None

    def restarted_and_checkpoints(self, scratch):
        ranks = self.status(scratch)["ranks"]
        return [rank["rank"] for rank in ranks if rank["incarnation"]], min(rank["checkpoints"] for rank in ranks)

    def run(self, args, scratch, stderr):
        measurement, _ = super().run(args, scratch, stderr)
        restarted, checkpoints = self.restarted_and_checkpoints(scratch)
        if restarted:
            raise Failed(f"ranks {restarted} were restarted, with no fault")
        return measurement, {"checkpoints": checkpoints}


class RegrowUnprotected(Regrow):
    flags = ["--protection", "off"]


class RegrowKilled(Regrow):
    """A machine crashes half an interval after a checkpoint, which leaves the average amount to replay."""

    flags = ["--spares", "1"]
    victim = "m2"
    signals = [signal.SIGSTOP, signal.SIGKILL]

    def run(self, args, scratch, stderr):
        fault = {}

        def wait_for(ended, condition):
            while not ended.wait(0.25):
                if (status := self.status(scratch)) and status["ranks"] and condition(status):
                    return status

        def inject(ended):
            status = wait_for(ended, lambda status: all(rank["checkpoints"] for rank in status["ranks"]))
            if ended.wait(self.options.checkpoint_every / 2):
                return
            ranks = [rank for rank in status["ranks"] if rank["machine"] == self.victim]
            daemons = [machine for machine in status["machines"] if machine["name"] == self.victim]
            pids = [process["pid"] for process in daemons + ranks]
            fault.update(ranks=[rank["rank"] for rank in ranks], at=time.monotonic())
            for number in self.signals:
                send(pids, number)
            if signal.SIGKILL not in self.signals:
                wait_for(ended, lambda status: all(status["ranks"][rank]["incarnation"] for rank in fault["ranks"]))
                send(pids, signal.SIGKILL)

        commands = self.commands([self.halo, *args, "-p", "20"], scratch)
        measurement = measure(commands, stderr, self.options.timeout, inject)
        if not fault:
            raise Failed("it ended before the fault was due. Raise --steps, or lower --checkpoint-every")
        restarted, checkpoints = self.restarted_and_checkpoints(scratch)
        if restarted != fault["ranks"]:
            raise Failed(f"the fault hit ranks {fault['ranks']}, but ranks {restarted} were restarted")
        return measurement, {"checkpoints": checkpoints, "stall_seconds": measurement.stall_at(fault["at"])}


class RegrowSilent(RegrowKilled):
    """The machine stops with its connections open, as one that loses power does, so it must be timed out."""

    signals = [signal.SIGSTOP]


CONTENDERS = {
    "regrow": Regrow,
    "regrow-off": RegrowUnprotected,
    "mpich": Mpich,
    "openmpi": OpenMpi,
    "mpich-shm": MpichSharedMemory,
    "regrow-killed": RegrowKilled,
    "regrow-silent": RegrowSilent,
}
