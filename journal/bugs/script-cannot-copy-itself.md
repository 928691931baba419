# A script could not copy itself

## How it showed

Who found it was not recorded.
With no failure, `cp "$0" run/` in a wrapper printed that the file had been replaced while it was being copied, and made no copy. The job exited with
0. A test's own script did this, and nothing looked at the copy.

## Cause

A program whose first argument is a pinned script is taken for its interpreter, and opens the kept copy. `cp` compares the file that it has opened
with the one that it had looked at.

## Fix

`cp`, `install` and `mv` open the original.

## Cost

None.

## Test

`scripts::a_script_that_changes_nothing_runs_again_after_a_kill_before_mpi_init`, which now reads the copy.
