# Storing checkpoints

In [the first figures](first-figures.md) each generation of checkpoints all but stopped the job for 2.5 s, and the vaults' threads
used 70 CPU seconds on it. Now five vaults alone store one in 12 to 18 CPU seconds, and it **costs the job 0.8 to 1.7 s. The aim was 0.3 s, and is not met.**
Part of the gain is that checkpoints have lost their log tails, which were 40% of the bytes.
With a rank on every core, [a later race](#full-cores) replaced the rules under "Cores", and a generation costs about 1.2 s.
[With shares](#disks-and-shares) it costs 0.6 s on tmpfs and 0.85 s on a disk, once there are files to write over. The aim was then 0.4 s, and is not met either.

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

## Full cores

Once ranks talked without their daemon, the aim became a core for each rank and none to spare. The question was whether to ship
checkpoints all at once, or in the time that ranks spend waiting. **All at once won, in threads that have a rank's weight but do not take
its core when they wake.** The sides are in commit
70672f8, where the letters below choose it:

    make && race/run.py $PWD/build 75000 5s O sbcl wr wir x r nr rb rc

That is the halo benchmark, less its reading of the clock, with 20 ranks of 256 MiB as five machines on 20 cores, k = 3, the store on tmpfs,
and a checkpoint every 5 s. The computer was an otherwise idle 32-core EPYC virtual machine. A run has three checkpoints, and a
slow one has begun or finished a fourth, which exaggerates its loss. The cost of the second generation is estimated from the steps in each second.
Each figure is one run.

| Shipping | Letters | Whole run, s | Second generation, s | p99 us |
|---|---|---|---|---|
| none: protection off | `O` | 16.0 | | 460 |
| as before: a share of the cores, offered back after each block | `sbcl` | 23.7, 22.7, 23.0 | 1.4, 1.5, 1.4 | 1,262, 1,175, 1,222 |
| the same, with Reno | `sbclr` | 22.1, 22.4 | 1.3, 1.4 | 1,149, 1,149 |
| in waiting time: no share, low priority, the core offered back after each block | `wr` | 20.6, 21.2 | 1.4, 1.5 | 1,363, 1,403 |
| only in waiting time: the same with `SCHED_IDLE` | `wir` | 19.6 | never durable | 1,068 |
| all at once, low priority, BBR | `x` | 20.5, 20.8 | 1.5, 1.6 | 2,083, 2,257 |
| all at once, low priority | `r` | 20.5, 19.3 | 1.4, 1.4 | 1,671, 2,030 |
| the same, with huge pages made one at a time | `rb` | 23.8 | 2.4 | 3,021 |
| the same, with scrubbing spread out | `rc` | 21.6, 21.5 | 1.4, 1.5 | 2,499, 2,633 |
| all at once, normal priority | `nr` | 19.8, 19.5 | 1.2, 1.2 | 907, 867 |
| the same on another such computer, with logs not prepared | `nrl` | 19.7, 18.9 | 1.1, 1.2 | 921, 855 |
| **that with `SCHED_BATCH`** | `rl`, less the call of `nice` | **19.7, 19.6** | **1.2, 1.1** | **954, 901** |

Normal priority looked the simplest, until it was tried behind slow links. There a thread wakes for every few packets, and each time takes a rank's core.
This is `taskset -c 0-4 bench/slow-links`, again without the reading of the clock, so the links are simulated:

| Shipping | 20,000 steps, s | p99 us |
|---|---|---|
| as before | 15.3, 15.7 | 1,631, 1,551 |
| all at once, normal priority | 18.1, 18.0 | 3,169, 3,048 |
| **all at once, `SCHED_BATCH`** | 15.8, 15.8 | 2,807, 2,512 |

So behind slow links the job takes about as long as before, but **its slowest steps are worse**. Which change did that was not found. Real machines and disks were not tried.

- **There is too little waiting time to hide in.** A generation takes about 10 CPU seconds. The side that used only idle time did not
  finish one checkpoint in 19 s, and slowed the job throughout. Other ways of giving way stretch the work, and every step meanwhile is a slow one.
  A program whose ranks wait for much longer was not tried.
- **Huge pages are made 32 MiB at a time.** One at a time, the first generation took 3.0 s from the job in place of 1.4 to 1.6. The likely reason is
  that each `MADV_COLLAPSE` has other cores drain their lists of pages, and waits until they have.
- **Within one computer, deposits use Reno.** BBR's pacing only costs CPU time there. The gain is small, and near the noise. Other connections keep the system's choice.
- **All vaults scrub at the same moments,** 16 MiB at each whole second, where each used to read 1 MiB sixteen times a second. The rate is the
  same. The runs with spread scrubbing had a fourth checkpoint, so they show the direction at most.
- **Preparing sender logs did not pay.** Giving every log huge pages at those same moments, with no checkpoint due, took 12.2 and 11.8 s
  for 50,000 steps against 12.1 and 12.0 s, and protection off took 10.4 and 11.0 s. The steps were slower and the job's end quicker. So logs are still
  prepared only where cores are to spare.

The cost is still over twice what 10 CPU seconds on 20 cores would suggest, and includes the capture. In a profile of three generations, receivers used 21 s and
senders 10 s. Of that, copies took 8 s, checksums 2.6 s, and zeroing new pages 2.8 s. Another 6.8 s was in the kernel with interrupts off, which was not traced further.

One wrong turn: the first race left the benchmark's `MPI_Wtime` in each step. Waiting for those receipts made steps three to four times as long, and hid most differences.

## Disks and shares

A user's store is on a disk, where a checkpoint cost several times what it does on tmpfs.

**The roofline.** Twenty ranks of 256 MiB make 8.3 GiB of shares. One virtual disk took 2.3 to 3 GiB/s at best, so they need 3 s or more to be durable, but that need take no core.
For each GiB of image a core must read it, sum it, code it, and send and receive 1.33 of it. By the rates of each step alone that is about 0.9 s, so with a pause of 0.1 s a checkpoint could cost 0.33 s (calculated).
Writing and syncing a GiB costs the writers this, with four at once, in a new file and then over it:

| | CPU ms |
|---|---|
| through the page cache, written back as it goes | 269, 135 |
| direct, 128 KiB at a time | 438, 379 |
| direct, 1 MiB of small pages | 94, 102 |
| **direct, a huge page** | 58, 25 |

**The races,** on a quiet 32-core EPYC virtual machine. Each line is one run of three checkpoints, 8 s apart in the first race and 7 or 11 s in the second. The pauses were about 200 ms at the first, and then 80 to 150.
The two races had different computers, and the second had the changes to coding that follow. The sides are in commits 5207f519 and 85df87e0, where the letters in `VAULT_RACE` choose them.

    bench/checkpoints build /tmp noise --log-memory 1G

| Race | Store | Copies | Way | Letters | ms lost |
|---|---|---|---|---|---|
| 1 | tmpfs | whole | as before, at 6efbe015 | | 1228, 763, 723 |
| 1 | tmpfs | coded | received into the mapping | | 1412, 1761, 606 |
| 2 | tmpfs | whole | the same | | 1444, 969, 658 |
| 2 | tmpfs | **coded** | **the same** | | **910, 849, 563** |
| 2 | tmpfs | coded | with a quarter of the window | `w` | 681, 1237, 655 |
| 1 | disk | whole | as before | | about 2,400 each* |
| 1 | disk | coded | page cache, 16 MiB ahead of the disk | `c` | about 3,000 each* |
| 1 | disk | coded | page cache, no limit | `cu` | 1174, 1077, and the second was not durable by the end |
| 1 | disk | coded | direct, one huge page | | 1893, 4908 |
| 1 | disk | coded | that, in waiting time: the core offered back after each block | `y` | about 2,700 each* |
| 1 | disk | coded | direct, 8 MiB every 125 ms | `b` | about 2,300 each* |
| 1 | disk | coded | direct, 16 MiB every 250 ms | `bx` | about 1,800 each* |
| 2 | disk | coded | direct, eight pages and a thread | `n` | 732, 2842, 3232 |
| 2 | disk | coded | that, filled on common beats | | about 2,000 each* |
| 2 | disk | whole | the same | | 2227, 2083 |
| 1 | disk | **coded** | **direct, with the whole share in memory** | `B` | **941, 886, 831** |
| 2 | disk | **coded** | **the same** | `B` | **1435, 997, 854** |

\* The job was still slow just before the next checkpoint, so these are worked out from the pace of other runs, and are rough.

- **When the work is done matters more than how much there is.** The guess was that direct writes would win by their CPU time. But a disk that hands out work bit by bit keeps some rank stopped all the time,
  and the job loses nearly all the time that the disk takes. So a vault takes in as much as it can at once, in up to half of the memory that the logs leave as slack.
- **With less memory than that, a checkpoint still costs seconds.** Pages are then filled on common beats. Those work in a vault alone, but gained only a little in a job, and why was not found. Ranks of 1 GiB were not timed.
- The page cache with no limit does almost as well. It takes more CPU time, and past the kernel's limit for dirty pages it would stall the ranks' own writes.
- **Coding has to stay in the cache.** The senders' threads took 26 s for three checkpoints on tmpfs, and then 16 s, after three changes that were not timed apart. Stripes are read to an aligned place, and that copy
  fell from 6.4 s to 1.9. The library gets 4 KiB of each block at a time. And the thread that has read a stripe packs it, where another used to read it again.
- What is left is 1.8 CPU seconds for a GiB of image, twice the roofline. Over a third of it is copies, which are slower when all cores make them at once. The first two checkpoints also clear pages, and the first makes [digests](unchanged-blocks.md).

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

Shares are read from three vaults at once. On a busy computer a GiB from disk took 0.27 s, against 0.55 s for a whole copy. Reading all of them would hide a slow one, but take a third more of the spare's link.
So another is called on only when one fails or lags, from the stripe that has been reached. With a share to decode it took 2.4 s. Three quarters of the decoding was a polynomial that the library works out anew
for each stripe, and which is now kept (`vault/src/caching_engine.rs`).

## Recycling under load

The vault's tests failed in 4 of 60 runs on a busy computer. In three a superseded file was not recycled in time, so the deleter now gives readers 2 s, and a rank's deposit waits for
a recycling that is under way. Those tests then passed 400 times of 400. An independent review names the costs, which have not been timed: that wait occupies the only deleter,
and ranks share 32 locks, so a slow deletion can delay another rank's deposit.

## After the burst

**Problem.** With a spare, as a job that expects losses has, a checkpoint cost 2 s and more, and not 0.9.

| Found | Change |
|---|---|
| A spare keeps shares too, but only machines with ranks were allowed buffers. So it took shares in at its disk's pace, and the window held every other share to that | It gets an eighth of its free memory |
| Making, compacting and clearing the buffers' huge pages was about a third of the vaults' CPU time, at every checkpoint | They are kept, under `MADV_FREE`, so that the kernel can still have them |
| A thread woke for each 2 MiB that the disk took, long after the deposits. That was 0.4 to 0.6 CPU seconds, and a stop of one rank is a stop of all | Writes of up to 16 MiB, on three threads for each vault, which its files take in turns |
| Scrubbing read 1 MiB at a time into small pages | Nearly 2 MiB, into a huge one |
| A slow disk took 12 s over a checkpoint that had taken 3. The next one made digests again, which suggests that all ranks had begun to code it anew for a stand-in | While no vault has its share, they get as long as an untimed deposit does |

Five ranks of 100 MiB with no spare, on five cores of a busy computer, at a raised priority. Each row is one run, and the time lost is read from the steps in each tenth of a second:

| | Seconds lost at three checkpoints | CPU ms: writes, scrubbing |
|---|---|---|
| Before | 0.60, 0.33, 0.27 | |
| Buffers kept | 0.63, 0.30, 0.20 | |
| The same, later | 0.51, 0.35, 0.23 | 105, 74 |
| With longer writes and reads | 0.59, 0.27, 0.19 | 77, 67 |

So keeping the buffers gains about a quarter, from the third checkpoint on. The gain of the last row is within the noise.

**The gain in a whole job is not established.** The first two changes had one run against b089a400 on a quiet computer with a slow disk, with 20 ranks and a spare:
`bench/timeline build --steps 140000 --checkpoint-every 8 --log-memory 1G`. Slow steps lost 10.7 s in place of 13.8, but the first checkpoint 2.5 s in place of 2.1, and both runs took 45 s.

**The roofline** is still 0.33 s for 20 ranks of 256 MiB. On a 32-core machine without AVX-512, a first checkpoint took 13 CPU seconds in the vaults:
copies 3.2, digests 1.3, checksums 0.9, clearing pages 0.9 and coding 0.4, and the rest was spread thinly. That alone is 0.65 s of 20 cores, and the job lost 2.1 to 2.5 s.

**Ranks of 1 GiB.** Twenty of them write 33 GiB at each checkpoint, and five machines on one computer share a disk. The one there took about 0.7 GiB/s once it was busy, which makes 48 s (calculated).
With a checkpoint due every 16 s, 41 s of steps took 103 s, of which a loss took 25, with 4.0 s for the restore, and the exit 8. That build had the first two changes above.
With four times the buffers and no loss, the job was cut off unfinished at 70 s, so buffers are not the limit. Default settings were not timed.
Even at the roofline, of 1.3 s a checkpoint, a loss in every ten minutes costs such ranks 6% (calculated). So they match plain MPI only if their steps are that much faster.
