# Appends of commands and scripts erased each other on NFS

## How it showed

The known issues admitted it. Three ranks on three machines, their wrappers and their commands appended to one log. Lines were missing, and the exit code was 0.

## Cause

Only ranks took turns, and an NFS client appends at the end that it knows.

## Fix

[Children and scripts take the same turns](../nfs-appends.md#children-and-scripts).

## Test

`tests/cases/check build nfs/appends-of-commands-erase-each-other`
