# Pessimistic or causal logging

**Decision:** pessimistic, holding what a rank emits and never the rank itself.

## The problem

A restarted rank must make the same timing-dependent choices again, as far as anyone else has seen their effects. Otherwise
a survivor is an orphan, and has to roll back. The families differ in where a receipt is when its effects leave.

| Family | Rule | Price | Source |
|---|---|---|---|
| Pessimistic | saved first | a round trip before a send that follows a receive | MPICH-V2 waited for a remote logger on every receipt (abstract) |
| Causal | carried on the messages that depend on it | bytes, bookkeeping, and a recovery that gathers from many | Bouteiller and others, 2005: it still needs a logger to keep piggybacks small (abstract) |
| Optimistic | saved in the background | survivors may roll back | ruled out: survivors must never roll back |

## Why not causal

These were the reasons, and none is a measurement of ours. Its cost without failures was [measured later](forecasts.md).

- Regrow's first promise is that nothing depends on a receipt that k machines have not acknowledged. Causal logging
  sends exactly such things.
- To survive k-1 failures a receipt has to travel until k machines hold it. In a halo exchange with 8 neighbours, a step's 8
  receipts go to all 8, and at k = 3 those pass them on to their own. That is about 8 + 64 receipts on each message, or
  950 bytes at 13 each, on a payload of 940 (calculated, with no suppression of duplicates).
- A lost rack takes a rank together with the neighbours that carry its receipts, since neighbours are placed side by side.
  Loggers can be chosen in other racks. Those that a program happens to talk to cannot.
- Output and files cannot carry receipts, so they would need the pessimistic path anyway.

## What makes pessimistic bearable

- **The send returns.** It is appended to the log, and the daemon releases it later. A rank computes while its receipts travel.
- **One round trip for a step, and not for each message.** All receipts of a round go to each logger in one write.
- **Any k of 2k-1.** The first k prompt loggers get each batch at once. The others get it within 50 ms, so that when one
  is 10 ms late its stand-in has little to catch up on. There is no vote, and no separate path for failing over.
- **Missed polls are free.** A receipt says that all polls up to call *n* missed, and is made only when something is about
  to leave. The rank keeps *n* in shared memory, so that the daemon can make that receipt for a line of output.

That left the round trip on the critical path of every step. A prototype on four machines measured 1.72 to 1.77 times the
unprotected step for this design, and 0.99 to 1.01 when receipts were written ahead of delivery. [Forecasts](forecasts.md) now
do that. The figures from before them are in [first-figures.md](first-figures.md).

## What a receipt is

A delivery is (source, sequence number, receive number). Replay may make it in an earlier or a later call than the first
time, since the program cannot tell. Every other receipt names the call that it belongs to.

A wrong first guess: that the acknowledgement of a synchronous send could simply go out when the match is made. It takes a
place in the stream among the program's own sends, so its moment is a timing-dependent choice like any other. Sending it
only when the program completes the receive would be deterministic, and deadlocks on an example in the MPI standard. So it
has a receipt, `Acknowledged`, tied to its call.
