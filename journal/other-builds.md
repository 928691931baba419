# Binaries that were built against another MPICH

**Decision:** preload an empty library under each of MPICH's other sonames, export every compiler's names from the one library, and build Fortran modules at first use.

## The problem

conda and Spack link with `DT_RPATH`, which outranks `LD_LIBRARY_PATH`. Such programs loaded the real `libmpifort.so.12`, which needs MPICH's inner symbols, and exited with 127.
Against conda-forge's MPICH 5.0.2 the library also lacked 298 names of the C library and 879 of the Fortran one. PETSc imports three of them, and binds eagerly.

## Keeping the other library out

| Option | Outcome |
|---|---|
| Preload a link named `libmpifort.so.12` | Not tried. The loader knows a file by its inode and its one soname, so it would still search |
| `LD_AUDIT` | Not tried. It needs a second namespace in every process |
| Only have the kept loader answer with Regrow's library | It does not reach a rank's children, such as conda's `ncdump`, or jobs with protection off. **Kept for full paths,** which nothing else catches |
| **Preload empty libraries with those sonames** | Chosen. Every process of a rank maps three more small files |
| Write our own `libmpicxx` | Not built. It is large, and the original only calls C |

The wrong guess was that MPICH's `libmpicxx` is harmless. conda-forge links it with UCX and libfabric, though it uses neither, and PnetCDF needs it.
Ranks then warned that they used System V shared memory, which cannot be replayed. The kept copy now lacks those requests, and the warning is gone.

Since 4.3 that library makes error handlers with `MPIX_Comm_create_errhandler_x`. The first version returned the error after such a handler, and C++ then called it a second time.

## Fortran

| Option | Outcome |
|---|---|
| Install modules for each compiler that is found | Not built. Sites load compilers long after the install |
| Link the modules' object files into the program | Not built. Binaries for Intel MPI need Intel's names from the library anyway, and `MPI_IN_PLACE` would have a second definition that a version script could hide |
| **Build only `.mod` files at first use, and export three compilers' names** | Chosen. With flang 19 the first `mpifort` took 1.5 s, and a later `-show` 0.07 s, on busy cores |

conda-forge's flang 22 has no `REAL(16)`, so the forms of `MPI_Sizeof` for it take their kind from `selected_real_kind`. Its runtime library could not be had.

Intel's compiler could not be had either. Its names and conventions were read from Intel MPI's `libmpifort`: `.true.` is -1 there, and is tested by its lowest bit.
So a bitwise `.not.` of this library's 1 would be -2, which was taken for true. It now counts as false, which needs no knowledge of the compiler.

`tests/programs/newer_calls.c` hung under MPICH 5.0.2 itself, for a reason that was not looked for. So no other MPI has confirmed its checks.
mpi4py's tests found three faults that it had missed: error codes could be removed out of order, an empty status kept its error field, and `Abi_get_fortran_info` promised datatypes that older headers lack.

## What a rank loads, as built

| The program asks for | It gets |
|---|---|
| `libmpi`, `libmpifort`, `libmpich` or `libmpichfort`, whatever its `DT_RPATH` says | Regrow's library |
| one of those by a full path | the same. With `--protection off` it gets that file, whose own `MPI_Init` fails |
| `libmpicxx` or `libmpichcxx` | its own, which only calls the C bindings. With protection on, the UCX and libfabric that this may be linked with are left out |

These builds have been tried:

| Built against | Tried with |
|---|---|
| MPICH 3.4 to 5.0, from conda-forge and Debian | C, C++, `mpif.h`, `use mpi`, and `use mpi_f08` where the build has it |
| Intel MPI 2021 | C++, `mpif.h` and `use mpi`, compiled by GCC |
| conda-forge's PETSc 3.25 with hypre, ParallelIO 2.6 with PnetCDF, and netCDF4 1.7 with mpi4py and petsc4py | a lost machine, after which output and files had the bytes of an undisturbed run |
