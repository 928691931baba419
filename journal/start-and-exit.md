# The seconds outside the program's loop

## The exit

**Problem.** In `bench/same-cores build named` with default settings, 12 to 21 s had been seen to pass outside the program's loop. Plain MPI needs under 1 s.

The same job at 6efbe015, on a quiet 32-core virtual machine, whose ext4 has no journal and is mounted with `discard`:

| In the stores at the end | Until the first step | From the result until `regrow run` exits |
|---|--:|--:|
| nothing | 0.58 s | 0.30 s |
| 33 GiB on tmpfs | 0.52 s | 0.35 s |
| 30 GiB on the disk, in 360 files | 1.51 s, the only run here with `strace` | 2.63 s |
| 40 GiB on the disk | 0.54 s | 3.30 s |

So the start is not the trouble: the ranks run after 0.1 to 0.3 s, and the rest is the program's own. Nor were the first guesses right. Nothing waits for a checkpoint
or takes a last one, and freeing the logs' huge pages takes about 0.1 s. The exit was `unlink`, which waits while the disk discards the blocks: 0.1 s for each GiB there,
and 0.3 s on a machine whose disk was busy. At that rate 40 GiB take 12 s. The 21 s were not seen again.

| Option | Six files of 256 MiB, on the busy disk | |
|---|--:|---|
| `unlink` | 462 ms | More threads do not help. There were 40 already |
| Keep them open in a child that exits later | not built | A process would outlive the job, and a batch system waits for it or kills it |
| Register them with an io_uring | not built | Many sites switch that off |
| Send their descriptors into a socket that only its own queue refers to | 0.7 ms | chosen |

The names are gone when the daemon exits, and the room came back within 0.3 s in that trial. Older kernels collect such sockets in `close`, which should cost what `unlink` did; none was tried.
Stores on tmpfs and on file servers are deleted as before.

On the quiet machine, with 36 GiB in the stores, the exit fell from 4.59, 4.18 and 4.27 s to 1.48, 1.54 and 1.07 s. One machine had been killed, and the launcher still deleted its store the old way.
It no longer does, which was not timed. **The work is moved, and not saved:** a job that began at once on that disk took 1.8 s to start, in place of 0.1 s.
It also sees less room at first, and the file system cannot be unmounted meanwhile.

## A stop and a resume

**Problem.** For 2 ranks of 256 MiB they took 5.9 s. The limit is about 1 s: a capture, 512 MiB written and synced, and a restore.

By turns on the quiet machine, from `regrow stop` until the resumed program's first line:

| | Stop, s | Resume, s | Both, s |
|---|---|---|---|
| 688bd76a | 2.17, 2.11, 2.02 | 3.75, 3.67, 3.78 | 5.92, 5.78, 5.80 |
| With these changes | 1.39, 1.41, 1.39 | 0.79, 0.76, 0.73 | 2.19, 2.17, 2.13 |

That misses the target of 1.6 s.

| Change | What it gains |
|---|---|
| Each exit record says what is left of the leases that its daemon gave, and a resume waits only for that | 2.5 s, for a program that was not changing files at the stop |
| After a stop no daemon lingers as a logger, and none waits for the end of its tick | 0.2 s |
| A stop writes four parts at once, starts the disk on each while it copies, and leaves them cached | on a busy machine, in one run each: writing 1.45 s to 1.08 s, and the resume's check 0.75 s to 0.19 s |
| The image that is restored from has huge pages, and is freed as it is read | a rank is no longer in memory twice. The time was not measured apart |

A resume still waits the whole 2.5 s if the job was not stopped, if its directory is a copy or a backup, or if any machine of the leg left no record, as a lost one does.

What is left is that the bytes go to the store and then to the archive, and come back through the store and a file in memory. Writing a stop's archive straight from the captures
would save one synced write, and reading it back. It was not built, since a loss during a stop would then need a path of its own.

Once machines without ranks [had buffers](storing-checkpoints.md#after-the-burst), one run each on a busy computer gave 1.88 and 0.81 s before, and 1.79 and 0.58 s after. That is within its noise.
The stop still writes and syncs 2.67 images, of which the archive needs one.
