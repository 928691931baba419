# A timer was 10% short if its loop sped up just before the end

## How it showed

An independent review of [the fix for shared timers](shared-timers.md) found it.
`clocks::every_timer_of_a_fast_loop_has_the_right_total_whenever_the_program_asks_for_the_resolution` failed once on a busy machine, and its message was not kept.
It failed again when the ranks were paused for most of their first 19 s: `getrusage` showed 0.16 s for 0.18.

## Cause

A site is paid out of turn when it is owed 2.5% of what it will have counted in 20 s. A young site took its present rate to go on for that long. But a site is also
young when its clock has only begun to tick, or when it has been split after its first 64 readings, which in a slow loop is near the end.

## Fix

A site that first appears after the job's first second may be owed only 2.5% of what it has counted so far.
That holds for a clock's first 1,024 sites, and not when one comes back after it was forgotten.

## Cost

Such a site makes some 300 more receipts, once (calculated).

## Test

`so_have_the_kernels_of_a_loop_that_crawls_until_its_last_second` in `crates/interpose`, which was off by 14.6% and is now off by 2%.
