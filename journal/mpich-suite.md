# MPICH's test suite

## The problem

An independent review ran MPICH's own suite under Regrow. About 60 tests failed in areas that were called supported, and one
panicked. Our own programs had been checked against MPICH, but tested only what we had thought of.

## How it is run

`tests/mpich/run` reads the suite's lists itself. The suite's `runtests` runs one test at a time, and takes Regrow's lines on
stderr for errors. The suite's `configure` and makefiles are used as they are, with `FROM_MPICH=yes`, since otherwise it leaves
out `mpi_f08`.

**A listed test must show its reason in its output.** Plain names would let a new defect hide behind `rma/*`. Looking for the call
in the test's source was written first and dropped unrun: many programs are built from a source of another name. But many tests set
`MPI_ERRORS_RETURN` and never look at the code, so they showed only wrong data, and some passed. A user's program would do the
same. So an unsupported call now gives a warning, and that is the evidence.

| Of 1,670 tests | Before | After |
|---|---|---|
| Pass, and are not listed now | 923 | 986 |
| Fail here, pass under MPICH, and are not listed now | 59, of which 1 panicked and 2 ran out of time | 0 |
| Fail under MPICH, and are not listed now | 4 | 0 |
| Listed now | 684 | 684 |

The two that ran out of time are no faster now. The limit was the suite's 180 s, and is 900 s. `io/bigtype` reads 2 GiB of a
writable file, and each 32 MiB brings on a checkpoint of a process of over 4 GiB. It took 143 to 246 s in three runs with its store in
memory, against 11 s under MPICH, on 32 cores with a load of 50 to 150. That bound protects the loggers' memory, and was left alone.

`tests/mpich/run --quick` took 101 s from nothing, fetching and building included, at a load of about 95. It runs 862 tests,
which also pass with `--options '--machines 5'`.

## The rules that mended them

- **Results are checked by the generator.** An `out` integer or handle may not be a null pointer, and an `out` handle is null after
  a failure. MPICH leaves the handle alone for some invalid arguments; one rule was preferred to copying that.
- **An attribute holds a copy of its key's handle**, so the key outlives `MPI_Comm_free_keyval`.
- **Inside a collective, a receive of known length must be filled exactly.** A rank that finds otherwise sends only empty payloads
  from then on, so the error reaches everyone below it with no extra byte or round. Blocks that go straight into the program's buffer may
  still be short, because MPICH allows that.
- **Where the standard is silent, or MPICH departs from it, do as MPICH does.** Programs were debugged against it. Hence the world's
  handler for a communicator that was never given one, logical operations on reals, and the check for aliased buffers, which is
  meant to be no stricter than MPICH's.
- **`MPI_Dims_create` breaks ties as MPICH does.** For 1 to 100,000 ranks in 1 to 6 dimensions, 197 of 600,000 grids differed, and now none does.

The checks cost little. The best of 200 batches of the loop in [Bindings](bindings.md#what-it-costs), in four runs at a load of about 105:

| CPU time of a message | Before | After |
|---|---|---|
| To `MPI_PROC_NULL` | 68 to 98 ns | 70 to 100 ns |
| To self | 259 to 276 ns | 268 to 272 ns |

## What went wrong

- `threads/init/mult_session` panicked in some runs. The first guess was that its threads started sessions before `MPI_Init`, and the fix
  for that seemed to work. In fact it asks for `MPI_THREAD_MULTIPLE` and ignores the answer, as real programs do. Such a program now gets a lock
  round each call. Ending the job when two threads meet was not built: it would stop programs that work today.
- A message that ends inside an element was given `MPI_ERR_TYPE`, by guessing. Our own test, run under MPICH, showed `MPI_ERR_TRUNCATE`.
- The tests of attributes and handlers on windows cannot get past `MPI_Win_create`. They were run once with a stand-in for it, which found that a
  window with no handler of its own must use the world's too.

## The rules in full

As of 0.3.0. [The manual](../docs/third-party-tests.md) has the short form.

On a busy machine, `--patience 2` doubles the time limits.

Every test must pass, unless `tests/mpich/exceptions.txt` lists it. A listed test is excused only
if its output shows the reason, such as Regrow's refusal of `MPI_Comm_spawn`, and never if it panics. It then counts as skipped, even if
it ignores the refusal and reports no error. A whole run also fails if the list has a line that no test needs.

`io/bigtype` and `io/i_bigtype` pass, but take minutes where MPICH takes seconds. Each reads 2 GiB from a file that it has
just written, and all of that is kept for replay.

The suite is configured as MPICH's own build does it, so its tests of fault tolerance, performance and GPUs are off.
So are the runs that repeat its collectives with each of MPICH's algorithms.
