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
