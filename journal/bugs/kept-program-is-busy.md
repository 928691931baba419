# A few of thousands of ranks could not start

The runs at scale showed "Text file busy". From reading: a daemon that starts a child while another thread makes a kept copy leaves that open for writing until the child's `exec`.

The start of a kept program now tries again.

The test, `a_kept_program_is_started_once_nobody_has_it_open_for_writing`, holds a copy open itself. The race was not run again.
