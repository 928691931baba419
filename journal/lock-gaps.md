# Gaps in a lock, and times as proof

## The problem

The kernel frees a lock when its holder dies, and keeps no history. An outsider could take it before the successor did, and its update was lost with code 0.
Three special cases each caught a part of that: a change to the locked file, a file that the rank then wrote over, and one that it read twice under a lock on an empty file.
None covered a stop, a script or a command.

## Can it be prevented?

Not in general. The daemon could keep a copy of each locked description, but that outlives neither a POSIX lock, nor the machine, nor a stop.
Nor can it always be noticed. An outsider that only reads leaves no trace. One that writes leaves only the file's latest time, which a later change by the job replaces.
To tell those apart, every change of every job would have to look at the file first, at a round trip each. That was not tried.

## Options

| Option | Verdict |
|---|---|
| A halt or a doubt at every failure under a lock | Every netCDF-4 model has one, so no such job would end with 0 |
| Check only the files that the rank had read before | It misses what its commands and its script have read |
| Check every file that is used while the lock lasts | Chosen, but it would halt a model whose forcing arrives as it runs |
| The same, except under the lock of an HDF5 file | Chosen: that library locks each file for its own sake |

The rank tells its children and its script of its gaps, so one rule covers them all. A gap that is a stop gives a doubt, since a halt would come again at each resume.
A lock that only a script has is free from the resume until the program ends, so that is always a doubt. A restored rank used to release a shared lock for its script to take,
which let a waiting outsider in. It now hands over the description.

A roll call of the holders used to excuse a failure after an unwatched command. It is gone, since such a command leaves a doubt.

## Whole seconds

A file's time proves that it is unchanged only if the file system's clock had moved on when it was looked at. Lustre's moves once a second, as does that of an ext4 with inodes of 128 bytes, on which the tests run.
A time with no fraction is taken for such a one, and is trusted once it is 2 s old.

| Where | Until then |
|---|---|
| a large mapping | the call waits |
| a locked file | it is known by its digest if it has at most 1 MiB. A larger one counts as changed, unless it is HDF5's, which a model writes just before most checkpoints |
| another file under a lock | its whole second counts, and so may fall in a gap |
| a directory in which a change may have been undone | it counts as changed |
| the digest of a large input | it is put off until a checkpoint |

## A semaphore that is being opened

A lease shows who has a file open, but not who is in the middle of opening it. The first idea was `IN_DELETE_SELF`, in the belief that it comes once nobody holds the *name*.
Linux 7.3 sent it only when nobody held the *file*, by when the rank has given up its own mapping. So each open in the job holds a lock on one byte of `/dev/shm` instead.

## A needless doubt on NFS

The case `lost-lock` once ended with a doubt after its resume, though only ranks had written the file. The guess is that the holder of a range had recorded a cached version of it,
so that is now asked of the server. **The guess is not confirmed.** The case `locked-part`, which was written to show it, passes without the change, and a dozen more stops did not repeat the doubt.

## The rules in full

As of 0.3.0. [The manual](../docs/files.md) has the short form.

A rank's locks outlive its failure, as far as the job's own processes are concerned. The kernel frees them, though, so another program could take one.
A restarted rank therefore checks the locked file, and every file that it uses under that lock, for changes that the job did not make. The lock of an HDF5 or netCDF-4 file counts only for that file.
Any such change, even a `touch`, halts the job after a failure, and leaves a doubt after a resume. A lock that only a script holds always leaves a doubt after a resume.

Where files' times are in whole seconds, as on Lustre, a failure may halt the job if a file was changed in the second in which the lock was taken.
