# Another rank's truncation hid a late append

## How it showed

[The simulator of files](../file-simulator.md) found it. A frozen append landed beside its successor's. Another rank cut the file short within the second copy, and the job ended with 0.

## Cause

The successor counts the copies of those bytes as it ends. It knew that a truncation spoils that count, but only of its own.

## Fix

It also looks in the other ranks' claims. The job then ends with a doubt, unless the machine is known to have been switched off.

## Test

`a_late_append_that_another_rank_has_cut_off_leaves_a_doubt` in `tests/file-sim`.

## The same for a write

Another rank wrote over a frozen write's bytes, that write landed, and its own rank then wrote over a part of it. The rest stayed, and no block was wholly as the call would leave it.
If both its own rank and another have changed those bytes, the job now ends with a doubt. Seed 86 of `no_write_is_sent_again_unless_a_successor_would_watch_for_it` shows that.

It was still missed if only other ranks had written there, once before the call landed and in part afterwards. `regrow-file-sim 0 40 --overwrites 5 --only freeze` showed that in 4 of 280 runs with one fault.
The write was then cut at the edges of the other ranks' claims, and a piece that had the late bytes left a doubt. That mended the four.

It missed a call that landed between two adjoining writes, claims that had been dropped, and a reboot. [One rule](../late-writes-and-other-ranks.md) has replaced it.
