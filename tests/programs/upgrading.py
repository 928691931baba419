#!/usr/bin/python3
"""Holds a shared lock on two bytes. The first to end tries for the exclusive lock on the whole file, through another
descriptor if the process owns the lock, and says in `probed` what it holds after the refusal."""
import fcntl, os, struct, subprocess, sys

file, other = open("lock", "a+"), open("lock", "a+")
command, second = (fcntl.F_SETLK, other) if sys.argv[2] == "upgrade-posix" else (fcntl.F_OFD_SETLK, file)


def lock(file, command, kind, start, length):
    return struct.unpack_from("h", fcntl.fcntl(file, command, struct.pack("hhqqq", kind, 0, start, length, 0)))[0]


lock(file, command, fcntl.F_RDLCK, 1, 2)
subprocess.run(sys.argv[1:], close_fds=False)
if not os.path.exists("probed"):
    try:
        lock(second, command, fcntl.F_WRLCK, 0, 0)
        answer = ["granted"]
    except BlockingIOError:
        # The kernel's own list, since a question about the lock would be answered from the other script's record too.
        lines = [line.split() for it in (file, other) for line in open(f"/proc/self/fdinfo/{it.fileno()}")]
        answer = [word for line in lines if line[:1] == ["lock:"] for word in (line[4], *line[-2:])]
    with open("probed", "w") as probed:
        print(*answer, file=probed)
