# A ticking clock stood still for minutes after a restart or a resume

## How it showed

An independent review of commit 7481b8d found it.
A program read `MPI_Wtime` often as it started, and seldom afterwards. After a kill, a drain, or a stop and a resume, its clock showed
0.7 s after 15 s of new work, so its time limit did not strike.

## Cause

A successor shows a clock unmoved for twice as many readings as the last receipt permits, since its predecessor may have. The permit was
the greatest that the rank had ever needed. A resumed rank did the same, though no predecessor had got further.

## Fix

The permit follows the rate of the last 67 ms or so. A resumed rank starts on new ground (`Engine::resume_from_cut`), unless it was itself
still behind a predecessor at the cut. The simulator resumes in the same way.

A rank that is restarted within a few tenths of a second of its last quick readings, and then slows down, still has the large permit. Its
clock stands still until that is used up, or until it sleeps, reads a file or is otherwise proved to be on new ground. Its own elapsed time
would be no proof, since replay can be any amount slower than the first run.

## Cost

When readings become frequent again the permit has to grow, by a few more receipts. That was not measured. A rank is told in its setup whether it is resumed.

## Test

`the_permit_shrinks_soon_after_readings_have_become_rare` in `crates/interpose`, and
`a_rank_that_is_resumed_is_on_new_ground_unless_it_was_behind_a_predecessor_at_the_cut` in `crates/protocol/tests/engine`.
An independent review added `a_clock_goes_on_in_a_successor_whose_predecessor_died_just_as_readings_became_rare`, which was expected to fail.
It also stopped and resumed jobs with wildcards, polls and sent readings just after kills, and they ended with the right answer.
Since then [no clock ticks](timers-under-ticks.md).
