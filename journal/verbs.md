# Lanes over verbs

**Decision:** with `--network verbs`, a lane between machines moves from its socket to a *window*, which the sending rank writes by RDMA and the receivers only read.
The receiving daemon owns the other queue pair, and sleeps. It is off by default, since **no real adapter has been tried.**
The code is in `crates/verbs`, `shm/src/lane/window`, `shm/src/lane/wire/verbs.rs` and `node/src/lanes/windows.rs`.

## The problem

Nearly every cluster has RDMA, and Regrow had only TCP. [A proxy over libfabric](libfabric.md) needed a core. A rank that uses an adapter itself has a heap, descriptors and device
memory that no checkpoint can hold, and system calls that no replay can repeat.

## The annex

libibverbs, its drivers and a second C library are loaded by `dlmopen`. What they allocate or map lies in one range, which captures leave out, and the gate lets their calls pass.
A restored rank closes nothing. It copies the libraries' variables back as they were just after loading, and opens whatever adapter it finds.

| Option | Verdict |
|---|---|
| Plain `dlopen` | not built. The drivers would use the program's heap at moments that replay does not repeat |
| A second loader, with its own thread pointer | not built. Nothing of it would be in a checkpoint, but a signal handler could run with the wrong thread pointer, and without that switch a driver's `errno` would land in the program's variables |
| A small C library first in the namespace, to define `malloc` | worked in a prototype. It is one more file to build, install and keep for each job |
| **Replace the addresses of 14 functions wherever the libraries' data has them** | chosen. The stand-ins are Rust, and no relocation has to be parsed |

Loading itself uses the program's heap, so it must come at the same point in every incarnation, and load the same files. Hence a fixed list of drivers, whose paths the job pins like any other library's.
A rank loads them as its first MPI call ends, recorded as if the program had. One that began over TCP does so as the first call ends after its restore.
The restore itself will not do: a capture may have been taken inside `malloc`, or inside the loader.

## Moving a lane, or making it anew

| Option | Verdict |
|---|---|
| The grant has the window | not built. The rank must first make a queue pair, and its daemon hears of that at its next tick. Each new lane would stand still for 100 to 200 ms |
| **The lane begins on TCP, and its records go on in the window** | chosen. Records had positions already, for [datagrams](datagrams.md), so the receiver takes whichever is next. A failure on the way leaves a lane that works. A wide window is the same move again |

So credit, carrying, claims, fencing and repair are untouched, and logger lanes use the same two ends. Whatever a receiver would write on the socket it leaves in the window, sealed, and the sender reads it by RDMA.
An adapter's acknowledgement could be forged, so it never counts as a logger's answer.

A second way for `--no-encrypt`, with a CRC in place of the tag, was not built. It would save about 0.5 us for 1 KiB, and be a second rule for when a write is whole.

## What was measured

`tests/emulated/run build verbs` takes six minutes. On software RoCE under Debian's Linux 6.1, as an ordinary user, the coastal example outlasted a killed rank, a machine switched off, a frozen one,
and resumes over TCP and over verbs, and left an undisturbed run's files. All machines there share one adapter.

The mock stands in for the kernel's driver, under the real `libmlx5`. In tests it lands both stamps of each write first, and the rest backwards. All tests of lanes and logger lanes pass over it,
but for the two that drop datagrams and read packets, which a window has none of.

These are microseconds from `MPI_Send` to the end of `MPI_Recv`, in three runs of `bench/verbs`, on four cores of a virtual Zen 4 whose other cores were busy. The mock copies each write on the sender's core.

| | 8 B | 1 KiB |
|---|---|---|
| TCP on loopback | 8.39, 7.55, 9.28 | 9.89, 9.76, 12.82 |
| verbs, by the way that any piece takes | 2.07, 2.03, 2.02 | 3.20, 3.17, 3.05 |
| **with the straight way of short messages, one pass of the cipher, and a prefetch** | 2.02, 1.87, 2.03 | 3.49, 2.73, 3.19 |
| shared memory, not encrypted | 1.03, 1.18, 1.01 | 2.10, 2.40, 2.20 |

**The goal of 1.5 us for 1 KiB is missed there, even by shared memory.** Verbs adds about 0.9 us to that, of which the cipher is 0.25 us for 8 B and 0.55 us for 1 KiB. The three changes cannot be told from the noise.
Three later runs gave 3.71, 5.70 and 3.86 us for 1 KiB, beside 2.2 in shared memory. On a quiet computer, at 268f84d9, `bench/verbs` gave 1.95, 2.05 and 1.98 us for 1 KiB, and 1.4 for 8 B. Shared memory took 1.28 to 1.35 and 0.76. What all this adds to TCP and shared memory, a few branches, was not timed.

Under `strace -c`, a rank made no call to send or receive in a second with about 160,000 round trips of 1 KiB. It yielded its core 1,293 times in long waits, and woke its daemon ten times.

## What went wrong

- libibverbs has no call that tells where its drivers are, so the pattern is taken from its constants. The first search split them at zeros, and found a table of jumps in front of the string.
- In a sample of 95 other tests over the mock, one replay of a program that sends uninitialised memory diverged. The wrong guess was that loading the libraries before `main`, as was done then, had left something on the heap.
  They are loaded later since, which needs one way in place of two, but the test still failed now and then. The cause was [on the stack](leavings.md#registers-that-are-all-zero).
- The first range for the annex was free in every first incarnation. After a restore, the scratch memory of captures had moved onto it.
- After one request fails, all later ones fail as "flushed". That overwrote the cause before the daemon had read it.

## Not done

- A real adapter, two adapters, InfiniBand's addressing on a real subnet, and any driver but `rxe` and `mlx5`.
- A choice of partition, service level or traffic class, and routing between subnets.
- A second address for each machine. Checkpoints take the fast network only if the machine is named by it.
- Waking a sleeping receiver. A byte on the socket after each pause would do that.

## The bounds, as built

A lane locks 256 KiB at each end, and 1 MiB more once it has long messages. Ranks use the default partition, service level and traffic class.

Every lane begins on TCP, and moves within a fraction of a second. If it cannot, or if it breaks later, lanes to that machine use TCP for 2 s. That doubles with each failure, up to ten minutes. No message is lost.

- Nothing wakes a rank for such a message. One that has stopped spinning sleeps for a sixteenth of the time that it has waited, and 4 ms at most. So give each rank a core.
- Lanes are encrypted under `--no-encrypt` too, since only its tag shows that a write has landed whole.
- Whoever can send on that network may guess a window's key. That lets them break its lane, but not read or forge a message.
