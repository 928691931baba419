# A stop after a recovery repeated lines, or left a file short

## How it showed

An independent review of commit 7481b8d and an independent check of the promises both found it.
A rank was restarted, and the job was stopped soon after. The first leg had printed up to line 100, and `regrow resume` began at line 86. In another job, a file had 100 of the 162 lines that had been flushed to it, until the resume.

## Cause

A rank counted as caught up when its receipts ended. Forecasts and output leave no receipt that replay waits at, so that could be long before it was where its predecessor had been. The stop then captured it behind its own output.

A restarted rank holds its writes back until it needs a new receipt, since it cannot know how far its predecessor wrote. One that only writes and prints never needs one.

## Fix

A rank has caught up when its receipts have ended, all its receivers have said what they have, and it has sent that again and printed all that its predecessors did (`hosted_rank/mod.rs`). Archives, stops and drains wait for that.
Stderr is not waited for, since a rank need not repeat it. Stdout is not once the rank has received a message or made a receipt on new ground, or after about 30 s, since a predecessor may have flushed its buffer as it died.
A resume after a stop therefore takes all output that was collected for printed, as the same leg would have (`cli/src/console/carrying.rs`).

A capture looks at the files whose writes are held back. If one is shorter than the rank has made it, and none is longer, the rank is past its predecessor, and makes the writes (`interpose/src/files/write.rs`).
So it does if its last write is missing from a file that only other ranks have made longer. A rank that is captured while still in doubt notes whether others have written further on, since the next leg has no claims to show that.
A file can still be longer than in the archive, by what the predecessor wrote after its last line and message. The resumed rank writes the same bytes, and checks them.

## Cost

A job says `recovering` for longer, and counts more time as lost, though it loses no more. Such a capture may wait for the predecessor's lease to end, which is up to 2.5 s after the restart, and reads every rank's latest claims.
A rank that was archived in doubt, in a file that others had extended, does not check whether its predecessor had written more there.

## Test

`archives::a_stop_after_a_recovery_repeats_no_line_and_leaves_no_file_short`, and `a_rank_has_not_caught_up_nor_may_it_be_stopped_until_it_has_printed_as_far_as_its_predecessor`
and the two tests after it in `crates/protocol/tests/machine/restarts.rs`.
An independent review stopped and resumed programs that write own and shared files, at random times after their ranks or daemons were killed, and the files were right. But lines of stderr were repeated,
and a handler of SIGTERM that flushed stdout left the job `recovering`, with no archives, until its end. The two tests after the first in `tests/e2e/archives.rs` are for those.
A second review stopped ranks that were up to a minute behind, and after the resume their output and files were right. It found that a rank which writes a file
counted as caught up at its first write after its last receipt, and that a file which another rank had made longer lacked the held-back writes until the resume.
`a_rank_that_writes_a_file_has_not_caught_up_while_it_is_behind_its_output`, `a_stop_after_a_recovery_leaves_no_write_out_of_a_shared_file` and the test after that are for those, and for a resume that halted.
