# Breaking real jobs

The simulator checks the protocol. It cannot see what the kernel, the allocator or a disk does to a daemon, so every fault
is also made to happen to real processes: once each in `tests/e2e/faults`, and at random in `tests/chaos`.

## How the faults are made

| Fault | How | What was not used |
|---|---|---|
| power loss, cuts, resets | each job has its own user and network namespace, and nftables drops or resets by address | killing alone: the kernel closes the connections, which is the easy case |
| full disk | a 4 KiB tmpfs in the daemon's mount namespace | |
| hung or slow disk | a preloaded library blocks the store's reads, writes, syncs or deletions on a lock that the test holds | `fsfreeze` needs root, and cannot pick one stage of a checkpoint |
| other libraries | a bind mount that one machine sees | |

No fault test races its job. The program stays at the chosen moment, or goes on and on, until the test makes a file.

## Results

All on one machine of 32 cores, shared with builds and other tests at a load average of 30 to 280. The long runs kept their
stores in memory (`TMPDIR=/dev/shm`), after other work had saturated the disk and once filled it. `make test` uses the disk.

Both runs below are of commit 764df22, with shorter failure timeouts than the default of 3 s.

    tests/chaos --faults 2000 --jobs 16 --seed 43 --failure-timeout 1000

**2,744 faults in 54 jobs and 663 s, with no violation.** Each job has 6 ranks, and k of 2, 3 or 4. Forty ran `orphans.c`, and
14 the yardstick with wildcards. Ranks were restarted 1,824 times, never one that had survived.

| Power loss | Crash | Pause | Cut, one way or both | Bad link | Resets | Hung disk | Damaged copies | Rank killed | Console killed |
|---|---|---|---|---|---|---|---|---|---|
| 558 | 390 | 279 | 400 | 115 | 116 | 136 | 127 | 536 | 87 |

    tests/chaos --endure 84 --failure-timeout 1500

**One job lost 84 machines and came to the right answer.** `can_lose` was back at 2 after each. Positions start just below
2^32, so they cross it. The last two columns are the one daemon that lived throughout.

| Loss | Memory of 7 daemons, MiB | Stores, MiB | Descriptors | Its memory, MiB | Its descriptors |
|---|---|---|---|---|---|
| 1 | 19.4 | 28.0 | 205 | 2.9 | 29 |
| 12 | 31.3 | 32.1 | 220 | 5.9 | 32 |
| 24 | 32.9 | 35.4 | 212 | 6.2 | 34 |
| 36 | 32.9 | 34.3 | 217 | 6.5 | 36 |
| 48 | 32.7 | 30.8 | 216 | 6.7 | 34 |
| 60 | 33.4 | 35.8 | 216 | 6.8 | 36 |
| 72 | 34.6 | 33.6 | 221 | 7.0 | 37 |
| 84 | 35.4 | 33.8 | 218 | 7.1 | 37 |

That daemon still gains about 17 KiB a loss. The roster's events and lost machines are the likely cause, and both are bounded.

An independent review pointed out that moving the stores to memory after a failed run had made the test easier. So the same 84 losses
were run again with the stores on disk, beside `make test`, on the build of 8fdc2a6. Everything stayed level: the daemons had 54 MiB at
loss 20 and 60 MiB at loss 84, and the stores 79 and 73 MiB. [Log blow-up](log-blow-up.md) has what a saturated disk does to them.

### With forecasts and rounds

[The audit](../audit/README.md) was brought up to date from the documents alone, and run with `tests/chaos` on the same shared
computer, at a load average of 15 to 50. Stores were on disk. Each row was run once.

| Commit | Command | Result |
|---|---|---|
| 20d7691 | `audit/run --at-once 3` | 71 scenarios, 2.6 million messages, 818 restarts: nothing broken |
| 20d7691 | `tests/chaos --faults 2200 --jobs 12 --seed 9001 --failure-timeout 1000` | 2,865 faults in 54 jobs and 771 s, 1,922 restarts: no violation |
| 6dfc6aa | `audit/run --at-once 3` | 71 scenarios, 2.6 million messages, 820 restarts: nothing broken |
| 6dfc6aa | `tests/chaos --faults 900 --jobs 10 --seed 9101 --failure-timeout 1000` | 1,383 faults in 24 jobs and 358 s, 933 restarts: no violation |
| 72e066b, which changes only the clock | 11 scenarios of forecasts and the clock | nothing broken |

Of the audit's 36 promises, 31 held. It does not check `stop` and `resume`, full scale, unlike CPUs, encryption or files.

With two loggers answering, traffic that never varied went on for 8,256, 13,760 and 19,136 receives. When a habit that was being
forecast broke, nothing left the rank. Failures fell on both sides of a commit, as the checkpoints that were restored on 6dfc6aa show:

