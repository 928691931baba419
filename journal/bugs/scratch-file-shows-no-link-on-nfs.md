# A deleted scratch file could show no link on NFS

## How it showed

It was listed among the open bugs on NFS, with no case that shows it. NFS gives a file that is deleted while it is open a hidden name, so `fstat` shows one link, where a local disk shows none.

## What was tried

A program in the emulated computer deleted a new file, and printed its links in each round. It showed one throughout: on NFS 4.2 after a replay from the start, a restore in place and a lost machine, and on NFS 3 and 4.2 after a resume.
The file is [made again on the server](scratch-file-moves-from-nfs-to-a-small-disk.md), and gets a hidden name in the same way.

By the code, it shows none only if no file can be made in its directory any more, so that it is made in `/var/tmp` or in memory. That was not tried.
To show no link for every scratch file would mend that. But it would change what every run on NFS sees, and differ from MPICH there. It was not built.

## Fix

A scratch file keeps the count of links that the rank was first shown, which replay learns from the receipt of that `fstat`. So a run on NFS still sees what it sees under MPICH.

## Test

`tests/emulated/cases/scratch-links.sh`, in which the directory is write-protected before the rank is killed.
