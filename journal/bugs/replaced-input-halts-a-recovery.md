# An open input that had been replaced halted every later recovery

## How it showed

The known issues admitted it. The user put a new version in the place of a file that a rank went on reading.

## Cause

Checkpoints had its contents, but only an archive showed that no other rank had changed it.

## Fix

A capture asks the kernel for a lease, which shows that nobody has the nameless file open for writing. A successor then reads the copy, unless the job has written or removed that file. File servers grant no such lease, so there the bug is still open. So it is until the next checkpoint, and for a file that is written.

## Test

`inputs::a_rank_goes_on_reading_an_input_that_was_replaced_before_its_checkpoint`
