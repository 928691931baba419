# A rank keeps what it was first told about itself

## The problem

A receipt repeats an old answer, but the next live call got the present one. So a moved rank changed its host's name, its count of cores and its threads' ids in the middle of a run.
Independent tests showed lost snapshots, other bits in a sum, and missing lines in logs, all with code 0. `interpose/src/identity/mod.rs` now lists everything that a move changes, and what the program is shown of each.

## Options

| Option | Verdict |
|---|---|
| Namespaces for names and ids | They need privileges that many sites withhold, and do nothing for the count of cores. Not tried |
| A doubt whenever a moved rank asks | Nearly every program asks for its name or its cores, so nearly every recovery would end with 1. Not tried |
| One receipt with the first answers | Used, but not enough: a rank behind a script starts afresh with no receipts, and its script asks before the program does |
| A file in the job directory | Used too. The daemon writes `JOB/homes/RANK` at the first start, and puts it on the board at each fresh start |

If both are missing, because the machine died before it started the rank, the rank is given the name of the host to which it was dealt, and the size of the present computer.
A restart waits two seconds for the file. So a rank behind a script that starts afresh while the job directory is out of reach, or is only a copy, gets the present size too.

## What nearly went wrong

The C library compares its own `getpid` with the sender of the signal that cancels a thread. To show it the first id would make `pthread_cancel` do nothing after a restore.
So its own two calls for ids are left alone, and its table of symbols names Regrow's functions for those who look there.

The C library hands real thread ids to the kernel, and the program hands it first ones. A first version let the real one win where a number was both. An independent test showed that this is common on hosts that have booted together: signals went to the wrong thread, and a command's watchdog killed the rank.
Now a restore, and each later start of a thread or a process, first uses up ids until the kernel has passed the first ones. Only the restored process's own id is given before that. If it is another thread's first id, the main thread means itself by it.

## What is not kept

`sched_getcpu`, `/proc/cpuinfo`, the topology in `/sys`, network addresses, and the ids in the rank's own `/proc/self/status` describe the present computer and process.
So a moved rank cannot bind a socket to the address of its host's name. To resolve that name to the present computer would give packed ranks one address, by which programs tell nodes apart too.

## The rules in full

As of 0.3.0. [The manual](../docs/limits.md) has the short form.

- The device number of each file system, if it is mounted at the same path.

- The ids of the process, its threads, its group and its session, and memory addresses. Ranks run without address space randomization.
- The host's name, its count of processors, and the cores that the rank may use. A rank that has moved or been resumed is shown its first computer's, and so are its commands, which know it by its first id.
  A socket that it binds to that name's address gets the present computer's, and only that process can reach it by the name. `regrow status` says where the rank really is.
- What `getifaddrs` said in the thread that called `MPI_Init`. After a move, a new call lists the present computer's interfaces.
