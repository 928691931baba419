# `memory.high` was ignored

An independent test of suspected bugs put 600 MB in `memory.high`, and Regrow chose logs of 2 GiB. It read only `memory.max`, and now takes the lower of the two.
`the_tightest_control_group_counts_without_its_cached_files` shows that. Its files are stand-ins, as that test's were, so no real throttling has been seen.
