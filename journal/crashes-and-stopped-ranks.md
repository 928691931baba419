# Ranks that keep dying, or stand still

## Which deaths end the job

A crash that is the program's own is met again by every replay, so the job must give up at some point. The first rule was eight
deaths by one signal with the same count of sends and receives, or three for a fault such as `SIGSEGV`. An independent review
killed one rank ten times from outside, and the job ended with 137. A restarted rank that writes files waits 2.5 s for its lease,
always at the same count. So does any rank that waits for a message. The rule had the opposite flaw too, found by reading: a rank that ran out of
memory at two points in turn never had eight deaths in a row at one.

Linux tells a parent nothing about who sent a fatal signal. What could be had instead:

| Evidence | Verdict |
|---|---|
| whether the rank was in one of Regrow's waits, from the stopwatches that `top` uses | taken. It costs nothing, and a rank that waits is doing nothing that could kill it, short of a second thread |
| whether an earlier incarnation had got further | taken. A point that was passed unharmed is not deadly |
| `oom_kill` in `/proc/vmstat` | taken. It needs no privilege, and counts kills for a control group's limit too |
| the same in the control group's own files | more exact, but in another place for each version and mount. The machine's count misleads only if some other process is killed for memory during each of eight lives |
| the time or the CPU time at which it dies | not built. A script that kills at a fixed interval repeats those as well as a crash does |
| `SIGKILL` pending for the thread and not for the process, in the zombie's `/proc/PID/status` | not built. It would tell `raise` from `kill`, and not a program's `kill(getpid())` from a stranger's |

Each death now gets a cause, and each cause has a limit on deaths without progress: 3 for a fault while the program runs at its furthest point,
8 for lack of memory, 50 if only half of the evidence for a fault is there, and 1,000 for a kill from outside. The middle class
exists because `earlyoom`, or a site's script, kills a rank for its memory just as a person does. The numbers are judgement, not
measurement: ending a job wrongly costs weeks, and one try too many costs a replay.

One rank of two wrote a byte in each of 300 steps, on five machines, and was killed from outside. Each was run once:

| Kills | Before | Now |
|---|---|---|
| 200, each as soon as `status` showed a new process | ended with 137 after 12 | right answer |
| 60, 0.2 s apart, each once the rank had caught up | ended after 8 | right answer |
| 30, 1 s apart, likewise | ended after 8 | right answer |
| 20 by `SIGTERM`, 0.2 s apart, likewise | ended after 8 | right answer |

`faults::ranks` mounts a file over `/proc/vmstat`, and the program counts its own kill there. The kernel's own killer has not been tried.

## A rank that stands still

The same review stopped one rank with `SIGSTOP`. The job stalled for ever, and said nothing: failure detection asks daemons, and this one was well.

| Sign of a stopped rank | Verdict |
|---|---|
| no call to MPI for a while | no: a model may compute for an hour |
| no CPU time for a while | no: a rank may sleep, or wait for a message |
| a heartbeat from a thread in the rank | no: it beats on while the main thread hangs on a file server, and every checkpoint would have one more thread to park |
| `waitid` with `WSTOPPED` | no: it sees only a signal, and only in the daemon's own child |
| the state of each thread in `/proc`, once a second | taken |

The state alone does not tell all. These are real ranks of one job, on Linux 7.3:

| Held by | State | `wchan` | So Regrow reads |
|---|---|---|---|
| `SIGSTOP` | T | `do_signal_stop` | the state |
| `ptrace` | t | `ptrace_stop` | the state |
| the freezer of control groups, version 1 | D | `__futex_wait` | `freezer.state` |
| that of version 2 | S | `do_freezer_trap` | `cgroup.events` |
| a FUSE server that does not answer | S | `request_wait_answer` | `wchan` |

All five were on stderr 17.4 s after they were stopped, and a sixth rank that slept was not. NFS and Lustre have not been tried.
A thread counts only if it has used no CPU time in fifteen looks, so a rank that works through a slow disk does not.

No such rank is restarted: [that was tried](bugs/stopped-rank-stalls-the-job.md), and halted jobs. A debugger or a frozen group is somebody's purpose, and a successor would hang on the same file server.
