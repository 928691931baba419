# New files stayed in a directory that was moved before a resume

## How it showed

The directory with a job and its files was renamed before a resume. A file that the job had made since its archive stayed, and a line was appended to it twice.

## Cause

The roll-back found nothing at the file's old path, which is how it had been at the archive. But a rank finds its working directory by identity, wherever that is.

## Fix

A resume refuses if the directory of a new name is gone, as it did for other changes. Directories for temporary files are left out, since a batch system deletes
them with each allocation: `TMPDIR`, `/tmp`, `/var/tmp`, and file systems that hold neither the working directory nor the job directory. One of those that was moved is still missed.

## Cost

Whoever has moved or deleted such a directory must bring it back, or give `--accept-wrong-files`.

## Test

`tests::care::so_is_a_directory_with_only_new_files_unless_it_was_for_temporary_ones` in `crates/undo`.
