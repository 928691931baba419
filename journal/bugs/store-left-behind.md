# A daemon that was killed left its checkpoints

## How it showed

An independent review of commit 7481b8d found it by reading the project's own notes.
After a job with `--store`, the checkpoints of a machine that had been killed were still there.

## Cause

A daemon clears its store as it leaves, and so does the next that uses it. The launcher deleted only a store that Regrow had chosen.

## Fix

As it returns, the launcher clears the stores of the job's daemons on its own machine, under the vault's lock. It deletes only what a daemon would have.

**Still open** on other machines, where no process of the job is left to do it. Files without names would go by themselves, but a vault checks, renames and reuses its copies by name. That was not tried.

## Cost

The launcher waits up to 5 s for a store that hangs.

## Test

`kill::the_launcher_clears_the_store_of_a_daemon_that_was_killed_on_its_machine`. The one after it is expected to fail.
An independent review started three jobs on the store of one that was running. Each was refused, and no checkpoint was deleted.
