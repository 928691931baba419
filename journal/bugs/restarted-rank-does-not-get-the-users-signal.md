# A restarted rank did not get the user's signal

## How it showed

An independent check of the promises found it at 917f4ba3. A rank that had recovered did not get `SIGUSR1` in 45 s and 860 new steps.

## Cause

[It stayed in replay](recovered-rank-leaves-a-synchronous-send-waiting.md), where a signal could make it differ from its predecessor.

## Fix

It now leaves replay. Where that cannot be proved, or it receives nothing, it gets the signal after five seconds, like any rank that does not take one itself.
That needs it to have sent and printed again all that others have, and no rank to be recovering.

## Test

The case `record/restarted-rank-does-not-get-the-users-signal`, and `replaying::a_recovered_rank_gets_a_signal_though_all_its_sources_were_restarted_too`.
