# One budget of memory

**Decision:** each daemon measures what is free, and divides it by one set of rules (`crates/job/src/room.rs`). What it cannot steer, it measures, and the parts that it can steer give way.
A job that does not fit is told so by its first checkpoint, and is not stopped.

## The problem

An independent test gave five machines a control group of 592 MiB each, with four ranks of 48 MiB. That is the 100 MiB a rank that the manual asked for.
With default settings and no failure, the kernel killed four daemons at the first checkpoint. One group was sampled 30 times a second:

| MiB, at the peak | Before | Now |
|---|--:|--:|
| The ranks' own memory | 203 | 203 |
| Logs, staging and rings | 259 | 165 |
| The daemon, which takes 3 when calm | 123 | 45 to 55 |
| The kernel | 4 | 5 |
| The highest of any machine | 592, and killed | 437 |

There were three causes.

- Every log had 64 MiB whatever was left, and staging 16 MiB on top.
- Nothing counted transfers. Each rank that deposits had a window of 16 MiB, and each arriving share two huge pages.
- The kernel kills the largest process, which is the daemon, since it maps every log. All machines reach their limit together, so k were lost at once.

## Options

| Option | Verdict |
|---|---|
| Every part asks one allocator before it takes memory | Ranks, lanes, loggers and sockets cannot wait for an answer. They would still have to be measured. Not built |
| **Measure all else, and divide the rest** | Chosen. It also sees other jobs, and messages that pile up in a rank |
| Fewer transfers at once | A rank's shares must move together, and two vaults could wait for each other's turn. Not built |
| **Smaller transfers when memory is short** | Chosen: a window of 2 MiB, one buffer of 512 KiB for each arriving share, and small sockets. With 256 MiB a rank to spare, nothing changes |
| Stop a growing rank until the logs have spilled | A tick is 100 ms, in which a rank takes over 100 MiB, and a program can see the signals. Not built |
| Read Slurm's `--mem` from the environment | Daemons are started with `--mem=0`, and a limit that is not enforced is often exceeded by jobs that work. Control groups are read instead |

The same was tried under Linux 6.1 with control groups of version 2, which also count sockets, in the emulated computer. Five machines with a rank of 48 MiB each shared one group of 740 MiB.
The kernel killed a rank before, and nothing now, in one run each.

Copies of checkpoints have since got [a part of it](checkpoints-in-memory.md).

## A model that grows at an output step

Logs can give memory back only by spilling, so the first defence is slack: enough for every rank to double, if that leaves the logs three eighths. That changes nothing for a model under about a sixth of the memory.
The second is to remember peaks. The highest ever seen would keep the memory for a mesh that was read at the start, for three weeks. So a peak is kept until the rank is four to eight times as old, which a regular one never reaches.

Reviews came once a second, and a log gave back 4 MiB a tick. Now a review comes before the free memory could be gone at 4 GiB/s, and a machine gives back 256 MiB a tick.

These are single runs, on a computer with a load of over 100, where ranks grow more slowly than they would alone.

| A rank of 48 MiB takes | Limit | Outcome |
|---|--:|---|
| 400 MiB more, beside another rank and up to 380 MiB of log | 900 | no kill. The logs then stayed at 55 MiB each |
| 560 MiB more, beside 330 MiB of log | 700 | three ranks were killed at once, and no daemon. They caught up in 2.1 s, passed the peak, and the answer was right |

After that kill the first version left those logs 4 MiB, and the job waited for them for 59% of its time, with 580 MiB idle. A peak now counts as slack too, and leaves a log 16 MiB until it comes.

## A store in memory

tmpfs takes pages until the kernel kills something, and a machine cannot know how large its neighbours' ranks are. So the vault draws on the budget as it writes, waits 3 s if that is used up, and then refuses the share like a full disk.
A spare with 180 MiB, among ranks of 90, was killed before. Now its copies went elsewhere, after a stall of 2.9 s. Asking for a share's whole length in advance would refuse checkpoints that compress, and fit today.

A machine still decides whether to capture as if all others were like it. One rank of 250 MiB among ranks of 20, in 900 MiB, was thus left unprotected, with a warning, though it would probably have fitted.
Capturing regardless would stall the job wherever the stores then refused.

## Loggers

Receipts brought on a checkpoint at no less than 32 MiB a rank, which let loggers take 384 MiB for each of a machine's ranks (*calculated*). They now get a third of what staging leaves.

## Saying so

The sum for a store is `regrow doctor`'s, k r (S + L), but without the spill, whose failure only slows a sender. Stopping the job was considered. But checkpoints often compress to a third,
and many jobs never lose a machine, so that would stop jobs that work. Each machine has its own figures, so consensus counts warnings as one if they differ only in those.

The first warnings came while the ranks were still taking their memory, and gave half their size. They now wait until it has been steady for 2 s, or for the first capture.
One also came as a job ended that had fitted. After the first checkpoint a shortage must now last 5 s, and the peak of a rank that has exited is forgotten.

## What it costs

With ample memory, nothing that was seen. Two ranks of 48 MiB in 2,600 MiB had logs of 840 MiB before and 828 now, three checkpoints in 40 s either way, and 56 and 57 steps a second, in one run each.

In the first test's limit, logs are 21 MiB, a checkpoint comes every 4 s, and 155 MiB stay free. After a loss with no spare, machines had five ranks with logs of 6 MiB, and nothing was killed.
Transfers that are under way are counted twice, once as measured and once in the reserve. That errs on the safe side, and was left.

## The page of zeroes

Before Linux 6.7, `/proc/self/pagemap` does not mark the kernel's page of zeroes. An array of 512 MiB that had only been read was saved, and was real memory after a restore.
Such a page is never marked as the process's alone, but nor is one that a child still shares. So a capture looks at those, and leaves out any that holds only zeroes.

## Left open

- Unexpected messages are counted, but have no bound. One that a wildcard could match must be taken to reach the next, so a bound needs payloads to stay with their senders.
- A dead rank's log is counted too, but stays until its neighbours' next MPI call. Emptying it sooner could hand one of them zeroes in the middle of a message.
- Peaks are known only to the machine that has seen them, so a rank that moves must show its own again.

## The main job before and after

`bench/same-cores build losses --seconds 90 --turns 1 --touch-memory`, by turns on a quiet computer with 32 cores. Each run lost one machine, took three checkpoints, and gave Open MPI's answer.
The later commit has the budget, the rules that closed the wrong answers, and one-sided calls. They were not timed apart, and together they make no difference that these runs can show.

| Commit | Time over Open MPI's |
|---|---|
| f203bcb8 | 1.24, 1.26, 1.19 |
| ed9d5e1a | 1.20, 1.25, 1.21 |

## The division, as built

The model, its unexpected messages, lanes, loggers and the daemon take what they need. The daemon divides the rest, and revises that at least once a second:

| Part | Gets |
|---|---|
| Peaks | what each rank has lately held beyond what it holds now |
| Reserve | up to 16 MiB for each rank |
| Staging | a copy of each rank, in at most half of what is left |
| Checkpoints, if the store is on tmpfs | two generations. A share for which there is no memory is refused |
| Transfers of checkpoints | an eighth of the rest. A daemon keeps those pages, so `top` shows them, but the kernel takes them back when it needs them |
| Logs | three eighths to three quarters of the rest, or less beside a store on tmpfs |
| Checkpoints, beside a disk | two generations out of the logs' part, if that leaves the logs half of it or one interval's messages. Otherwise what the logs do not need, and the rest goes to the store |

Machines that `--machines` simulates divide their computer's memory, and any control group that they share, by their ranks.
