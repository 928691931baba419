# A replay gave a file another time, and the job ended with 0

## How it showed

An independent test gave a file a time from an unrecorded clock, and killed the rank. The file kept the first value, while the job went on with a second.

## Cause

Replay compares a digest of each change's arguments, and that left out the times in `utime`, `utimes`, `futimesat` and `utimensat`.

## Fix

They are in it (`interpose/src/files/paths.rs`), but for the seconds that the kernel ignores. Such a replay now halts.

## Still open

Stderr is not compared, so a value that was only printed there may differ from the one that the job goes on with. Both lines appear.

## Test

`a_replay_that_gives_a_file_another_time_halts`, and `suspected/diverged-replay-ends-with-0-after-setting-a-files-time`.
