# A restored wrapper wrote over its helper's lines

## How it showed

An independent test of wrappers ran `exec >log; ./helper & ./model >out; echo ended`, and stopped and resumed the job before and after the helper ended. The last line landed on top of the helper's, and the job exited with 0.
So it did after one kill, if the helper was an orphan or was named by `--trust`.

## Cause

The rank noted the offsets of its script's files when the script was captured, which happens again only if a live script's own children change. While a checkpoint holds the helper, its open file stands in for the script's. Once the helper had ended, the old offset was back.

## Fix

Each capture of the rank reads those offsets anew (`follow_offsets`): from the script if that lives, and otherwise from the descriptor that the rank keeps for it. That is after the companions have been collected, so a helper is either in the checkpoint or has made its last move.

A trusted helper is in no checkpoint, and may write after one. If it shares a description that stands at the end of its file, the restored script goes on at the end as it is then.

## What is halted instead

A helper that shares the *rank's* description [is no longer trusted](../filters-files.md#a-trusted-monitor). The rank cannot go on at the end of the file: a run of its writes has no receipts, so the bytes beyond its last known offset may be its own, which replay must put in the same place.

## Test

`a_restored_wrapper_writes_on_after_the_lines_of_a_helper_that_has_ended` and `a_restored_wrapper_keeps_what_a_trusted_helper_has_written_since_the_checkpoint`, in `companions`.
