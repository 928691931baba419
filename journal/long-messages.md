# Long messages

**Decision:** each end sums a byte once, into the stream's digest, and that one sum checks both the frame and the message. A stream that long messages
overrun moves to a wider ring, and its sender stays in the call while they leave. Within a machine the longest are read straight from the sender's log.
**While logs grow, and between machines, long messages miss the targets,** which were 1.15 of Open MPI's time for a ping-pong and 1.35 for a halo and an allreduce.

## The problem

A ping-pong of 1 MiB between machines took five times as long as under Open MPI. A byte was copied six times and summed six times.
A lane had credit for 224 KiB, and the rest of a message went through two daemons, on the ranks' own cores.

## The limits

These are microseconds for each MiB, from small programs that do nothing else. Zen 5 is a busy virtual machine, and Zen 3 a quiet one.

| Zen 5 | | Zen 3: writing new memory | One process | 20 at once |
|---|--:|---|--:|--:|
| CRC-32 | 26 | shared, a fault for each page | 926, 963 | 1193, 1194 |
| a copy within the cache | 14 | shared, by `pwrite` | 438, 454 | 650, 719 |
| a copy to memory that is not cached, as the log is | 35 | **shared, after `MADV_COLLAPSE`** | 167, 205 | 665, 680 |
| that, and then CRC-32 | 50 | private huge pages, which a daemon could not read | 114, 129 | 190, 242 |

On Zen 3 Open MPI moves a MiB in 104 us within a machine, with one copy, and in 143 between two. A profile there gave about 80 us for each of Regrow's copies and
40 for each sum. A sender must make one of each before it ships. So **the log alone costs as much as Open MPI's whole transfer, and twice as much while it grows.**
There the targets cannot be met over loopback unless shipping costs the sender nothing. A real link of 10 Gbit/s takes 840 us for a MiB, which would hide most of this. None was tried.

## One sum at each end

The receiver has to keep the stream's digest, against which a restarted sender is checked. Now the sender keeps it too, over the log's copy.

- A frame holds the digest at its end. The receiver compares that with its own before it commits, so damage on a lane is still repaired from the log.
  A neighbour that reads the socket checks only the header.
- A message ends with a trailer that follows from the digest, so damage to the log still halts the job. The digest itself would not do: a CRC followed
  by its own value is a constant, and a replay that diverged would go unseen. `protocol/src/rank/envelope.rs` has the function that loses nothing.
- Nothing reads the program's buffer twice. So datatypes are packed straight into the log, and a buffer that [changes during its send](bugs/flag-set-during-a-send.md) halts nothing.

| Other options | Verdict |
|---|---|
| Three CRCs, derived from one pass by shifting | 360 ns for each shift, which is four times the sum of a halo's message |
| Sum in the ring, and then copy | not built. A neighbour's wild store between the two would be believed. The program's buffer serves as the checked copy instead |
| One loop that copies and sums | 34 to 40 us against 42 to 46, at best, on Zen 5. Not worth a CRC of our own for each width of vector |
| Fetch the log's next 4 KiB during the sum | worse: 55 us |
| Streaming stores into the log | 33 and 47 us against 35, and the bytes are then not in the cache to be shipped |

## Credit

| Option | Verdict |
|---|---|
| Rings of 1 MiB for all | [rejected before](lanes.md), for their memory |
| **A second ring of 1 MiB, which a stream moves to when a long message runs out of credit** | chosen. Short messages never touch it |
| **At the end of an MPI call, ship and take mail for as long as the daemons would have cost** | chosen (`shm/src/rank_end/linger.rs`). It is not in the send, so that a collective or `MPI_Sendrecv` has posted its receives by then |
| Leave the rest until `MPI_Wait` | not built. A program that computes in between would lose its overlap |

With only that, daemons still showed high in the profile of a halo of 4 MiB messages. A receiver that is itself copying 4 MiB takes nothing for over 2 ms,
and then its sender's daemon took over. That time now grows with the backlog.

## Loans

Within a machine a frame can say where a piece lies in the sender's log, and the receiver reads it from there (`shm/src/lane/loan.rs`). That saves the sender's second copy, and it need not stay.
This was first rejected, since a page may be spilled and used again while it is lent. The digest would catch all but one in 2^32 of those, and that is no ground for a design.

