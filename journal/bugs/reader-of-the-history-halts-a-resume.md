# A reader of the history halted a resume

## How it showed

An independent test with the habits of real models found it. A viewer had the netCDF-4 file of a stopped job open. `resume --check` gave 0, and the resumed job stood for five minutes and halted.

## Cause

HDF5 locks its files. The rank could not have its lock again, and the archive did not say that it needed one.

## Fix

An archive lists the ranks' locks. After a stop, `--check` tries them, and `resume` waits for up to five minutes and refuses before it changes anything. After a crash the job's own ranks may still have them, so there the ranks wait as before.

## Test

`tests/cases/check build models/reader-of-the-history-halts-a-resume`. That takes six minutes. `copied_jobs::a_resume_waits_for_a_lock_that_another_process_has_and_a_check_says_so` is quick.
