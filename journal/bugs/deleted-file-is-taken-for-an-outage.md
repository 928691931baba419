# A deleted file was taken for an outage

## How it showed

An independent test of programs and files found it, in three forms. A wrapper removed its directory, an open input was staged again, or a log was removed. The job waited five minutes and halted.

## Cause

`ESTALE` counted as an outage everywhere but in a rank's reads and writes.

## Fix

A handle that is stale while the top of its mount answers has been deleted, and the program gets the error. `fstat` of an input first follows it to its copy, as a read does. The removed log stalled twice more. The command waited in its claim. Then a trace of the rank too showed that the command had ended, and that the rank was waiting to set the log's flags again. A sync of such a file now counts as done.

## Test

`tests/cases/check build nfs/wrapper-that-removes-its-directory-halts-on-nfs nfs/restaged-input-halts-fstat-on-nfs nfs/removed-log-halts-the-next-command-on-nfs`
