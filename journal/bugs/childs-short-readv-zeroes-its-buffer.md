# A child's short `readv` zeroed its buffer

## How it showed

An independent test of programs and files found three zeroes beyond the count.

## Cause

Only `read` and `pread` went through a buffer of Regrow's.

## Fix

The vectored calls do too.

## Test

`tests/cases/check build nfs/childs-short-readv-zeroes-its-buffer`
