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

## Choices that the standard leaves

As of 0.3.0. [The manual](../docs/mpi-support.md) has the short form.

- **Sends complete at once**, because the payload is copied into the sender log. Only synchronous sends wait
  for the receiver. A buffered send needs no attached buffer, and cancelling a send never succeeds.
  A call that has sent 16 KiB or more may wait for a slow receiver, for up to 0.1 ms a message and 1 ms a MB.
- **A pending receive's buffer must not be read.** In replay it can get its message before the send that asks for that,
  if senders push over 32 MiB ahead, as when their logs are full.
- **Reductions have one order**: a balanced tree over the ranks in rank order. It depends on the size of the
  communicator alone, so `Reduce`, `Allreduce` and `Reduce_scatter` give the same bits for any root, count,
  timing and placement. The bits may differ from another MPI's. A program's own operation always gets whole operands.
- **Threads**: under `MPI_THREAD_MULTIPLE` one thread is in the library at a time, and one that waits for a message lets others in.
  Replay follows their order. At `MPI_THREAD_SERIALIZED` that order must not depend on timing, or a failure halts the job.
  With `REGROW_NO_THREAD_MULTIPLE=1` a program is given no more than that level.
  At any level, any thread may call `Comm_rank` and `Comm_size` at any moment.
- **`Abort` works from any thread and any signal handler**, even while the rank waits in MPI. It gives the C library's streams 10 s to be flushed then.
  A handler that has interrupted MPI may also call `Wtime` and `Get_processor_name`, whose answers are not recorded there. One that communicates or calls `Finalize` ends the job with code 15.
- **`Finalize` is a barrier**, as under MPICH. What any rank wrote to a file before it is there for all to read after it.
  A rank that calls `exit(0)` without it is not waited for. The others then have 10 s to end. If that is rank 0, they may not wait for each other either.
- **Making a communicator is a barrier** too, and so is `File_set_info`.
- **No request starves.** `Waitsome`, `Testsome`, `Waitany` and `Testany` return first what they know to be complete, such as sends, and the last two return the oldest of those. They look at
  the other requests too once those have been passed over: in the next call for some, and otherwise after 64 calls more than the array is long.
- **Nonblocking collectives** advance inside calls that wait, test or probe.
- **One-sided calls** have a section of their own.
- **Each rank is its own shared-memory domain.** Memory shared between ranks would bypass the sender log, so
  `Comm_split_type` gives communicators of one rank, and `Win_allocate_shared` accepts only those.
- **A struct's bounds are MPICH's.** Every member counts, even beside one that was resized, and so does one of size 0. `MPI_LB` and `MPI_UB`
  set the bounds of their own struct alone. A struct whose members all have one datatype gets no padding.
- **Callbacks run on the library's stack**, which is as large as `ulimit -s` was at the start, but at least 64 MiB and at most 1 GiB.
- **Topologies never reorder ranks**, and `Dims_create` chooses the grid that MPICH chooses.
- **Info hints change nothing,** other than those of collective I/O and striping. Files keep them all, windows those that MPI names, and communicators the four `mpi_assert_` ones.
- **Errors follow MPICH.** A call that fails makes the handles that it was to give null. A communicator that was never given
  an error handler uses that of `MPI_COMM_WORLD`. A color may be negative, and a count of 0 needs no datatype.
  A collective refuses one buffer for both sending and receiving, unless
  `MPIR_CVAR_COLL_ALIAS_CHECK` is 0. If ranks give a broadcast or a reduction different lengths, it fails on those
  that are left without the right data, though if one length is 0 or the lengths are far apart it may wait for ever.
- **`Wtime` is recorded** so that replay sees the same times. It is not synchronized between ranks. Readings are
  exact to `Wtick`, which is a microsecond. Any thread may call it
  at any moment. The readings of OpenMP's threads are recorded. So are those of others from `MPI_THREAD_SERIALIZED` up,
  unless one that has made no other call has to wait over 1 ms for the main thread's.
- **`Type_get_contents_c`** reports large counts only for a datatype whose arguments do not fit in an `int`.
- **Array sections** in `mpi_f08` are read from the descriptors of gfortran 8 or later, flang 19 to 22, and Intel's compilers. Intel's layout is tested
  without its compiler. Any other descriptor ends the job with `MPI_ERR_BUFFER`, whatever the handler.
- **gfortran passes a copy** of a section of components, such as `cells%salt`, and that ends with the call. So `MPI_SUBARRAYS_SUPPORTED` is false there, though other sections work in every call.
  `mpifort` refuses such a copy in a nonblocking receive or collective, a persistent request, a one-sided call that fetches, a window or `Get_address`, and names the line. In a program that was compiled otherwise, as by CMake or MPICH's wrapper,
  it ends the job with `MPI_ERR_BUFFER`. That needs gfortran 12 or later, and with MPICH's module a binary whose `.comment` section names no older GCC.
- **From version 13, gfortran describes an allocatable array wrongly** after `a = pack(...)` and the like. `mpifort` mends each call that passes one, for which it compiles that file twice, and without `-flto`.
- **`Abi_get_version`** gives -1, since the ABI is not the standard's own. `Get_hw_resource_info` names no hardware, and `Type_get_value_index` only the pairs that MPI names.
- **A generalized request** must be completed before it is waited for, unless another thread may call MPI meanwhile.
