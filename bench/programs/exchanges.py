"""Like exchanges.c, pingpong.c and allreduce.c, through mpi4py and with NumPy's arrays.

usage: exchanges.py NAME -s REPEATS -b LARGEST -p SIZE...
"""

import os
import sys
import time

import numpy as np  # type: ignore[import-not-found]
from mpi4py import MPI  # type: ignore[import-not-found]

STEPS = [1, -1, 5, -5]
WORLD = MPI.COMM_WORLD
RANK, RANKS = WORLD.rank, WORLD.size


def operate(name: str, sent: np.ndarray, got: np.ndarray, root: int) -> None:
    if name == "pingpong":
        if RANK == 0:
            WORLD.Send(got[0], 1)
        WORLD.Recv(got[0], 1 - RANK)
        got[0, -1] += sent[0, 0]
        if RANK == 1:
            WORLD.Send(got[0], 0)
    elif name == "halo":
        requests = [WORLD.Irecv(got[n], (RANK - step) % RANKS, n) for n, step in enumerate(STEPS)]
        requests += [WORLD.Isend(sent[n], (RANK + step) % RANKS, n) for n, step in enumerate(STEPS)]
        MPI.Request.Waitall(requests)
    elif name == "allreduce":
        WORLD.Allreduce(sent[0], got[0])
    elif name == "broadcast":
        WORLD.Bcast(sent[0], root)
        got[0, 0] = sent[0, 0] + sent[0, -1]
    elif name == "gather":
        WORLD.Gather(sent[0], got, root)
    elif name == "alltoall":
        WORLD.Alltoall(sent, got)
    else:
        sys.exit(f"There is no exchange `{name}`.")


def main() -> None:
    name, most_repeats, largest = sys.argv[1], int(sys.argv[3]), int(sys.argv[5])
    digest = RANK
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, [cores[RANK % len(cores)]])
    # The ranks connect.
    for turn in range(200):
        sent, got = np.zeros((2, RANKS if name in ("alltoall", "gather") else len(STEPS), 512))
        operate(name, sent, got, turn % RANKS)
        time.sleep(0.0025)
    for size in (size for size in map(int, sys.argv[7:]) if size <= largest):
        sent = np.tile((np.arange(size // 8) + 31 * RANK) % 1009, (RANKS if name == "alltoall" else len(STEPS), 1))
        got = np.zeros((RANKS if name in ("alltoall", "gather") else len(STEPS), size // 8), sent.dtype)
        repeats = 10 + most_repeats * 32768 // (32768 + size)
        for turn in range(-(repeats // 10), repeats):
            if turn == 0:
                start = MPI.Wtime()
            sent[0, 0] = digest
            operate(name, sent, got, turn % RANKS)
            digest = (3 * digest + int(got[0, 0]) + int(got[0, -1])) % 1000003
        if RANK == 0:
            print(f"SIZE {size} {(MPI.Wtime() - start) / repeats * (5e5 if name == 'pingpong' else 1e6):.3f}")
        digest = (digest + int(got.sum())) % 1000003
    total = WORLD.reduce(digest)
    if RANK == 0:
        print(f"RESULT {total}")


if __name__ == "__main__":
    main()
