# A command's second run halted on a slow computer

## How it showed

The emulated case `command-cut-short@4.2` failed once, while the computer's host withheld a third of its cores. The command "did not do the same when it was run again", at the change to `copy`.
It had run `cp a.gz copy; mv copy kept`, and its machine had been lost in a later `sleep`.

## Cause

The second `cp` must open the very file that the first had made, which is now `kept/copy`. The search for it had 1 s, in passes that each began anew and lasted 0.4 s at most.
A client of NFS with a cold cache can need longer for two directories.

## Fix

That search is now a thorough one, like every other without which the job would halt. A thorough search that has run out of time also reads the nearest 256 directories, however long that takes.

## Not the same

`models/failure-in-gzip-halts` once halted with the same words. Those named `restart.gz` with no directory, so the change was the `open` that makes it, and a failure within that must halt.

A write has a like moment, which is still open. A kill can come after the kernel has set the file's times and before it has copied a byte. That looks the same as a write which a reader has cut off again, so the job halts.
A plain program that wrote 256 KiB every 6 ms to a busy ext4 was left so by 6 of 1,500 kills.

## Test

`a_thorough_search_finds_a_file_nearby_however_slow_the_computer_is`, in `crates/files`.
