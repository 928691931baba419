# Replay did not compare all that had left the rank

## How it showed

An independent review of commit 7481b8d found it, though a part of it was already known.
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

What a child of `fork` or `vfork` runs is decided in that child, which replay does not have. So the child notes the address and the digest of each word on the board. The words that
the rank finds in its own memory when it waits become a receipt, and replay must have the same there (`interpose/src/children/words.rs`). The caller's frames are compared as they were at the fork.
After `vfork` that is [done at once](vfork-stores.md), and a word may have moved.

After `fork`, a word that the child puts together itself is nowhere in the rank, and the heap of Python or of a rank with threads need not be the same in replay, so it is left out.
A conservative rule was built and tried: if a word is not found, replay must have the same digest of all the rank's writable memory at the fork. It halted sound replays of a program whose child makes its command with `sprintf`.
That happened in 4 runs of 4 from the start, where the stack differs. From a checkpoint it happened in 3 of 3 with an OpenMP loop, and in 3 of 3 with a receive pending, whose buffer fills when timing decides. Only without either did such a replay pass.
Each `fork` would also have waited about half a second for each gigabyte. So it was taken out.

Instead, replay now lets a copy of the rank go as far as its first `exec`, and compares the digest of all its arguments with the first child's (`interpose/src/children/rehearsal.rs`). A filter in the kernel lets the copy change only its own descriptors, signals and memory.
`chdir`, `setpgid`, `setsid` and the opening of a file for output seem to succeed. Any other call ends it, and so do a look at the processor's counter and a second of work. Each replayed `fork` therefore costs a real one, and up to that second.

An independent tester found no way for the copy to change anything or to hang, but found sound replays that it halted, where the command depended on what a call had returned.
So nothing is compared if one of the calls that seem to succeed had failed for the first child. `setsid` returns that child's id, and a file can be opened after every descriptor has been closed.
A command with a number from `std::random_device` survives. One with a number from `rdrand` halts the job, as it would in the rank.

Still open: nothing more is compared if the copy was ended, or if the system allows no such filter. That is so for a child that first asks for its id, the time or a file, as Python's does. A child's calls are not recorded, so its copy cannot be given the same answers.

A datagram for a server is announced, sent under a lease, and its result is a receipt (`interpose/src/datagrams.rs`). Replay compares its digest and does not send it. One that
is in doubt is lost, as any datagram may be. Answers are not recorded, so replay shuts that socket for reading, which ends any wait, and the job halts if the program then
receives on it, or has bound any datagram socket. The datagrams of one second thread are counted. One from a third thread or a signal handler leaves a mark, and a failure before the next checkpoint halts the job.

Stderr stays uncompared. A sound replay lacks a crash's backtrace there, and may have other timings and warnings, so to compare it would halt jobs that are right. Nothing tells such a line from one with an unrecorded seed.

## Cost

One more receipt for each such child, and two for a connection or a datagram, which also waits for the loggers. That was not measured. A failure halts the job if the rank has connected to a server since its last
checkpoint, where it used to connect again.

## Test

In `unrecorded`: `a_replay_that_would_have_made_another_change_or_run_another_command_halts_the_job`, `a_server_is_not_asked_twice` and
`a_server_that_was_not_there_is_not_there_in_replay`.

An independent review tried name lookups, and commands with process ids, times and temporary names, which all survive a failure. One with the id of the
process group or the session halted, until [those were kept](process-group.md). For children of `fork`: `what_a_child_of_fork_runs_is_compared_in_replay`.
For their copies: `so_is_a_command_that_the_child_puts_together`, `to_compare_those_commands_changes_no_file_and_halts_no_sound_replay` and `nor_does_a_child_whose_call_had_failed_or_which_had_closed_every_descriptor`. `so_is_that_of_a_child_which_first_looks_at_a_file` is expected to fail.

For datagrams: `a_datagram_is_not_sent_again_in_replay`, `a_replay_that_listens_for_an_answer_to_a_datagram_halts_the_job` and `a_replay_of_datagrams_from_two_other_threads_halts_the_job`.
A second review ran commands whose words lay on the heap, in a large array and in a plugin, and sent to `syslog` and to a port. It found [needless halts](marks-halt-needlessly.md) with datagrams.
