# Captures in little memory

**Decision:** staging keeps as much of an image as the machine has room for. The daemon moves the rest to the store while the rank writes it, and the rank is never more than 6 MiB ahead.

## The problem

Staging was as large as the rank, and never shrank. A model that used over 47% of its memory limit was killed at its first checkpoint, and again after each restart.

## Options

Only the last was built. The others were judged by reasoning.

| Option | |
|---|---|
| The ranks of a machine capture by turns | One rank on a machine gains nothing. Pauses that do not overlap add up, and a provisional checkpoint keeps its staging until all have captured |
| Staging is a file in the store | The rank would write to a disk that may hang, and nothing would have a checksum of what it wrote |
| The rank sends straight to the vaults | A checkpoint may not leave before its receipts are saved, and a slow vault would lengthen the pause. A second attempt would need a second capture |
| **The daemon follows the rank, and frees what it has moved** | Costs one more write of what does not fit. The blocks are checked like spilled log, and the rank learns only how far it may write |

The first plan chose between all in memory and all on disk. Keeping the first part in memory turned out simpler: there is no threshold to flap about, the header stays where the rank
writes it last, and a capture that starts again cannot meet a hole that is being punched.

Where neither has room, the capture is put off: the rank leaves the request unanswered, which the protocol knows from ranks that compute. Only when a sender is stopped, the loggers are full or
a script waits for it is a checkpoint without an image taken, and that is taken again when there is room. An archive or a move would hold other ranks, so it is given up.

At first such a checkpoint was taken whenever one was due. A dip of 9 s in free memory then cost a job its good checkpoints while its logs were nearly empty, and one failure halted it.

## What was seen

Two ranks of 210 MiB, with three daemons and k = 2, ran in a control group of 700 MiB on an emulated computer, so the times mean nothing.
Before, the kernel killed 9 processes in under three minutes. Now it killed none, and the job finished through the crash of a rank.
Its answer was MPICH's. A rank of 1 GiB recovered likewise, under a false `/proc/meminfo`. The cost of the longer pause has not been measured on a quiet computer.

## Left open

A fetched checkpoint is kept in memory if the machine's own store does not answer, and that is not counted. Daemons that share a computer do not know of each other's restores.

## With no room at all, as built

If neither the memory nor the store has room, as with a store on tmpfs, a rank's checkpoints are put off, with a warning. A machine reckons here that all others have ranks as large as its own.
The rank runs on, and keeps the checkpoint that it has.
Archives, stops and moves are refused meanwhile. Only when the job cannot go on without a checkpoint, as when a sender's log is full, is one taken with no image.
A warning then says that the rank cannot be protected, and the job halts if that rank fails. A whole checkpoint is taken as soon as there is room.
A checkpoint is also put off if the store fails under it. If that one cannot wait, or an archive or a drain needs it, the rank is restarted on another machine.

A rank is restored only on a machine that has the memory for it. It waits 15 s for logs and staging to shrink, and is then tried on another. The ranks that a machine takes over share its budget.
