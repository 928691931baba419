# A renamed run resumed in another's directory

## How it showed

An independent test of the fixes for archives found it, before any release had it. A stopped job's working directory was renamed, and another was made in its place. The resumed job wrote there, and ended with 0.

## Cause

[The fix for copies](copy-writes-into-the-original.md) asked only that no open file was missing, and the program had none open.

## Fix

Comparing names and lengths was not enough. [Only equal contents prove a copy](sibling-run-passes-for-a-copy.md).

## Test

`tests/cases/check build operator/renamed-run-resumes-in-a-new-directory`. `copied_jobs::a_directory_that_was_moved_is_followed_though_another_run_has_its_path` and `copied_jobs::another_runs_directory_is_not_taken_for_one_that_is_gone`.
