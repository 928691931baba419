# Files on a lost machine's own disk went missing

## How it showed

A rank staged its output on its machine's own disk, and collected it later with a command. After the machine was lost, what it had held was missing.
There was a warning, and the job exited with 0.

## Cause

Only an `open` of the very path by the rank itself halted the job.

## Fix

A successor on another computer halts the job if the rank had written a file to the lost one's own disk, and had not deleted it. Python's caches do
not count. Files that are out of reach at a resume still get a warning and the check in `open`, since a halt there would leave no way to go on.

## Cost

A job that keeps any file on a machine's own disk no longer survives the loss of that machine. It was already warned of this at the first such file.

## Test

`limits::so_does_one_that_was_left_on_it`.
