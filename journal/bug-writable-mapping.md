# One failure halted a job whose rank had a writable shared mapping

## How it showed

`lost-with-a-mapping` of the promise check ended with code 70: "it wrote to mapped.1 through a shared mapping, which cannot be replayed".

## Cause

A store passes no call. So nothing said how far a predecessor had got, whom it had told, or whether it had stopped.

## Fix

`crates/outside/src/files/stores.rs`. If nobody else changes the bytes they are the rank's *own*, like its memory. The program still has the real file, so processes that share
memory through one are not deceived. Checkpoints hold the bytes, and replay stores into a copy.

| Danger | Rule |
|---|---|
| A reader that was told of a store sees the file go back | Each time that the rank settles, a receipt covers its stores. The copy is written back only at the first new receipt |
| The predecessor stored what replay will not | The program runs only with its receipts saved. Those of its stores hold a digest, unless a receive into the mapping is pending |
| A paused machine wakes and stores | A timer is always set for no later than the end of the lease. Its handler holds the thread until there is another |
| Stores die in a cache | They are synced with that receipt on a file server, and always at a capture and at `munmap` |
| Another process changed the bytes | The claims must show none since the checkpoint, and each rank notes which bytes it has mapped |
| A process outside the job changed them | A digest shows that. After the last one, the file may differ only in words that replay has changed. A word that the rank changes and changes back looks the same, and may halt it |
| A resume finds later stores | After a capture the rank waits for the cut, and keeps the bytes for undoing |

A timer that killed the rank would have stopped all threads at once, but any pause would then have been a failure. A new inode for the successor would have left readers with the old one.

**Still open:** a mapping that is [not the rank's own](../docs/limits.md#a-mapping-that-is-written) halts a replay as before. For threads this was designed and not built. Each needs a timer before its
first instruction, and all must be held while the copy is replaced and until a cut has passed, at places where they hold none of Regrow's locks.

**A second bug** showed in the test. A rank that followed a read-only mapping took an old time of the file for proof that nothing had changed, but a store to a dirty page leaves the time alone.
Its replay had stale bytes. It now compares the bytes if any rank has mapped the file for writing.

## Cost

Only for a rank with such a mapping. A step of one store and one `MPI_Allreduce` between two ranks took 0.4 ms with 64 KiB mapped and 6.4 ms with 8 MiB, against 0.02 ms, on a very busy computer.
No file server has been measured. The timer interrupts the rank two or three times a second. A shared mapping of a file that is not write-protected leaves a small file in the job directory.
The receipt of `mmap` has one more field.

## Test

`tests/e2e/stores.rs`. `stores::a_machine_that_wakes_after_it_was_replaced_stores_nothing` also fails if only the timer is taken out.
`stores::a_rank_that_reads_such_stores_through_its_own_mapping_sees_them_in_replay` is for the second bug.
