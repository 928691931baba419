# A rack that is cut off slowly can take other machines with it

## How it showed

An independent review ran `busy::a_rack_that_is_cut_off_little_by_little_takes_no_other_machine_with_it` on more seeds than its own. With seed 10, two healthy machines outside the rack were declared lost.
The test failed on 3 seeds of 32 before [watchers were chosen anew](bug-watchers-in-the-same-rack.md), and on 1 of 21 since.

## Cause

It has not been traced. With that seed the leader is in the rack, and may have judged machines that neither it nor their witnesses could reach any more.

## Fix

**Still open.** None has been tried, for lack of time.

## Cost

None.

## Test

`busy::nor_does_such_a_rack_with_another_seed` in `crates/control/tests/network` is expected to fail.
