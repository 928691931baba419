# A resume after a drain left the spare idle

## How it showed

An independent test drained a machine onto a spare, stopped the job and resumed it. Two machines then had more ranks than slots.

## Cause

The drained machine was left out, and a spare from the first list of hosts stayed a spare.

## Fix

Such a spare now gets its ranks.

## Test

`drain::a_resume_gives_a_drained_machines_ranks_to_the_spare`.
