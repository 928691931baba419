# `regrow drain` said that machines could be lost while a rank could not be restored

It was found by reading every use of `can_lose`. The last line of a drain took the voters' figure, and only a rank's own daemon knows that it cannot be restored. `status` said 0 at the same time.

The drain now asks the daemons, as `status` does. The event `redundancy_restored` is the voters' own, and still has their figure.

`kill::a_drain_says_that_no_machine_can_be_lost_while_a_rank_cannot_be_restored` shows it. The expected failure after it shows the event.
