# A child's short read zeroed its buffer

## How it showed

An independent test of the rule for NFS found it before any release. Up to three bytes beyond the count were zeroed.

## Cause

Only ranks' direct reads went through a buffer of Regrow's.

## Fix

Those of children and scripts do too.

## Test

`tests/cases/check build nfs/childs-short-read-zeroes-its-buffer`.
