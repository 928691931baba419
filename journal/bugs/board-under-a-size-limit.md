# `ulimit -f 0` killed a script

## How it showed

An independent review of [leases for scripts](scripts-had-no-lease.md) found it.
Under `sh -c 'ulimit -f 0; mkdir d; exec ./model'` the script died of `SIGXFSZ` fifty times, and the job exited with 153.

## Cause

The board is a file, and a script wrote to it under its own limit, for example to ask for a lease.

## Fix

A process lifts its soft limit for a write to the board that would pass it.

## Cost

One more system call for each flag that is set there. That was not measured.

## Test

`loose_ends::a_script_that_forbids_any_write_to_a_file_may_still_make_a_directory`.
