# Lustre, from its source

No Lustre was at hand, so all of this rests on its client's source, and none was run on it.

## The shared clock

Each reading of `claims/clock` synced that file first, because GlusterFS shows an old length until then. On NFS such a sync sends nothing. On Lustre it goes to both kinds of server,
so a flushed line on 4,096 ranks was 8,192 syncs of one file. An independent test counted them on ramfs, which Regrow also takes for a server.

Lustre, GPFS and Ceph give a true length unasked, so the first thought was to drop the sync there. But it had a second use that nobody had written down. A rank can see a neighbour's advance before that is stored.
If their machine is then lost, the clock goes back, and a rival's change would seem to be earlier than the rank's own.

**So a rank syncs the clock after a reading that is new to it, on every file server.** That also closes the gap that the old order left between the sync and the reading.
On Lustre it does not store another client's advance, and nor did the old one. That needs the loss of that client within its one write, and ranks that race for a file with no message or lock.

| 200 flushed lines of two ranks on ramfs, by `strace` | eabd8d7e | After |
|---|--:|--:|
| Syncs of the clock | 406 | 6 |
| All syncs | 1,414 | 1,017 |

**The aim of no shared write at all is missed.** Rank 0 still advances the clock for each 6 KB of its claims, so that a successor need not read every rank's log to its start, and each rank then syncs once.
A lost client that has read the clock holds a lock on it until it is evicted. The next advance waits for that, and readings wait behind the advance.

| Option | Verdict |
|---|---|
| Advance only at checkpoints | a successor would read up to a MiB of each rank's claims |
| A successor that owns the file stops at its own time, since only guests can be its rivals | probably right for writes, and would end those advances. But locks, directories and late calls read the same logs by other arguments, and each needs its own proof. Not built |
| A clock of names in a directory | a lost client holds locks on a directory too |

To end the stall would gain the main job little. The successor waits as long for its predecessor's claims and output, and its neighbours wait for it.

## Striping

A layout is fixed when a file is first opened for writing. MPICH defers that with a private flag, and then makes an `ioctl`. The attribute `lustre.lov` takes the same bytes.

| Option | Verdict |
|---|---|
| Record the `ioctl` as a new kind of change | needs its own claim, its own record for a resume, and its own rule for a call in doubt |
| **`mknod` and `setxattr` in MPI-IO, and the program's `ioctl` made as `fsetxattr`** | chosen. All three are recorded already, and a failure between them opens nothing for writing |
| Ask first whether the directory is on Lustre | not needed: others refuse the attribute, and only a file with such hints pays the two calls |

The attribute differs from the request in two ways, which the manual names: a file that has a layout gives no error, and server 0 means any.
A rank that fails between its own `open` and its `ioctl` gets the directory's layout. `strace` showed the calls and their 32 bytes.

## Without `flock`

A killed daemon's store is cleared only under its lock, since a new daemon may have opened it. With `noflock` nothing proves that, so it stays. A store on a shared file system already draws a warning at the start.

## The rules in full

As of 0.3.0. [The manual](../docs/files.md) has the short form.

None of this has been run on Lustre. MPI-IO follows the hints for striping. A program may set a layout itself, by `llapi_layout_file_create`, `llapi_file_create` or its `ioctl`.
The last two do not fail for a file that has a layout already, and take a first server of 0 for any. To read a layout, use the attribute `lustre.lov`.

A lost client keeps its locks until the servers evict it, after some 100 s. Until then a restarted rank waits for the files that its predecessor wrote, and any rank may wait as it changes a file.
