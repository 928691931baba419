# A moved rank could not bind a socket to its host's name

Found by an independent test of the fix that lets a rank keep its host's name. That name's address belongs to the first computer.

A `bind` that fails for such an address is made again with that of the present computer's name, and the process's own `connect` or `sendto` to that port follows it.
To resolve the name otherwise was rejected: programs tell their neighbours by the address too, and may mean a server that is still on the first computer.

The test is `a_moved_rank_can_bind_a_socket_to_its_hosts_name`.
