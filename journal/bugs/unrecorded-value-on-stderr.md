# An unrecorded value that only stderr has shown changes in a recovery

## How it showed

The documents admitted it. A rank draws a seed from something that is not recorded, prints it to stderr, and fails. Its successor draws another, prints that too, and the job ends with 0 and the second seed's result.

## Why it cannot be repaired

The value was drawn after the checkpoint, with no call that Regrow sees. After the loss of its machine, all that is left of it is a line of text, which may be any function of the value, such as its last two digits.
No runtime can get the value back from that. Only recording its source helps, as was done for `rdtsc` and `std::random_device`.

## Why it cannot be told from a sound replay

Take two programs. Each prints an unrecorded number to stderr. One then forgets it, as it would a second thread's timing, and the other uses it after the moment of the failure.
Up to that moment both make the same calls, send the same bytes and leave the same receipts, and so do their successors. Afterwards there is no predecessor to compare with.
So any rule that halts or doubts the second does the same to the first, whose answer is right. `drawn_seed.c` and `remarks.c` in `tests/programs` are such a pair, and the test of the second demands code 0.

A digest of the rank's memory at each line would not part them, since the forgotten number is still in a buffer. Such digests [halted sound replays](replay-compares-too-little.md) when they were tried for `fork`.

## What holds

Stdout, messages and files are those of a run without failures that had drawn the second seed, and stderr has both lines. A seed that is printed to stdout or a file is compared.

## Test

`open_bugs::known_issue_a_restarted_rank_keeps_an_unrecorded_seed_that_it_has_printed_to_stderr` is expected to fail.
