"""A thread saves each step with NumPy and h5py while the time loop goes on, until there is a file `stop`."""

import os
import queue
import threading
import time
import uuid

import h5py
import numpy as np
from mpi4py import MPI

WORLD = MPI.COMM_WORLD
steps: queue.Queue[int] = queue.Queue()


def save() -> None:
    with h5py.File(f"{WORLD.rank}.h5", "w") as history:
        while step := steps.get():
            history[str(step)] = np.full(50, step)
            history.flush()
            draft = f"{uuid.uuid4()}.npy"
            np.save(draft, np.full(50, step))
            os.rename(draft, f"{WORLD.rank}.{step}.npy")


def main() -> None:
    writer = threading.Thread(target=save)
    writer.start()
    step, ends = 0, 0
    while not ends:
        step, began = step + 1, (MPI.Wtime(), time.perf_counter())
        steps.put(step)
        ends = os.path.exists("stop")
        for _ in range(10):
            time.sleep(0.001)
            ends = WORLD.allreduce(ends, MPI.MAX)
        if WORLD.rank == 0:
            print("step", step, "took", MPI.Wtime() - began[0], time.perf_counter() - began[1], flush=True)
    steps.put(0)
    writer.join()
    with h5py.File(f"{WORLD.rank}.h5") as history, open(f"history.{WORLD.rank}", "wb") as both:
        for saved in range(1, step + 1):
            both.write(history[str(saved)][:].tobytes())
            both.write(np.load(f"{WORLD.rank}.{saved}.npy").tobytes())


main()
