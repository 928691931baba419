# One damaged file lost printed lines

## How it showed

A review of the documents found it.

## Cause

The daemons free what the console has synced, and that had one copy.

## Fix

The console writes two, and a reader takes from the second what the first lacks. That doubles the room, and the syncs.

## Test

`between_legs::output_outlives_the_loss_of_one_file`, and the tests of `cli/src/console/journal.rs`.
