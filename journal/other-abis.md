# Open MPI's ABI, and the standard's

## The problem

Of Debian 12's 116 source packages that link an MPI, 105 exist only for Open MPI. `regrow run` refused them.

## What was chosen

**One library, with a twin for each entry point** (`crates/mpi/build/twins.rs`). A twin translates its arguments by their kinds and names in the table of calls, and calls the ordinary body.
The constants are in `table/other_abis.txt`, and were printed by compiling against each ABI's header. The twin reads them as it runs, so one serves both ABIs.
The program's first call picks the ABI by the libraries that are asked for, through the test that every call makes for [layers](bugs/layers-were-bypassed.md) anyway.

| Option | Why not |
|---|---|
| A library for each ABI, chosen by the launcher | It cannot see the program behind a script or in Python. Each library would be compiled, pinned and kept apart |
| A thin library before Regrow's | It would have to be preloaded first, which again needs that choice |
| Export Open MPI's objects, so that it need not be installed | A binding that looks for `ompi_mpi_comm_self` to tell the ABI would take every job for one of Open MPI |
| Keep Open MPI's own Fortran library on top of the C calls | It reads and writes inside handles. It was taken for a profiling layer at first, and crashed in `MPI_Attr_get` and `MPI_Op_create` |

A handle that the program makes is MPICH's integer with a mark. A predefined one is the address of Open MPI's own object, which is never read.

## Cost

Instructions for an `MPI_Irecv`, an `MPI_Isend` and an `MPI_Waitall` in a job of one, counted by single steps in builds by `make dev`:

| Built for | Instructions |
|---|--:|
| MPICH, before | 4,390 |
| MPICH, with the twins | 4,437 |
| MPICH, with each name's long way in a function of its own | 4,396 |
| Open MPI, with its copies on the heap | 9,637 |
| Open MPI, with short ones on the stack | 8,117 |

The library has grown from 18.1 to 22.0 MB. Other changes came between the first two rows.

## What was tried

Debian's HPCC, on four ranks with a matrix of 2,500 rows, ended with `Success=1` after a machine had been killed in `RandomAccess`.

Of `tests/programs/mpi`, 10 of the 11 that Open MPI 4.1 can build pass, and 14 of 15 with the standard's header. `errors.c` fails with both, since it looks for details in an error's text.

Debian's ScaLAPACK for Open MPI passed `xdlu` and `xzqr`, and a threaded script under Debian's mpi4py survived five kills.

## Not done

Open MPI's `mpi_f08`, which has other symbols and no descriptors. The parts of its C++ bindings that write inside a handle. Fortran for the standard's ABI. Open MPI 5 was not tried.
