# Nothing checked `JOB/reads`

## How it showed

An independent test of suspected bugs changed one bit there. Thirty seconds later one kill halted the job.

## Cause

A piece has one copy, and only replay compared it with its digest.

## Fix

Each daemon reads its ranks' pieces back, and answers damage with a checkpoint (`node/src/kept_reads.rs`). Replay takes the bytes from the file itself if they have the digest.
A second copy would have doubled what is written to the file server, on the same disks.

**Still open:** a piece that is deleted is not missed. A failure then halts the job, if the file has changed too.

## Tests

`suspected/damaged-kept-read-is-not-noticed`, and three in `tests/e2e/blocks.rs`. The one that demanded a halt for damage alone now changes the file as well.
