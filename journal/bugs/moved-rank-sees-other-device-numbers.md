# A moved rank saw other device numbers

## How it showed

Found by an independent test of programs and files. A rank knew a closed file on NFS by device and inode. After its machine was lost it took the file for a new one, counted its records twice, and exited with 0.

## Cause

Each computer numbers its mounts as it makes them. Only open files kept their first numbers.

## Fix

The first receipt that shows a device also holds digests of its mount points. A successor looks those up in its own table of mounts, and shows the old number. A new file system whose number is taken gets a spare one. Calls that are not recorded, such as those under `/usr`, and forks of the rank are shown the same.

A digest of the mount point as the number would need no state. It was not built, since it would differ from the real number in every run, and so from what commands and `/proc` say.

Still open: a copy of a file has another inode unless the rank has it open, wrappers and commands see the present devices, and a Btrfs subvolume is known only by its number.

## Test

`tests/cases/check build nfs/moved-rank-sees-other-device-numbers`, and `odd_files::a_file_system_keeps_its_device_number`, which also resumes.
