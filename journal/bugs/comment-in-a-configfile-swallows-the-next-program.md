# A comment in a `-configfile` hid the next program

Found by an independent test of the operator's tools. A line that was commented out still ended with a backslash. The job ran without the next line's program, and gave 0.

A line is now continued only if a shell would heed its backslash. The test is `only_a_backslash_that_a_shell_would_heed_continues_a_line` in `regrow-cli`.
