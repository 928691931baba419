# A listing skipped the files that a resume had put back

## How it showed

An independent review of commit 7481b8d found it.
An archive fell in the middle of a long `readdir`, by a rank that deleted each file that it listed. After a resume it found 2,022 tasks of 3,000, and exited with 0.

## Cause

The restored rank went on from its offset in the directory. On tmpfs, as on most file systems but ext4, a file that is put back gets another offset.

## Fix

A rank reads a directory to its end when the program begins to list it, and hands the entries out from its own memory, which checkpoints hold (`interpose/src/files/listing.rs`).
POSIX leaves open whether a listing shows what is made or removed after it began. A seek, or a read by another thread or a child, starts afresh from the kernel's offset.
After a resume, a `seekdir` to a place in the listing that the archive has is served from memory too. A place that was noted before an earlier seek is still left to the kernel.

## Cost

A program that reads only the start of a large directory now reads and records all of it. Reading the first of 300,000 names 100 times took 20 s on a busy machine, where it had taken 0.3 s.
Each call takes two more small receipts, which was not measured.

## Test

`undoing::a_listing_that_an_archive_has_cut_gives_each_file_that_is_put_back_once` in `tests/e2e`, and the test after it.
An independent review compared rewinds, seeks, duplicated descriptors, threads and a forked child with MPICH on ext4 and tmpfs, and all but the last two also across kills and stops.
Random programs of file calls (`tests/random-files --seed 9116 --batches 1`) later showed that a directory which had been removed was still listed from memory, where the kernel gives `ENOENT`.
Each further call of a listing now looks for that, at one more receipt (`undoing::a_directory_that_is_removed_during_its_listing_is_not_listed_on_from_memory`).
An independent tester killed ranks 16 times at random that kept emptying and removing the directories that they were listing. Every listing was whole.
