# Open bugs with no expected failure

Most lines of the [known issues](../README.md#known-issues) name a test that is expected to fail. Where a line has several forms of one cause, its test may show only one. These lines have none.

## No test on one computer can show them reliably

| Bug | Why |
|---|---|
| The all-to-all on 256 machines, the slow repair there, and the healthy machines that 512 daemons lost | They need that size |
| The goals of speed and size | They are measured by `bench/`, and a test must not rest on timing |
| A command that is killed at the very start of a write | The moment lies within the kernel, and 6 of 1,500 kills met it |
| What was seen once | No cause is known, so there is nothing to repeat |
| A halt for a long here-document | An independent test saw it, but 30 tries with 0.1 to 15 MB did not: on descriptors 0 and 3, from the wrapper and the launcher, with and without `exec`, read early or late, through a kill, a lost machine and a resume. NFS and a second computer were not tried |
| A second run of several copies of a traced program at once | Their tracers have one descent, so they take each other's looks. Whether that halts the job rests on a race |
| A halt when packed ranks all remove a directory on their own disks at once | It showed in one run of `make test`, and in none of 12 more. One order, with a neighbour first, did not show it. The test of the doubt now has one rank remove it, each of the two in turn |
| The advisory for `protobuf` | `make advisories` shows it, and needs the network |

## There was no time

- A launcher that is cut off from the job directory too. `faults::network` demands its 70, since a job that is gone looks the same.
- A `TMPDIR` that only other computers cannot make.
- On NFS: what is left of the wait of 90 s. That needs the emulated computer.
- A paused machine's lock on another file server than the job directory's, which needs two servers.
- What a power cut undoes on GlusterFS or on an own disk.
- The last call of a resume that is cut off.
- A static command in a `TMPDIR` that was not made again, a job that renames its own directory, and a second thread's replayed `dlopen`.
- A `SIGKILL` that is blamed on memory, a large rank beside a store on tmpfs, and NWChem as root.
- A daemon's growth with each loss.
- A layer that Python loads, and an unwatched program's signal to a stranger. `linking::` and `scripts::` demand their doubts.
- A pointer into two or three small records, which needs gfortran 13 or later.
- [A command that is killed as it appends on NFS](bugs/command-killed-in-its-turn.md), which needs the emulated computer.
- Receipts that are only in memory. `faults::halting` demands the halt that follows.
