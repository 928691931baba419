"""What /proc says of the processes of a run. Nothing here walks a page table, which would stall the process."""

import contextlib
import os
from collections import Counter
from pathlib import Path


def descendants(ancestors=()):
    """Of this process, unless others are given."""
    children = {}
    for stat in Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(OSError, IndexError):
            parent = int(stat.read_text().rpartition(") ")[2].split()[1])
            children.setdefault(parent, []).append(int(stat.parent.name))
    found = list(ancestors) or [os.getpid()]
    given = len(found)
    for pid in found:
        found += children.get(pid, [])
    return found[given:]


def send(pids, number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


def _entries(pid, directory):
    with contextlib.suppress(OSError):
        return list(Path(f"/proc/{pid}/{directory}").iterdir())
    return []


def _text(path):
    with contextlib.suppress(OSError):
        return Path(path).read_text(errors="replace")
    return ""


def confine(pids, cores):
    for pid in pids:
        for thread in _entries(pid, "task"):
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread.name), cores)


def has_ended(pid):
    """A zombie's sockets stay open until the last of its threads has gone too."""
    return all(") Z " in _text(thread / "stat") for thread in _entries(pid, "task"))


def name(pid):
    return _text(f"/proc/{pid}/comm").strip()


def variable(pid, wanted):
    settings = (setting.partition("=") for setting in _text(f"/proc/{pid}/environ").split("\0"))
    return next((value for key, _, value in settings if key == wanted), None)


def threads(pid: int) -> dict[int, float]:
    """The CPU seconds of each thread that it has now."""
    return {int(thread.name): int((_text(thread / "schedstat") or "0").split()[0]) / 1e9 for thread in _entries(pid, "task")}


def cpu_seconds(pid):
    return sum(threads(pid).values())


def peak_resident(pid):
    lines = _text(f"/proc/{pid}/status").splitlines()
    return sum(int(line.split()[1]) * 1024 for line in lines if line.startswith("VmHWM:"))


def private_memory(pid):
    lines = _text(f"/proc/{pid}/status").splitlines()
    return sum(int(line.split()[1]) * 1024 for line in lines if line.startswith("RssAnon:"))


def memory(pids):
    """Bytes by kind: `private`, and the files in memory that are `staging` for checkpoints or `shared` with a daemon."""
    sizes, files = Counter(), {}
    for pid in pids:
        sizes["private"] += private_memory(pid)
        for descriptor in _entries(pid, "fd"):
            with contextlib.suppress(OSError):
                if (target := os.readlink(descriptor)).startswith("/memfd:"):
                    status = descriptor.stat()
                    files[status.st_ino] = ("staging" if "staging" in target else "shared", status.st_blocks * 512)
    for kind, size in files.values():
        sizes[kind] += size
    return sizes


def busy_seconds():
    """Of the whole machine, so that the kernel's work for the network counts too."""
    user, nice, system, _, _, irq, softirq = map(int, Path("/proc/stat").read_text().split()[1:8])
    return (user + nice + system + irq + softirq) / os.sysconf("SC_CLK_TCK")


def usage(pid):
    """What one process holds now, and the CPU time of all the threads that it has had. Empty once it has ended."""
    status = dict(line.split(":", 1) for line in _text(f"/proc/{pid}/status").splitlines())
    times = _text(f"/proc/{pid}/stat").rpartition(") ")[2].split()[11:13]
    if "RssAnon" not in status or not times:
        return {}
    targets = []
    for descriptor in _entries(pid, "fd"):
        with contextlib.suppress(OSError):
            targets.append(os.readlink(descriptor))
    return {
        "cpu": sum(map(int, times)) / os.sysconf("SC_CLK_TCK"),
        "mib": int(status["RssAnon"].split()[0]) / 1024,
        "descriptors": len(targets),
        "sockets": sum(target.startswith("socket:") for target in targets),
    }


def machine_mib():
    """All the memory on this machine that is not a cache of files."""
    sizes = dict(line.split(":") for line in _text("/proc/meminfo").splitlines())
    return sum(int(sizes[kind].split()[0]) for kind in ("AnonPages", "Shmem")) / 1024
