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

Regrow's time over Open MPI's, in six turns on 32 cores of one socket (AMD EPYC, virtual, no hardware threads), with a rank on every core:

    HYDRA_BINDING=none bench/same-cores build named coast --seconds 3 --turns 1 --touch-memory    # and then =core

| Row | Ranks | Each turn | Median | Regrow's median time |
|---|---|---|--:|--:|
| `named` | unbound | 2.79, 3.00, 2.90, 2.73, 2.71, 3.15 | 2.85 | 10.9 s |
| | bound | 2.85, 2.90, 2.75, 2.81, 2.87, 2.94 | 2.86 | 10.6 s |
| `coast` | unbound | 1.17, 1.17, 1.09, 1.19, 1.30, 0.93 | 1.17 | 5.6 s |
| | bound | 1.17, 1.10, 1.12, 1.18, 1.08, 1.15 | 1.14 | 5.2 s |

The bound runs always came second, and there Open MPI was faster too. So no gain shows beyond the noise, and ranks stay unbound unless something asks for it.
A default of one core would also take OpenMP's other cores from hybrid programs. Each clock reading still woke the daemons in these runs. Several sockets, where binding should gain most, were not measured.

## A core to return to

Ranks that fill a machine were [quicker when bound](short-path.md#two-ranks-on-one-core), because the scheduler moves one that waits behind its daemon in with a neighbour.
Going back to the previous core mended only a part of that. After two moves in a row, the previous core is another rank's.

| Option | Verdict |
|---|---|
| Bind by default, where ranks fill the machine | not built. Threads and children would get one core, a program would count one, and a rank could not leave a core that another job has taken |
| Bind the main thread, and hide that | not built. It is more emulation, of `sched_getaffinity`, `clone` and `/proc` |
| **The daemons deal out the cores. A rank that finds another on its core goes to its own, and is bound only on the way** | chosen. Of two ranks on a core, one at least is in the wrong place, so this ends |

The deal needs no claims, since a job that fills its CPUs has none to share with another. A rank leaves another core only if something else wants that too.
It also goes there at its first wait, so that on several sockets its memory should lie near. That was not measured. [The figures](full-cores.md#the-tail) are with those of the ticks.

## The rules, as built

A daemon chooses among the CPUs that a scheduler or `taskset` has given it, each time that it starts a rank. It takes those on which the fewest ranks are bound, by any job on
that computer. So a rank that has moved shares a core only until one is free. CPUs that you list are taken as they are, except by a rank that has moved.
