# Scrubbing: redundancy that is claimed must exist

An independent review deleted two of a checkpoint's three files, while its rank was computing. After 30 s one copy was left and `can_lose`
still said 2, so one failure would have halted the job. Vaults answered from memory, and a copy was looked at only when a recovery needed it.
Reading the code showed three more gaps:

- Even a loss that a recovery had found never reached `can_lose`.
- A rank watched only its latest checkpoint. While that could not be stored, nobody repaired the durable one before it.
- The tails that a restarted rank inherits stayed in a file with no checksum. Damage there would have been sent on as a payload.

## What was chosen

**Two checks.** Opening each file and comparing its length finds what cleaners and users do, and costs nothing, so it is done every 2 s.
Reading is bounded by a rate and not by a period, so a large store costs no more than a small one.

**Direct I/O.** A copy that has just been written is in the page cache, and reading that proves nothing about the disk. Dropping the cached pages
first would also work, but a recovery would then find its checkpoint cold. That was reasoned and not measured. Archives do drop theirs, as they did before.

One daemon with one copy of 129 MiB on ext4, over 30 s, by `/proc/PID/task/TID/{io,schedstat}` of the thread `vault-scrub`. This was on a 32-core
virtual machine with a load of about 120:

| | |
|---|---|
| read by the thread | 496 MB, which is 15.8 MiB/s |
| of that, from the block device | all |
| CPU time | 0.14 s, or 0.5% of a core |

**Only proof deletes.** Any failed read used to delete the copy. That was tolerable while reads were rare. With a scrubber, a few seconds of errors
from a disk that several stores share would have deleted every copy at once. So a copy goes only if it is not there, has the wrong length or has a
wrong checksum. After an error or a hang it is kept, served if it can be, and left out of the count.

**A vault tells of a hang unasked.** At first it only left such copies out of its answers, and each rank asks every 5 s, at moments of its own.
In a test with two finished ranks, one had repaired its copy within a second, and the job said that redundancy was restored while the other still counted on the
same disk. Now all writers are told in the same tick, and asking is only for a message that is lost.

**A vault that has lost a copy is recounted.** Telling all writers at once still left a race: one rank's daemon could take longer to pass the news on than another's
took to make and report a whole copy. So the first report of a loss puts the vault in the roster's `recounts`. Every rank that uses it asks it again, and
reports once it has an answer that the vault gave after seeing that roster. Until then the vault counts as a lost copy for that rank, and redundancy is not said to be restored.
Letting the vault report to consensus itself would only have moved the race to its own proposal. The price is one report from each of the vault's ranks,
and `can_lose` may be lower than the truth until the slowest has made it. A loss that no scrubber has found yet is still counted as a copy.

**Shortages go through consensus.** `status` could have added up what daemons say, but metrics, `top` and the voters all take `can_lose` from the ledger.
The voters also need to know which machines have the last copies, to wait for those if they fall silent. A report costs nothing until a copy is lost.
Reports are numbered, since proposals overtake each other, and one outlasts a restart until the successor has stored its checkpoint.

A shortage is counted from vaults that had the copy and have lost it, and not from the holders in the current replica set. A new set begins with
none, and the ledger counts that already. A lost copy of a checkpoint that is not yet durable counts too: its vault still owns up to it, so a recovery cannot use
that vault's answer to choose the one before.

**A lost sender log restarts its rank.** It has no second copy, but replay makes it again. The daemon used to exit, which cost its other ranks
and one of the machines that the job could lose, usually in the middle of the recovery that had needed the log.

**An archive that is only missing is not marked as damaged**, since one machine's view of a file server can be wrong. It stops counting, and `resume` judges for itself.

## How it is tested

The simulator damages copies, scrubs them after up to 2 s, and at rest wants k intact copies where it used to count rotten ones. Its faults used to treat
a machine with any damage as failed for good. Now that lasts only until the ledger has been told, and from then on as many machines are killed as `can_lose` allows.
That alone proved too weak: with shortages left out of `can_lose`, 12,000 seeds still passed, since a repair is quick and a kill seldom falls within it.
So the checker also compares `can_lose` with the intact copies four times a second. With that, the same fault is caught by seed 210.

    cargo test -p regrow-vault scrubbing
    cargo test -p regrow-tests -- faults::copies

Not tested: a disk that differs from its page cache, which needs a block device of the test's own. The figures above show only that the reads reach the device.

## Times and costs, as built

Whatever is on a disk is checked in the background, whether or not a rank takes new checkpoints. A copy of a checkpoint that is
missing, damaged or unreadable is made again from another, on another machine if the replica set has one. Until then `can_lose` is lower,
and `regrow events` names the rank and the store. A rank passes that store over for ten minutes, and for twice as long after each further loss.

| What | Found within | Cost | Repair |
|---|---|---|---|
| a copy that is deleted or cut short, or a whole store | 2 s | a look at each file | copied from another store |
| wrong bytes in a copy | two passes over the store. A pass takes 64 s for each GiB, and at least 5 s | 16 MiB/s of reading on each machine, past the page cache | likewise |
| a store that hangs, or gives errors | 25 s of a hang; errors like wrong bytes | | likewise, but the copy is kept in case the disk returns. A hang discounts all the store's copies at once |
| a store that is full, over its quota, read-only, or nearly full: with less free than one checkpoint, or than 5% up to 1 GiB | 1 s; a quota or a read-only disk 1 s after a copy is refused | a look at the free space | the console, `events` and `status` (`full_stores` in its JSON) name it. Its copies go to machines that have room, at most k-1 in a rack, and its ranks stay. It is used again once four times that much is free |
| wrong bytes in a sender log on disk | 9 minutes for each GiB | 2 MiB/s for each rank that has any | its rank is restarted on another machine, which makes the log again |
| wrong bytes in a checkpoint that has been fetched | when they are read | a checksum at each read | the rank is restored on another machine, or the archive is given up and made again |
| a damaged archive | a pass, of 64 s for each GiB. One begins four times in each `--archive-every`, and at least hourly | 16 MiB/s for the whole job | it no longer counts, and the newest is replaced at once |

## The rules in full

As of 0.3.0. [The manual](../docs/guarantees.md) has the short form.

| The fault | Is found within | And then |
|---|---|---|
| A copy or a whole store is deleted or cut short. | 2 s | It is made again. |
| A copy has wrong bytes, or gives errors. | two passes over the store, each at 16 MiB/s and of at least 5 s | It is made again. |
| A store hangs. | 25 s | None of the copies in it counts, and all are made again. |
| A store that checkpoints need fails a write, hangs in one, or has less free than one checkpoint, or than 5% up to 1 GiB. | 1 s, or 30 s for a hang | The console and `status` name it, and `can_lose` and drains do not count it. Its copies go elsewhere until it works and four times that much is free, and its ranks stay. |
| A copy of what a rank has read has wrong bytes. | one pass, at 16 MiB/s for the job, and of at least 5 s | That rank takes a checkpoint. Until then a replay reads the file itself, if that is unchanged. |
| A spilled sender log has wrong bytes. | one pass, at 2 MiB/s | Its rank is restarted on another machine, which makes the log again. |
| A checkpoint that was fetched has wrong bytes. | the reading of it | The rank is restored on another machine, or the archive is made again. |
| An archive is damaged. | one pass, at 16 MiB/s. One begins four times in each `--archive-every`, and at least hourly | It no longer counts. The newest is replaced at once, if the job has `--archive-every`. |

A sender log, and any file system that has no direct I/O, is checked through the page cache. If every copy of a checkpoint is lost, `can_lose` is 0 until that rank next calls MPI and takes another.
