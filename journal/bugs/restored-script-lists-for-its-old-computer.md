# A restored script listed its changes for its old computer

## How it showed

The tests of [carried files](../carried-files.md) found it. A wrapper's last line appended to a log that was whole, and the job ended with a doubt about it.

## Cause

Only a restored rank forgot which computer it had been on.

## Fix

A restored script does too.

## Test

`carried_files::a_log_that_a_wrapper_has_opened_on_a_lost_disk_is_whole_on_the_spare`
