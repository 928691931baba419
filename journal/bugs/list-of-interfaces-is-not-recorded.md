# The list of interfaces was not recorded

Found by an independent test of programs. A rank that had printed its addresses diverged after a move, since the C library asks for them through a socket.

`getifaddrs` now has a receipt in the recorded thread. An address of the lost computer that replay is given cannot be bound, unless it is that of its name.

The test is `a_moved_rank_is_given_the_interfaces_again_that_it_has_printed`.
