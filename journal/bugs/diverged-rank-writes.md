# A rank that has diverged could write a file before the halt

A replay that skips a message or a change to a file has [an entry of its own](diverged-replay-reaches-a-survivor.md).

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

## Fix

No rule can tell every skipped line from one that is still in a buffer. But most can be told, since `MPI_Init` leaves stdout unbuffered.
The daemon marks output as *placed*, unless the rank has a script, has had a child or a handler, or has a second thread that has used a descriptor or lived across a call (`interpose/src/unplaced_output.rs`).
Output after a write that has no receipt yet counts only once a later call has one. A successor withholds all that is new until it has printed what is placed, and halts if it still has not, 2 s after it has broken new ground.
It is excused if the C library's buffer then holds anything, which keeps the program that flushes by `rdtsc` going.

## Still open

Output that is not placed is compared late, as before. A sound program now halts if it has a buffer of its own, and flushes that from its main thread when something unrecorded says so.

## Test

`suspected/diverged-replay-reaches-a-survivor`, `divergence::a_replay_that_skips_a_line_reaches_no_survivor_and_no_file` and `divergence::a_replay_that_only_flushes_a_line_later_goes_on`.
