# Ranks that are absent

**Decision:** the cut of an archive passes a rank that is computing, which is isolated until it captures. A vault keeps long tails in
segments, which a rank's successive checkpoints share.

## The problem

A rank is captured only inside a call. An independent review ran one that computes for minutes beside three that need nothing from it.

- Each attempt at an archive held the three until it was given up: for 5 s, then 10, then 20. With an archive every hour that is up to half an hour.
- Whatever another rank had sent it was in every one of that sender's checkpoints, and was sent to the vaults with each.

`regrow stop` and `regrow drain` held the others too, for `--wait-for-machines`.

## The cut

| Option | Why not, or why |
|---|---|
| Give up after a fixed short time | A program whose ranks compute for a minute between calls would never be archived |
| Capture by a signal, wherever the rank is | A signal's frame leaves bytes on the program's stack that timing decides, and [programs send such bytes](leavings.md). It interrupts sleeps. It does nothing for a rank that is stopped, nor for tails, since a capture takes only what has been let in |
| Put the rank's last checkpoint in the archive, with its receipts since | The archive would be valid at once. But resuming would need a replay, and archives are what is left when a replay has diverged |
| Let late ranks capture first, and hold each until all have | Two that are late hold each other. It is used for a stop and a drain, which have to hold ranks anyway |
| **Isolate the late rank, and let the cut pass** | Chosen |

Only the last two were built. The others were rejected by argument, and not measured.

Between two calls a rank learns nothing and changes nothing. So the capture at its next call is as good as one at the cut, if nothing
from after the cut gets into it. Its daemon sees to that without the rank's help, so it works for one that is stopped too:

- It keeps the rank's messages back, and frees nothing of its sender log, which the receivers' parts of the archive may need.
- It ends the rank's lease. A word in shared memory tells it whether the rank might change a file without asking for another.
- If that word has moved by the time of the capture, the rank has read a file from after the cut, and the archive is given up.

**A wrong first plan** was to let the cut pass any rank, and to judge afterwards whether it had used a file. But a child's changes are recorded
under the cut at which it started. Mixed with changes under the next cut, they would spoil the way back to the *previous* archive.
So the cut does not pass such a rank at all, and the attempt is given up after 2 s.

At first the daemon ended the lease at each try, before it looked at the word. A rank that was waiting for a lease then lost each one
before it could use it, and so never reached its capture. That was found by reading, since it only made archives be tried again.

**What that costs.** A job in which some rank always has a long-running child used to be archived, by holding everyone until each child had ended.
Now only `regrow stop` archives it. There is no instant at which its files are known to be at rest, unless ranks wait for each other.

The cut used to wait also until every sender had decided its tails, which takes 2 s if a receiver is absent. Now the cut has a round
to itself, and no later capture is announced in that.

## Tails

| Option | Why not, or why |
|---|---|
| Checkpoint the sender less often as its tail grows | Its other senders' logs fill, and they need its checkpoints |
| Send only the new bytes, and have the vault copy the rest into each new file | Each copy stays one file, but the disk writes as much as before |
| **Segments** | Chosen, and the only one built |

A deposit lists its tails, and the vault asks for what its latest copy from that incarnation lacks. It writes that to one new file. The
protocol knows nothing of this: a copy is still whole, and is read, forwarded and fetched as one.

A segment is shared only while half of it is needed, so segments take at most twice the room of the tails. Less than 128 KiB is
sent again, and so is the whole tail once after a restart, or to a vault that got its copy from another.

## Figures

On one computer of 32 cores that others were using, with a load average of 127 to 176, so the short times are mostly noise. Two runs of
60 s each, side by side. Rank 0 prints a line every 16 rounds, and sends the absent rank 8 MiB in all. Tails are from `regrow status --json`.

    regrow run -n 4 --machines 7 --checkpoint-every 1s --archive-every 10s -- absent computing     # tests/programs/absent.c

| | Longest gap between lines, s | Lines | Tails sent, MB |
|---|---|---|---|
| before | 20.1; 20.1 | 382; 433 | 465; 452 |
| after | 0.46; 0.53 | 794; 1,082 | 22; 23 |
| after, with no archives | 0.47; 0.72 | 747; 1,075 | 22; 23 |
| after, `absent child`, default checkpoints | 2.09; 2.02, and then at most 0.52 | 873; 1,110 | 18; 17 |

The review's own program sends 79 MiB. In 55 s, with no archives, its tails fell from 8,356 MB to 168, which is two remote copies. That is one run each.

## How it is checked

Runs of `regrow-sim --archives` have ranks that compute or run a child for up to 8 s. The checker `hold` bounds the length of a cut, and `cut`
takes a rank's isolation for its instant. Each safeguard was taken out in turn:

| Taken out | Of 6,000 seeds, broke a promise |
|---|--:|
| messages are kept back | 492 |
| the sender log is kept | 75 |
| the cut has its round to itself | 31 |
| asking for a lease gives the archive up | 35 |
| what the rank does is held from its isolation on | 125 |
| its capture waits for the receipts since its isolation | 376 |

With all of them in, 30,000 further seeds broke no promise, nor did 15,300 with `--drains`, `--real-control` or `--marathon`.

Ending the lease is checked under loom. The simulator has neither files that are read nor segments: `absent::` and the vault's own tests cover
segments, and only a test of the protocol covers a read after the cut.