| Option | Verdict |
|---|---|
| The daemon keeps what is lent | not built. A receiver that computes would stop a sender whose log is small |
| **Whoever changes a lent page recalls the loan first, and the receiver looks for that after it has read** | chosen. A recalled loan breaks the lane, which may happen anyway |
| The receiver maps the log | 45 us for a MiB. But each log would count in the resident size of every neighbour, by which some schedulers kill |
| **It uses `pread`, on a descriptor that cannot write** | chosen. 65 us for a MiB from huge pages, and 155 to 270 from small ones |
| `sendfile` between machines | not built. What is in a socket cannot be recalled, and it raises `SIGPIPE` in the program |

These are microseconds within one machine, on the busy Zen 5, in two runs by turns with every message lent, or none. Huge pages were forced.
Each is the lower quartile of the repeats, which leaves out both the noise and the log's growth. So they show a log that has its memory.

| | | 20 KiB | 64 KiB | 256 KiB | 1 MiB | 4 MiB |
|---|---|---|---|---|---|---|
| Ping-pong | Open MPI | 6.4 | 13.2 | 43 | 173 | 804 |
| | rings | 4.7, 4.3 | 9.7, 9.6 | 32, 33 | 116, 127 | 521, 515 |
| | loans | 5.9, 5.3 | 11.2, 10.5 | 29, 27 | 108, 100 | 490, 418 |
| Halo of 4 ranks | Open MPI | 25 | 50 | 170 | 925 | 7948 |
| | rings | 27, 24 | 68, 62 | 248, 241 | 1502, 1465 | 14240, 14459 |
| | loans | 25, 25 | 62, 63 | 210, 202 | 1713, 1111 | 7035, 7981 |
| Allreduce of 4 | Open MPI | 27 | 47 | 130 | 499 | 2797 |
| | rings | 16, 20 | 33, 41 | 104, 118 | 456, 551 | 2827, 3045 |
| | loans | 16, 18 | 35, 39 | 102, 133 | 416, 586 | 3321, 3142 |

