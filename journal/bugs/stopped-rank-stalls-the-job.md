# A stopped rank stalled the job for good

## How it showed

An independent review stopped a rank with `SIGSTOP`. [The first fix](../crashes-and-stopped-ranks.md) reported that, but a job that nobody watched still waited for ever.

## Cause

Failure detection asks daemons, and this one was well.

## Fix

After `--wait-for-machines` the daemon kills such a rank, which is then restarted (`node/src/stops.rs`). It spares one whose checkpoint, fence or machine's mark would make that a halt or a doubt.
A few failure timeouts were judged too short: the report comes only after 15 s, and somebody who has stopped a rank on purpose needs time to read it.

## Test

`open_bugs::a_rank_that_stays_stopped_is_restarted`. It replaces an expected failure that allowed 10 s.
