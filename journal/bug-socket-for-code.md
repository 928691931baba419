# Any user could reach the daemon's socket for code

## How it showed

Another user sent the daemon a TCP socket whose closing lingers, and no rank could be started on that machine until they let go. After a daemon was
killed, another user bound its name, and told a subshell that had lived on which program to run.

## Cause

The socket had an abstract name, which every user can see, call and, once it is free, take. The one thread that accepts also closed strangers' connections.
Neither the loader nor the library checked who answered.

## Fix

The daemon binds the socket in a private temporary directory, keeps a descriptor of its file, and deletes both. Ranks connect to `/proc/PID/fd/N`, which the kernel
allows only to the same user. They also check the listener's user, since root can reach any process. An inherited socket would have needed one more descriptor
that no script may close.

## Cost

A daemon must be able to write in `/dev/shm`, `TMPDIR`, `/tmp` or `/var/tmp` as it starts. A rank that enters a user namespace of its own cannot reach the socket, as one in a mount
namespace never could use it. Each question takes two more system calls.

## Test

`builds::a_daemon_listens_at_no_name_that_another_user_could_call_or_take_over` in `tests/e2e`.
