# A resume destroyed an edit beside the job's bytes

## How it showed

An independent test of what the documents admitted found it. The job wrote 4 bytes of a file of 32 MiB, and after a power cut the user edited others in the same MiB. The resume wrote the old MiB over both, and kept no copy.

## Cause

Old bytes are kept a MiB at a time, and only a file of up to 16 MiB was copied aside.

## Fix

Every MiB that a resume writes over is set aside first, in a file with holes elsewhere. That takes as much room as the job has rewritten since the archive.

**Still open:** the edit leaves the file itself. To spare it, the range of every write in place would need a synced record, where now only the first write to a MiB has one.

## Test

`tests/cases/check build suspected/resume-destroys-an-edit-beside-the-jobs-bytes`.
