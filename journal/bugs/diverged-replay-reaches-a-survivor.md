# A replay that had skipped a message reached a survivor

## How it showed

An independent test had a rank send a message only for some values of an unrecorded clock. Its successor skipped that message, sent another rank a wrong one, and wrote a file. Only then did the job halt.

## Cause

Each stream was held and compared by itself. A stream that was behind held up no other, and a successor did not even know of one that had begun after its checkpoint, until the receiver spoke.

## Fix

A restarted rank withholds new messages, new stdout, its exit and, on new ground, its leases. It lets them go when it has replayed its receipts, and has matched what every receiver has (`protocol/src/machine/hosted_rank/withholding.rs`).
The daemon makes a receipt for each stream's first bytes, so that a successor knows whom to ask.

[An earlier attempt](diverged-rank-writes.md) feared that this would hang sound jobs. It cannot where the receiver has survived: a predecessor got as far as replay must while that rank lacked the bytes.
At first a stream was let go if its receiver was recovering, or if any rank that still followed forecasts asked for it. Wrong bytes got through both ways.
Now a restarted receiver asks for it, and thereby promises to withhold until its source has been compared. Each also waits for its restarted receivers, and for their partners in turn (`protocol/src/machine/partners.rs`).
A barrier over all recovering ranks would have been simpler, but would make strangers wait for each other. The model check found a hang without the last resort of letting go for a wait that the comparison itself needs.

At first all streams were let go if they alone filled the log, which may be smaller than the predecessor's. A diverged flood got through so.
Now a receipt bounds what a log has held, and is renewed when that grows by a quarter (`hosted_rank/overflowing.rs`). Bytes that a receiver never had cannot have been freed, so a predecessor that wrote them had them all in its log.
A replay with more of them is therefore past every predecessor. It waits, and halts the job if it still owes a message.
Never to let go, and to try another machine instead, was weighed. That would halt a sound job whose remaining machines all have smaller logs, to spare one that halts anyway.

Digests of streams, of writes, of reads and of the questions that a rank asks of the system now have 64 bits in place of 32.

## Cost

The first message to each rank waits for the loggers. A message has 4 more bytes, and so has the receipt of a call on a file.
In a loop on one core, a CRC-64 took 39 ns for 28 bytes against the CRC-32's 13, and both took 1.7 us for 64 KiB.
A restarted rank's new messages wait until every rank that it had sent to has answered, which one that failed with it does only once it has been restored.
Ranks that fail together wait for the slowest of their replays, and then for two round trips. That was not timed.

## Still open

The job halts in each of these cases too, but a wrong message or file may come first:

- The replay skips only output that [has no place among its calls](diverged-rank-writes.md).
- It waits for a rank that recovered earlier, still follows forecasts, and in turn waits for the withheld bytes.
- The replay fills its log with no more than a predecessor's held. A faithful one with a smaller log looks the same. After 2 s its partners get their leases, since it may need their checkpoints.
- Its log stays full for `--wait-for-machines`, and it owes no survivor a message. The last bound may not have been saved, so it is then let go too.

The last three have one form. A faithful replay and a diverged one have written the same bytes so far, and both owe a message. Neither can go on unless new bytes leave, and only going on would tell them apart.
A rule that holds those bytes halts or hangs the faithful job, which must survive. One that lets them go is wrong only in a job that halts anyway.
The one way out is not to keep the bytes: replay once with only their digests, and again in earnest if that has matched. It needs an incarnation that nobody may hear, and doubles the replay. It was not built, and would not help where the bytes are needed for an answer.

## Test

`divergence::`, and `new_bytes_are_withheld_until_replay_has_repeated_every_stream`. The simulator's checker `compared` also judges programs that diverge, and catches the deliberate bug `WithholdNothing`.
The checker also follows what one replay gives another. A deliberate bug that trusted partners unasked was not caught so in 3,000 seeds, and was left out, so only `divergence::` shows that rule.

### What the model check leaves out

A real job always makes the receipt of a stream's first bytes, and so does the simulator. The model check turns it off (`Limits::notes_receivers`) where ranks run the real engine, as they do to forecast, or carry receipts.
There one message stands for any. The receipt holds that message until all before it is saved, so nothing was carried or rested on an unsaved forecast, and two deliberate bugs went unnoticed.

Its other scenarios have the receipt. `FORECAST_LOST`, `FORECAST_ZOMBIE`, `FORECAST_CYCLE` and `CARRIED` run both with and without it.
The remaining scenarios of forecasts and of carrying, and the deliberate bugs of both, run only without.
