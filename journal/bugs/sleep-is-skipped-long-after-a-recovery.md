# A sleep was left out long after a recovery

## How it showed

An independent test of the core found it at 917f4ba3. Seconds after replay had ended, a sleep of 100 ms returned at once. The job ended with 0.

## Cause

Replay leaves out a short sleep after a poll that missed. Only the next poll or sleep cleared the note of that miss.

## Fix

The sleep is left out only if a later call has a receipt. That proves that a predecessor slept it to its end, so no reading can show it to be short.

## Test

`clocks::a_sleep_after_replay_lasts_though_the_latest_poll_was_a_replayed_miss`.
