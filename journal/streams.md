# The sender log as byte streams

**Decision:** what one rank sends to another is a stream of bytes with positions. Only ranks know where messages begin.

## The problem

The daemon has to hold, ship, re-send, deduplicate, spill, trim and checkpoint the log, for messages from 0 bytes to more
than the log's budget.

## The options

| | One log of messages for each rank | A stream for each destination |
|---|---|---|
| Index | an entry for each message: 256 MB for 1 GiB of empty ones, at 8 bytes each (calculated) | an entry for each page |
| A slow receiver | pins segments that are mostly others' | pins its own pages |
| A message larger than the log | needs a fragment protocol | is only more bytes |
| Stdout | another mechanism | another destination |
| Waste | none | a begun page for each destination |

Only the second was built. Its waste is bounded by choosing the page size, from 1 to 64 KiB, so that one page for every rank
takes at most a quarter of the budget. Streams that carry little have [since](many-peers.md) come to share pages.

## What follows from it

- **Divergence is a comparison of two marks.** A mark is a position and the CRC of all before it. Only the receiver hashes
  in normal running. A restarted sender hashes what it regenerates, up to the receiver's mark.
- **A restarted rank hears before it speaks.** Its queue stops at a send to a receiver that has not yet said what it has.
  Without that, a replay that went wrong on one stream could reach others on another before anyone had compared.
- **A checkpoint refers to pages.** The tail is not copied, and trimming goes on while the checkpoint is deposited. A page
  is free when the last reference goes.

## Flow control without deadlock

A receiver takes from its inbox only what a call needs, so a slow one leaves the backlog in its sender's log, which has a
budget. Where it has to take messages that it does not want in order to reach one that it does, it throttles their source
beyond 8 MiB.

That alone can deadlock a correct program. A sends more than its log holds to R, and then tells B, for whom R is waiting. So
when A's log is full and R has left A's messages untouched for half a second, R has to take more. Its memory then grows, as
it would under any MPI that sends eagerly.

A first draft had the receiver checkpoint whenever a full sender asked. A slow receiver would have done nothing else, each
checkpoint freeing a sliver. It now does so only if that frees an eighth of what the sender keeps for it.

## Spilling can feed on itself

The first version spilled whenever memory was short. In a ring flood with a budget of 64 MiB on a loaded machine, the stores
held 8 times the ranks' budgets early in the run and 24 times later. Checkpoints were the bottleneck. Spilling let each log
grow to five budgets while it waited for one, all of that was the tail of the next, and the next took longer still.

A log now stops spilling once a whole budget of it has been received and only awaits checkpoints. The spill file is for
receivers that are slow, computing or being recovered, and for pages that a slow deposit still refers to. Since [rounds](log-tails.md),
only a checkpoint that is taken alone or falls back has such a tail.

## Counters

Every position and sequence number starts 100 short of 2^32, as Linux starts its jiffies just short of wrapping. A real job
gets there after 30 hours, and this way every test does.
