# A copied job went on with the original's files

## How it showed

An independent tester stopped a job, copied it with its files or restored it from a backup, and resumed it. With the original nearby, the job exited with 0 after each of these. With the original gone, it halted.

- Some ranks went on writing a shared MPI-IO file in the original, and the others in the copy.
- A rank that failed before the leg's first checkpoint went back to the original's log.
- A script ran its last lines in the original's directory.
- A mapping was taken for one of the original, and showed stale bytes.

A backup that was unpacked over the existing directories could not be resumed. A copy at another path was resumed, and wrote to the original's files.

## Cause

A rank knows a file by its id, and searches for one that has left its path. In a copy it took the id of the file at the path, but only for its open files, and only if the size was that of its own capture.
Another rank may lengthen a file between that capture and the cut, and a predecessor has lengthened it by the time that a successor looks. The old id then led the search to the original.

A copy was known only by the id of the job directory, which unpacking in place keeps. Nothing compared the place of the job directory with where it had been.

## Fix

`files/copied_job.rs` has one rule for open files, mappings, and the files and working directories of scripts. Each is the file at its path, or it is missing, and an old id is never searched for.
The first incarnation of each rank writes down what it has found, and its successors go by that. No rank changes a file until all have done so. If one has gone on without the others, a later one accepts only paths in which no name has been changed.

A file may be longer than at the capture if the last leg's claims show that another rank has written to it. If its size or time differs, and those claims show that another rank may have taken its name from it since, it is missing.
Claims say which name was removed, but not in a way that a copied directory can be matched with, so the same name in another directory counts too.

A copy is also known by the id of the first leg's `key`. Each resume sets that file's time, so that a restore which skips unchanged files replaces it.
Each leg records where the job directory was. `regrow resume` refuses if another directory in that place holds the same job.

## Cost

In a copy, the first change to a file waits until every rank has been restored, for ten minutes at most, or for five seconds in a rank that has met no copied file. Each rank syncs one small file.
A rank with a file whose size or time differs from its capture reads the claims of all ranks, so copying without the times makes the resume of a large job slower. None of that was measured.

If only the job directory was copied, an open file that has been moved since is no longer searched for, and the job halts when it is used. So it does if another rank shortened the file between the capture and the cut.
Whoever copies a job directory to go on from there must move or delete the original.

`job.json` has the field `home`, and `claims/copies` is new.

## A script's files after a reboot

Testing the fix showed that a script lost the files that it had open for writing on the computer's own disk, with no copy at all, if the computer had been started again before the resume.
The job halted at its very end. Only the rank's own files were given the new boot id. Now a script's are too, if the computer has the same name and the path leads to the same file. That costs nothing.

## What a second tester found

An independent tester showed that the fix had caused two bugs.

A script's working directory or log that the job had renamed was taken to be whatever was at its old path, even if only the job directory had been copied. The script wrote in the wrong directory, or over another file, and the job exited with 0. With nothing at that path it halted.
The path was the one of the script's first capture. Now each capture notes where the script's files and directories are, and a copy goes by that. One that the capture did not find is missing.

A copy without the times halted for an input that had been renamed into place before it was opened. The time of the capture was taken from the rank's latest change, which a rank that only reads has not made.
Now a capture reads the clock of the claims before it looks at the open files.

That costs a capture one question to the job directory's server if the rank has a file open, and a look at each file and directory that only its script has. One that has gone is searched for once, for a second.
Neither makes a receipt. A rank that uses no files asks no server about its script's directories and inputs, unless the kernel shows that one has been renamed. None of that was measured, and no format has changed.

## Still open

Ranks are not captured at one instant, and a copy has only sizes, times and claims to show what another rank did to a file between its holder's capture and the cut.

- If that rank replaced a file that a script has open for writing, the script writes to the new one. The job exits with 0.
- If it replaced a file with one of the same size and second, a backup that `tar` has made gives the holder the new one. The job exits with 0.
- If it shortened the file, the copy halts.
- If it removed the same name from another directory, a copy without the times halts. For the input of a script whose rank uses no files, a removal at any time counts.

A rank that uses no files learns only from its own kernel that its script's working directory has been renamed. It misses a rename from another machine, and any once it has been restored. A copy then takes the directory at the old path.

Two more cases are older than the fix, and no attempt has been made at them.

- The copy of a job that crashed after its archive is refused, since the roll-back knows the changed files by their ids.
- If a working directory has been moved to another file system and a symbolic link left in its place, the link is taken for the directory. The job halts, or exits with 113 if the directory is a script's.

## Test

The module `copied_jobs` of the end-to-end tests. Each of its tests failed without the fix, and one for each open case is expected to fail.
Those pass if the job is resumed without having been copied.

`a_file_that_the_copy_lacks_is_not_looked_for_in_the_original` failed once, because it told the resumed job to stop at once. If the archive fell just after a write, the job never used that file again, and rightly ended with 0.
The job now runs on until it halts, and the assertions are the same.
An independent review found the new test stricter, and had three others wait for a write after their resume.
