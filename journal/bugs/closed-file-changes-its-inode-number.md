# A closed file on an own disk had another inode number after a move

## How it showed

A program examined an input of which each computer has a copy, and did so again after its machine was lost. The numbers differed, so a program that knows files by them would take one file for two, or two for one.

## Cause

The table of files kept only the numbers of open files.

## Fix

The first receipt that shows a file on an own disk also has its path, if the job has real addresses (`interpose/src/files/table/numbers.rs`). On another computer, the file at that path gets the same number, and no other file may.
On the same computer a file that has been replaced gets a new one, as it does with no failure. The rank's own renames and removals are followed. Paths that others have deleted are dropped whenever the list has doubled.

All the paths are looked up at once after a move, since a call on a descriptor or on a second name does not have the path.

Wrappers and commands still see the real numbers, and so does a listing's `d_ino`. Each `stat` on an own disk takes a few more calls. That was not measured.

## Test

`odd_files::closed_files_on_own_disks_keep_their_inode_numbers_and_no_other_file_gets_one`, through a lost machine and through a resume.
