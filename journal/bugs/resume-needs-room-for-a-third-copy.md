# A resume filled its disk with what it set aside

## How it showed

An independent test of the fixes for archives found it. A job had written over 100 MiB since its archive, and 60 MiB were free. The resume filled the disk, left it full, and refused whatever its options.

## Cause

[Setting changed blocks aside](resume-destroys-an-edit-beside-the-jobs-bytes.md) had no way out.

## Fix

A copy that does not fit is removed. The resume refuses, since those blocks may hold somebody's edit, and `--accept-wrong-files` goes on without them. 917f4ba3 needed neither the room nor the flag. So the bug stays open: the case as it was found, which asks for a plain resume, is the expected failure `operator/plain-resume-needs-room-for-a-third-copy`.

## Test

`tests/cases/check build operator/resume-needs-room-for-a-third-copy`.