| Machines were destroyed | after capture | in the last deposit | with all stored, unheard | within 4 ms of the last sync | once a vault knew | after trimming |
|---|--:|--:|--:|--:|--:|--:|
| the round did not count | 5 | 4 | 5 | 6 | | |
| it did | | 2 | | 7 | 5 | 5 |

A round can still be committed after a failure in its last deposit, if the lost machines had already reported.

The audit found two bugs, both in `MPI_Wtime` after a restart, with `forecast-storm`. Neither changed a result.

| What was wrong | How often | Fixed in |
|---|---|---|
| The clock ran 293 ms ahead, and stayed there | 1 restart of 480 | ada3000 |
| After its jump to the true time, it followed inherited forecasts unchecked: 80 us was shown as 201 | 3 of 720 | 20d7691; then 0 of 1,680 |

Afterwards the clock's checker was tightened to the letter of [Limits](../docs/limits.md), which gave the wider tolerance from a fixed
0.25 ms. `forecast-losses-tight-clock` then failed on 72e066b: with a slack of 3 ms, 604 us was shown as 203. That fits a threshold of a
fortieth of the slack, which the checker had allowed in the runs above. The clock now keeps to the page, and the scenario was left as it was.
The whole audit then held on cecf6f7.

## What was found

| Found by | What was wrong | Now |
|---|---|---|
| a cut between two machines | Both answered the voters, so neither was lost, and the job stalled for ever. Likewise with TCP alone blocked, or only large packets | After 10 s of failed connections the end with more bad links is replaced. If neither can go, the job halts after `--wait-for-machines` |
| a hung read of spilled log | The member thread went on answering for a daemon that did nothing | A watchdog ends a daemon whose courier has used no CPU time for 15 s. A busy one is left alone |
| random faults, seed 1 | Once the last founder had gone, no machine could join | Joiners also greet the addresses announced in the job directory, or the one given with `--via` |
| reading the code for the library test | Libraries were compared only by a restore, so not before the first checkpoint, and three unfit machines halted a job that had a fit one | The program and its libraries are part of a machine's platform, which placement follows |
| two silent vaults, three times over | The patience for a vault was twice the time that the last checkpoint took, waits for silent vaults included. It grew until no checkpoint was made for over 70 s | It follows the time of the deposit that succeeded, and the vault that failed last is tried last |
| `mpiexec -n 4 --log-memory 4MiB seq 10000000`, once 60 s instead of 3 | The console synced on every turn and received nothing meanwhile, so it took 1 MiB a rank for each sync. With 300 ms added to each sync it had not finished after 100 s and 304 syncs | It receives for as long as the last sync took: 4.5 s and 6 syncs |
| endurance | One daemon grew from 8 to 54 MiB, because glibc kept the blocks of finished vault threads in their arenas | Fixed thresholds for `mmap` and trimming: 7 MiB |
| endurance | Its descriptors rose from 30 to 110, with knocks on silent machines that the kernel repeats for two minutes | Knocks are closed after 2 s, and calls to a vault after 10 |
| endurance | A deposit from a lost machine kept its thread and partial file for 60 s | Transfers end when their machine is lost |
| programs written by an independent tester | A rank whose script piped its stdout (`model \| tee log`) was restored without the pipe, and the log came out short with code 0 | Only the daemon's own pipes count as stdout. Any other is reported, and halts the job if the rank fails |
| the same | `sysinfo` was not recorded, so printing the free memory halted a replay | It is recorded |

A replayed hello from a daemon that the roster has forgotten does not oust its successor, because joins are ordered by the
daemon's start. `crates/control/tests/rules` holds that.

## Lanes

An independent review read the lanes of bc42cae, and wrote `faults::lanes`, the loom tests of a lane's two ends, and the fuzz targets
`lane_frames` and `lane_memory`. Random faults seldom strike a rank that holds a lane's lock or is in mid-frame, so `lane_faults.c` traces its
system calls and signals it at that moment. Each test first waits until a lane's rings have resident pages, which shows that lanes are in use.
The figures are single runs, on a machine with a load average of 80 to 290.

No wrong answer, orphan or restarted survivor was found. These were, all but the last by reading:

