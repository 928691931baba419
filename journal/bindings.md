# Bindings: one table, MPICH's ABI

## The problem

A binary built against Debian's MPICH 4.0.2 must load and run unchanged. `nm -D` shows 1,288 functions in
`libmpich.so.12` and 4,703 in `libmpichfort.so.12`, and many binaries bind eagerly, so one missing name stops a
program that never calls it. Each call comes in up to fourteen spellings: `MPI_` and `PMPI_`, the large-count form,
four Fortran manglings of each prefix, and `mpi_f08`'s own.

## What was chosen

**One table**, `crates/mpi/table/calls.txt`, of about 430 lines. `build.rs` makes some 6,000 exported symbols from it,
and `mpi.h`, `mpif.h`, both Fortran modules and `docs/mpi-support.md`. A parameter's *kind* says how each language
passes it, so a call is written once, in safe Rust, whatever the language and the width of its counts. To add a call,
move its line under a section that names a module, write the function, and run
`REGROW_BLESS=1 cargo test -p regrow-mpi --test generated`.

Not built, and why:

| Option | Why not |
|---|---|
| Read pympistandard's JSON at build time | It lacks ten MPI-1 calls that models use, and says nothing of which function serves a call. It was used once, to start the table |
| Keep MPICH's Fortran library on top of our C one | It needs MPICH installed, and its `mpi_f08` counts `Waitany`'s index from 0 (seen: 1 for the second request) |
| Fortran wrappers written in Fortran | The library would need gfortran to build. Instead it exports the symbols of MPICH's modules (`__mpi_f08_types_MOD_...`), and our modules have the same names, so only `.mod` files are made |

**Contexts are never reused.** One member makes a 64-bit number from its rank and a counter, and broadcasts it.
Hashing the parent's context would save that broadcast, but would make correctness a matter of probability.

**Datatypes are trees**, merged as they are built, and payloads are always packed. The sender log takes a copy anyway.

**`long double`, `REAL(16)` and halves are reduced in software** (`rustc_apfloat`), as stable Rust has no such types.

**`mpi_f08`'s array sections are copied**, in before the call and out when its request completes. Turning a section into
a datatype would avoid the copy, but does not work for calls that index the buffer, such as `Gatherv`.

## Array descriptors

`mpi_f08` passes a buffer by its compiler's own descriptor, under one symbol for all compilers, and each was read as gfortran's. flang's came out as rank 0, so a row of a matrix was sent as if it were contiguous.

| Option | Outcome |
|---|---|
| Declare the interfaces `bind(C)`, and get the standard's descriptor | Not tried. That too has a layout for each compiler, and binaries built against MPICH's module would not change |
| Refuse all but gfortran's | Not tried. Whole arrays from flang and Intel's compiler worked by luck, and would have stopped working |
| **Tell the three apart by their contents** | Chosen. flang's has a date as its version, gfortran's a version of 0 or 1 and a type, and Intel's a flag and a small rank. Each test fails on the other two for any element under 1 TiB, unless Intel's flags have bits from 40 up |

`tests/programs/sections.F90` passed when built by gfortran 12, flang 19 and flang 22. Intel's compiler could not be had, only its runtime library. The offsets of the length, flags, rank, counts and distances
are those that this library's own test of contiguity reads, and the tests make such a descriptor by hand. An array that is not allocated is taken as a null buffer before anything else is read.

## What it costs

CPU time of one thread, best of five, in two runs on a machine with a load of 30 to 60, so read only the large ratios.
A message is an `Irecv`, an `Isend` and its share of a `Waitall` of sixteen, with 936 bytes, in a job of one.

| | MPICH | First version | Now |
|---|---|---|---|
| Message to `MPI_PROC_NULL`: the bindings alone | 36-47 ns | 80-128 ns | 54-83 ns |
| Message to self, matching included | 79-82 ns | 293-383 ns | 257-268 ns |
| `MPI_Pack` of a column of 256 doubles | 210-228 ns | 611-911 ns | 137-141 ns |

At 40,000 messages a second the bindings take about 0.3% of a core (calculated). The first version handed the copier one
block at a time, which tested the length and the room for every double. Now it gets a run of equal blocks.

## What went wrong

- Giving all of Fortran's sentinel variables the alignment of a common block also rounded up their sizes. An `mpi_f08`
  executable has copies of them, so the loader warned of "different size in shared object" on every start.
- mpi4py's tests found three gaps that ours had not: `MPIX_C_FLOAT16`, which is not standard but is how NumPy's halves
  travel; `Comm_split_type` on an intercommunicator; and `Intercomm_create_from_groups`.
- The programs in `tests/programs/mpi/` were run under MPICH 4.0.2 to check the checks. It failed three that the standard
  requires: `Waitsome` returned before persistent collectives were complete; a sum of `MPI_REAL16` was wrong; and at two ranks
  it overran its own buffer reducing a struct with trailing padding by an operation that does not commute. The first two
  are checked under Regrow only, and the struct now has its padding in the middle.
