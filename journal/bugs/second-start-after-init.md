# A job from `regrow init` started a second time

[An earlier fix](second-founding.md) left this open, and argued that no rule can tell such a start from the first: each disk and each message is the same.
That overlooked the program's files. A second start does harm only because those have *not* been put back, so they can bear witness.

## Options

| Option | Verdict |
|---|---|
| A mark in each machine's store | A machine that comes back with an unused copy has usually lost its store too, and stores are cleared |
| A file in the working directory | The program would list it |
| One extended attribute there, set once the job runs | Ranks may write before it is set, and it changes the directory's time under them |
| One for each first voter, set as it takes up its vote | Chosen |

## Fix

In the first leg of a job with no launcher, a first voter whose mark is on the working directory has no first life (`job/src/first_votes.rs`). Each start needs most first voters, and those have marked and synced before they voted. So a second start finds too few.
A daemon without a first life joins as a spare, so a wrong mark can only keep a job from starting.

## What is left

A file system without extended attributes, such as NFS 3, takes no mark. Jobs share four sets of names, so a later job from `regrow init` in the same directory may overwrite the marks.
A leg from `resume --no-start` leaves none: a backup of it that is restored in place, with its files, must start. The two expected failures of `founding::` model a start without marks, and stay.

## Cost

Up to 2k-1 attributes of four bytes, which stay. An unused copy of a job that has run in that directory no longer starts there.

## Test

`faults::returning::all_machines_of_a_job_from_init_do_not_start_it_again_from_a_directory_that_has_been_put_back`.
