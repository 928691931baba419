# Time that replay loses is always a doubt

**Decision:** each reading of a clock that replay adds in a parallel region leaves a doubt. The code is `crates/interpose/src/time/readings.rs`.

## The problem

With OpenMP's tasks, the main thread may get more work in replay than the first time. Its extra readings have no receipts, and the next reading outside the region must be the recorded one. So the extra time has to come out of some interval.
[An earlier fix](bugs/clock-goes-back-after-a-parallel-region.md) counted what was cut off, and spared 0.5 ms in all and 3 microseconds for each reading. In a test, a block then read 0 s before there was any doubt.

## Options

| Option | Verdict |
|---|---|
| Spare less | Any bound lets a block that is shorter read zero. And an interrupt within an empty loop of readings cannot be told from work |
| Spare readings that come from one place | A timer's start and stop usually come from one function too |
| Doubt whatever is cut off | The first plan. By reading, it misses readings that do fit: their time comes out of the interval that follows, which can read zero as well |
| **Doubt every added reading** | Chosen. It needs no measurement in replay, so the verdict does not depend on the machine's load |

The clock still runs through added readings, so that a wait for it ends, and so that the job finishes with its doubt instead of halting.

## Cost

A program whose main thread times OpenMP's tasks has a doubt after most losses. It had that before, unless its tasks were empty: they take more than 0.5 ms in all.
Timers around regions, in each thread, and in the blocks of a static or dynamic loop add no readings, since the order of those blocks is recorded.

Three tests had expected no doubt after added readings, one of them for a runtime like LLVM's. They now demand the same values and the doubt, and no doubt if replay takes fewer.

## Tests

`clocks::however_little_time_replay_adds_in_a_region_it_leaves_a_doubt`, and `clocks::a_hybrid_model_that_times_its_loops_and_their_blocks_has_no_doubt_after_losses` under GNU's runtime and under LLVM 19's.
