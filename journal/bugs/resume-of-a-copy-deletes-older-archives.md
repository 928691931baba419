# The resume of a copy deleted its older archives

## How it showed

An independent test of the operator's tools found it. After `mv` of the job directory to another file system, a resume deleted all archives but the newest, with no word.

## Cause

Older archives and their records know the original files, so they were dropped.

## Fix

They stay, up to `--keep-archives`. If the program's files are copies too, `undo/copied-at` says since when, and a resume from an earlier archive is refused like that of a copy which was not stopped.

## Test

`tests/cases/check build operator/resume-of-a-copy-deletes-older-archives`. `copied_jobs::an_older_archive_of_a_copy_stays_and_is_used_only_with_the_original_files`.
