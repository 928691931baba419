"""What `bench/machines` and `bench/scale` share in packing a kit: a directory to copy to every machine."""

import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

HERE = Path(__file__).resolve().parent
PYPI_MPICH = "mpich==5.0.2"
MEETING, RENDEZVOUS, DAEMON, METRICS, ECHO = range(5)  # offsets from --port


def pack_regrow(kit, build):
    """Copies in a `build`, or else this checkout's."""
    if not build:
        subprocess.run(["make", "-s", "-C", HERE.parent], check=True)
    subprocess.run([HERE.parent / "scripts/install-packages", "gcc", "libmpich-dev"], check=True)
    for part in ("bin", "lib"):
        shutil.rmtree(kit / part, ignore_errors=True)
        shutil.copytree((build or HERE.parent / "build") / part, kit / part, symlinks=True)


def pack_mpich(kit):
    if (kit / "mpich").exists():
        return
    subprocess.run([HERE.parent / "scripts/install-packages", "python3-venv"], check=True)
    with tempfile.TemporaryDirectory() as venv:
        subprocess.run([sys.executable, "-m", "venv", venv], check=True)
        subprocess.run([f"{venv}/bin/pip", "--quiet", "install", PYPI_MPICH], check=True)
        shutil.copytree(f"{venv}/lib", kit / "mpich", ignore=shutil.ignore_patterns("python*", "libmpi_abi*"))
    (kit / "mpich/libmpich.so.12").symlink_to("libmpi.so.12")


def mpich_commands(kit, plan, addresses, index, program):
    """What the machine at that place among `addresses` must have started before any rank, and then its ranks."""
    port, ranks = plan.port + RENDEZVOUS, plan.ranks * len(addresses)
    settings = ["MPIR_CVAR_CH4_NETMOD=ofi", "FI_PROVIDER=tcp", f"LD_LIBRARY_PATH={kit}/mpich"]
    settings += [f"PMI_PORT={addresses[0]}:{port}"] + [f"FI_TCP_IFACE={plan.interface}"] * bool(plan.interface)
    first = [[sys.executable, HERE / "pmi-rendezvous", str(port), str(ranks), str(plan.ranks)]] * (index == 0)
    mine = range(index * plan.ranks, (index + 1) * plan.ranks)
    return first, [["env", *settings, f"PMI_ID={rank}", *program] for rank in mine]


def compile_program(sources, program):
    subprocess.run(["mpicc.mpich", "-O2", *(HERE / source for source in sources), "-lm", "-o", program], check=True)


def init_job(kit, name, flags, program, build="."):
    """Makes the job `kit/jobs/name`. Its ranks get none of this computer's environment."""
    init = [kit / build / "bin/regrow", "init", kit / "jobs" / name, "--cwd", kit, *flags, "--", *program]
    subprocess.run(init, check=True, stdin=subprocess.DEVNULL, env={"PATH": os.defpath})
    # Every job keeps the same 30 MB of Regrow. The kit has that once, and copying a job follows the links.
    (kit / "code").mkdir(exist_ok=True)
    for kept in (kit / "jobs" / name).glob("code/*"):
        for large in [file for file in kept.rglob("*") if file.stat().st_size > 100_000]:
            shared = kit / "code" / kept.name
            large.unlink() if shared.exists() else large.rename(shared)
            large.symlink_to(shared)
