# A daemon that was killed left its checkpoints

## How it showed

An independent review of commit 7481b8d found it by reading the project's own notes.
After a job with `--store`, the checkpoints of a machine that had been killed were still there.

## Cause

A daemon clears its store as it leaves, and so does the next that uses it. The launcher deleted only a store that Regrow had chosen.

## Fix

As it returns, the launcher clears the stores of the job's daemons on its own machine, under the vault's lock. It deletes only what a daemon would have.

On any machine, each daemon also starts a *sweeper* (`cli/src/commands/sweeper.rs`). That waits on the daemon's pidfd, in a process group of its own, and then clears the store in the same way. A daemon that leaves by itself ends it.

**Still open** if the sweeper dies too, as in a power cut. Files without names would go by themselves, but a vault checks, renames and reuses its copies by name. That was not tried.

## Cost

The launcher waits up to 5 s for a store that hangs, and so does a sweeper. Each machine has one more process, which sleeps.

## Test

`kill::the_launcher_clears_the_store_of_a_daemon_that_was_killed_on_its_machine`. The one after it has no launcher.
An independent review started three jobs on the store of one that was running. Each was refused, and no checkpoint was deleted.
