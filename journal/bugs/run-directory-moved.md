# New files stayed in a directory that was moved before a resume

## How it showed

An independent review of commit 7481b8d found it.
The directory with a job and its files was renamed before a resume. A file that the job had made since its archive stayed, and a line was appended to it twice.

## Cause

The roll-back found nothing at the file's old path, which is how it had been at the archive. But a rank finds its working directory by identity, wherever that is.

## Fix

A resume refuses if the directory of a new name is gone, as it did for other changes. Directories for temporary files are left out, since a batch system deletes
them with each allocation: `TMPDIR`, `/tmp`, `/var/tmp`, and file systems that hold neither the working directory nor the job directory.

That missed a directory in whose place another had been made, as by `mv run run.old; mkdir run`, and a temporary one that was moved. So the first new name in a directory also records
that directory's id. If the path no longer leads to it, a resume searches the 200,000 nearest entries, and refuses if it finds the directory with one of the new names still in it.

## Cost

Whoever has moved or deleted such a directory must bring it back, or give `--accept-wrong-files`.
There is one more kind of record, written once after each archive for each directory that gets a new name. Each new name takes three more system calls. Neither was measured.

## Test

`tests::care::a_moved_directory_with_only_new_files_is_refused_unless_it_was_for_temporary_ones` and `another_directory_in_its_place_does_not_hide_that_it_was_moved` in `crates/undo`.
An independent review tried names that could not be made, directories that the job moved or removed itself, and one that was moved and made again, which was missed.
