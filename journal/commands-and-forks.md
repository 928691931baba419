# Commands and forks

## The problem

Replay starts no child. That left two questions: may a command that was cut short run again, and would the child have been the same?
Five modules of 873 lines answered them case by case, and a child of `fork` that looked at a file first was still not compared.

## A command that is cut short

A trail of the command's steps let it run again even after a shared `flock`, if no other process had been refused. That needed records
of refusals in every process that locks. Now the first change, lock, signal or connection raises a fence, which falls when the status is saved.
A command that changes nothing no longer writes to the job directory at all. A failure inside `ncdump` now halts the job.

## A program's own `vfork`

Its child may store anywhere. The rank used to park its other threads and take a digest of all its memory, twice, for each such child.
Now a replay that passes one leaves a doubt. `posix_spawn` and the `vfork` of Python or Julia run none of the program's code, and leave none.

## The command of a child of `fork`

| Option | Result |
|---|---|
| Doubt every replayed `fork` that ran a command | Python before 3.10 forks for `subprocess`, as gfortran does for `wait=.false.` |
| Look for the command's words in the rank's memory | Built earlier. It compares only words that the rank still has |
| Let a copy run until a call that is not harmless | Built earlier. Python's child lists `/proc/self/fd`, and was never compared |
| **Let a copy run with every such call feigned, and doubt a mismatch** | Chosen, for an interpreter's `vfork` too |

A match is proof whatever the copy was told, since the world got the very command that replay would give. A mismatch may be the
feigning's fault, so it is a doubt and not a halt. A feigned `clone` returns zero, which takes the copy on into `system` as its child.

## What went wrong

Whether the process is an interpreter was read from `/proc/self/exe` each time. After a restore that names the `regrow` command, so
Python's `vfork` passed for the program's own. The digest had hidden this, and the new receipts made replay diverge.
