# Storing checkpoints

In [the first figures](first-figures.md) each generation of checkpoints all but stopped the job for 2.5 s, and the vaults' threads
used 70 CPU seconds on it. Now five vaults alone store one in 12 to 18 CPU seconds, and it **costs the job 0.8 to 1.7 s. The aim was 0.3 s, and is not met.**
Part of the gain is that checkpoints have lost their log tails, which were 40% of the bytes.

## Less work

Twenty ranks of 256 MiB make 15 GiB of copies, which in the desk shape one computer both sends and receives.

| Before | Now |
|---|---|
| each of the k deposits read and summed each block | the first to reach a block sums it for all |
| a block was copied into a frame, summed again, and copied to the kernel | it follows its frame bare, by `sendfile` from staging. Under `--encrypt` it is still a frame |
| blocks of 1 MiB | 128 KiB, which stay in a core's cache from the socket to the file |
| each copy allocated a file, and freed an old one | the old one is written over, unless a restore has had it open |
| on tmpfs, `fallocate` and then `pwrite` | a check for room; then stores through a mapping, past the caches |
| the job's end freed the files one by one | eight threads do |

The kernel may read staging's pages after `sendfile` has returned, and after a deposit is cancelled. The checksum is of bytes that
were read before that, so the other vault refuses such a copy. Every arrival and every read is checked as before.

The first two generations have no old file to use, and cost a fifth to a half more than the third. The changes were not timed one
by one. Skipping unchanged blocks was not tried: the yardstick rewrites all of its memory in 800 steps.

## Huge pages

What 256 MiB of a file in memory costs one core, in ms, on a shared Xeon virtual machine with Linux 6.18:

| | Small pages | Huge, by `MADV_COLLAPSE` |
|---|---|---|
| making the pages, and writing them | 138 | 112 |
| writing again | 101-111 | 56-58 |
| mapping, unmapping and freeing | 75 | 1 |

So huge pages were always asked for, and that was wrong. Later a generation took 65 CPU seconds and 20 s. That machine gives its
free huge pages back to its host, and then making them cost 485 to 836 ms against 99 to 157, by turns. Compaction would do the like
on real hardware. Now each file times its huge pages, and goes without once they cost more than small ones would.

## Cores

Priority does little. A waiting rank calls `sched_yield`, which hands its core to any thread for a whole time slice, and all
ranks then wait for that one. So the vault's threads offer the core back after each block, wake without taking one
(`SCHED_BATCH`), and take turns at a share of the machine. `SCHED_IDLE` cannot be left again without privilege, and would starve
checkpoints where no core is idle.

The desk shape with the store on tmpfs, a checkpoint every 5 s, one run of 18 s each. It was a 32-core EPYC virtual machine whose
host was busy: six more runs, among them those of the plain default, without yielding and without checkpoints, were several times
slower for most of their length, and say nothing. Time lost is estimated from the steps in each half second, and includes pauses of 0.12 to 0.16 s.

| A vault's share | | s until durable | s lost | p99 us |
|---|---|---|---|--:|
| no limit | | 2.1, 1.4, 0.9 | 1.7, 1.2, 0.8 | 2,646 |
| 1.5 cores | small pages only | 3.4, 3.2 | 1.5, 1.1 | 1,402 |
| 1 core | turns of 20 ms, not 2 | 3.8, 3.4 | 1.7, 1.6 | 1,826 |
| 1 core | `SCHED_OTHER` | 4.1, 3.8 | | 1,994 |
| 1 core | `SCHED_IDLE` | 4.4, 5.6 | | 1,874 |

The guess was that work kept within the seven idle cores would be free. It is not: the job loses about as much whether the work is
spread or bunched. On the Xeon, five `memcpy` loops slowed the yardstick by about 18%, and five that only count by nothing, so memory or
shared caches are the likely cause. A share still shortens the slowest steps, while each second until durable lengthens the worst
replay. It is now one core in 16, which is two here. That is a compromise between these rows, and was not itself timed.

Later, on the shared Xeon and with ranks that look for work for 3 ms, one run each: a share of 0.6, 1 and 2 cores lost about 1.4, 1.3 and
1.3 s a generation, and confining the vaults to seven cores of their own lost 1.25 s. A profile showed the ranks' arithmetic no slower
meanwhile, which speaks against memory as the cause. So the cause is not known, and only less work has helped.

With the store on the EPYC machine's one disk, a generation took 10.8 s, and steps went on at about three quarters of their rate, with a
p99 of 828 us. But the job then took 13 s to end, presumably while its stores were deleted.

## Links

Separate connections and a low class of service do not help at a switch that has one queue. `bench/slow-links` builds that: five
machines of one rank, behind links of 200 MB/s with queues of 20 ms. TCP was BBR; CUBIC was not tried. One run each of that layout,
with a checkpoint every 4 s:

| Deposits | Steps a second: without, and during them | s until durable | p99 us |
|---|---|---|--:|
| as fast as TCP goes | 1,100 and 80-160 | 2.8 | 12,100 |
| held back when round trips lengthen | 1,200 and 600-1,100 | 4.2 | 3,923 |

On a busy computer the first gave 1,280 and 40-160, and the second 1,080 and 760-1,120, but then took 5.5 s or more.
Delay from elsewhere would bring such a limit to nothing, so it stays above 40% of the best rate seen. That bounds what it can cost
at 2.5 times the time until durable. Fetches are never held back. The two sides were not compared on real machines.

On eight real ones, a round of eight ranks a machine took about 55 s, at 80 MB/s. A first deposit of 256 MiB was given 35 s before
another vault was tried as well, which would only add to the traffic. It now gets 67 s.

## Fetching

Fetches use the same bare blocks, at normal priority, and storing the adopted checkpoint again is background work. A spare fetches
four checkpoints in [0.25 to 0.38 s](checkpoint-copies.md).
