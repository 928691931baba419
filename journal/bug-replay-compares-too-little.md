# Replay did not compare all that had left the rank

## How it showed

A value that is not recorded, such as another thread's clock, went into the new name of a `rename` or into a command for `popen`. Replay had another
value and went on with it, though the documents said that it would halt. A request through a local socket was sent a second time in replay. The job
exited with 0.

## Cause

The digest of a question had only the call's first path or its descriptor, and that of a new child had nothing. Connections were only warned of, and
local ones not at all.

## Fix

A question now has both paths, the target of a link, and the flags, modes, owners, lengths and attributes. `popen`, `posix_spawn` and `posix_spawnp`
put their words in a receipt. The result of `connect` on a stream socket is a receipt: replay repeats a failure, and halts at a success. The sockets
and ports of name services are left out.

What a child of `fork` or `vfork` runs is decided in that child, which replay does not have, so it is still not compared. Datagrams are still sent
again.

## Cost

One more receipt for each such child, and two for a connection. A failure halts the job if the rank has connected to a server since its last
checkpoint, where it used to connect again.

## Test

In `unrecorded`: `a_replay_that_would_have_made_another_change_or_run_another_command_halts_the_job`, `a_server_is_not_asked_twice` and
`a_server_that_was_not_there_is_not_there_in_replay`.

An independent review tried name lookups, and commands with process ids, times and temporary names, which all survive a failure. One with the id of the
process group or the session halts, since those are not recorded. `what_a_child_of_fork_runs_is_compared_in_replay` and `a_datagram_is_not_sent_again_in_replay` are expected to fail.
