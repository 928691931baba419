# A neighbour's append cut a rank's line in two

## How it showed

An independent test of [the bound on appends](../nfs-appends.md) found it. Beside a shell that appended in bursts, 4 or 5 of a rank's 150 lines were torn, on a default mount.

## Cause

The bound was also set whenever the rank had been the last to append, which does not show that it is alone.

## Fix

It is set only if the client may have to ask for the file's end. On a mount that caches no attributes, lines can still be torn.

## Test

`tests/cases/check build nfs/neighbours-append-cuts-a-ranks-line-in-two`
