# Binding

## The problem

`mpiexec` dropped `-bind-to`. With `OMP_PROC_BIND`, each rank's OpenMP then bound its threads to the first cores of the machine, so all ranks shared those.
Other MPIs bind once. Here a rank may come to a machine that has ranks already, several daemons may share a computer, and a restored OpenMP remembers its old CPUs.

## Who has which core

Only the last was built.

| Way | Why not |
|---|---|
| By the rank's place alone, as MPICH does | Two jobs take the same cores, and so does a rank that has moved. Under `taskset -c 22-24`, both MPICH and Open MPI bound ranks to CPU 0 |
| From the roster | It knows nothing of other jobs |
| Read every process's affinity in `/proc` | Two daemons can choose at the same moment, and `hidepid` hides other users |
| A file in `/dev/shm`, or an abstract socket, for each core | The file is left behind and has one owner. The socket is seen in only one network namespace |
| A lock on a byte of `/dev/full` | **Chosen.** It is atomic, ends with its daemon, and takes one descriptor. A stranger who locks that device can only spoil the choice |

A rank claims only its own share, also when it is bound to a whole socket. The size of that share goes by the first deal, so that OpenMP's default number of threads is the same in replay.
At first a rank took the least loaded core. Beside another job, two ranks of one daemon then got the same one, for good. A daemon's own ranks now count first.

The hardware is read from sysfs, because a copy of the binaries must run without hwloc. For a synthetic computer of two sockets with hardware threads, MPICH's launcher
(`HWLOC_SYNTHETIC`, `HYDRA_TOPO_DEBUG`) gave the first three ranks the CPUs that the daemon's tests expect, in five combinations of options. No real computer of that kind was tried.

## Threads after a move

| Way | Why not |
|---|---|
| Restore each thread's old CPUs, as before | They are another rank's now |
| Unbind the threads | OpenMP still binds new ones by the old numbers |
| Show the program its first CPUs for ever | Whoever asks where a thread runs is told something untrue |
| Translate what is set, and tell the truth | **Chosen.** A CPU that is in both sets stands for itself, so the program may use old or new numbers |

## The default

Ranks are not bound unless something asks for it.
