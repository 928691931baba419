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
The write is now cut at the edges of the other ranks' claims. A piece that they have changed, and that has the late bytes, leaves a doubt. That mends the four, and four runs that were right have a doubt too.
To doubt every partial change was rejected: one rank often fills a file, and the others write their parts of it.

Three cases remain. All were found by reading, and the simulator has hit none. Only the first has a unit test.

- A rank's adjoining writes share one claim, so a call that lands between two of them is missed.
- The edges are lost with old claims, and with a resume.
- Once the machine is known to have been rebooted, what it had put over another rank's bytes leaves no doubt.
