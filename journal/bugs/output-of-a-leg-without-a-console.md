# A second resume dropped or repeated lines after a leg that had no console

An independent tester saw in the code that `regrow resume` after `regrow resume --no-start` could drop or repeat lines in the legs' output. Both happened. `regrow attach` was not affected.

**Cause.** A resume took everything in the last leg's journal for printed, though the first resume had put lines there for its own console to print. And since the last leg had not ended with a stop, it cut the journal at the archive. So what a restarted rank's predecessor had printed beyond that was printed again.

**Fix.** A resume leaves the file `unseen` in its leg, and the first console that collects removes it. While it is there, lines that were left to print pass on to the next leg as such, and the journal is not cut again for the same archive.

**Cost.** A leg's directory has one more file. If that cannot be removed, a later leg prints lines again.

While the daemons of the stopped leg have yet to leave, the second resume is refused, with a line about their different key. It changes nothing, and works once they have gone.

**Tests.** `what_no_console_has_printed_is_not_lost_in_a_leg_that_was_never_started` and `a_line_flushed_by_a_dying_rank_is_not_repeated_after_a_leg_that_was_never_started`.
