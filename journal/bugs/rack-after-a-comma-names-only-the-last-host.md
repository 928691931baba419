# A rack after a comma was only the last host's

Found by an independent test of the operator's tools. With `a,b,c,d rack=east`, the first three counted as racks of their own, so the loss of all four halted the job. The manual's own `node22,node23 spare` made one spare.

In a file, the words are now for all the hosts before them that have none. In `--host-list` a comma is the only way to end a line, and stays one.

The test is `words_are_for_all_hosts_before_them_on_a_line_but_for_one_in_a_list` in `regrow-cli`.
