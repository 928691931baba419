# A resume repeated records in a batch job's log

## How it showed

An independent test of what the documents admitted found it. A rank appended to the file that the launcher printed to. After a power cut and a resume, every record since the archive was there twice.

## Cause

Marks counted the job's bytes, but did not say which they were. So the log was left whole.

## Fix

A launcher lists the files that it prints to. Before each append to one of those, the job notes its length and digest, and syncs that. A resume takes out the first match after the length that the file had then (`undo/src/common_logs.rs`).

## Test

`tests/cases/check build suspected/resume-repeats-records-in-a-common-log`. `only_the_appends_that_the_job_has_made_since_the_cut_are_taken_out` in `crates/undo`.
