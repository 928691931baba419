# An uninitialised halo halted a replay

## How it showed

Found by an independent test of the promises under load. Unwritten corners were sent after `localtime`, after opening `/dev/null`, from a reduction of the program's, or after a lazily bound call. One killed rank halted the job.

## Cause

Regrow left bytes on the stack that differ in replay: in calls with a path but no receipt, on its own stack where callbacks run, and in AVX-512's mask registers.

## Fix

Every call with a path is wiped as deeply as a recorded one, 16 KiB are wiped before a reduction of the program's, and the mask registers are cleared. The last showed too seldom for the test to prove it.

## Test

`tests/cases/check build record/uninitialised-halo-halts-a-replay`.
