"""Once there is a file `blow`, rank 1 makes a NaN. It reaches every rank through a sum, and rank 0 aborts the job."""

import os
import time

import numpy
from mpi4py import MPI

world = MPI.COMM_WORLD
level, total = numpy.ones(1000), numpy.zeros(1)
while not numpy.isnan(total[0]) or world.rank != 0:
    drain = 3 if world.bcast(os.path.exists("blow")) and world.rank == 1 else 0
    level = numpy.sqrt(level + 1 - drain)  # the first NaN
    world.Allreduce(numpy.array([level.sum()]), total)
    time.sleep(0.005)
world.Abort(7)
