# Orphans

## The problem

The daemon knew what a rank had left running by the descriptors that it held, and with protection off by its process group. A process
that had closed the first and left the second was not waited for, and its job ended with 0 and half a file. Besides, the kernel ends
a whole group with `SIGHUP` if its leader exits while a member is paused. Three pieces of code kept that signal away, and a static wrapper got past them.

## Options

| Option | Result |
|---|---|
| A cgroup for each rank | Exact, but batch systems seldom delegate one |
| A subreaper between the daemon and each rank | Exact, but one more process for each rank, which scripts would see as their parent |
| **The daemon is the subreaper** | Chosen. It adds no process. An orphan that shows neither a board nor a rank's group counts for all the daemon's ranks |

The kernel sends no `SIGHUP` while a group has a parent in its session, so those three pieces went.

Orphans become children of the main thread, and ranks are children of other threads. So `__WNOTHREAD` reaps the first and never the second.
Children that the process had before it became a daemon are left out: `regrow node > >(tee log)` has one.

## Servers

`ssh-agent` is set-group-ID and closes its descriptors, so it used to go unseen. As an orphan whose descriptors are hidden it would have
passed for a worker, and failed every job that starts it. So such a process counts as a server if it has a session of its own.
MPICH does not wait for a detached server either, and a test compares the two.

## The wait, as built

A rank's exit counts only once the processes that it or its script has started have ended, such as a `gzip` in the background.
One that shows no sign of its rank, having closed its descriptors and left its process group, holds up the exits of all the ranks of its machine.
After two seconds a warning names what is left, and then:

- It is waited for, as under MPICH, wherever its output goes. That ends once all such processes have been idle for `--wait-for-machines` and at least 10 s, or after six hours, or that time if it is longer.
  Servers such as `ssh-agent`, which have sessions of their own and listen on a socket or are set-group-ID, get only the 10 s. MPICH does not wait for those at all. Idle is less than a twentieth of a core and 100 kB of reading and writing a second.
- A filter such as `tail` or `tee` may only be waiting for the end of its input. So if anything that may have work is idle then, each `sleep` and `tail -f` whose parent has gone is killed, and the rest get 10 s more.
- If the wait ends so, the other ranks go on, but the job exits with 1 in place of 0, and its last line says that files may not be whole. Nothing tells a monitor that loops for ever from a process that waits for a queue,
  so end a monitor before the rank exits. The code stays 0 if nothing is left but idle servers, `sleep` and `tail -f`.
- Whatever else is not waited for is left running, and is no longer part of the job. What it prints is lost, and a batch system will end it with the allocation.
- If the rank has aborted, or has exited without `MPI_Finalize`, they are all killed.

## The rules in full

As of 0.3.0. [The manual](../docs/scripts.md) has the short form.

As under MPICH, a job waits for the processes that its ranks and scripts have started, such as a `gzip` in the background. After two seconds a warning names them. If the rank has aborted, or has exited without `MPI_Finalize`, they are killed.

The wait ends once all of them have been idle for `--wait-for-machines` and at least 10 s, or after six hours if `--wait-for-machines` is no longer. They are then left running, and what they print is lost.
The job exits with 1 in place of 0, and says that files may not be whole, **so end a monitor before its rank exits.** The code stays 0 if only `sleep`, `tail -f` and idle servers such as `ssh-agent` are left. A server is not idle while it writes to a file, however slowly.
