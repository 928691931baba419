# Own schedules: durability among neighbours

**Decision:** a checkpoint with short tails becomes durable by a rule among the machines that talk, and no longer by a [round](log-tails.md).
The rules are in `crates/protocol/src/durability`. The real `Machine` and `Ledger` follow them when `Config::has_own_schedules` is set.
**Only the simulator sets that so far.** [What remains](#what-remains) lists the steps to the daemon.

## The problem

A round is for the whole job. One slow link stopped ranks that never talk to it for 5 to 8 s, and an idle spare that lost packets stopped the job for 4 s.
On 512 machines something is always slow. A recovery also asks every machine for carried receipts: with one machine paused, an unrelated restart took 15 s.

## What a study tried first

It had its own model, in which a node was a machine, and searched 8.6 million states.

| Option | |
|---|---|
| Independent checkpoints with whole tails | Half an interval's traffic in each: 1.4 times the image at 20 s (calculated), and [175% of the payload](log-tails.md#the-race) (measured) |
| Durable once the direct receivers are stored | Wrong for ranks, since two machines can hold a long chain of them |
| No log within a machine | One rank's crash would roll its machine back |
| Hops between machines, with batches that may overlap, and tails that may go back | Its model broke both |
| **Hops between machines, one batch at a time, and a jump at a restart** | chosen |

It found that unaligned pauses cost four times as much as aligned ones, so the schedule stays as a hint.

## What had to change

The study left out ranks that crash alone or are spread over survivors, drains, archives and resumes. Each counterexample below is a deliberate bug of the model.
`a → b` means that a's checkpoint leans on b's.

| The study's rule | What breaks it | Now |
|---|---|---|
| Look along k-2 hops | k = 3. a → b → c, and a is certified. c crashes before its capture is stored, and the machines of a and b are lost. b jumps, and c lacks bytes. Rounds survive that | k-1 hops, and one hop out of the rack. No announcement need then be saved |
| A crashed rank counts as its machine | a → b → c, and all three crash. Today any number may | The daemon keeps a crashed rank's log |
| An inherited checkpoint is certified later, in its batch | A batch that is spread over survivors is on no machine. This was not modelled | A jump makes it certified. Otherwise the rank replays past it, and takes one with whole tails |
| Each machine is repaired by itself | k = 2, given the row above. a is lost, b jumps, and a is repaired. Then b is lost and c crashes | The losses count until all ranks are repaired |
| Tails never go back | It guarded the repair of single machines | Dropped. The model lets tails go back in every run, so the study's tenth bug is none here. `RepairsMachineByMachine` takes its place |
| A gather asks the lane peers of unrepaired machines | a carries a receipt to b, which saves one that depends on it. Both are lost, and only b's loggers have it | It must ask their loggers too |
| The same | b has been restarted by the time of a's gather | It must count b until a sweep |

**The price** is that a loss counts against the next for a little longer, as it does until a [sweep](../docs/architecture.md#carrying).
A rank that crashes and then cannot start on its machine has lost its log, and so counts as a lost machine.
A machine whose rank crashes in a closed batch stores whole tails until that rank is repaired. That last rule is argued: the search for its bug did not end in 40 s.

The schedule has no rule for adopting a neighbour's interval. A busy receiver follows a sender that has captured, which costs a capture's delay for each hop.

## The model check

`tests/model-check/src/neighbours` drives the real `Durability`, `Heir`, `Repairs`, `may_start_from` and `is_kept`. It takes as given that what is on k replicas survives,
and notices arrive at once. All ranks cut an archive at the same step, so leaning across a cut is left to the simulator. Whole `Machine`s are not searched with own schedules.

    cargo test -p regrow-model-check --test own_schedules           # 15 s on eight loaded cores
    cargo run --release -p regrow-model-check OWN_SCHEDULES         # the long runs

| Job | States |
|---|--:|
| a ring of three, k = 3; two losses and a crash | 220,342 |
| a chain of four, k = 2; a loss and a crash | 99,237 |
| the same with three in a rack; three losses | 257,785 |
| the same on two machines; a loss, with ranks spread | 88,182 |
| a pair, over two checkpoints; a loss and a crash | 156,711 |
| the same with a loss, a drain, an archive and a resume | 418,937 |
| a ring of three, k = 2; three losses, which may halt | 103,727 |
| **long runs,** 224 s in all: the ring of three over two checkpoints; two losses | 1,812,539 |
| the chain on two machines, k = 3; two losses and a crash | 2,715,404 |
| the chain with three in a rack; three losses and a crash | 4,369,449 |
| the chain, k = 3; three losses and a crash | 5,145,588 |
| 16,000 random walks of four or eight ranks, with every kind of fault | 2,412,900 steps |

No rank lacked a payload, and every state could finish. Twelve deliberate bugs are caught: nine of the study's ten, and three new ones.

**A wrong guess.** At first the model let a rank that jumps keep the log that it had before the jump. That log ends where replay had got to, short of the new tail.
`IgnoresRacks` went unnoticed, which showed it.

`tests/model-check/src/peers.rs` checks the gather, with one receipt on five machines: 165,671 states, and four deliberate bugs. Six machines with k = 4 have 30,820,752. It models a design, and drives no code of the protocol.

## The simulator

    cargo run --release -p regrow-sim -- --own-schedules --seeds 0..100000

The checkers are the same, with two changes for these runs alone. A tail may leave out what is merely stored, so `halting` is what shows that nobody lacks it.
And a restarted rank may be restarted once more, until it has captured.

Seeds 0 to 22,500 broke no promise, nor did 30 with `--real-control --marathon`, or 1,000 each with `--drains`, `--archives`, `--shares`, `--rebalancing` and `--readings`.
Of the first 2,500, 637 stored a tail for slow receivers alone, and 60 restored part of a crashed rank's log. **Only 29 of all had a jump,** so the seeds say little about it.
`tests/sim/tests/own_schedules.rs` tells a jump as a story, and also a slow receiver, and a quiet rank beside busy ones.

More losses than are promised (`--massacre --seeds 0..6000`) never gave a wrong answer:

| | Runs in which k to k+2 machines died at once | Runs that halted, or had no daemon left | |
|---|--:|--:|--:|
| rounds | 4,720 | 4,088 | 86.6% |
| own schedules | 4,625 | 4,039 | 87.3% |

These jobs are small, so most such losses take a replica set with them. A large job that loses k neighbours may show a greater difference.

The busiest machine's messages for each payload, with one rank on each machine and ten machines in a rack:

    regrow-sim scale --machines 1000 --ranks 1 --racks 100 --spares 4 --lose one --model-consensus --calm-seconds 24 --own-schedules

| Machines | Calm | With rounds | During a repair | With rounds | Peers |
|--:|--:|--:|--:|--:|--:|
| 100 | 5.27 | 4.25 | 6.78 | 5.33 | 18 |
| 1,000 | 5.29 | 4.44 | 6.05 | 5.13 | 18 |
| 4,000 | 5.48 | | 5.97 | | 19 |

A run of 10,000 machines took 10 GiB, and was stopped after nine minutes, before its repair had ended. The notices grow with the size of a rack, since a counter goes up once for each of its machines.
The restarted rank had replayed after 8.0 to 8.2 s, against 7.2 s with rounds. The cause was not looked for.

## What remains

In the daemon:

1. Implement `SenderLogs::keep_log` and `prepend_kept`. A kept log lives beside its successor's until the repair, so the memory budget must count it.
2. Call `Machine::set_calendar`, and again when the clock is stepped.
3. Free the staging of a capture that is not pinned, as one is that a restarted rank took too early (`handle_capture`).
4. Show a jump as part of its recovery in the console and the summary. Add two halts to `docs/halts.md`: those of `check_floor` and `has_nothing_to_jump_to`.
5. Set `has_own_schedules`.

In the vault:

6. Store a longer tail as a segment. `lean_less` and `fall_back` call `repin`, which sends the image again.
7. Allow three checkpoints of a rank during its repair, and several revisions of one.

In the protocol and the rules:

8. **Honour `Limits::longest_tails`.** Own schedules store whole tails in the end whatever their size, where rounds discard the capture. A pledged capture cannot be discarded, so it has to wait.
9. Call `spread_duties` from something other than a commit.
10. Rebuild damaged copies of an inherited stored checkpoint, and of a revision that is being replaced. Neither is watched.
11. Presume racks where none are named, in `Batches::rack_size`. A job that gains its third rack is safe against a rack's loss only from its next checkpoints.
12. Have gathers ask as `peers.rs` does. That needs a receipt for each lane peer, and the lost ranks' peers and loggers in the roster until a sweep.
13. Aim the simulator's faults at jumps, and run the searches of whole `Machine`s with own schedules.
14. Delete `rounds.rs`, `heavy_tails.rs`, most of `hosted_rank/round.rs`, `Commit`, `GiveUpRound` and `Committed`. `Roster::round` then only counts restarts, and `Basis::Provisional` revisions.
