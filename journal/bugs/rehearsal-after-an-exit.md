# A rehearsal killed what a rank had left running, and the job exited with 0

## How it showed

An independent tester found it. A rank had exited, and the job waited for a command that it had left in the background. `regrow kill --rank` then killed that command.
The job exited with 0 and "no failures", and the command's file was missing.

## Cause

A rank's exit is reported only once [what it has left running](leftovers-are-killed.md) has ended, so the order was accepted. The daemon killed the rank's whole group, saw that nothing was left, and reported the exit.

## Fix

A rehearsal leaves a rank alone once its daemon has seen it exit. If the kill comes before that, the rank counts as killed, even if it was already exiting. So no exit counts after such a kill.

## Cost

`regrow kill` still accepts the order for a rank that has exited in this way, and the events list a rehearsal that has had no effect.

## Test

`loose_ends::a_rehearsal_that_comes_after_the_ranks_exit_does_not_cut_that_short` failed without the fix. No test strikes between an exit and the daemon's look at it.

An independent tester ordered twelve kills within half a second of the exit of a rank or a script that left a writer behind, and each file was complete.
