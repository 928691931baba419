# Mappings, and files without names

The code is `mapping.rs`, `mapped_pages.rs` and `lending.rs` in `crates/interpose/src/files`, and `crates/interpose/src/children`.

## A file changes while another rank has it mapped

Reading a mapping passes no system call. A failure used to halt the job if the file had changed, though messages ordered the change.
It could also give a wrong answer. The real file took the copy's place at the last receipt, but forecasts let a predecessor get beyond that, and
another rank could answer its last message with a change that the successor then saw too early.

| Option | Verdict |
|---|---|
| The changer keeps the old bytes | every writer and child must learn who has mapped what, and replay must know between which two messages to switch, which needs vector clocks |
| The mapper compares after each wait, and makes a receipt only of a change | a successor beyond its last receipt cannot tell a change in its past from one in its future |
| **The mapper compares after each wait, and finding nothing is a receipt too** | chosen, for read-only mappings of up to 8 MiB. It is recorded like a poll that misses |

A program that races with the writer may see a change sooner than replay does. Replay then either says something else, which halts the job, or is a run that
could have happened. One that spins on the mapping with no call at all never sees the change in replay, and hangs, as it did before.
A timer cannot end that: it cannot tell a spin from a long computation that must still see the old bytes. A look before each send as well was built, whose changes replay
showed from the end of the call before. That ended the hang in the test. But a program that reads a flag at the start of each step, computes and then sends, has the same receipts if the flag changes
while it computes. Its replay saw the change a step too early and halted, where it survives now. So the change was undone. It would not have helped a rank that is killed while it spins, either.

The price is a wait for the loggers in each step of a rank that has such a mapping. It has not been measured on a quiet computer. A write-protected file is not followed, and costs nothing.
A file's time spares the comparison only until the first change, because a write sets the time before it copies the bytes.

These still halt, and are now checked until the successor has broken new ground:

- **A private, writable mapping.** A successor cannot tell a page that the program has stored to from one that is merely out of date.
- **A large mapping, or a large write-protected file.** Their bytes were never recorded, which is the point of them, so only the changer could keep them. It would have
  to copy the file before each `chmod`, `unlink` or `rename`, in children too, and free the copy when every reader has a later checkpoint. That is a second log for undoing, and was not built.

Wrong guesses: that a mapping which the kernel shows as deleted can no longer change, when its file may have another name (`tests/random-files --seed 1011 --class ordered` found that); and that a file can be opened
to map it again at any time, when closing it drops the rank's locks.

## What a child can change besides files with names

Of eleven ways that `tests/programs/shared_memory.c` tries, nine gave a wrong answer. Shared anonymous memory halted, and `shm_open` was not tried by itself.

| The child uses | Now |
|---|---|
| a file from `memfd_create` | it is a scratch file. Its digest is compared, since a store through a mapping need not change its times. Checkpoints keep its seals |
| a scratch file that the rank reads before it waits | such reads and seeks are receipts |
| a scratch file that is open for appending | it is written back through another description |
| a pipe that `system` passes on, or that the rank has read itself | it is recorded, as with any other child |
| an `eventfd`, or a scratch file that the rank has mapped | replay halts at the child's start. Threads use an `eventfd` in an order that timing decides, so its calls cannot be receipts |
| System V shared memory or semaphores, a message queue | a warning, and replay halts at the call |

## What a look costs, as built

While a rank has a file of up to 8 MiB mapped that may be written, it looks at that file after each wait, poll and use of a file, and its next send waits for the loggers.
If the file is under three seconds old, or has changed or moved since it was mapped, each look reads all of the mapping. Write-protect it before it is mapped to avoid both.

Where times are in whole seconds, a rank waits up to 2 s before it maps over 8 MiB of a new file.

## The rules in full

As of 0.3.0. [The manual](../docs/files.md) has the short form.

| The mapping | After a failure |
|---|---|
| read-only, of up to 8 MiB | It is replayed, even if other ranks change the file in an order that messages or locks decide. |
| of over 8 MiB, of a write-protected file, or private and writable | The job halts if the file has changed, or if a private, writable mapping has been altered by `mprotect`, `mremap` or unmapping a part. |
| of over 8 MiB, or private and writable, on tmpfs | The job halts if it may have stored into that file through a mapping. Otherwise one of over 8 MiB leaves a doubt. |
| of a file that has been deleted | Checkpoints hold it, unless it is shared and over 1 GiB. The job halts if the rank later grows it, or gives back pages that it has stored into. |
| shared and writable | The job halts. There is a warning when it is made. |

Write-protect a small file before it is mapped. Otherwise the rank looks at it after each wait, poll and use of a file, and its next send waits for the loggers. On NFS that look is a round trip, for a file of any size.