The guess that one copy less must always win was wrong. Up to 64 KiB a ring stays in the cache, and from small pages a ping-pong was 30% slower with loans.
So a message was lent from 128 KiB, or from 1 MiB if the log has small pages. [The first is now 32 KiB](#fewer-passes).

Between machines, timed likewise, 1 MiB took 1.66 of Open MPI's time in a ping-pong, and 1.32 in a halo. The sender's log and its write share one core.
Writes of 56 or 240 KiB in place of 112, and parts of 32 KiB, moved that by no more than the noise, in one run each.

A receiver keeps a dead sender's log in memory until its next MPI call.

These are all runs of `bench/messages` over Open MPI's, by turns, before and after loans, [larger batches](log-growth.md#larger-batches-and-when-to-give-up) and
[collectives that follow the machines](collectives.md#algorithms). The logs were growing. The host was overloaded in the last run before, and in the last two after.
Between machines no gain is established for a ping-pong or a halo, so the larger batches did less than was hoped.

| | 8 B | 1 KiB | 8 KiB | 64 KiB | 256 KiB | 1 MiB | 4 MiB |
|---|--:|--:|--:|--:|--:|--:|--:|
| Ping-pong within a machine | 2.70 9.62 2.92 | 2.96 10.33 2.91 | 1.06 1.36 0.71 | 1.55 3.35 0.94 | 1.81 3.72 1.04 | 1.80 4.05 1.15 | 1.96 4.42 1.44 |
| after | 2.34 4.55 7.65 | 2.69 3.10 10.40 | 1.08 0.78 1.92 | 1.42 0.67 2.79 | 1.00 1.16 2.11 | 1.00 0.97 2.20 | 1.28 1.46 3.08 |
| Ping-pong between two | 1.25 1.62 1.04 | 1.02 1.71 0.87 | 1.14 1.68 0.77 | 1.01 1.55 0.65 | 1.59 2.48 0.91 | 1.83 3.64 1.33 | 2.46 3.17 1.79 |
| after | 1.14 1.25 1.87 | 1.14 1.38 1.46 | 1.17 0.74 1.28 | 0.92 0.68 1.32 | 1.30 0.89 2.00 | 1.61 2.07 2.54 | 2.10 2.26 2.33 |
| Halo, four ranks on one machine | 5.19 3.94 4.75 | 3.52 2.81 2.97 | 1.64 1.08 1.22 | 2.82 3.31 3.18 | 4.23 4.04 3.22 | 5.14 6.18 4.67 | 2.05 2.43 2.07 |
| after | 9.87 3.27 4.69 | 9.49 2.74 3.03 | 1.60 0.97 0.97 | 3.90 3.02 3.22 | 3.50 2.23 2.49 | 3.13 2.90 3.01 | 1.65 1.38 1.58 |
| Halo, 20 on five | 1.30 1.40 0.78 | 1.44 1.71 1.38 | 1.54 1.49 1.36 | 1.78 1.72 1.25 | 2.88 2.70 2.46 | 2.70 3.51 2.82 | 2.13 2.47 2.27 |
| after | 1.52 8.19 1.00 | 1.65 2.82 1.25 | 1.90 14.85 1.09 | 1.67 1.96 1.33 | 2.62 1.50 2.30 | 3.35 2.82 2.80 | 2.20 1.21 2.75 |
| Broadcast, likewise | 0.37 0.38 0.43 | 0.54 0.56 0.61 | 0.90 0.82 0.91 | 1.32 1.18 9.88 | 1.34 1.23 5.41 | 1.86 1.59 3.53 |  |
| after | 0.39 0.15 0.35 | 0.52 0.39 0.56 | 0.82 1.50 0.98 | 0.78 0.82 0.65 | 0.90 0.99 1.65 | 1.09 0.76 1.44 |  |
| Allgather | 1.16 1.08 1.83 | 1.35 1.27 1.24 | 1.34 1.16 1.11 | 1.59 1.47 1.33 | 1.25 1.26 1.28 | 1.38 1.45 1.75 |  |
| after | 1.19 4.28 1.75 | 1.96 12.96 3.07 | 1.21 3.15 1.42 | 1.28 1.32 1.20 | 1.03 0.92 0.97 | 1.27 0.97 1.28 |  |

## The cipher as the copy

Between machines a byte was copied into a record and encrypted there, then decrypted, moved within the buffer and copied to a ring. Now a frame of 6 KiB or more has a record to itself,
which is sealed out of the log and opened into the ring. That saves three copies with [AWS-LC](cipher.md). `ring` works only in place, so there it saves one at most.
The stream's digest stays beside the tag: replay is checked by it, and it covers the log and the rings, which the tag does not.

**No gain is established.** The copies that went were within the cache. These are times over Open MPI's on `5x4`, by turns on the quiet computer, which has only AVX2.

| | 64 KiB | 256 KiB | 1 MiB | 4 MiB |
|---|---|---|---|---|
| halo, before | 1.83 1.83 2.05 | 2.82 2.47 2.35 | 3.01 3.01 2.58 | 1.92 2.05 2.29 |
| after | 1.98 1.96 1.69 | 2.77 3.01 2.25 | 3.19 3.60 3.51 | 2.01 2.43 2.32 |
| after, with protection off | 1.59 1.61 1.32 | 2.10 2.44 1.54 | 2.10 2.64 2.39 | 1.85 2.51 2.05 |
| allreduce, before | 1.29 1.43 1.44 | 1.27 1.29 1.51 | 2.10 1.84 2.08 | 1.69 1.49 1.61 |
| after | 1.31 1.37 1.39 | 1.22 1.31 1.20 | 1.85 2.04 1.94 | 1.27 1.41 1.62 |
| after, with protection off | 1.16 1.21 1.18 | 1.09 1.11 1.03 | 1.18 1.27 1.37 | 1.25 1.27 1.34 |

Three limits stand between these and targets of 1.3 and 1.15.

- **The growing log** is the gap between the last two rows of each: a fifth to a third of the time up to 1 MiB. It ends at the first checkpoint.
- **The cipher.** A MiB takes 55 us at each end with AWS-LC on Zen 5, and 120 with `ring`. With the log's copy and two sums, that is 180 to 310 us on top of the kernel's work, which is all that Open MPI pays: about 150.
  So over loopback a long message between machines takes at least twice Open MPI's time, by calculation. Only a link that is slower than the cores can hide that.
- **Memory.** Open MPI's halo of 1 MiB takes four times what its copies do in a ping-pong, so 20 ranks probably use all of the memory's bandwidth. The log and a wide ring each add a pass through it. No counters could confirm that.

These changes were switched within runs of `halo.c` with protection off, and none was kept ([patch](patches/lane-races.patch)). Figures are median steps in microseconds, in three runs.

| | 32 KiB | 256 KiB | 1 MiB |
|---|---|---|---|
| none | 543, 556, 535 | 4,578, 5,171, 5,466 | 20,120, 22,091, 27,288 |
| take mail after each long send, while it is still in the cache | 628, 648, 637 | 4,749, 5,500, 5,431 | 20,337, 21,837, 26,126 |
| rewind an empty wide ring, as a narrow one is | 536, 580, 522 | 4,500, 4,922, 5,448 | 20,750, 21,769, 26,337 |
| writes of 240 KiB in place of 112 | | 4,778, 5,201, 5,872 | 21,352, 23,647, 27,768 |
| of 48 KiB | 535, 579, 544 | 4,566, 4,667, 5,657 | |
| lend from 32 KiB | 519, 551, 542 | 4,602, 4,992, 5,906 | |
| never lend | 533, 571, 556 | 4,560, 4,859, 6,036 | |

Reductions were left as they are. By calculation, clearing and copying their scratch memory is under a twentieth of their time.

## Fewer passes

### The roofline

All of this section is from the quiet Zen 3, which has no AVX-512. These are microseconds for a MiB with 20 processes at once, from a small program, in one run.

| A pass | us |
|---|--:|
| a new huge page: shared, by `MADV_COLLAPSE`; private | 400 to 520; 440 to 520 |
| new small pages | 1,010 to 1,180 |
| a copy into memory that is not cached, and a read of it: `memcpy`; a loop of AVX2; streaming stores | 330 to 500; 360; 220 |
| a copy out of such memory: `pread`; from a mapping | 440; 460 |

So **20 ranks use all of the memory's bandwidth, and each pass that misses the cache costs 220 to 460 us.** Private huge pages are no cheaper here than shared ones, against the table at the top.
Open MPI's whole halo of 64 KiB to 1 MiB costs 820 to 1,440 us for each MiB that a rank sends. The log's one copy adds 330 to that, and its new pages 400 more while it grows.
In a profile of that halo with protection off, the cipher had 10% of the time and the two sums 9%, which is about 200 us each.
With a sum that costs nothing, **the limit is thus 1.4 to 1.65 of Open MPI's time once the log has its pages, and 1.65 to 2.1 until then** (*calculated*). The target of 1.3 is below it.
The benchmark also flatters its peer within a machine: its buffers never change, so Open MPI's one copy reads lines that the receiver has already.

### What was changed

| Passes over a byte, apart from the kernel's TCP and the cipher | Before | Now |
|---|---|---|
| Sender | a copy, and a sum | one pass for both (`crc/src/wide.rs`) |
| Receiver that keeps up, from a ring | two copies, and a sum | one pass |
| The same from a socket that it reads itself | a sum, and a copy | one pass |
| The same from a loan | two copies, and a sum | one copy, and a sum |

The first and last pieces of a message go the old way. The pieces between were meant to go straight into the receive before too. But only those did that had piled up behind another, so none did if the receiver kept up.
`crc_fast` multiplies 128 bits at a time unless there is AVX-512, and now 256 are. The loop also avoids `memcpy`, which on a Zen 4 took 5 to 20 times as long where the target lay 4 bytes after the source in its page.

These are microseconds, in two runs of `bench/messages --sizes ...` with growing logs. The variants are switches in [one patch](patches/log-past-the-cache.patch), which applies to 9bb36cd9. Each row adds to the one that it names.
Open MPI was timed anew for the old code, and differed from itself by up to a quarter, so **a difference under a tenth is not established.**

| | | 9,000 B | 23,000 B | 64 KiB | 256 KiB | 1 MiB | 4 MiB |
|---|---|--:|--:|--:|--:|--:|--:|
| halo, `1x4` | Open MPI | 22, 25 | 31, 33 | 59, 59 | 175, 211 | 781, 883 | 3669, 4396 |
|  | before | 46, 41 | 94, 82 | 230, 308 | 651, 599 | 4295, 4232 | 9709, 9656 |
|  | a: one pass | 42, 41 | 82, 82 | 182, 209 | 450, 678 | 3367, 4257 | 7631, 8528 |
|  | b: a, and loans from 24 KiB | 30, 41 | 67, 94 | 136, 174 | 488, 490 | 3789, 3842 | 7154, 9276 |
|  | b, and streaming what is lent | 28, 34 | 65, 66 | 148, 176 | 424, 543 | 3430, 3639 | 7374, 8308 |
|  | a, and shipping from the cache | 32, 39 | 67, 78 | 175, 192 | 471, 669 | 3227, 5034 | 7741, 10682 |
| halo, `5x4` | Open MPI | 76, 84 | 101, 109 | 350, 360 | 942, 961 | 3603, 4330 | 17698, 20026 |
|  | before | 139, 130 | 246, 235 | 672, 623 | 2377, 2448 | 12096, 14124 | 34285, 47265 |
|  | a: one pass | 139, 150 | 251, 295 | 581, 595 | 2497, 2728 | 13727, 14116 | 41413, 43457 |
|  | b: a, and loans from 24 KiB | 127, 135 | 244, 270 | 626, 537 | 2281, 2603 | 12791, 14722 | 38050, 42456 |
|  | b, and streaming what is lent | 121, 134 | 237, 253 | 616, 573 | 2488, 2267 | 13872, 12644 | 39112, 36448 |
|  | a, and shipping from the cache | 137, 129 | 275, 289 | 665, 656 | 2460, 2296 | 13691, 13207 | 41590, 40453 |
| allreduce, `1x4` | Open MPI | 21, 14 | 38, 28 | 65, 44 | 199, 112 | 769, 388 | 2917, 2626 |
|  | before | 25, 30 | 48, 53 | 93, 103 | 489, 395 | 1251, 1891 | 7653, 10012 |
|  | a: one pass | 20, 24 | 48, 41 | 71, 76 | 260, 285 | 1039, 1266 | 7002, 7851 |
|  | b: a, and loans from 24 KiB | 24, 23 | 36, 44 | 82, 84 | 239, 254 | 931, 940 | 6477, 6407 |
|  | c: b, with both kinds of streaming | 25, 24 | 44, 51 | 85, 103 | 239, 239 | 862, 897 | 6097, 5803 |
|  | c, with no segments | 22, 28 | 43, 42 | 77, 92 | 233, 260 | 708, 746 | 5572, 5593 |
| allreduce, `5x4` | Open MPI | 165, 162 | 193, 191 | 300, 263 | 860, 746 | 3026, 2577 | 11811, 10412 |
|  | before | 121, 129 | 208, 207 | 392, 407 | 1084, 1152 | 5854, 5977 | 15942, 18634 |
|  | a: one pass | 117, 123 | 183, 178 | 385, 405 | 1092, 1126 | 5538, 5412 | 17363, 16659 |
|  | b: a, and loans from 24 KiB | 121, 129 | 191, 187 | 403, 411 | 895, 888 | 6053, 5155 | 18426, 15306 |
|  | c: b, with both kinds of streaming | 122, 118 | 191, 195 | 409, 424 | 826, 947 | 5084, 5232 | 14410, 16139 |
|  | c, with no segments | 122, 134 | 191, 185 | 400, 413 | 843, 910 | 4630, 4845 | 12993, 14785 |

One pass and earlier loans were kept, with segments of 512 KiB, which at these shapes is the same as none. Between machines no gain is established for a halo.
The halo of 1 MiB is out of line with its neighbours. By calculation the logs pass half of their first budget at that size, so it probably includes a checkpoint.

These are all runs of the old and the final code, by turns, as time over Open MPI's. Python ran only on a busy computer, where it gave the right answers and about C's ratios.

| | 9,000 B | 23,000 B | 64 KiB | 88,000 B | 256 KiB | 1 MiB | 4 MiB |
|---|--:|--:|--:|--:|--:|--:|--:|
| Halo, four ranks on one machine, before | 2.05 1.80 1.73 | 2.83 2.98 3.14 | 3.49 3.62 3.38 | 3.80 3.77 3.22 | 4.33 4.92 4.07 | 4.53 3.41 3.04 | 2.47 1.76 2.18 |
| after | 1.62 1.22 1.80 | 2.25 1.90 2.88 | 2.57 2.58 2.47 | 2.54 2.55 2.34 | 2.83 4.97 4.18 | 4.19 2.87 2.71 | 2.03 1.62 1.97 |
| Halo, 20 on five, before | 1.34 1.82 1.65 | 2.23 2.49 2.35 | 1.94 2.11 1.83 | 2.28 2.35 2.04 | 3.15 2.97 3.08 | 2.95 2.43 3.08 | 2.05 1.83 1.99 |
| after | 1.40 1.80 1.48 | 2.15 2.78 2.25 | 1.83 1.70 1.68 | 2.12 1.96 1.66 | 2.42 2.47 2.97 | 3.38 2.31 2.65 | 2.04 1.70 1.87 |
| Allreduce, four ranks on one machine, before | 1.15 1.15 0.95 | 1.23 1.07 1.17 | 1.32 1.29 1.44 | 1.78 1.50 1.53 | 2.02 2.40 1.75 | 2.70 2.16 2.63 | 1.78 1.86 1.85 |
| after | 1.06 1.13 0.98 | 1.16 1.22 1.14 | 1.10 1.61 1.29 | 1.48 1.62 1.44 | 1.20 1.64 1.37 | 1.75 1.91 1.72 | 1.10 1.21 1.23 |
| Allreduce, 20 on five, before | 0.66 0.73 0.69 | 1.07 1.04 0.98 | 1.51 1.42 1.47 | 1.49 1.34 1.40 | 1.91 1.81 1.76 | 1.69 1.94 1.58 | 1.33 1.63 1.36 |
| after | 0.64 0.67 0.72 | 0.90 0.95 0.87 | 1.45 1.35 1.53 | 1.27 1.17 1.27 | 1.69 1.60 1.58 | 1.36 1.34 1.38 | 0.99 1.43 1.29 |
| Halo on five, Fortran, after | 1.86 | 2.33 | 1.95 | 1.89 | 2.82 | 2.28 | 2.00 |
| Allreduce, likewise | 0.75 | 1.06 | 1.52 | 1.26 | 1.43 | 1.18 | 1.01 |

**The allreduce misses 1.15 at most sizes.** It is made of the same transfers: each rank logs nearly twice the operand, at 730 us for a MiB while the log grows, which is half of Open MPI's whole time for 1 MiB (*calculated*).

**ROMS misses its target too,** which was MPICH's time. On `5x4` it took 1.35, 1.27 and 1.26, and in earlier runs with protection off 0.99 and 0.94. So the transport is not the cause, and the sum and the cipher are under 2% of its profile.
That cost was not apportioned on the quiet computer. On a busy one, a run of 16 s against 11 s with protection off lost about 0.75 s at its start, as much at its first checkpoint, and 0.5 s in writing its files. Clearing new pages had 6% of its samples.
Its runs are short, so the start and the log's growth weigh more than in a real job. No limit is known to stand in the way.

| Rejected | Why |
|---|---|
| Streaming stores for what is lent | a tenth at some sizes and nothing at others, for a wider interface between the engine and its port |
| Putting a message together in the cache, shipping it from there, and streaming it into the log | by the roofline it saves 110 to 140 us for a MiB. None of that showed |
| Writes of 60 KiB in place of 112 | no gain for a halo, and a slower ping-pong |
| Logging once what a collective sends to several | not built. It would save a third of what an allreduce of four logs, but a page would have to be kept for streams that the daemon has yet to hear of |

## Results

All of these are from before loans.
These are times over Open MPI's from `bench/messages`, on the quiet Zen 3 with default settings, one run each. The logs were growing throughout.
The changes were not timed apart. `5x4` is five machines of four ranks.

| Before / after | 8 B | 1 KiB | 8 KiB | 64 KiB | 256 KiB | 1 MiB | 4 MiB |
|---|---|---|---|---|---|---|---|
| ping-pong, `1x2` | 3.64 / 4.20 | 4.66 / 4.90 | 1.06 / 0.90 | 2.38 / 1.65 | 2.95 / 2.30 | 3.67 / 2.71 | 4.34 / 3.46 |
| ping-pong, `2x1` | 1.18 / 1.27 | 1.24 / 1.25 | 1.29 / 1.19 | 1.50 / 1.19 | 3.88 / 2.11 | 5.11 / 3.01 | 4.29 / 2.49 |
| halo, `1x4` | 3.55 / 3.97 | 2.98 / 2.69 | 1.52 / 1.18 | 4.99 / 3.27 | 5.87 / 4.07 | 7.64 / 5.77 | 4.85 / 3.14 |
| halo, `5x4` | 0.95 / 1.00 | 1.57 / 1.55 | 1.75 / 1.70 | 1.79 / 1.57 | 4.26 / 2.62 | 4.97 / 3.24 | 3.85 / 2.39 |
| allreduce, `1x4` | 3.02 / 3.37 | 2.80 / 2.91 | 0.89 / 0.95 | 1.23 / 1.05 | 1.60 / 1.47 | 1.85 / 1.55 | 2.87 / 2.45 |
| allreduce, `5x4` | 0.53 / 0.57 | 0.88 / 0.90 | 0.80 / 0.78 | 1.31 / 1.27 | 1.25 / 1.20 | 1.79 / 1.79 | 1.61 / 1.61 |

The guess that fewer sums must help short messages was wrong. A message of 8 B lost about 0.1 us, to the trailer's three tiny sums and to values that were
stored in parts and loaded whole. These are the best nanoseconds for a rank that sends to itself, on the busy Zen 5, in three runs by turns.
Compiling the loop for each wire and fetching the log ahead gained nothing there. Sparing a wait its fence when all has left, with more inlining, gained about 25.

| | 8 B | 944 B, as in the halo benchmark | 4 KiB |
|---|---|---|---|
| before | 632, 575, 589 | 851, 778, 785 | 1355, 1210, 1304 |
| after all of that | 631, 625, 625 | 723, 726, 728 | 968, 944, 972 |

With protection off, allreduce on `5x4` took 1.20 at 1 MiB and 1.50 at 4 MiB. So an operand is now reduced in portions of about 1 MiB, whose scratch memory stays in the cache.
That was not timed again.

These had protection off, in the same set of runs. All-to-all is the worst. Like a halo it is nothing but transfers, so no other algorithm would mend it.
Fortran and mpi4py gave the right answers, but ran only on a computer that was too busy to time them.

| After | 8 B | 1 KiB | 8 KiB | 64 KiB | 256 KiB | 1 MiB | 4 MiB |
|---|--:|--:|--:|--:|--:|--:|--:|
| strided halo, `1x4` | 4.12 | 1.13 | 1.01 | 1.31 | 1.24 | 1.22 | 1.31 |
| gather, `1x4` | 3.03 | 3.14 | 0.64 | 1.24 | 1.18 | 1.21 | 1.06 |
| gather, `5x4` | 1.81 | 1.60 | 1.29 | 0.73 | 0.91 | 0.79 | 0.64 |
| all-to-all, `1x4` | 3.54 | 1.98 | 0.95 | 2.10 | 2.33 | 3.17 | 2.77 |
| all-to-all, `5x4` | 0.67 | 0.51 | 1.03 | 1.48 | 1.95 | 2.16 | 2.21 |

One set of runs, of ping-pong and halo with protection off, was cut off and gave no output. The cause was not found.
On four cores of the busy Zen 5 such runs ended, with the final code. Here too each is one run, with protection off.

| After | 8 B | 1 KiB | 8 KiB | 64 KiB | 256 KiB | 1 MiB | 4 MiB |
|---|--:|--:|--:|--:|--:|--:|--:|
| ping-pong, `1x2` | 2.17 | 1.41 | 0.54 | 0.67 | 0.54 | 0.52 | 0.49 |
| ping-pong, `2x1` | 1.04 | 0.87 | 0.96 | 0.63 | 1.02 | 1.49 | 2.13 |
| halo, `1x4` | 3.40 | 2.49 | 1.05 | 1.95 | 1.46 | 1.89 | 1.30 |
| halo, `2x2` | 0.75 | 0.79 | 1.04 | 1.42 | 2.73 | 1.99 | 1.82 |
| broadcast, `1x4` | 3.36 | 1.99 | 1.46 | 0.96 | 0.72 | 0.64 | 0.66 |
| broadcast, `2x2` | 0.73 | 1.13 | 1.17 | 1.03 | 1.60 | 1.07 | 1.17 |
