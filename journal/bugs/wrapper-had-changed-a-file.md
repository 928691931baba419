# A wrapper's `mkdir` made a failure halt the job

## How it showed

An independent test lost a machine after `mkdir -p` and before `MPI_Init`, and another during a `gzip` after the program. Both jobs halted. And a wrapper went on with half a file if the command that wrote it was killed.

## Cause

Every change by those lines [raised a fence](../script-fences.md).

## Fix

Each of the two stages has a [trail](command-that-had-changed-a-file.md), and the argument there holds. Unlike [the watch that was deleted](script-runs-again-otherwise.md), it hides nothing: a look that it has no record of halts the job. Two things are the script's own:

- A stage ends at `MPI_Init`, or with the outermost process. A second run that has not caught up by then halts the job.
- A script makes no receipts that could name its job directory. So its first change saves a fence's receipt, and then writes a waiver there. There are never more waivers than receipts, and a successor goes on only if it finds as many. With a copy it finds fewer.

A command that is killed before `MPI_Init` now starts the rank afresh while the trail holds.

## Cost

That of a trail, for each look and change before `MPI_Init` and after the program. It was not measured.

## Still open

What a trail cannot hold, a line on stderr at the start, and a command that is killed in the last lines.

## Test

`starts`, `last_lines`, `models/failure-at-the-start-halts-a-wrapper`, `models/failure-in-a-wrappers-last-lines-halts` and the frozen `lost-after-the-program`.

## Undone

This fix was taken back, so the bug is open, and the tests above are as they were before it.
An independent test got two wrong answers from it, and three older tests failed: a deleted file that shells share no longer halted a restore, and a command that another rank's script had killed was run again.

- A second run reads a new time, but the writes that it skips keep their old one. `t=$(date +%s); cp result keep; rm result; find keep -type f ! -newermt @$t -delete` deleted the result, after a failure before `find`.
- A look through `/dev/fd` or `/proc/self/cwd` is not followed, and saw the first run's later changes.

Both are still open for a program's own commands, which are run again by the same rule.
