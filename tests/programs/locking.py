#!/usr/bin/python3
"""Like locking.sh, with a lock of `fcntl`: `posix`, `ofd` or `heir-posix`."""
import fcntl, os, struct, subprocess, sys

get, wait = (fcntl.F_GETLK, fcntl.F_SETLKW) if "posix" in sys.argv[2] else (fcntl.F_OFD_GETLK, fcntl.F_OFD_SETLKW)
file = open("lock", "a+")


def lock(command, kind):
    return struct.unpack_from("h", fcntl.fcntl(file, command, struct.pack("hhqqq", kind, 0, 0, 0, 0)))[0]


lock(wait, fcntl.F_RDLCK)
if sys.argv[2] == "heir-posix":
    os.dup2(file.fileno(), 9)
    # Were `exec` to close the first descriptor, that would release the lock.
    os.set_inheritable(file.fileno(), True)
    os.execv(sys.argv[1], sys.argv[1:])
subprocess.run(sys.argv[1:], close_fds=False)
with open("parts", "a") as parts:
    print("part", file=parts)
if not os.path.exists("probed"):
    lock(wait, fcntl.F_UNLCK)
    answer = "free" if lock(get, fcntl.F_WRLCK) == fcntl.F_UNLCK else "held"
    with open("probed", "w") as probed:
        print(answer, file=probed)
    lock(wait, fcntl.F_WRLCK)
    with open("final", "w") as final:
        print(len(open("parts").readlines()), file=final)
