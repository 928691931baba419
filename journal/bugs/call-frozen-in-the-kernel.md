# A call that was frozen inside the kernel landed after its rank was replaced

## How it showed

The documents already admitted it, and an independent check of the promises reproduced it.
A machine froze after its rank had entered `write`, and woke after the successor had gone on. The old bytes replaced newer ones, and the job
ended with 0. A first fix halted the job for each such call of a rank's, even a harmless one, and missed those of scripts and children.

## Cause

Nothing can recall such a call. Only a fatal signal stops one, and a timer that sent that would kill every rank whose file server takes over a second.
Nor can the job halt for each silent machine with an open claim, since one that has died in a write looks the same, and must be survived.

## Fix

A rank whose call returns after the end of its lease adds the call's claims to `late-RANK` among the claims. A successor writes down in `remade-RANK` the changes that it
found missing and makes again, so that its own successors know them too. It compares the two at each capture and as it exits (`interpose/src/files/late.rs`).

- A late write whose bytes no rank or child has changed since has done no harm, and the job goes on. That is the usual case, in which output only grows.
  The same must hold for every other write that the successor found missing, since on a file server those wait in the frozen machine's cache, and land with it.
- If only this rank has written those bytes since, it writes its latest ones again. It goes on if the file's time of last access proves that nobody has read the file
  in between. That proof is trusted only on ext4 and tmpfs, since a copy that shares blocks leaves that time alone, with no mapping of the file, and if no process of the job has used `O_NOATIME`.
- Otherwise the job halts, and a resume refuses.

A script, a child or a signal handler whose call returns late leaves a file in `JOB/late`, and removes it when it gets another lease, which a replaced one never does.
A later incarnation that finds such a file halts the job, in the same leg or a later one. A resume removes them before it puts the files back.

## Old bytes that come back

The lists miss a call whose process is killed as it returns, one that writes what the file already had, and one that lands in a later leg. So the successor also keeps the first 4 KiB of each of
the last 256 writes that were in doubt, and follows what it writes over them. That knowledge is in its checkpoints and archives. At each capture and at its end it reads those bytes, if it has changed any.
If old ones have come back, nothing else differs, and no other rank or child has touched the file, the job halts.

It stops looking once it has changed the file in another way, as by emptying it or appending, or has been captured in replay or with a POSIX lock on that file.

## What no software can cover

This section and the next are how it was seen then. A doubt and a fence at the job's end [have since closed these gaps](../unfinished-changes.md).

Take two runs. In one, a machine loses its power just before its write. In the other it freezes at the same instruction, and wakes at a time T. Until T, no other machine
and no file can tell them apart. The first must end with the right answer, at some time E. So the second ends likewise at E, whenever T is later than E. The write
then needs no further instruction of Regrow's to land, and no process of the job is left to mend it or to change the exit code.
The same holds for a write that waits in the cache of a file server's client. Only the power switch or the file server can refuse it.

The one way out is to give each such file a new inode at each failure, so that the late write lands in the old one. That copies files of any size,
and cuts off each other process that has them open, so ordinary jobs would halt. It does not help a `rename` or an `unlink` at all.

## What is still open besides

- On a file server, a late write over newer bytes halts the job, since its clients need not report reads. So does any late call other than a write at a known offset. To mend those
  would be a guess unless every read by every rank were written down.
- A call that is missing from the lists is still unnoticed if the search for old bytes does not cover it. That is so for a call other than a write, for bytes that another rank has written over, and for bytes that
  are read and replaced between two captures. To cover those, each rank would have to compare before each read and write, for the rest of the job. That was not tried.
- So it is if the successor fails before its first checkpoint. It could write the bytes down in the job directory, but its own successor would have to follow them from a point in its replay that no receipt marks. That was not tried.
- A rank's call lands after a resume from an archive that is older than the recovery. No rank of the new leg knows those bytes. **A note for the later leg was tried, and undone.** The woken rank left one in `JOB/late`
  if the file held its bytes. That caught the late write. But it also halted a job whose rank had been paused just *after* its write, once the new leg had written the same bytes again, and the next resume
  refused without `--accept-wrong-files`. A pause by a signal always falls on that side of the call. To tell the two apart, a resume would have to keep a copy of each range that the old leg was writing. That was not tried.

A successor could kill a predecessor on its own computer. That was not done: it would pass a test on one computer, and help no cluster.

## Cost

A restarted rank reads two more small files as it begins, and lists `JOB/late` as it exits, and at each capture if it has a script or has had a child. One that makes a write again
syncs one note, and keeps up to 1 MiB of its later writes to the same bytes. On its own disk it also reads each process's `maps` and waits 20 ms.
A script whose call outlasts its lease waits for another. A script that is paused just after a call, and replaced, halts the job needlessly.
A successor keeps up to 2 MiB for each file that was being written. If it has written over those bytes, it opens and reads the file at each capture, which on a file server empties the client's cache of it.
A user or a script that puts those very bytes back halts the job needlessly. None of this was measured.

## Test

In `leases`: `a_late_write_of_the_bytes_that_are_there_does_no_harm`, `a_late_write_over_newer_bytes_is_undone`, `a_late_write_that_somebody_has_read_halts_the_job`, the three
that begin with `so_does`, and `a_write_that_had_landed_before_the_pause_does_not_halt_the_job`.

An independent review found that only the late call's own bytes were looked at, so a header that had waited in the cache was put back unnoticed
(`an_earlier_write_that_lands_with_a_late_one_is_not_overlooked`). The rule for file systems that share blocks comes from reading, and was not tried on one.

The three tests after that one failed until old bytes were looked for, and `a_users_change_to_bytes_that_were_in_doubt_halts_nothing` guards that rule. Programs that rewrite headers of netCDF files and flags in place survived kills, a stop and a resume.
The two tests that follow those three are expected to fail, and so are `nor_does_one_of_a_scripts`, `a_job_survives_a_late_append` and `a_write_that_lands_after_the_job_has_ended_spoils_nothing`.
An independent tester looked for needless halts, with 48 random kills of ranks that put old bytes back by `sendfile`, `copy_file_range`, appends, truncation, mappings and another rank's writes. There was none.
