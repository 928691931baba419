# Transparent checkpoints

The code is `crates/snapshot`.

## Why transparent

A rank must checkpoint alone, at a point that the runtime chooses, and come back bit for bit. An ocean
model's own restart files do none of that: they are collective, are written at the model's pace, and are
often not bit-exact. And the users' binaries are not to be changed.

| Option | Why not |
|---|---|
| The program's restart files; SCR, VeloC, FTI | need changes to the program, and roll every rank back |
| CRIU | needs privileges or user namespaces. In an earlier trial 3.17 failed on a recent kernel, and 4.1 froze a 512 MB process for 545 ms (quoted from that trial) |
| DMTCP | a separate C++ installation with its own launcher and coordinator. Not measured |
| An existing crate | none was found |

So the library captures its own process. A throwaway C prototype established the order of the steps.

## Stop and copy, against fork

    cargo run --release -p regrow-snapshot --example snapshot_costs -- 512

Milliseconds, the range of three runs. A 32-core Xeon virtual machine, Linux 6.18, 4 KiB pages, with other
work running (load average about 14).

| State | 64 MiB | 512 MiB | 2 GiB |
|---|---|---|---|
| A bare `memcpy` | 12-13 | 60-61 | 216-235 |
| **Capture, from the third on** | 12-14 | 68-70 | 242-253 |
| First capture (staging has no pages yet) | 31-35 | 223-224 | 825-1206 |
| Second capture (staging gets mapped) | 18-20 | 108-113 | 399-406 |
| `fork`: the pause | 2 | 14-15 | 39-55 |
| Rewriting all the state while the child lives | 55-57 | 415-418 | 1635-2341 |
| Rewriting all the state, with no child | 7-9 | 59-68 | 273-287 |
| Restore from memory, with process start and exit | 44-63 | 263-269 | 1027-2774 |

At 512 MiB, fork costs 15 ms and then about 355 ms of copy-on-write faults, against 68 ms for stopping and
copying. It wins only if less than about 15% of memory is rewritten while the child lives, and a
time-stepping model rewrites nearly all of it in every step. **Stop and copy it is.** A process with
1 MiB of state is captured in 0.4 ms. [A later race](capture.md) built the fork side in full.

What keeps the pause near a `memcpy`:

- **Fresh staging is filled by `pwrite`, used staging by `memcpy`.** The prototype copied into a fresh
  mapping, and paid 2020 ms for its first 512 MB (quoted from its notes). `pwrite` takes no
  faults and zeroes nothing. The next capture maps those pages in bulk, with `MADV_POPULATE_READ`.
- **`maps` and `PAGEMAP_SCAN`, not `smaps`.** Untouched memory costs nothing: a test captures a 1 TiB
  mapping. Kernels before 6.7 fall back to reading `pagemap`, at 8 bytes for each page.
- **Each mapped file is hashed once**, then known by device, inode, size and ctime.

A wrong guess: that giving huge pages to all densely filled memory would speed up a restore. At 512 MiB it
took 659-1161 ms with them and 263-301 ms without (three runs each, alternating), perhaps because a virtual
machine's host must first back each fresh huge page. Only memory that had huge pages gets them again.

## Choices

- **The restorer is a script.** Ordinary Rust checks everything, opens every file, and writes a list of system
  calls with their expected results. An interpreter of some thirty instructions runs the list. The prototype copied
  a compiled function instead, which works only while the compiler emits no call, constant or relocation.
- **Threads park on glibc's own signal, 33.** glibc does not let a program block it, so threads that
  "block everything" still park. A real `setuid`, which uses the same signal, is passed on.
- **Each thread keeps its state on its own stack**, so there is no limit on threads. The main thread
  resumes first, whichever thread captured, so that its tid is the pid again.
- **No `setjmp`.** A function that returns twice is undefined in Rust. `context::mark` returns once in each process.
- **A restore changes no file.** A rank's files come back as placeholders, and [replay](files.md) puts the real ones in.
- **The platform is instruction sets, vendor, xsave layout and the vdso's entry points.** Not the vdso's
  bytes, which the kernel patches for each CPU. TSX counts, because glibc picks string functions by it.

## Traps

Met while testing:

- **A thread that spins on the clock is almost never outside the vdso**, where it must not be parked. The
  first version simply asked again, and single captures took seconds. Now the thread sets its own trap flag
  and steps out (`step_out.rs`).
- **The loader's locks remember a tid.** With one thread creating others in a loop, two of five stress loops
  deadlocked within a few hundred restores, with that thread waiting for a lock of the loader's. Now a
  capture waits briefly for threads to leave the loader, and hands over any lock that is still held (`loader.rs`).
  After that, 5,080 restores in the same loops, 480 of them on two cores, had no failure.
- **A launcher must pass on no stray descriptors.** A pipe leaked by the calling shell is, correctly, "a pipe
  to another process", and every capture is refused.

Foreseen:

- Nothing may allocate while threads are parked, since one may hold `malloc`'s lock. Working memory is in
  memfd mappings, which also keeps it out of the image.
- Closing *any* descriptor of a file drops the process's POSIX locks on it. Hashing a mapped file would have
  done so at a capture, and so would the clean-up at a restore.
- `PR_SET_MM_MAP` must set the auxiliary vector too, or code that asks the kernel for it later finds the
  restorer's vdso address.
- The program's own recursive mutexes and write locks also remember a tid. Searching memory for them
  could corrupt an integer array that looks like one, silently. They are corrected when next used (`owners.rs`).

## Limits

- Refused by name: sockets, pipes to other processes, children, shared memory, writable mappings of files,
  devices and GPUs, epoll,  timerfd, signalfd, inotify, and a thread that blocks signal 33 by a raw system call.
- Parking is a signal, which ends a sleep or a poll in another thread. [Another layer](bugs/checkpoint-wakes-threads.md) makes those again.
- Pid, tids and inode numbers change, and `CLOCK_MONOTONIC` jumps between machines; [another layer](clocks.md) hides most
  of that. `/proc/self/exe` names the restorer, unless [the program is a kept one](debuggers.md).
- Not carried: the `siginfo` of [some pending signals](bugs/pending-signals.md), and `mlockall` for later mappings. [Much else](bugs/state-dropped-by-a-restore.md) used not to be.
- The kernel needs `CONFIG_CHECKPOINT_RESTORE`.
