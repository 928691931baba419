# A pause made a healthy store count as full

## How it showed

An independent test paused a whole job for 33 s while it stored checkpoints. Stores were then said not to answer, and `can_lose` fell to 0.

## Cause

A write that the pause had interrupted counted as hung.

## Fix

The looks that find a write waiting are counted instead.

## Test

`a_write_is_not_stuck_for_the_time_in_which_the_daemon_was_paused` in `crates/vault`.
