# A late append landed at the new end

## How it showed

The case `call-in-flight` failed now and then: a file had an append twice, with code 0.

## Cause

A client whose attributes have expired asks for the file's end from within the append. It got its answer when the link healed, after the successor had appended the same bytes.

## Fix

The call is made under a limit on file size that leaves room only at the known end. [Appends on NFS](../nfs-appends.md) has the options, and what remains.

## Test

`tests/cases/check build nfs/late-append-lands-at-the-new-end`
