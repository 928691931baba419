# A file named `.nfs_timings` lost its writes after a resume

## How it showed

Found by an independent test of programs and files. A rank had `.nfs_timings` open on a local disk. After a stop and a resume it wrote to a private copy, and the exit code was 0.

## Cause

Four places had a rule for the names under which NFS hides deleted files. Three looked only at the first four letters, and none at the file system.

## Fix

All use `is_hidden`, which wants 16 or more hexadecimal digits after the prefix, and a file system of the kind that makes such names. A mapped file whose name ends with ` (deleted)` is no longer taken for deleted either.

## Test

`odd_files::a_file_that_is_only_named_like_a_deleted_one_gets_its_writes_after_a_resume`.
