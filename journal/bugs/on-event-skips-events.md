# `--on-event` missed events

Found by an independent test of the operator's tools. The console gave up its queue 10 s after the end. A new leg began after the last event of the old one, whether that had been handed over or not.
And a console that came over a minute after the end handed over nothing.

After those 10 s the remaining commands are now started in order, 0.1 s apart. To wait for each could keep an allocation for hours after the loss of a rack.
A leg goes on from the number that an earlier one has noted, unless the job had no command then.

The tests are `tests/cases/check build operator/on-event-skips-events` and `looking_after::the_hook_gets_the_events_of_a_leg_that_never_had_a_console`.
