# A mapping of a deleted file read zeroes

## How it showed

Found by an independent test of checkpoints. After a restore, `MADV_DONTNEED` emptied a read-only mapping, and the job ended with 0.

## Cause

A mapping whose file was gone came back as anonymous memory.

## Fix

It comes back as a mapping of a file in memory. Pages that the capture could not read stay unreadable.

Still open: no capture sees the file's bytes beneath a page that the rank has stored into, or beyond the mapping. To give such a page back, or to grow the mapping, now halts the job.

## Test

`tests/cases/check build checkpoints/deleted-mapping-reads-zeroes`, and `inputs::mappings` in `tests/e2e`.
