# Capture: stop and copy, or fork

A rank's pause stalls the whole job. Forking promises a far shorter one: the child captures itself, and the program runs on.
[An earlier estimate](transparent-checkpoints.md) timed only the `fork` and the faults. This race built both sides in full, and
restored and checked every image. The fork side is in commit 444653a, and works for programs of one thread.

    git checkout 444653a
    cargo run --release -p regrow-snapshot --example capture_race -- 256

One process has 256 MiB, and does a fixed amount of work on a part of that, with a capture at the start. Milliseconds, in three
runs by turns on a shared computer (a 32-core Xeon virtual machine, Linux 6.18, load average about 80):

| Rewritten | Side | Pause | In all | CPU, with the child's | Faults in the program |
|---|---|---|---|---|--:|
| all | no capture | | 419, 427, 413 | 419, 427, 412 | 1 |
| | stop and copy | 41, 43, 49 | 447, 464, 461 | 447, 464, 461 | 0 |
| | fork | 17, 12, 12 | 569, 557, 536 | 711, 695, 657 | 65,540 |
| 25% | no capture | | 416, 402, 402 | 416, 402, 397 | 0 |
| | stop and copy | 47, 41, 40 | 451, 437, 427 | 451, 437, 426 | 13 |
| | fork | 10, 9, 10 | 451, 444, 466 | 600, 580, 604 | 16,388 |
| 5% | no capture | | 341, 374, 375 | 341, 374, 375 | 0 |
| | stop and copy | 44, 56, 58 | 385, 428, 434 | 385, 428, 432 | 12 |
| | fork | 17, 9, 15 | 401, 356, 410 | 543, 482, 529 | 3,280 |

**Stop and copy stays.** A time-stepping model rewrites nearly everything, and then fork costs the program 120 to 150 ms against
28 to 49. It draws level at a quarter. Even where it wins, its child needs some 130 ms of a core that real machines do not have
spare. And the pages that are copied on writing are a second copy of the rank, beside staging.

## The first capture

Only from the third capture on was the pause that of a `memcpy`. The first had to allocate staging, and the second to map it. A
short run has three. So the daemon now gives staging its pages in the background, as soon as the rank's size has settled.

- **It never writes to the file**, because the rank may begin a capture at any moment. It only extends the file, and has the kernel
  fill what is missing.
- **It asks for huge pages.** Mapping 256 MiB of small ones costs the rank 13 to 26 ms, and of huge ones 0.2 ms.
  [They are not always worth having](storing-checkpoints.md#huge-pages).

`bench/programs/pause.c` prints a real rank's pauses beside a bare copy. Five ranks of 256 MiB, on the same loaded computer, with
both builds running at once. Milliseconds, the range over ranks:

| | Bare copy | First pause | Second | Third |
|---|---|---|---|---|
| before | 35-39 | 139-199 | 62-91 | 36-55 |
| with staging warmed | 35-46 | 55-69 | 39-70 | 38-68 |

With 20 ranks at once on an otherwise idle 32-core EPYC, the eight ranks that were read had bare copies of 55 to 110 ms and pauses
of 41 to 116 ms. The first pause was 0.7 to 1.4 times the rank's own bare copy. The median of all was 1.2 times, and the worst 2.0.
