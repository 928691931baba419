# A new locale spoilt an archive

## How it showed

Found by an independent test of the state of restored processes. A locale was installed while the job was stopped, and the resume halted.

## Cause

The system's mapped data was neither kept nor copied.

## Fix

An image holds it, or names a kept copy if it is over 16 MiB. See [What an image holds](../what-an-image-holds.md).

## Test

`tests/cases/check build process/new-locale-on-the-nodes-spoils-an-archive`.
