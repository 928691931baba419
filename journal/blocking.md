# Disks and the event loop

`World` said that no method blocks. An independent review found two that did, and a search found the rest:

| On the courier | Waited for | Now |
|---|---|---|
| shipping or digesting spilled log, or an inherited tail | the store | a worker reads 1 MiB ahead, or works the digest out |
| opening a fetched checkpoint, and closing one that was not wanted | the store | the thread that fetched it; a thread that drops it |
| deleting a spill file | the store | the file has no name |
| leaving output, and the farewell | the job directory | workers, while the loop serves on |
| opening rank 0's input, and `chdir` and `exec` for a rank | the job directory, and the program's file server | a thread for each rank |
| each line of the daemon's log, also on the member thread | up to 200 ms | nobody waits, except at the exit |
| page faults in the daemon's own code | the file server that it is installed on | locked in memory, which was 12 MiB |

A hang of 15 s in most of these made the watchdog end the daemon. Before that, the machine still answered gossip, and so nobody replaced it.

## The rule

Whatever may wait needs a `Blocking`, and only threads that may wait have one. A list of refused calls in `clippy.toml` would not do by itself,
since it sees neither a helper that blocks nor a new method of the job directory. A token by itself would not stop a plain `std::fs` call. Together they leave
the exceptions in plain sight, each with its reason: calls on memory, pipes and `/proc`, and modules that have a thread of their own.

A seccomp filter on the loop's thread was considered, and not built. Children inherit it, and it cannot tell a file in memory from one on a disk.

## Digests

Shipping can simply wait, as it does for a full link. A digest is harder. When a restarted rank hears what its receiver has, it must compare that with its
own log before it releases anything, and that part of the log may be gigabytes on a disk.

- Letting the check stay pending would have added a state to every rule about divergence: `is_behind` at an exit means a wrong replay.
- Reading the range into memory first has no bound.
- **Chosen:** the receiver's message counts wholly or not at all. If its check needs the disk, the stream is put back as it was, and the message is tried
  again at each flush. To the protocol that is a message that was delayed, which it has to tolerate anyway.

What a rank appends is then checked while it is still in memory. Two changes make that certain. A checkpoint records the digest of stdout, which a restart
used to work out from the tail. And only the courier moves a page out of memory, once the spiller has written it, so a page cannot leave between a look and its use.

The simulator puts inherited tails and filling logs on a disk that answers late, and panics if the protocol needs new bytes from there.

## What reading on a worker costs

Each chunk now takes a thread and two wake-ups. `tests/programs/sizes.c` sends messages of four times the budget, so most of its bytes come back from the store:

    regrow run -n 2 --machines 1 --log-memory 16MiB --store /dev/shm/store -- build/programs/tests/programs/sizes.c.out 64 3

The three builds ran side by side, on a 32-core virtual machine with a load of 50 or more. They also differ in other changes of the same day.

| | Seconds, in four runs |
|---|---|
| on the courier, at 7d0a127 | 8.2, 7.3, 7.8, 7.2 |
| on a worker | 9.0, 7.7, 7.5, 6.9 |
| on a worker that reads the next chunk meanwhile, at a55f787 | 8.3, 7.9, 8.1, 7.1 |

Two earlier runs of the first two gave 7.1 and 6.9 against 8.8 and 7.7, which prompted the third. Its gain is lost in the noise, so it was removed.
A quiet machine with a real disk might show one.

## Starting a rank

The signal that kills a rank with its daemon is tied to the *thread* that forked it. One thread for all starts would let one hung `exec` hold up the
others, so each rank's parent thread stays until the rank has gone. A rank that is being started has no pid, and `status` leaves its counters out.

## Tests

    cargo test -p regrow-tests -- faults::hangs

Three of the four failed before the change, with a machine that did not answer `status`. The fourth hangs the whole job directory through a loss,
and passed before too. They were first written with `--failure-timeout 1h`, so that no daemon would give up. That also slows the control plane's ticks, and one
test then ran out of patience before it had reached its fault.

## The waits, as built

While a store, the job directory or the program's file server hangs, the machine goes on with heartbeats, messages, receipts and
`regrow status`. What waits is the start of a rank from that server, a message that was spilled to that store, an archive, or a rank that has exited or has a full log, and whose output
no console has taken. A checkpoint that is fetched for a recovery or an archive waits 20 s for the machine's own store, or 3 s if it has at most 32 MiB, and is then kept in memory. A hung copy on that store costs 10 s more.

- A rank whose spilled log is needed, by a receiver or by its own checkpoint, and cannot be read for 15 s or five times `--failure-timeout` if that is longer,
  is restarted on another machine. So is one whose fetched checkpoint cannot be read back. A job on one machine halts instead, though a checkpoint first waits
  for as long as `--wait-for-machines`.
- A rank whose process has not been started or restored after a minute is reported. After 15 minutes it is tried on another machine, and in the end the job halts.
  So is one whose part of an archive gives no bytes for 15 minutes.
- The daemon locks its own code in memory. Beyond `ulimit -l` it can only read it in beforehand, and the kernel may evict it again.

## The rules in full

As of 0.3.0. [The manual](../docs/guarantees.md) has the short form.

- A checkpoint that is fetched when memory is short waits up to 20 s for the machine's own store, and is then kept in memory all the same. A hung copy on that store costs 10 s more.
- A rank whose spilled log or fetched checkpoint cannot be read for 15 s, or five times `--failure-timeout` if that is longer, is restarted on another machine. A job on one machine halts instead.
- A rank whose process has not started after a minute is reported. After 15 minutes it is tried on another machine, and in the end the job halts.
- The daemon locks its own code in memory only as far as `ulimit -l` allows.
