# Locks of lost machines

## The problem

NFS 3 keeps a client's locks until that client is back and says so. When the machine that wrote a netCDF-4 file was lost, its successor waited 300 s for HDF5's lock
and halted the job, and so did every resume. A paused machine did the same on any file system, and NFS 4 made the successor wait for its lease of 90 s.

## Options

| Option | Verdict |
|---|---|
| Switch HDF5's locks off | Tried earlier: ranks that took turns by them lost results |
| Never tell the kernel of a rank's locks | A second job could then open the same output. Not tried |
| Tell the server that the client has restarted | It needs root, and is wrong for a machine that is only paused. Not tried |
| Ask the server who has the lock | Every query on NFS 3 gave the same process id, that of the server's own lock daemon |
| Go on under the old lock, once it is proved to be the replaced rank's | Chosen |

## The choice

A process that asks for a lock keeps a file in `JOB/holders` locked, and now lists there what it has in the kernel: after it is granted, and before it is released.
While that file is locked the listed locks stand too, if one server keeps both, or the file is on an own disk. A rank that is refused then *borrows* them. It takes the parts of its range that they do not cover in the usual way.

The old lock keeps outsiders away. Ranks are kept apart by their records alone: each writes its record, looks for another's, and steps back for a random time if it finds one.
A borrower asks the kernel again before it uses a file, at most ten times a second, and treats the end of the old lock as [a gap](lock-gaps.md).

A list that claimed more than was held would let a rank pass an outsider's lock, so it claims less. A machine that is lost just as it takes or releases a lock therefore still halts the job after five minutes.
Children and scripts keep no records, so they cannot borrow, and a shared lock is not borrowed on a file that one of them has ever shared.

Each lock costs two more writes to the job directory and one more listing. That was not measured.

## What went wrong

- The first version passed every test on a local disk, and borrowed nothing on NFS 3. The holder's file had a shared lock, and the server of Linux 6.1 answers a query for an exclusive lock with "free" beside one. That lock is exclusive now.
- A lock is also what makes an NFS client drop its cache, and stops it from widening a write to a whole page. A borrower has to do both itself. That was found by reading, before a test showed it.

## A wait that nobody saw

On NFS 4, a change to a file waits until a lost machine's delegation of it has run out. In the emulated computer that took 72 s after "recovered", and the summary said 16.9 s were lost.
The detector of stopped ranks missed it for two reasons: the thread sleeps interruptibly, in `nfs4_handle_exception`, and each try uses a little processor time. It now goes by where the thread sleeps, and such waits count as time lost.
Lustre's two places are from memory of its source, and were not tried.

## What was weighed for the rest

None of these was built.

| Wish | Option | Why not |
|---|---|---|
| A command borrows a lock | It locks a file of the job directory instead | After `flock 9` the lock belongs to the shell's description, and outlives the process that would have that file |
| | A record that lasts until its family has gone | A script that takes the lock twice would wait for itself |
| A rank borrows on another file server | Trust a holder that has outlived every lease | That machine may be cut off from the other server alone, and the lock there may be an outsider's |

## The rules in full

As of 0.3.0. [The manual](../docs/files.md) has the short form.

A machine that is paused keeps its locks, and on NFS 3 so does one that is lost. Ranks then go on under that lock, with a warning, and still exclude each other. Other programs cannot lock the file meanwhile.
In these cases the job waits five minutes and halts, unless you restart that machine or have the server drop its locks:

- The machine was lost in the instant in which it took or released the lock.
- A child or a script wants the lock, or the lock is a shared one and they have had one on that file.
- The file is on another file system than the job directory, unless both are NFS 3, or the job directory is on an own disk.