| What was wrong | Seen | Now |
|---|---|---|
| Any user of the machine could send to the abstract socket on which a rank sleeps, and pass it a descriptor. The rank then closes that | User `nobody` passed a TCP socket that lingers for 12 s, and the job stood still for all of the 8 s that it was watched | A socket filter drops what lacks a secret (38ecf63). The same attack holds up only the attacker |
| A second thread that wanted the runtime kept sending to the rank's own socket. Unread datagrams count against their sender, which then could not wake its neighbours. They would sleep for 250 ms | not in a job | It sends only if none is waiting (38ecf63) |
| A receiver that could not take a lane, for want of a descriptor, gave no credit. Its daemon did not know, so each message waited until the sender's daemon took over | With `ulimit -n` lowered to 256 in one rank, a mesh of four ran at 12% of its former rate | The rank says so, and is left out of lanes for 20 s (8442ca5): 93% |
| Where receivers had no room for more lanes, senders replaced the ones that they had every 2 s, for ever | 48 ranks on 12 machines, all to all: 2,802 lane ends opened in the second 20 s | A lane stays unless a new one would reach more, and a refusal holds for 20 s (8442ca5): none |
| Lanes could take up to 38 descriptors of a daemon for each rank, and so those that it needs for a recovery. Calls for lanes each had a thread, without bound | not in a job | They get only what is left over, and at most 32 calls are read at once (8442ca5) |
| Positions that a rank had written over its lanes could overflow a sum in the daemon | by the fuzz target, as a sum that would not fit | The sum saturates (e8f684d) |

Afterwards three jobs of `lanes.c burst` ran for 120 s each, with logs of 4 MiB, of 64 MiB, and no protection. Ranks were stopped or killed, at any
moment or with the lock, and their lanes reset or damaged, 595 times in all. Every message was right, and only the 120 killed ranks restarted.
On 8442ca5, `tests/chaos --faults 250 --jobs 5 --seed 1` made 494 faults in 9 jobs, with no violation.

Two more delays showed when a rank sent a long message and then computed for 11.5 ms, over and over. The figures are medians of the time to its arrival.

- The first write of a long message made the send before it look as if it had been followed at once, so each message's end waited for the next.
  Between machines, 100 kB took 11.7 ms. It now takes 0.15 ms.
- A rank woke its daemon only when it first became stuck for credit, and not for each further message. Within a machine, 400 kB took 21 ms. It now takes 0.15 ms.

What remains:

- In that test, messages of 400 kB and 2 MB between machines still took 4 to 10 ms, against 0.2 to 3.4 ms at 7d0a127. The cause is not known.
- A rank can write over the rings and marks of the neighbours with which it shares a lane. The daemon survives that, but cannot tell.
- A grant takes the two lowest free descriptors for a moment. Another thread that opens a file just then gets a higher number.
- `poll` refuses more descriptors than `ulimit -n`. A rank that lowers that below the number of its lanes, which is at most 27 with its own
  socket, no longer sleeps, and gets those streams only through its daemon's repairs. This was not tried.
- A rank that computes keeps its retired lanes, and those in grants that it has not read, until it next calls MPI.

## False alarms, and checks that were replaced

- Two runs lost a paused daemon for no reason. It had been sent SIGHUP when the shell that started the run in the
  background exited. The driver now says how a daemon ended. Start a long run in the foreground, or with `setsid`.
- A run of 2,615 faults gave up on seed 43 at step 18,500 of 20,000. It was still printing: `REGROW_TEST_PATIENCE` had been
  lowered from 600 to 70. The run above starts with that seed.
- The endurance run first required one machine's store to stay level. That follows its share of the copies, which changes
  with placement. Now the total must stay level, and no file may outlive five losses, which found the partial files above.
- With the disk saturated, memory and disk are about double while deposits queue. A run of 30 losses, during which other
  work saturated it, failed the check for that reason.
- The audit's regular load first gave other bits than its reference, in which nothing had failed. It changed neighbours without
  a meeting, so a wildcard could rightly match a later step's message. Its clock checker first put incarnations in the wrong order,
  and assumed that inherited forecasts span at most twice the slack. One spanned 26 ms.

## A review of changed tests

Every change to an existing test from 6544425 to 6dfc6aa was read by someone who had not written it.

| Change | As strict as before? |
|---|---|
| a survivor's pid may move to a descendant | No: it could at any time. Now only before the rank has sent, received or checkpointed anything (4ffd886) |
| the checker `redundancy` accepts provisional checkpoints | No: even those never committed. Repaired in 20a9b41 |
| the checker `saved`, rewritten | Stricter about outcomes, each of which must be stated truly in what is saved. A message no longer waits for forecasts of the future, nor for the tally of sends, which states no outcome |
| the checker `durable`; `ForgetMisses` now caught by `saved` | Yes |
| `a_script_that_is_lost_in_a_restore_is_reported`, replaced | Stricter: the script must go on and end once, or the job must halt |
| a capture's progress is read from the staging's contents; a rename to `.blank` counts as a removal | Yes: the same moments are hit, and the tests fail if they are not |
| twenty random kills, without privilege | Stricter |
| the tests of large messages take turns | The same assertions, under less load. On 20d7691 all three passed side by side, beside `tests/chaos` |

## Limits

- A link that is always reset before any frame gets through counts as bad, and a courier that uses 15 s of CPU time without
  ending a tick as stuck. Both have unit tests only.
- A replayed hello under a name that nobody holds adds a machine that does not exist, until it is found silent.
