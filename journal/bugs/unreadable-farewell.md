# A finished job whose farewell could not be read was run again

## How it showed

It was found by reading. An independent review of commit 7481b8d found the case of the wrong bit, and who found the rest was not recorded. With an error in reading `farewells` or `views`, `regrow resume --check` said of a finished job that it could go on, or that it had no archive. A batch
script would then take its results back, or run it again. A wrong bit in the code could also make an unfinished job seem finished.

## Cause

Farewells and views had no checksum, and one that could not be read counted as absent.

## Fix

Both have the checksum that an archive's index has. A resume refuses if a committed farewell may exist, unless one that is sound has a code other than 0.
If only the view is lost, `regrow attach` cannot check that the output is whole. It exits with 70, and says that the job ended with 0.

## Cost

Each file is 8 bytes longer. Where every farewell is damaged, the user has to delete them in order to resume.

## Test

`resume::a_finished_job_whose_farewell_is_damaged_or_unreadable_is_not_run_again` in `crates/cli/tests/command`.
An independent review damaged and emptied each farewell and view of a finished job, and all farewells at once. It was never taken for unfinished.
