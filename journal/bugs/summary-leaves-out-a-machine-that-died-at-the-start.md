# The summary left out a machine that died at the start

Found by an independent check of a job's record. The console reported the machine as lost, and the summary said "no failures".

Such a loss is recorded just before the start, and the timeline counted failures only within a leg. All machines that never came now count as one failure at the leg's start.
The wait for them is in neither the time run nor the time lost.

The tests are `tests/cases/check build record/summary-leaves-out-a-machine-that-died-at-the-start` and `machines_that_never_came_count_as_one_failure` in `regrow-cli`.
