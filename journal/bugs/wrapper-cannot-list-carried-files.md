# A shell with its script's name could not list carried files

## How it showed

Found by an independent test of programs. After a lost machine, a wrapper's `cp * $SHARED` halted the job, though its files had [followed the rank](../carried-files.md). As `bash wrapper` it went on.

## Cause

Shells sort a listing, so they may make one. They are known by the name of their thread, and `./wrapper` has the script's.

## Fix

None yet. To go by the program's own name would have to be right for a restored script, and for the process that makes a traced program's calls. A mistake there gives a wrong order with no halt, and there was no time to test it.

## Test

`carried_files::known_issue_a_wrapper_can_list_the_files_that_have_followed_its_rank` is expected to fail.
