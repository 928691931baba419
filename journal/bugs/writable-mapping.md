# One failure halts a job whose rank has a writable shared mapping

This bug is still open. A fix was built, and was undone because it gave a wrong answer.

## How it shows

The documents already admitted it, and an independent check of the promises reproduced it.
`lost-with-a-mapping` of the promise check ends with code 70: "it wrote to mapped.1 through a shared mapping, which cannot be replayed".
So does a job whose rank has a `numpy.memmap`, an SQLite database with a write-ahead log, or a semaphore that keeps its name. One that is unlinked at once, as by `multiprocessing.Lock` and `tqdm`, [no longer halts it](nameless-semaphore.md).

## Cause

Neither a load nor a store passes a call. So nothing says what a predecessor has read there, how far it had got, whom it had told, or whether it has stopped.

## The fix that was undone

It took the bytes for the rank's own if no other rank or child had changed or mapped them, and the rank had one thread. Checkpoints held them. Replay stored into a copy, which was written back at the first new receipt.
A receipt with a digest of the bytes came before each MPI call, and a timer held the rank while it had no lease. A step took 20 to 300 times as long.

An independent tester ran it with `numpy.memmap`, SQLite, HDF5 and netCDF, and all of those survived a failure with the right answer. A named semaphore or a second thread still halted the job.
The tester then steered a rank as a user would. A process outside the job wrote a word into the mapped file, and the rank read that word and cleared it. Every digest was as if nobody had written.
After a failure, replay never saw the word, and the job exited with 0 and another result. A rank that waited for the word hung. Before the fix, both had halted the job.

No narrower rule was found that keeps the survival:

| Rule | Why it is not enough |
|---|---|
| Take a digest after each call too | It misses a word that arrives and is cleared while the rank computes |
| Watch the file with `inotify` | That misses a writer on another machine, and what it has seen is lost with the rank |
| Go by the time of the file | The rank's own stores set that too. To keep them from it, every page would have to be dirtied and written again at each MPI call, and file servers keep such times loosely |
| Give the program a private copy, and write that out | Processes that share memory through the file would be deceived, even with no failure |

What is left to try is to prove in replay that the program never loads from the mapping, by trapping every access.

## Test

`promises/lost-with-a-mapping`, which is [expected to fail](../../tests/README.md#known-issues).
`stores::a_rank_that_has_taken_an_outsiders_word_from_its_writable_mapping_does_not_lose_it` fails with the fix that was undone.
