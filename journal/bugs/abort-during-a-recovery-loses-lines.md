# An abort during a recovery lost printed lines

## How it showed

A review of the documents found it. A rank prints why the job must end, its machine fails before a console has that, and another rank aborts.

## Cause

The abort ended the job before the replay had printed the line again.

## Still open

One try had the aborting rank's daemon wait for recoveries. An independent test showed the others running on meanwhile, and a later abort ending the job with 0, so that was undone.
The abort would have to be decided first, and the survivors held, while the replays finish.

## Test

`output::known_issue_what_a_rank_had_printed_on_a_lost_machine_outlives_an_abort_during_its_replay`
