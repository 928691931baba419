# OpenMP's sums and timers

## The problem

A hybrid model with `reduction(+:x)` on reals ran, and halted at its first failure. GCC compiles a lone reduction to a loop round `lock cmpxchg`, with no call, so [the order of threads](order-of-threads.md) did not see it.
So did a model that sends or prints each thread's time.

## Sums

Each `lock cmpxchg` that follows arithmetic on reals in its block is diverted as its library is loaded, if that library names an OpenMP runtime (`interpose/src/patch/sums.rs`).
Regrow makes the exchange itself, in the thread's turn, and counts it if it succeeds. That only delays threads.

| Question | Chosen | Rejected |
|---|---|---|
| When to look for the instructions | At loading, by their bytes | On first seeing a region's function. That changes code under running threads, and misses a reduction in a subroutine |
| Which ones | Those after an addition, product or quotient | All. Locks and counts of references would use up the budget. A maximum has no order |
| Who exchanges | Regrow, in one call | The stub, between two calls. That saves the vector registers twice, and a checkpoint could fall between them |
| How many orders | One | One for each instruction: two may add to one variable. One for each variable: an array would use up the table |
| An instruction that comes too often | It alone is let go, for good, at a use that a note names | To drop the order until the next checkpoint. A count kept by `atomic`, which is the same in any order, would take the reductions with it, and every interval would pay for 200,000 slow updates |
| LLVM's reductions | `KMP_DETERMINISTIC_REDUCTION`, which needs no receipt | To rely on the diversion. flang's reductions take a lock inside the runtime |

The budget of an instruction never saves up more than 200,000 uses. The other orders' would have let a hot loop be slow for minutes after a quiet hour.

On two threads and three quiet cores, in three runs by turns:

| | Before | After |
|---|---|---|
| A region with a reduction, and a message to the rank itself | 31.5 to 32.3 µs | 34.8 to 37.3 µs |
| The first million updates by `atomic`, during which it is let go | 0.003 s | 0.34 to 0.45 s |
| Each later update | 2.8 to 5.9 ns | 2.8 to 3.3 ns |

`tests/programs/races.c` survived a kill with `lone_sums` and `all_timers` when built by GCC 12 with `-O0` and `-O3 -march=native`, and by clang 19 with `-O0` and `-O2`. Before, both halted.

**What went wrong.** flang's `atomic` was not found at first: it gives a region's code no unwinding rules, by which functions are known. Code between two known functions is now decoded too, unless some of it is no instruction.

## Timers

The first attempt [was undone](order-of-threads.md#readings-which-were-undone), for two wrong answers and a needless doubt. This one differs in three ways (`interpose/src/order/timers.rs`).

- **A reading is known by its region,** so a difference cannot shift those of later regions, and shows at the region's end.
- **Recording stops for good, and a successor is shown the present from the start of that region.** So no interval spans the end of the budget. It also stops when any order is dropped, since threads then get other blocks.
- **Code that may hand out work unseen is not recorded at all:** a program or library with tasks, locks, mutexes or `lock xadd`. Its threads are shown the present, as before. That includes most C++, for its `shared_ptr`.

A thread that takes more readings than its predecessor leaves a doubt, and so does one that takes fewer but at least two. That is new for a thread that polls a flag with a time limit inside a region.
To tell a poll from a timer by its caller was considered, but a model's timers all read the clock from one routine.

## Fewer cores under LLVM's runtime

A test halted once with "it made other calls", while the machine's cores were being taken away. To narrow the daemon's cores and kill a rank gave that every time, also at eabd8d7e, and never with `KMP_AFFINITY=disabled`.
The runtime visits each core and asks it for its id. On fewer cores ids repeat, and it presumably turns to `/proc/cpuinfo`, which is a recorded call that its predecessor never made.
Ranks now get `KMP_TOPOLOGY_METHOD=flat`, unless a variable binds threads. `cpuinfo` would serve those too, but a method that has been named is fatal where it fails.

## Not done

Sums under `omp_set_lock`. The wrapper would make a lock in a hot loop several times slower, even after its order had been dropped.
