# A test's static wrapper ended before its rank

## How it showed

`a_paused_helper_finishes_its_file_under_a_static_wrapper_that_has_an_older_child` failed once under load. The rank was killed after 12 s, as it exited.

## Cause

No timer kills it: ten of those seconds are the first checkpoint's wait for the wrapper's image. `waiting_wrapper.c` called `wait`, which returns for any child. The older child ends when it sees the file `stop`, as the rank does.
If it was the quicker, the wrapper exited, and a rank dies with its parent. With an older child that ends a second before the rank, it happens each time.

## Fix

The wrapper waits for the child that it has started, as its comment had said. The test's script and demands are unchanged.
