# Gathers and sweeps

**Decision:** a daemon counts no holders, and reads only the unsafe end of each rank's ring. A recovering machine pulls what it lacks through a tree, or since then [directly](whom-a-recovery-asks.md).
Sweeps along the same tree free the holders and end repairs, and run only while something is held.

## The problem

Once a receipt may leave its rank before it is saved, its only copies can be on any machines. Three things follow. Recovery has to find them. Their holders have to
learn when to free them. And a receipt that recovery does find must never speak of a message that cannot be sent again, because a reading before that message is gone.

The rules came from a model of five ranks, which had no messages for gathers or sweeps, no checkpoints, no drains and no bad links.

## What the daemon keeps

| Option | Cost | |
|---|---|---|
| A table like a rank's, fed with every entry | decodes all that its ranks decode, on the same cores | not built |
| Put the entries that a rank takes in its own log of receipts | no new rule, since saving would cover them. But 40,000 messages/s with 300 bytes each are 12 MB/s to each of four loggers (calculated) | not built |
| Treat the ring as a second stream to the same loggers, and skip what the rank knows to be safe | in a halo exchange, the last few steps, once a tick | built |

With the third, the k answers that save receipts also make a position of the ring safe, and a replica set already obeys the rule for racks. A rank writes its own
receipts to its ring before they leave. So every prefix of a ring has all that it depends on, and a lone crash needs only a copy of the ring.

A rank does not know where its daemon inserts `Printed`, `Stderr`, `Fence` and `Missed`. The plan was a new kind of receipt and a count in each checkpoint.
It is simpler to count a rank's own receipts in bytes, and to have each batch say how many of those its end stands for (`machine/insertions.rs`).

## The gather

| Option | Why not |
|---|---|
| Each machine sends straight to each recovering one, as in the model | Under an allreduce a reading reaches up to 248 of 512 machines. Each would connect, and send the same bytes |
| One gather for each era, pushed up the tree | A holder cannot tell what is saved, so it would send up to a second of receipts: some 40 MB through the root for a rack of 256 ranks (calculated) |
| One gather for each rank | A rack would need 256, each with its own copy of the unsafe receipts |

So each recovering machine asks once for all its ranks, from where their loggers' copies end. It knows that from the answers to its seals, so the gather runs while
checkpoints are fetched. A holder adds other ranks' unsafe receipts only from a ring in which a wanted one is unsafe, since whatever a safe receipt depends on is safe.

The model read the loggers only after the gather. That matters in one case: a logger that is lost in between may have been alone in holding what its copy depends on.
Such a copy is now dropped.

## Measured

`bench/halo.c -w 4000 -m 1` on three cores of a busy computer, so only large differences count.

| What | Without carrying | With |
|---|--:|--:|
| From the decision to restart a killed rank to its restore: 9 machines, median and range of 14 | 13.5 ms (9 to 27) | 14 ms (10 to 34) |

| The event loop's CPU time, ms/s | Protection off | Carrying |
|---|--:|--:|
| 9 ranks on 9 machines | 10 to 11 | 13 to 18, with saving and sweeps |
| 3 ranks on one machine, with four spares | 23 | 161 at first, and 98 once the ring was decoded once for all loggers, with one lookup an entry |

The last row is the worst case. Where ranks are on fewer than k machines, no receipt becomes safe on lanes, and the daemon reads whole rings.

In `regrow-sim scale --readings 4`, 512 machines lose one of 16 racks. The busiest then sends 12.4 MB in 819 frames for gathers, and 416 bytes in 138 for sweeps.

## What the model had left out

- **A cut that heals could have become a halt.** k machines that share no replica set were given up after three seconds, though they may be a receipt's only holders.
  Now they are waited for, like any last copies. That costs `--wait-for-machines` if they really are dead, even where no message holds a timing.
- **One bad link stopped all gathers and sweeps.** A link between a host and a spare is not worth a machine, so nothing mended it for minutes. What is unanswered now also goes
  through a third machine. A spare that no replica set has named takes no part.
- **One sweep does not end a repair.** A machine that has reported can still send a new receipt to one that has not heard of the loss, and that can count the lost machine as a holder. It takes two.
- **Saving would have fed on itself.** Each send passes through the daemon's queue even after it has left on a lane, and anything in that queue was urgent. Now such sends wait for the tick.

## Wrong guesses

Recovery first halted when it found receipts beyond a gap, since only too many losses can make one. But most readings shape no message, and such a job used to survive.
It now replays up to the gap, and the digests decide.

## Not done

A job could begin to carry only once its holds become frequent. Until then its recoveries would not wait for a paused bystander, and its losses would count only within a replica set.
That needs a switch in every running rank, and nearly every real program reads clocks.

## The bounds, as built

While any machine holds carried receipts, *sweeps* go along the same tree, up to five times a second (`machine/sweeps.rs`). Each shows that all which were made before it are saved,
and so may be freed. A lost machine may have been a holder of any. So it counts against `can_lose`, and a drained one stays, until a sweep of the new era has ended (`control/src/rules/sweeps.rs`).

A send is held after all if it follows more than 4 KiB of the rank's own new receipts, or would need a frame of over 32 KiB. A rank whose ring is full does without lanes for a while. So does one that has 32 MiB of carried receipts, which a silent machine keeps from being freed.

## Where it is in the code

As of 0.3.0. [The manual](../docs/architecture.md) has the short form.

1. A rank's loggers note each machine to which it gets a lane (`machine/peers.rs`). Each write there begins with the receipts that are not yet safe and that its streams have not had, whoever made them.
2. The receiver copies them into a ring that its daemon can read even after a crash, and counts its machine as a holder. Only then does it take the payload.
3. With k holders, in two racks if the job has three, a receipt is safe, and goes no further.
4. The daemon saves its ranks' receipts at its next tick. *Sweeps* along a tree of the machines then tell the holders that they may free them (`machine/sweeps.rs`).
