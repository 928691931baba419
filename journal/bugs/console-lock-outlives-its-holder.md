# The console's lock outlived its holder

A unit test of the journal failed once in `make test`, since the lock that it had just dropped was still held. The likely cause is that another thread had forked, and its child had yet to `exec`.
The holder now unlocks the file, and does not merely close it. `the_lock_ends_with_its_holder_though_a_copy_of_its_descriptor_is_open` shows that.
