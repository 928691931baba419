# A change waited 90 s for a lost reader

## How it showed

The case `delegation` showed it on NFS 4.2.

## Cause

The server had delegated the file to the lost machine. `O_DIRECT` declines that only if it is given to `open`, and it was set afterwards.

## Fix

Ranks, and children and scripts that only read, open with it. Other programs' delegations, and those of files that are opened for appending, still cause the wait.

## Test

`tests/emulated/run build no-delegation`. `delegation` now has another program read the file, and still demands that the wait is shown.
