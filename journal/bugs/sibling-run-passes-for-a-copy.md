# Another run passed for a copy

## How it showed

An independent test of the fixes for archives found it. A stopped job's working directory was renamed, and a second run made files of the same names and lengths at its path. The first resumed there, gave a wrong total with 0, and wrote over the second's result. The suite showed the same for one open file with its old length and time.

## Cause

`undo/src/copies/restored.rs` went by names, lengths and times, and by a sample of four files.

## Fix

Only equal contents prove a copy. A directory is compared with its original throughout, if that is found. Otherwise it must have the digest that the stop noted, and so must an open file. To keep a stop quick, only small ones get a digest. Without proof the resume refuses, and `--accept-wrong-files` goes on.

## Test

`tests/cases/check build operator/sibling-run-passes-for-a-copy`. `inputs::the_check_of_a_resume_fails_if_an_open_file_that_the_rank_has_written_has_been_replaced` and `copied_jobs::another_runs_directory_is_not_taken_for_one_that_is_gone`.
