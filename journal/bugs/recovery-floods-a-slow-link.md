# A recovery flooded a slow link with copies of its own receipts

## How it showed

An independent tester found it. Eight ranks with 30 MB of receipts were restarted behind a link of 50 Mbit/s, which could have carried them in 5 s.
The job stood still for 471 s, and the link carried 2.9 GB. With sixteen ranks and 100 Mbit/s it had not recovered after 800 s. The answer was right.

## Cause

A restarted rank repeated its read every 200 ms, and each repeat was answered with 256 KiB. Once the answers queued for over a second, it turned to another logger, and threw the first one's away.

## Fix

A read is repeated only when it has itself gone unanswered. Each answer that comes twice or too late adds 200 ms to how long that recovery waits for the next.
Which bytes are accepted has not changed. The tester's first job now ends after 14 s, and its link carries 41 MB.

## Cost

If a logger falls silent after late answers, that recovery turns to the next one later, by 200 ms for each of them.
A second independent tester saw a recovery over 10 Mbit/s end after 121 s, where it had not after 900 s. That link still carried 134 MB for 30 MB of receipts.

## Test

`recovery::a_reading_over_a_slow_link_does_not_fill_it_with_copies`, in `crates/protocol/tests/machine`.
