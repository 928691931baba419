# Clocks across a resume

Every clock followed the calendar, so `MPI_Wtime` counted the time in the batch queue. A model that aborts when an exchange takes too long did so at every resume.

| Option | Result |
|---|---|
| Each rank goes on from its own capture | no step at all, but ranks are captured and restored seconds apart, so their clocks would drift apart with each leg |
| **All leave out the time from the archive's cut to the start of the leg** | the clocks still agree. The restore itself is counted, as a recovery is |

A rank that was captured after the cut leaves out less, if its clock would otherwise run backwards. The pause comes from the roster, so every incarnation of a leg gets the same.
`clocks::only_the_calendar_counts_the_time_between_a_stop_and_a_resume` checks each clock, in the main thread and in another.
