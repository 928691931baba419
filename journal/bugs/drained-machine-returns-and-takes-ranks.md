# A lost machine that was drained returned and took ranks

Found by an independent test of the operator's tools. A machine hung and was replaced. `regrow drain` found no live daemon of its name, and said that it could be switched off. It woke, and joined.

The drain now enters the lost daemon in the roster's drains. That alone would not do: the news of its loss may wait in its socket from before the drain, and it then returns under a new id.
So a daemon that returns by itself says so in its `Hello`, and is dismissed if the latest of its name was drained. One that the user starts joins as before.

The tests are `tests/cases/check build operator/drained-machine-returns-and-takes-ranks` and `drain::a_lost_machine_that_is_drained_with_its_rack_stays_away_until_it_is_started`.
