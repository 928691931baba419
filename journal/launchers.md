# Other launchers and networks

**Decision:** any program that takes a host and a command may start daemons, each host is asked for its address, and a node file's order is kept.

An independent test found that `HYDRA_IFACE` was ignored with no word, that a node file which gave each node one I/O server had put three on one, and that Apptainer did not start.

## One command line

ssh and rsh join their words for a shell. `pbs_tmrsh` and `flux run` run them as they are. A path with a space needs quotes for the first kind, and must have none for the second.

| Option | Verdict |
|---|---|
| An option that says which kind it is | Users would not know, and a wrong guess shows only with some paths |
| Send the command on stdin | Not every launcher passes that on |
| Encode the arguments | The path of `regrow` itself cannot be encoded |
| **`/bin/sh -c ":;exec QUOTED WORDS"`** | Chosen. Run as it is, that shell does it all. Joined, the remote shell runs `/bin/sh -c :` and then the rest |

The joined form passes by any words that a launcher has put before the command. So ssh itself still gets plainly quoted words, and `ssh {host} apptainer exec IMAGE` works.
Both kinds were tried with stand-ins. PBS, LSF and Flux were not to be had.

## Addresses

A suffix needs a second name for each host. A subnet could be matched against the addresses of a name, but those of a fast network often have none.
So `regrow __address` runs on each host first, which costs one more login or step, and only with `--interface`.

## Order

A founder had one block of ranks. It now has any number, each a berth of its own in the start, and rebalancing counts them as one block, so that such a machine is not called crowded.
Collectives take each run of neighbours for a machine, which can cost time and changes no result. A list that names each host once is still dealt in blocks, as the released manual says.

## A launcher in Go

It runs from its kept copy, and only Regrow's answer to `/proc/self/exe` hides that. Go sets a signal stack before `main`, and from then on its calls cannot be followed.

| Option | Verdict |
|---|---|
| Keep no copy of a program that has Go's note | It misses other runtimes that do the same |
| Links beside the copy to the original's neighbours | More emulation, in a directory that is scrubbed and bundled |
| **Start again from the original, if the process has only looked so far** | Chosen. Such a program is unwatched in any case |

The first list of harmless calls passed the test and failed with Apptainer 1.4.5, since Go also asks for the flags of descriptors 0 to 2.

## Tracers

`strace` waits for the rank at each system call, and so was taken for a wrapper that should capture itself. It then waited for the rank that it had stopped, for ever. `perf` and `gdb` kept the rank waiting 10 s for an image.
Both sides now look whether an ancestor traces the rank or has a counter open. `mpiexec -n 2` of a program that only starts and ends, once each on a busy computer:

| Under | Before | Now |
|---|---|---|
| `strace -f` | no end in 40 s | 2.8 s |
| `perf stat` | 13.0 s | 0.8 s |
| `perf record` | 15.1 s | 1.9 s |
| `gdb -batch -ex run` | 14.3 s | 1.5 s |

## Flags and host files, as built

A flag that it does not know, a bad value or a bad file is refused with code 2, and nothing starts. A flag that it knows and cannot follow draws a warning.
Only those that change nothing here are passed over, such as `--oversubscribe` and an `--mca` that is not about binding.

`mpiexec` also takes it after `-f`. A host that is repeated has the sum of its slots, and ranks follow the file's order, unless you give `--slots`. The file may be UTF-8, or UTF-16 with a byte-order mark.

MPICH's `-launcher` and `-launcher-exec`, and `HYDRA_LAUNCHER_EXEC`, act as `--launcher`. The commands for PBS and LSF were tried with stand-ins, and that for Flux was never run.
Containers around the daemons and around each rank were tried with Apptainer 1.4 and `--userns` on one computer, the first with a stand-in for ssh.
