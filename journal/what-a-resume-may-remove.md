# What a resume may remove, and when a copy may go on

## The problem

Four known ways to a wrong file with code 0 came from a resume that guessed. It cut another job's lines from a shared file, left the dynamic loader's complaint in a log, and in a copied
job took the wrong file or directory for an open one. Two more were a paused leg that still got leases, and undo records from a backup. Each had a test that was expected to fail.

## Bytes

A resume now removes only bytes that the job's marks account for (`undo/src/keeping/shares.rs`). Before, only appends were counted, and any other change allowed any length.

| Option | Why not, or what it costs |
|---|---|
| The furthest byte that the job wrote | Fortran appends by seeking to the end. Another job's line between two of those lies below that byte. |
| Every range that the job wrote | Exact, but strided MPI-IO would leave a mark for each piece. |
| By how much each write passes the length that its process sees | Catches the Fortran case. It says nothing of a file that was emptied, where the old length hides the other's lines. |
| The same, less what was truncated | A client of a file server may see the length from before another's `MPI_File_set_size`. It would count too little, and refuse an ordinary resume. |
| **The lesser of the first and the third, plus appends** | Both are upper bounds whatever a cache shows. Chosen. |
| Reserve ahead, and trim the mark when a run of writes ends | One mark for many writes, but a crash in the run leaves room for another's lines. Not built. |

The price is one rename for each write that lengthens a file, once the job has an archive. For 4,000 writes of 8 KiB on a local disk, three alternating runs on a busy computer gave
14.1, 14.9 and 13.5 µs a write before, and 32.1, 24.0 and 27.0 after. On a file server it is a round trip, which was not measured. Reserving ahead is the thing to try if that hurts.

A mark comes before its truncation, so the old length is dropped only once the file has been seen shorter. The first version went by the mark alone, and random histories found a needless refusal after 900 cases.
A process forgets what it had written before its own truncation. It cannot know of another's, which left room for a stranger's lines in a file that one process had filled and another emptied.
So a truncation now marks how much it cuts, under the file's length and time, and a resume subtracts that. Processes that race see one state, and count once.
The first version also subtracted a truncation that was never made. The next process to change the same state now removes that mark.
Nothing is subtracted unless each write began at the length that it saw, because of the stale length in the table above. Other files keep that room.

`cp` asks `copy_file_range` for all that there could be, so its count comes from the source. The model in `others_may_act_between_any_look_and_its_call` wrote without telling the keeper, and was rightly refused.

**The resume's own log** has a scheduler's lines, which can have no marks. To refuse would break every batch job whose ranks add to that log, and to cut it lost those lines. So it stays whole, and the ranks' lines
repeat there, as their output does after a crash. Taking out only the job's lines would need each append's bytes in its mark.

**The loader** writes before Regrow's library runs. Each `exec` notes the length of its `stderr`. Whole lines of the loader's from there count as the job's. If they came before the file's record, the resume refuses.

## Copies

Each rank used to guess, from sizes, times and the last leg's claims, whether the file at a path was the one that it had open, and then waited for all others to have guessed. That took 281 lines, and was wrong in three known ways.
The cause is that ranks are captured at different moments, so no capture knows how things were at the cut.

After a stop's cut nothing moves. So each capture sends its daemon the ids and paths of its files, the daemon looks at them after the cut, and the archive keeps what it saw. The resume decides once for all ranks, before any runs.
The rank's part is now 45 lines, and the decision about 170 in `undo/src/copies.rs`. Three needless halts went with the guessing. A copy no longer follows a script's file that the job had renamed: it is refused.

A copy is known by `undo/token`, which holds its own id. That also catches records that were emptied or restored together with their tallies, which had been thought impossible to notice.
What remains is a restore that keeps that very file, as a snapshot of the file system does. Every bit in the job directory is then as in a job that died earlier, and the program's files may be a user's edits.

## Leases

A daemon took the description, or its leg's directory, as proof that the job had not been resumed elsewhere. Both can stay behind. A resume needs the key, so only the key counts now, and a resume refuses while the old path has it.

## What no runtime can notice

- **A write that froze in the kernel.** Until it lands, its machine looks like one that lost its power, which must be survived. A doubt for each machine lost in a write would hit ordinary jobs.
  A doubt from the woken process cannot tell a pause before the write from one after it. The repair of such a write rests on times of last access, so it never works on a file server. Deleting it saved 90 lines, but broke the frozen scenario `zombie-writes-late`, so it stays.
- **A second start from unused copies.** Every disk and message is as at the first. A limit on the age of an unstarted job would only narrow that, and would break jobs that wait in a queue.

## Older formats

Reading three formats would have kept two old protocols alive in `status` and `stop`. Every protected job keeps the `regrow` that made it, so a command that meets another format runs that one.
It does so only then, since root may look at any user's job and must not run that user's code. A job with protection off keeps no build, and is still refused.
The tests build both releases from the git history at `opt-level` 1, which took 410 and 286 s of processor time.

## What of an outsider's it may still take

A resume takes back an outsider's edit within the job's own bytes, or an addition that fits in room which the job's count allows: that of a write which the crash cut off, or of bytes that another of its processes has truncated, in a file that it has not written from front to back or has emptied thousands of times. It keeps a copy in `JOB/set-aside` if the file has at most 16 MiB or the bytes were at its end.

## Copies, as built

`resume` takes the file at each path for the one that a rank or its script had open. It refuses a copy in these cases:

| The copy is refused if | To go on |
|---|---|
| the original is still in its place | move that away |
| the job was not stopped at the archive, or has run on since | resume the original, and stop it |
| a file or working directory had been renamed or replaced while the job had it open, and the archive has only its old path | resume the original |
| another job has the original's path and its working directory | move that away |
| an older backup has been unpacked over the job | remove the job and its files, and unpack again |
| the job directory has been copied out of its working directory, and something else has that path | put the copy there, or a symbolic link to it |
| an open file has another length than at the stop, or an input or a file of up to 1 MiB has other contents | copy the files again, from the same moment |

`--accept-wrong-files` overrides all but the first. If the copy lacks a file that was open, the job halts when it next uses that. Copy the file, and resume again.
The job directory may also stay where it is while the program's files are copied or restored, with their times. A copy of the working directory must then equal its original in every name and byte.
An open output, or a directory whose original is gone, is compared with what the stop saw, up to 1 MiB and 64 names. A larger one needs `--accept-wrong-files`.
An open output that is shorter or older than at the stop is refused too, unless it has been emptied.
