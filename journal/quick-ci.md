# One queue for all tests

## The problem

`make test` took 32 minutes on 32 cores, and once filled the disk. Seven runners took turns or ran side by side, and each assumed that it owned every core.
The end-to-end tests reserved half a core for each rank, and a case three cores, whether they worked or waited. Tests compiled old releases, one after another, and h5py, beside jobs with timeouts.
No test's time was kept.

## The edit loop

These are single runs on 8 busy cores.

| Change | Result |
|---|---|
| `default-members`, so that `cargo build` turns on no feature for testing | `make` after `cargo build` has nothing to compile. It compiled 15 crates again, for two minutes |
| the 46,000 generated lines of `mpi` in modules of 16 calls, and an incremental release build (`make dev`) | 21 s from an edit of `interpose` to a staged build. `mpi` alone took 63 s. The two changes were not timed apart |

The library exports the same symbols. A profile with less optimization was not needed, and would have cost another directory of compiled dependencies.

## Options for the scheduler

| Option | Verdict |
|---|---|
| nextest, with the scripts behind `libtest-mimic` | Not tried. Its weights are whole threads, set by filters in a file, and it does not look at the machine. It would need a second scheduler for the builds, an adapter for each script, and a parser for skips and expected failures |
| keep one process for the end-to-end tests, with more ranks to a core | Not tried. Ranks say little of load, and it gives neither a test's CPU time nor an order |
| a queue of our own, with a process for each test | Chosen |

Daemons detach, so a test's own `rusage` misses most of its work. Each test therefore runs under a subreaper, which also ends whatever is left.

Two rules admit the next test. The recorded cores of the running tests must fit, which stops a crowd from starting at once. And `/proc/stat` must show the room,
which covers new tests, other machines, and records that are too low. Nothing overtakes, since a stream of small tests would starve a wide one.

Three statics coordinated tests within one process, and would silently have stopped: the set of built programs, the installing of Python, and the turn at the disk. They are file locks now.
The fourth, the reservation of ranks, now matters only under `cargo test` and within one test.

The test programs are still compiled at first use, but once, and each under its own lock. They take about a minute of CPU time in all, and building them beforehand would need a list of them with their flags.

## What was measured

One run, on 32 cores beside other builds and tests, with the queue allowed 1.6 times the cores. The load was 100 to 600, so the wall times say little, and spinning inflates the CPU times.

| Part | Tests | Core-seconds |
|---|--:|--:|
| all builds and lints, from a fresh clone (8 minutes, 7.6 GB) | | 6,200 |
| end-to-end | 1,635 | 18,000 |
| emulated computers | 17 | 3,800 |
| cases and known issues | 163 | 1,900 |
| the crates, simulator and model check | 1,443 | 1,400 |
| MPICH's suite | 885 | 1,100 |
| the audit | 65 | 800 |

The tests took 25 minutes, and no fault test failed. The names of the 3,078 Rust tests were the same as cargo's own list.

That is 33,000 core-seconds, or 17 minutes of 32 full cores. So 15 minutes is within reach only if an idle machine needs much less CPU time, which this run cannot show.
What remains is work and not waiting: `faults::`, `models::`, `recovery::` and `promises::` have over half of the end-to-end tests' CPU time.

On the same 32 cores with nothing beside it, a fresh clone took 21 min 46 s: 4 min 49 s to build, and the rest for 4,473 tests, in 37,000 core-seconds. **The goal of 15 minutes is missed.**

## What went wrong

With all cores allowed, the load average stayed between 100 and 220. A wide job that is starved is recorded as narrow, and so is started beside too many others again. An emulated case took 721 s,
and a race in one case showed. So the queue now keeps three quarters of the cores busy by default.

The first run's one failure was the queue's own. Clippy and loom built in `target/clippy` and `target/loom`, beside the main build. One of them came first and made `target` without `CACHEDIR.TAG`,
so the test of links read generated documents. They now build under `build/`.

The guess that a case keeps a quarter of a core busy came from seven of them. The mean of all is 0.7.

## Not done

`tests/known-issues`, `tests/reproducers` and the cases are still separate harnesses, with their own classes called `Job`. They share only the queue.
