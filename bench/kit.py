"""What `bench/machines` and `bench/scale` share in packing a kit: a directory to copy to every machine."""

import os
import shutil
import subprocess
from pathlib import Path

HERE = Path(__file__).resolve().parent


def pack_regrow(kit, build, packages=()):
    """Copies in a `build`, or else this checkout's. `packages` are any more that packing needs."""
    if not build:
        subprocess.run(["make", "-s", "-C", HERE.parent], check=True)
    subprocess.run([HERE.parent / "scripts/install-packages", "gcc", "libmpich-dev", *packages], check=True)
    for part in ("bin", "lib"):
        shutil.rmtree(kit / part, ignore_errors=True)
        shutil.copytree((build or HERE.parent / "build") / part, kit / part, symlinks=True)


def compile_program(sources, program):
    subprocess.run(["mpicc.mpich", "-O2", *(HERE / source for source in sources), "-lm", "-o", program], check=True)


def init_job(kit, name, flags, program, build="."):
    """Makes the job `kit/jobs/name`. Its ranks get none of this computer's environment."""
    init = [kit / build / "bin/regrow", "init", kit / "jobs" / name, "--cwd", kit, *flags, "--", *program]
    subprocess.run(init, check=True, stdin=subprocess.DEVNULL, env={"PATH": os.defpath})
