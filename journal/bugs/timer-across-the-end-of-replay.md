# A timer across the end of a replay read too little

`readings_that_replay_adds_in_a_region_leave_a_doubt_if_they_pass_a_later_one` failed in 5 of 120 runs on a busy computer: a block of 1 ms had taken no processor time.
If a new process had used less time than its clock showed, its first live reading was merely raised to that. So the work since the last replayed reading was lost.

In a parallel region, each replayed reading now notes the difference. `a_block_in_which_replay_ends_is_shown_the_processor_time_that_it_took` shows that.

The same held outside regions, and for the work from the last reading to a checkpoint. Every replayed reading of processor time now notes the difference, and so does a restore.
`clocks::processor_time_counts_the_work_between_the_last_reading_and_a_failure` shows both.
