# Many readings in a parallel region still made a replay halt

## How it showed

Who found it was not recorded. It is what [an earlier fix](openmp-timers.md) had left open.
The main thread read a clock up to 5,000 times in a parallel region, as often as timing said, and sent the reading that followed. One kill halted the job.
Under LLVM 14's runtime a few readings were enough, and before the first checkpoint none were needed.

## Cause

Readings outside a region had numbers 1,024 apart, so more than that inside moved them. LLVM's runtime was never asked about regions, since that would start it.
It also writes to a file in `/dev/shm` through a mapping as it starts, which cannot be replayed.

## Fix

Each reading in a region has a receipt that says so. The first reading after the region passes over any of those that are left. A reading in the region that meets any other
receipt keeps that for the reading after the region, and the clock stands still until then (`Session::glance`).
LLVM's and Intel's runtimes are asked once `__kmpc_global_num_threads`, which starts nothing, says that they have several threads. Their file in `/dev/shm` is no longer recorded.
LLVM 14's was tried by hand, and Intel's was not.

## Cost

A reading in a region makes a receipt even if the clock has not moved, and that holds the next send. It was not measured. There is a new kind of receipt.

## Test

`clocks::replay_may_read_a_clock_more_or_less_often_in_a_parallel_region`, which now has a case of thousands and sends its readings in every case, and `clocks::replay_may_read_a_clock_more_or_less_often_in_a_parallel_region_of_a_runtime_like_llvms`.
An independent review killed programs that read six clocks in a region, spun on one, or called MPI there, under GCC's runtime and LLVM 14's. Only a calendar that ticks made one halt, as `docs/limits.md` says.
