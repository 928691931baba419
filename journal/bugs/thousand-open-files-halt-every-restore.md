# A thousand open files halted every restore

Found by an independent test of programs. With all lower numbers in use, a file that the restore opened got one that is reserved for Regrow. Its `close` was taken for a signal handler's change to the program's files.

Only the `close` of a listed file now counts so.

The test is `a_rank_that_has_over_a_thousand_files_open_is_restored`.
