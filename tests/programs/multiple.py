"""Threads send, receive and reduce Python's objects at once, until there is a file `stop`. What they got is sent on."""

import hashlib
import os
import threading
import time

from mpi4py import MPI

world = MPI.COMM_WORLD
of_main, of_reducer = world.Dup(), world.Dup()
got: dict[str, list] = {}


def receive() -> None:
    got["messages"] = [world.recv(source=MPI.ANY_SOURCE) for _ in range(4)]


def send() -> None:
    for hop in range(4):
        world.ssend((world.rank, hop), (world.rank + hop) % world.size)


def reduce() -> None:
    got["times"] = [of_reducer.allreduce(MPI.Wtime()) for _ in range(4)]


step, digest = 0, b""
while not world.bcast(os.path.exists("stop")):
    threads = [threading.Thread(target=work) for work in (receive, send, reduce)]
    for thread in threads:
        thread.start()
    got["main"] = of_main.allgather(time.time())
    for thread in threads:
        thread.join()
    digest = hashlib.sha256(b"".join(world.allgather(digest + repr(sorted(got.items())).encode()))).digest()
    if world.rank == 0:
        print("step", step, digest.hex(), flush=True)
    step += 1
