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
