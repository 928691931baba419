# One failure halted a job that had made a lock in Python

## How it showed

An independent tester killed a rank that had made a `multiprocessing.Lock`, as `tqdm` does. The job halted: "it wrote to /dev/shm/sem.yhZoGD through a shared mapping". Its checkpoints could not be restored, and a stop was refused.

## Cause

Such a lock is a named semaphore that is unlinked at once. The C library maps its file shared and writable, [which replay cannot follow](writable-mapping.md).

## Fix

A semaphore becomes the rank's own memory once three things are proved (`interpose/src/files/semaphores.rs`).

| What | Proof |
|---|---|
| No other process can have it | Its last name has gone, and the kernel then grants a lease, which it does only to a file's one description |
| It holds what it was mapped with | It is read then. A receipt has that and the first answer |
| The program has not used it until then | Replay maps a page without access in its place, and a touch of that halts the job |

Checkpoints hold it, and it comes back as shared anonymous memory, so that a later child of `fork` still shares it. Replay halts at the start of any child that runs the program's code with it.
After such a start, a capture refuses it until the rank has no descendant left, and no other process has it mapped.

## What an independent tester found

| Fault | Fix |
|---|---|
| After a resume on a machine that had been restarted, a new semaphore got the inode number of one that the rank had, and the job halted without any failure. The C library tells semaphores apart by those numbers | No other file is shown with such a number, as for an open file |
| If the thread blocked `SIGSEGV`, a touch of replay's page killed the rank, and the job ended with 139 for "a fault in the program" | Such a thread halts the job as it maps a semaphore in replay |
| The lease does not show a descriptor of `O_PATH`. What a restored rank wrote through one never reached its semaphore | A semaphore whose file the rank has open does not become its own |

The tester also counted in semaphores from two threads through kills, a lost machine and a resume, kept 2,000 of them, shared them with children and orphans, gave one a second name, and ran Python's
`RLock`, `Event`, `Process`, `Pool` and `subprocess`. Those were right or halted. By the code, a broken lease sends only `SIGURG`, which is ignored unless the program handles it. That was not provoked.

## Still open

- One failure halts the job if replay comes to a use of a semaphore that still has a name, as those of Python's `spawn` and `forkserver` do, or to a child that had one.
- So does a failure between `sem_open` and `sem_unlink`, or on a kernel that grants no leases.
- As with a scratch file, the lease does not show a process that has looked the name up before the `unlink`, and is held up inside that `open` until after the lease. Nor does it show another process's descriptor of `O_PATH`.
- A failure halts the job if replay opens a semaphore with `SIGSEGV` blocked. If only the thread that uses it had blocked that, the job ends with 139 in place of the halt. While replay has such a page, no thread can begin to block it.

## Cost

`sem_unlink` waits until its receipt is saved. It reads the list of the rank's mappings, as each capture and `fork` of such a rank does. The first capture after a `fork` reads those of every process. None of that was measured.
Receipts of `sem_unlink` and `sem_close` have changed, and an image has a new kind of mapping. The warning about a named semaphore now comes at the next call of MPI.

## Test

`semaphores::`, of which some are expected to fail. In those, a descriptor with `O_PATH` stands for an `open` that is held up, and a seccomp filter for a kernel without leases. Those that survive a failure or a stop with a semaphore of the rank's own failed without the fix. The tester's programs with a lock and with `tqdm` now survive.
`a_program_that_blocks_every_signal_is_not_blamed_for_a_semaphores_halt` and the test after it failed without the tester's fixes. The inode numbers have only a unit test, in `table.rs`, and were checked by hand with a new mount of `/dev/shm`.

A second independent tester counted in nameless semaphores and made new ones through kills and resumes, some with a new `/dev/shm`, and every count was right.
