# Carried files came back altered

## How it showed

An independent test of [carried files](../carried-files.md) found three wrong answers, where the job had halted before. A rank took an older restart file for the newest, listed its files in another order, and got an append laid over bytes that an outsider had cut away.

## Cause

A file that had changed since the checkpoint got the time at which it was put back. The order of a directory was not kept, and only an open or a read noticed an outsider.

## Fix

A receipt after each change has the file's size and time, and the rank compares those before each use. A listing halts the job again, since ext4 orders names by a seed of its own.

## Test

`carried_files::files_that_are_put_back_have_their_times` and the two tests after it
