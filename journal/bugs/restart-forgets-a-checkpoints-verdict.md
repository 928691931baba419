# A restart forgot that its rank cannot move

## How it showed

A review of who judges a checkpoint found it. After a rank with a file on its own disk had been restarted, `regrow kill` took its machine with no objection.

## Cause

The daemon kept four notes on a capture with the process, and moves kept two more.

## Fix

The rank makes one `Verdict`, which is stored with the checkpoint and the archive.

## Test

`kill::the_verdict_on_a_checkpoint_outlasts_a_restart_and_reaches_a_resume`
