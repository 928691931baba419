# An abort during a recovery lost printed lines

## How it showed

A review of the documents found it. A rank prints why the job must end, its machine fails before a console has that, and another rank aborts.

## Cause

The abort ended the job before the replay had printed the line again.

## Fix

An abort waits while any rank is recovering, up to `--wait-for-machines`. It does not wait for a failure that has yet to be detected.

## Test

`output::what_a_rank_had_printed_on_a_lost_machine_outlives_an_abort_during_its_replay`
