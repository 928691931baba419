# The build that the job began with

**Decision:** ranks map only copies of programs and libraries, which are kept in the job directory by their contents. The kept dynamic
loader asks the daemon about every file that it looks for. The code is `crates/code`, `crates/interpose/src/code.rs` and `crates/node/src/code.rs`.

## The problem

An independent review recompiled a program during its job, and killed a rank that had no checkpoint yet. The rank started the new build,
and the job wrote a wrong file and ended with code 0. After a checkpoint the job halted instead, and `regrow resume` refused. Both are
poor answers to something that happens in most three-week jobs. And `cp` over a library truncates it, which takes the pages from
under every process that maps it, so survivors were at risk too.

## Options

Only the last was built. The verdicts on the others come from reading glibc's loader, and not from measuring.

| Option | Verdict |
|---|---|
| Compare digests on restart, and halt | honest, but not right, and no help to survivors |
| Hard links to the originals | an overwrite in place changes the link too, and they cannot cross file systems |
| Put all code into each checkpoint | every rank would ship the same libraries again and again, and a rank with no checkpoint has nothing |
| Bind mounts in a mount namespace | needs user namespaces, which many clusters turn off |
| A directory of copies in `LD_LIBRARY_PATH` | `DT_RPATH` and `dlopen` with a path pass it by, and `$ORIGIN` and `dladdr` would name the copies |
| `LD_AUDIT` | it cannot redirect a path with a slash without changing `$ORIGIN`, it does not see the loader give up on a deleted directory, and the program's own `$ORIGIN` is expanded before it is loaded |
| seccomp notifications | the filter stays for every descendant, and forbids setuid programs |
| **Change the kept copy of the loader, so that it asks before each `openat`, `stat` and `readlink`** | chosen |

The loader is told another path for the system call alone. So it searches, names and expands as it always does, and needs no variable.
The kept program differs from the original in the path of its loader, which makes the kernel start the kept loader through a descriptor.
That also keeps the loader and the C library together when the system upgrades both.

## What a path means

| Who asks | Answer |
|---|---|
| a process that is starting, about a pinned path | the pinned copy |
| a process that is starting | what is there, which is pinned. So is the absence of a file, and a restarted process is not shown a library that has since appeared earlier in the search |
| a running rank | what is there, [even if the path is pinned](paths.md#libraries), unless the user has no right to change that. It is pinned if it is older than the job. The answer is a receipt in any case |
| a script that has changed files, about a file newer than the job | what is there, since the script may have compiled it |

Pinning everything would be simpler. But a just-in-time compiler tries to load a library, fails, makes it and tries again, and some make
it anew at the same path. They would get a stale answer with no failure at all. Receipts alone would not do either: there are none before
the rank's libraries are loaded, and a resumed job has none.

Pins decide, and receipts prove. As a process becomes the rank it records the digests of all that it has loaded. An incarnation that
has loaded anything else does not run, and the rank is tried on another machine. That is what happens on a spare whose copy of the
job directory lacks a pin.

Machines used to be able to take over each other's ranks only if their libraries were the same. Now only the CPU and the kernel count.

## Recovery must not need the job directory

The first version made every restart wait for the job directory, and `a_job_survives_a_loss_while_no_daemon_can_reach_the_job_directory`
failed. The name of a kept file holds its digest and its original's path, so a daemon can make the same file again. It does that in its
own store when the job directory gives an error, or does not answer within a second. Daemons read the pins ahead for the same reason.

Copying everything to every machine's store beforehand would spare ranks the file server altogether. But a store may be mounted with
`noexec`, or hang, and one computer that stands in for many machines would hold a copy for each. It was not built.

## What it costs

Nothing while ranks compute. A job starts later, by the time that it takes to copy and sync its code. These figures are from a shared
computer of 32 cores with a load of 150 to 200, so they are noisy.

| | Before | With kept code |
|---|---|---|
| `regrow run -n 8 --machines 5` of a program that only meets at a barrier, in ms, by turns | 263, 234, 219, 198, 264 | 525, 493, 346, 456, 349 |
| `JOB/code` for that program, mostly Regrow's own library and command | | 39 MiB |
| `JOB/code` for Python with numpy, scipy, h5py and mpi4py | | 155 MiB, and 162 pins |

That Python job was run twice. All of those packages' libraries were then cut to 100 bytes in place, and a rank was killed: once before its
first checkpoint, and once after. It recovered both times. The first run took about 30 s to start, and the second under 5. Syncing each copy
on a disk that others kept busy is the guess, and was not confirmed.

The ranks of a machine ask one daemon, which checks each copy once. Of the machines that need a copy at the same moment, one claims it, and
the others wait for as long as copying should take. This has not been measured on a network file system.

## What is left

- A plugin that no rank has loaded yet is unknown. If it is rebuilt first, ranks get the new build, as under any MPI.
- A rank in a mount namespace of its own, or one that is started by naming the loader, cannot have its code kept. It warns, and is not restarted.

## The rules in full

As of 0.3.0. [The manual](../docs/limits.md) has the short form.

You may recompile, overwrite or delete the program, its libraries, its script and Regrow itself. Ranks run copies that are kept in `JOB/code`, so restarts and resumes use the build that the job began with.
Commands that a rank runs are not kept, and run as they are installed. The program still sees its own paths in `argv[0]`, `/proc/self/exe`, `$ORIGIN` and `dladdr`. The job directory needs about 40 MiB and the program's size for this, and must not be mounted with `noexec`.

- Once a rank runs, `dlopen` gets a copy of what is at the path now, since the job itself may have replaced or deleted it. The rank warns if that has changed since the job first used it, and replay gets it as it was.
  So leave alone the plugins and Python modules that ranks have yet to load. The same holds for what a wrapper runs after the program.
- A file that you have no right to change, such as one of the system's, stays the build that the job first used.
- Commands that a rank runs are whatever is installed at the time.
- A lost or damaged copy is made again from the original. The job halts if no machine has either.
