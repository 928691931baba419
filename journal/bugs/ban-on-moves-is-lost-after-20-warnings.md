# The ban on moves was lost after 20 warnings

## How it showed

An independent test had each of 24 ranks draw a harmless warning, and then had one write under `/usr/share`. Regrow moved ranks all the same, which halted the job.

## Cause

Consensus learnt of the ban from the text of a warning, and drops all warnings after the twentieth. A resume forgot the ban too.

## Fix

The ban has its own proposal, `ForbidMoves`, which sets a flag in the ledger and always prints its warning. A resumed rank that finds the note of such a change in the job directory proposes it again.

## Test

`suspected/ban-on-moves-is-lost-after-20-warnings`, and `nothing_moves_in_a_job_that_any_restart_would_halt`.
