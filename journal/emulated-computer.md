# An emulated computer for NFS and Debian's kernel

## The problem

Every test ran on one new kernel and a local disk. On Debian 12's own kernel no protected job started, and on NFS [MPI-IO wrote wrong files](mpi-io.md#nfs). The machines that run
the tests need not have an NFS server in their kernel, KVM, or the right to load modules.

## What was chosen

QEMU without acceleration, with Debian's kernel, and the host's `/usr` through 9P, so that no image is built. One guest holds the server and all clients, each in namespaces of its own, with its own mount and cache.
Packages are unpacked and not installed. A guest serves NFS after 16 to 21 s, of which 10 are the server's shortest period of grace.

| Option | Why not |
|---|---|
| A server in user space, with a FUSE client | Not tried. The faults are in the kernel's client |
| A guest for each machine | Not tried. It would cost a boot and 2 GiB for each |

## What went wrong

- **One kernel granted a lock twice.** Unprotected ranks were given the same place by the shared pointer, on NFS 3. Linux keeps all clients' waiting locks in one list, and matches a grant by range, owner number, handle and
  the server's address. Each client now knows the server by another address.
- The stand-in for ssh became the daemon itself. Killed on a machine with no link, that hung in closing a file of NFS 4, and the launcher waited for it for ever after a stop. It is now a process of its own, as ssh is.
- A build with debugging information is 140 MB, which each job copied to NFS. Stripped, it is 25.
- When the host's disk filled, QEMU paused the guest without a word. It now reports the error.
- Killing a client's status monitor makes a lock wait for a minute. Only without the port mapper too does it fail with `ENOLCK`.

## What it found

- A rank that had looked for a file could not open it through MPI-IO once another had made it.
- Since a program's own system calls were trapped, the gates of the random file programs were recorded, and every replay diverged. That was so on any computer.

## A console whose lock outlives it

This was found by reading. One console collects a job's output, under a lock, and NFS 3 keeps a lost machine's locks until it is back. No other console could have collected for the rest of the leg.

| Option | Outcome |
|---|---|
| Do without the lock on NFS | Appends from two clients overwrite each other |
| Delete a lock whose holder has not touched it for 30 s | Two that do so at once would both hold a lock. A holder that was only paused would append over its successor |
| **Go on to a lock with the next number, and to a copy of the journal** | Chosen. All compete for one file. The old holder writes to a file that has no name, and looks for a later lock after each sync, before it acknowledges anything |

The age of the last touch is judged by the server's clock.

## Handles under `subtree_check`

Such an export puts the directory's handle at the end of a file's, so a moved file seemed to be another. To do without handles there would give up the proof that a file was not replaced.
The ending is cut off instead, where the whole handle has exactly the form of Linux's server. Only ext4 was tried. The lengths for XFS and Btrfs were not checked against a server.
