# A rack that was cut off slowly took other machines with it

## How it showed

An independent review ran `busy::a_rack_that_is_cut_off_little_by_little_takes_no_other_machine_with_it` on more seeds than its own. With seed 10, two healthy machines outside the rack were declared lost.
The test failed on 3 seeds of 32 before [watchers were chosen anew](watchers-in-the-same-rack.md), and on 1 of 21 after. The bug is older than that choice: 91cd4c9 has it with seed 18.

## Cause

The leader was in the rack, and so were both witnesses against each of those machines. With two witnesses, one second of the leader's own pings was enough, which is less than a relay's cold path may take.
The witnesses went on testifying, so each answer was followed by a new inquest. Among some eighty machines that were tried again and again, two were slow once.

## Fix

Witnesses of one rack count as one, unless all the machine's watchers are in that rack. And a machine that has answered a voter gets the whole failure timeout from that answer, however many testify (`control/src/inquest.rs`).

## Cost

A machine whose only witnesses are in one rack, because its other watcher is dead too, is declared lost up to two seconds later. A voter that reaches a machine by no path for the whole failure timeout still gives it up, as it must.

## Test

`busy::a_rack_that_is_cut_off_gradually_takes_no_other_machine_with_a_second_seed` in `crates/control/tests/network`, and `witnesses_do_not_outweigh_a_recent_answer` in `inquest.rs`.
An independent review lost pairs of machines in 1 to 16 racks, tried other seeds, and added `failures::a_machine_that_has_answered_now_and_then_is_still_lost_within_five_seconds_of_its_end`.
