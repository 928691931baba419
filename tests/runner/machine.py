"""How busy the cores are, and how full the disks."""

import os
import shutil
import subprocess
import tempfile
import time
from collections import deque
from pathlib import Path

from .task import REPOSITORY

CPUS = os.sched_getaffinity(0)
CORES = len(CPUS)
GB = 10**9
# The seconds over which the cores' use is averaged.
WINDOW = 1.0


class Meter:
    def __init__(self) -> None:
        self.samples: deque[tuple[float, int, int]] = deque()

    def busy_cores(self) -> float:
        """Whoever keeps them busy."""
        now = time.monotonic()
        if not self.samples or now - self.samples[-1][0] > WINDOW / 20:
            names = {f"cpu{cpu}" for cpu in CPUS}
            rows = map(str.split, Path("/proc/stat").read_text().splitlines())
            ticks = [[int(it) for it in row[1:9]] for row in rows if row[0] in names]
            self.samples.append((now, sum(map(sum, ticks)), sum(idle + waiting for _, _, _, idle, waiting, *_ in ticks)))
        while len(self.samples) > 2 and now - self.samples[0][0] > WINDOW:
            self.samples.popleft()
        passed, idle = (self.samples[-1][column] - self.samples[0][column] for column in (1, 2))
        return CORES * (1 - idle / passed) if passed > 0 else 0


def free_disk() -> int:
    return min(shutil.disk_usage(place).free for place in (REPOSITORY, tempfile.gettempdir()))


def size_of(*paths: Path) -> int:
    listing = subprocess.run(["du", "-scx", "-B1", *paths], capture_output=True, text=True, check=False).stdout
    return int(listing.splitlines()[-1].split()[0])


def remove(directory: Path) -> None:
    try:
        directory.rmdir()
    except OSError:
        subprocess.run(["rm", "-rf", "--one-file-system", directory], check=False)
