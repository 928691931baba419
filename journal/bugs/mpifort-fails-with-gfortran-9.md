# `mpifort` compiled nothing with gfortran 8 or 9

Found by an independent test of the bindings. Every gfortran was given `-fallow-argument-mismatch`, which those two refuse. `mpifort` now asks for the version.

The test is the case `mpi/mpifort-fails-with-gfortran-9`, which uses a stand-in. The real 8.5 and 9.5 from conda-forge failed before the fix, and compile after it.
