# Two failures in a row dropped a write

## How it showed

An independent review of commit 7481b8d found it.
With a copy of the job directory on each machine, a machine was lost just before one write and the rank was killed just before the next. The second
write was never made, and the job exited with 0.

## Cause

Writes are numbered by the clock in the job directory, and each copy has its own. The successor finished a run that the lost machine had numbered, and
put that position on its board. Its own successor took every write with a smaller number for made.

## Fix

The position on the board counts only within the run that it belongs to.

## Cost

A replay holds the bytes of earlier runs until each is settled, as it does on another machine.

## Test

`files::write::tests::a_write_of_a_run_that_another_machines_clock_numbered_vouches_for_no_write_of_this_one`, in `regrow-interpose`.
