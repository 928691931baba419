# Files' times that show late

## The problem

Regrow takes an unchanged time as proof that a file is unchanged: for mappings, for files under a lock that a failure has freed, for the digests of large inputs, and for a directory in which a change of name is in doubt.
It allowed 12 ms for the kernel's clock, and 2 s where times are whole seconds.

IBM's manual, in "Exceptions to Open Group technical standards", says that GPFS without exact times shows `mtime` and `ctime` on other nodes only after a couple of minutes. Exact times are the default, and a site turns them off with `mmchfs -E no` or a mount option.
This was found by reading. With a mock of such a node, a restarted rank went on with a mapped file that had been changed meanwhile.
A locked one was expected to show the same, and did not: by the code, the successor happens to read its first bytes before it looks at the time.

## The options

Only the chosen one was built.

| Option | Verdict |
|---|---|
| Trust no time on GPFS | A netCDF-4 input is locked for as long as it is open, so every failure would halt such a job. That would strike the default setting too, whose times are exact |
| Wait until the delay has passed | Five minutes for each failure, and the manual gives no bound |
| Look again minutes later, and doubt then | A later change hides the one that was missed, and a job would have to wait as it ends |
| Ask `mmlsfs -E` or `gpfs_fstat` | Needs IBM's tools or library on each node, and nothing here could test it |
| Use the file first | Chosen. The same page says that the times are right on a node once it has accessed the file |

## The decision

`status_with_true_times`, in `crates/undo/src/identity.rs`, is the one way to get times that serve as proof. On an own disk, NFS, Lustre, Ceph, GFS2 and OCFS2 it only asks.
On any other file server it opens the file apart from the program's descriptors, reads from its last byte to beyond its end, and then asks with `STATX_FORCE_SYNC`. A directory is listed instead.

## What remains

- It was not run on GPFS. The mock, `tests/programs/late_times.c`, does what the manual says, so it tests that Regrow uses the file first, and not that this is enough.
- The cost was not measured. It is a thread, an `open` and a `read` for each file that a rank opens there, and at each look at a small mapped file that is not write-protected.
