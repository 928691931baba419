# A copy within one file read its own output

## How it showed

An independent test of the operator's tools found it. With no fault, `copy_file_range` copied more than the file had, and the exit code was 0.

## Cause

The call becomes reads and writes in pieces, and later reads met the earlier writes.

## Fix

The length is first cut to what the file has, as the kernel does.

## Test

`descriptors::a_copy_within_one_file_does_not_read_its_own_output`
