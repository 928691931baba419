# An uninitialised halo halted a replay

## How it showed

Found by an independent test of the promises under load. Unwritten corners were sent after `localtime`, after opening `/dev/null`, from a reduction of the program's, or after a lazily bound call. One killed rank halted the job.

## Cause

Regrow left bytes on the stack that differ in replay: in calls with a path but no receipt, on its own stack where callbacks run, and in AVX-512's mask registers.

## Fix

Every call with a path is wiped as deeply as a recorded one, 16 KiB are wiped before a reduction of the program's, and the mask registers are cleared. The last showed too seldom for the test to prove it.

## Test

`tests/cases/check build record/uninitialised-halo-halts-a-replay`.

## A stack in place of a deeper wipe

`tests/programs/deep_leavings.c` then found bytes left on the stack after each of its seven calls. So the recorded thread's calls now move to a stack of Regrow's, and only the saved registers and the first frames are wiped.
Other threads' calls stay where they are, since a collector that stops a thread expects to find it on its own stack, and a cancelled thread would never give one back. So do calls on a stack for signals.
A rank's address space grows by 9 MiB. The time was not measured. The tests are those in `own_calls::small_stacks` that begin with `the_main_threads_calls`.
