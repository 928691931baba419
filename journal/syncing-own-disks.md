# Syncing own disks before an archive or the job's end

## The problem

A write to a machine's own disk stays in its cache for up to some 35 s. An independent test cut the power of an ext4 image just after Regrow had confirmed something,
and lost [a rank's changes](bugs/power-cut-loses-a-ranks-change-from-an-archive.md), [a command's lines](bugs/power-cut-loses-a-commands-file-from-an-archive.md) and
[a finished result](bugs/power-cut-after-the-end-loses-the-result.md). Each kind of change had to ask for its own sync, and nothing synced at the end.

## Options

| Option | Verdict |
|---|---|
| Add the missing calls to the rank's own list | Not built. It misses commands, and whatever is written after the rank's last chance to sync, such as the buffers that `exit` flushes |
| `syncfs` on every own disk | Not built. It waits for all that other programs have written, which [has taken minutes](archives.md), and for ever on a disk that hangs, even one that the job never used |
| A list in the rank's board | Not built. A restarted rank has a new board, and its replay does not make its predecessor's changes again |
| A list for each computer in the job directory | Chosen |

Ranks, commands and scripts already pass each change to `files/inventory.rs`, so that is the one place which adds to the list. A daemon syncs each path and its directory.
It falls back on `syncfs` for the listed disks if the list has over 256 KiB, a directory was moved, or a change may not have been listed.

## Cost

A process appends once for each path that it changes. A protected job's end now waits until its files are on the disk. A sync that fails leaves a doubt.
