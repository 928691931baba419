# A harmless command before `MPI_Init` halted a restart

## How it showed

An independent test of real models' habits lost a machine after `import h5py`, which runs `uname -p`, and before `MPI_Init`. The job halted.

## Cause

Receipts end at a program's first child, since that may be the one to call `MPI_Init`. The program's own later changes were then neither recorded nor fenced, so the fence was raised at once.

## Fix

From its first child on, the program's calls are judged as a script's are. Replay goes as far as that child, and the rest starts afresh.
That is safe for the reason that a script's fresh start is: any deed since that another process could notice has raised the fence, in a saved receipt. A wait for the lease raises it too, in case a change is not recognised by its call.

A program that has called `exec` makes receipts again within `MPI_Init`. Replay cannot bridge the gap before those, so a failure between them and the first checkpoint still halts the job.

## Test

`models/harmless-command-before-init-halts`, and the three tests in `starts` of a program that has started another.
