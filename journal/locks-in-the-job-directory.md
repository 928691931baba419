# Locks in the job directory

**Decision:** the kernel's lock speaks only for its own computer. A holder elsewhere is known by its boot id in the file, and by its touches. The console and `regrow resume` share that one lock, `crates/job/src/lock.rs`.

## The problem

Both used `flock`, which on GPFS holds only within a node. With a `flock` that always succeeds, two consoles ran `--on-event`, and a second resume went past the first.

| Option | Why not |
|---|---|
| Locks of `fcntl` | They span nodes on GPFS, but not on Lustre with `localflock` or NFS with `nolock`. They are used now, but are not enough |
| Find out whether the file system's locks span nodes | It depends on each client's mount options, and one computer cannot try it |
| Only exclusive creation and touches | After every killed launcher, even a console on the same computer would wait |
| **The kernel's lock for this computer, touches for the others, and exclusive creation of the next file** | Chosen. The console already did most of it on NFS |

A holder on another computer is replaced after 10 s of silence, or 30 s if the kernel still shows its lock. That also ends the need to delete `resume.lock` on NFS 3.
To replace one that was only paused is safe: a console looks for a later file before it acknowledges output, and a resume has its lease.

On a file server an existing file's lock is only asked about, and never taken. Otherwise the loser of a race for the next file could hold the winner's lock for an instant, and both would give up.

## The other uses of `flock`

| Where | Why it stays |
|---|---|
| A rank's board | It is memory of one computer |
| A machine's store | Its path ends in the machine's name, so only daemons of one computer meet there, even on shared storage |
| The trial of a program's own locks before a resume | It must see what the program would see |

It was tested with `strace` making the calls succeed or fail, and on NFS 3, but on no real GPFS or Lustre.
