# `regrow kill` said that no machine answers

The emulated test `own-slot` failed so under load. `kill`, `drain`, `archive`, `waits` and `join` began with the survey of `regrow status`, which must answer within two seconds.
They now wait for their first view for the job's failure timeout and 7 s more. `stop` failed `locked-part` likewise, since it spent its 30 s on tries of 1.4 s, and now makes one long try.
Machines that refuse the call are still known to be gone at once.

`kill::an_order_waits_for_machines_that_are_silent_for_less_than_the_failure_timeout` pauses every daemon for 4 s, and failed with the same words before the fix.
