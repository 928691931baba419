# Failed archives filled the job directory

## How it showed

An independent test of the operator's tools found it. A disk had room for one archive. After 13 attempts at a second, undo records had filled it, and the healthy job halted.

## Cause

Every cut begins an undo log, and only a later valid archive freed any.

## Fix

After each attempt that is given up, the third newest undo log loses the bytes that no roll-back needs: those which an earlier log since the newest archive has, and those of files made since. A job with no archive loses that log whole. Small records of names still add up.

## Test

`tests/cases/check build operator/failed-archives-fill-the-job-directory`. `cuts_without_an_archive_are_thinned_out_and_the_files_still_go_back` in `crates/undo`.
