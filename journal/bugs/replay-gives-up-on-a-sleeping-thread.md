# Replay gave up on a sleeping thread

## How it showed

An independent check of the promises found it at 917f4ba3. A second thread slept for 15 s and then made a file. After one lost machine the job halted as diverged.

## Cause

Replay has no peers to wait for, so the main thread came to the place of that call at once. It waited for 10 s, or for 1 s if its next step was a reading of a clock.

## Fix

A turn's receipt now has the age of the process. Those limits begin only when replay has taken as long as the first run did.
A second thread also waits out the main thread's sleeps of half a second or more, for up to five minutes.
Waiting longer changes no order that replay would have followed, so it can cost only time.

The limits themselves stay, for a thread that holds a lock which the awaited one needs.

## Test

The case `record/replay-gives-up-on-a-sleeping-thread`, and `threads::a_replay_that_is_early_waits_for_a_thread_that_naps_before_its_file_calls`.
