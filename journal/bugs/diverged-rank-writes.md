# A rank that has diverged can write a file before the halt

**This bug is open.** A replay that skips a message or a change to a file [is stopped in time](diverged-replay-reaches-a-survivor.md).

## How it showed

Who found it was not recorded.
A rank printed a value that is not recorded. Its successor had another value, and therefore first sent a message and wrote a file. The job halted only when it came to print.

## Cause

A print is not a numbered call. The receipts say what was printed, but not where among the rank's calls, so nothing shows that a successor has passed that place.

## What was tried

The successor's sends and changes could be held until it has printed all that its predecessor did. But a predecessor may have flushed its buffer as it died, and then a
sound successor sends and writes for days before it prints those bytes. The daemon sees the same in both cases, so that rule would hang the job of
`a_rank_whose_predecessor_flushed_as_it_died_can_be_stopped_and_repeats_no_line`. Two restarted ranks could also each need the other's message to get as far as their prints.
No such rule was built.

A receipt for each print to stdout was built, for a rank that has one thread and has handled no signal. The test then passed. But a program that flushes its output
when `rdtsc` says so prints the same bytes at other places in replay. It survives a failure now, and halted with those receipts. Nothing in the rank's calls tells it from one that has
diverged, and the same holds for flushes by other threads and by handlers, which had to be left out. Each print would also make the next send wait for the loggers.
So the change was undone: it halts a job that would have been right, to spare one that halts anyway a file that `regrow resume` takes back.

## Why no rule can do it

Take the test's program, and a sound one that had kept the line in a buffer of its own, and whose predecessor flushed that early because of `rdtsc`, a handler or another thread. Both predecessors leave the same receipts and the same output.
Both successors then make the same calls, up to and including the write, and have printed nothing. Whatever Regrow does at that write, it does for both. If it lets the write through, the first has written its file. If it halts, it halts the sound one.
If it holds the write until the line has been printed, the sound one hangs whenever it prints only after another rank or a child has read that file. A look into the C library's buffer does not help, since Fortran, Python and C++ have their own.
So the write can be prevented only at the price of sound jobs. The job does halt, with code 70, at the first byte that differs.

## Test

`suspected/diverged-replay-reaches-a-survivor`, which is [expected to fail](../../tests/README.md#known-issues).
