# A mapping of the system's file halted after a restore

## How it showed

Found by an independent test of the fix for [nscd](nscd-spoils-every-checkpoint-and-archive.md). A restored rank grew its mapping of an unchanged file under `/usr/share`, and the job halted.

## Cause

That fix brought every file of the node's back as a stand-in, which cannot grow.

## Fix

The node's own file is mapped wherever it has the same contents.

## Test

`files_and_services_of_the_machine_need_not_be_the_same_at_a_restore` in `crates/snapshot`.
