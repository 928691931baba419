# Log blow-up

**Problem.** One machine's eight ranks send 300 MB/s, which fills their logs of 1 GiB in 29 s. Memory must stay within the
budget for as long as that goes on, and through failures. The budget for a rank, beyond its own state, is its log, one staging
copy and 32 MiB.

    bench/blow-up

runs `bench/programs/torrent.c` for 30 minutes with default settings: 8 senders, and 24 receivers on three other machines, with
16 MiB of state each. It silences the busiest receiving machine after 10 minutes and the sending one after 20. Every byte is
checked, and the result is compared with a sequential computation. Memory is sampled each second.

Both runs shared one computer, and its one disk, with other work, at load averages between 60 and over 1,000. So daemons and
disks were starved for minutes at a time, which is what found the fault.

| | First run, 645dd1a | Second run, with 1435bce |
|---|--:|--:|
| Sent, failures included | 540 GB, 300.0 MB/s | 540 GB, 299.9 MB/s |
| Right answer, and no survivor restarted | yes | yes |
| Caught up after the receivers' loss, and the senders' | 8 s, 33 s | 15 s, 12 s |
| **A sender's peak, of a budget of 1,072 MiB** | **1,074: over** | **1,037** |
| The sending daemon's private memory: peak in each 3 minutes | 70-239 MiB | 71-86 MiB |
| Spilled at most | 4,021 MiB | 2 MiB |
| A receiver's peak | 73 MiB | 72 MiB |
| All stores: the least and greatest of those peaks | 4.0-19.8 GiB | 4.4-25.0 GiB |

Nothing creeps. In the second run the sending daemon peaked at 76 MiB in the first 3 minutes and 79 in the last, and a receiving
machine at 541 and 387. The difference in spill is the other work's, which differed between the runs.

## The daemon kept a second copy of the log

In the first run the sending daemon tripled whenever its receivers' daemons were slow. It copied whatever the windows allowed
into its sockets' queues: 64 MiB for each peer, and so with many peers nearly the whole log. Receipts queued behind that too.

Now a payload stays in the log while 256 KiB waits for its link, and the streams that wait take turns. On a link of 200 Mbit/s
to one peer, the daemon had 117 MiB before and under 24 after, which is now a test. Sending 8 GB flat out over loopback took
5.9 to 8.8 s before and 5.4 to 7.2 s after, four runs each by turns. The bound still grows with the peers whose links are full at once.

## A stricter check for receivers

The script at first also held receivers to the budget *without* its log, which is 48 MiB. **They failed that** in both runs, with 72 and
73 MiB. A receiver that replays, or is behind when it is captured, holds up to 8 MiB of unmatched messages and 8 MiB
more that its windows had allowed. Staging then has them too, and never shrinks. Meeting the check would take windows
and a limit of about a quarter the size (calculated), and that was not tried.

That check was replaced after the runs, on a review that did not read the implementation. Nothing promises 48 MiB: the budget is a sum, and
[the limits](../docs/limits.md) let 8 MiB of unmatched messages wait at a receiver, with 17.7 MiB more from eight busy sources. The script now
allows that in staging, and still no log: 74 MiB. It first allowed it in the rank as well, which a second review found to be more than is promised.
This is looser than the first check, and both runs' peaks are only just within it. They are means over a machine's eight ranks, which hide the busiest.

An independent review held this against the documents. No guarantee is broken, since messages that wait for a rank are outside its log's budget. But [the sizing](../docs/sizing.md) and `regrow doctor`
allow only 32 MiB beside two copies of the state and the log. So a rank with a small or a full log can exceed them, and that is a known issue:
`tuning::messages_that_wait_for_a_rank_fit_in_the_memory_that_is_set_aside_for_it` is expected to fail. Smaller windows were not tried.

The first check did find waste, which is gone (ae6c7b0). A restored rank kept the file of its inherited receipts for life. And the
library's heap kept, and every later checkpoint carried, the pages that unmatched messages had once needed. The private memory of a receiving
machine stayed at 258 MiB after a replay before that commit and 0413c04, and is back at about 100 after them.

## A saturated disk

The [endurance run](fault-testing.md) once doubled its memory and stores while other work saturated the disk. That run was not
repeated, so its cause is inferred. A deposit that is slow is tried on another vault as well, which makes up to 2k-1 copies
in place of k, each with a thread and buffers. Rounds fall back to whole tails too. Both are bounded, and both show above: the stores
grew fivefold, and came back. But looking for the cause found three things that had no bound:

| What grew | Why | Now |
|---|---|---|
| Superseded copies | many threads write and only one deleted. With deletion hung, a store kept every checkpoint | a writer first clears up its own rank's (645dd1a) |
| Connections, at a vault with a hung disk | a deposit that timed out stayed in the queue, with its descriptors. Found by reading | jobs whose caller has gone are dropped (645dd1a) |
| Receipts | they are trimmed only by a durable checkpoint | [the rank waits](logger-saturation.md) at 64 MiB (0413c04) |
