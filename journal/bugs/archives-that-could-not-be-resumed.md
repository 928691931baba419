# A stop confirmed an archive that no resume could use

## How it showed

An independent tester of the operator's tools stopped three jobs with no fault. Each stop exited with 75, and each resume halted.

1. The program made a shared mapping writable by `mprotect` for each step, and read-only again.
2. One rank had a file of 16 MiB mapped for reading, and another wrote to it between the first's capture and its own.
3. The ranks appended to files under `/usr/local/share`.

## Cause

A restore insists that a mapped file has the digest that it had at the capture, and the rank insists on its time. Replay needs that, and a resume does not. In the second case the file had changed before the cut.
In the first the digest was an old one, since it is renewed only when the file's time changes, and a store to a dirty page leaves that alone. A restore also opened every mapped file for reading only, so that `mprotect` would then have failed.
In the third, the first rank to write marked the system as changed, and the others took that for a danger to a replay which they had not made.

## Fix

- The first incarnation of a resumed leg checks a shared mapping itself (`carry_mappings_over`), in place of the restore. It must be the same file. If its time has changed, the claims of the last leg or of this one must show that the job wrote to it.
  So a file that only somebody else has changed or replaced still halts the job.
- A mapping that was made through a descriptor for writing is restored through one, after a failure too.
- That incarnation does not look for the mark of a changed system, unless it was itself behind a predecessor at the cut.

## Cost

A process image has a new kind of mapping. A resume no longer notices that somebody has changed such a file, if the job had changed it too since the rank's capture, or if its length and time are as they were.
If the rank fails before its first checkpoint in the new leg, and the file has changed since its capture, the job halts, as it does after any checkpoint.

## Test

In `undoing`: `a_mapping_can_be_made_writable_after_a_resume` and the three after it.

An independent tester stopped and resumed jobs with shared and private mappings, also after a power cut, and resumed one on other computers. It went on where their own disks had the same file,
and halted where one byte differed. The tester found nothing.
