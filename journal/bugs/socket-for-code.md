# Any user could reach the daemon's socket for code

## How it showed

An independent review of commit 7481b8d found it.
Another user sent the daemon a TCP socket whose closing lingers, and no rank could be started on that machine until they let go. After a daemon was
killed, another user bound its name, and told a subshell that had lived on which program to run.

## Cause

The socket had an abstract name, which every user can see, call and, once it is free, take. The one thread that accepts also closed strangers' connections.
Neither the loader nor the library checked who answered.

## Fix

The daemon binds the socket in a private temporary directory, keeps a descriptor of its file, and deletes both. Ranks inherit that descriptor, and connect to it through
`/proc/self/fd`. They also check the listener's user.

At first they went through the daemon's entry in `/proc`. The kernel closes that to a process in another user namespace, or with fewer capabilities. No code was then kept for a rank
that was started by `unshare -r` or `setpriv`, and its first failure halted the job.

## Cost

A daemon must be able to write in `/dev/shm`, `TMPDIR`, `/tmp` or `/var/tmp` as it starts. Descriptor 959 is now Regrow's too.
Each question takes two more system calls.

## Test

`builds::a_daemon_listens_at_no_name_that_another_user_could_call_or_take_over` and `builds::a_rank_with_a_user_namespace_of_its_own_keeps_its_build_too` in `tests/e2e`.
An independent review killed ranks in user and network namespaces and without capabilities, which showed the halt, and ran a job under `hidepid`.
A second review killed ranks that close all their descriptors, or are started under a low `ulimit -n` or by `setpriv`, before and after a checkpoint, and they recovered.
