# Mutation testing

Millions of seeds break no promise. That shows little about a safeguard that could be removed without a test noticing, and
[taking out a few by hand](simulator.md#how-sharp-it-is) had found some of those. So `cargo-mutants` made every small change
that it knows to `crates/protocol`, one at a time: a flipped comparison, another operator, an emptied function.

    cargo install cargo-mutants                   # 27.1.0
    scripts/mutants --file replica.rs
    scripts/mutants --jobs 8 --shard 0/30         # one machine's share of all

**Of 2,232 mutants that compile, 568 passed every test. New tests catch 336 of those. None showed a bug or dead code.**
We judge that the 230 that still pass break no promise. The other two no longer exist.

## Method

The protocol is tested mostly from other crates, so a mutant survives only if it also passes the tests of `sim`, `model` and,
outside `machine/` and `rank/`, `control`. The end-to-end tests were not run. A survivor took about 200 s with every core busy,
and most other mutants a few seconds, so the script builds only the simulator at first, and tries the cheapest tests first.

At commit 771f1e4 there were 2,485 mutants, of which 253 did not compile.

| First caught by | Mutants |
|---|---:|
| seeds 0 to 20 | 1,025 |
| 180 more seeds, and 100 with `--forecasts` | 58 |
| the protocol's unit tests | 122 |
| the simulator's stories and regressions | 304 |
| the rules of `control` | 14 |
| the model check | 31 |
| seeds with `--archives` | 81 |
| all of `seeds.rs`: nearly 5,000 seeds | 21 |
| deliberate bugs, and the runs at scale | 7 |
| the tests did not compile | 1 |
| **nothing** | **568** |

52 of those that count as caught only ran out of processor time, which is bounded at three or more times what a test needs.
Some may have been slow and not stuck.

The sweep took 81 core-hours on 30 virtual machines of 8 cores, with setting up and idling. To save time, most mutants met
the slowest tests (deliberate bugs, scale, and the network of `control`) in a second pass. That was stopped with two survivors to go.
`machine/misses.rs` came into the crate later. Its five mutants that compile were all caught.

## The survivors

| | Survived | Now caught | Speed or statistics | Equivalent | Gone |
|---|---:|---:|---:|---:|---:|
| recovery, replicas, saving, storing | 68 | 40 | 24 | 4 | |
| streams, the sender log, encodings | 122 | 74 | 42 | 6 | |
| hosts, rounds, archives, the roster | 202 | 129 | 68 | 3 | 2 |
| the rank's engine | 176 | 93 | 79 | 4 | |
| **All** | **568** | **336** | **213** | **17** | **2** |

Each of the 336 was seen to fail a new test. Not all of them could break a promise: some fell to a test that was meant for a neighbour.
Only the survivors were run again, and only against the protocol's own tests.

These are among the changes that had passed:

- An acknowledgement from an old replica set counted towards making a checkpoint durable.
- Recovery spliced the receipts of two incarnations, or started from a checkpoint that it had not asked for.
- A vault went on counting its damaged copy, or kept one that arrived after the seal.
- A checkpoint that no disk would take never halted the job, and one that every vault had lost was never taken again.
- Unsaved receipts did not stop the rank, and loggers never freed a predecessor's.
- Archives were not made, or one that should be kept was deleted.
- A capture that claimed more than the rank had ever received was believed.

More seeds did not look like the cure: after the first 300 and the stories, thousands more caught 21. A safeguard that has another
behind it, a deadline of hours, or a rank that writes nonsense needs a run that is staged. So the new tests stage it, around one real
part. `crates/protocol/tests/machine` has one `Machine`, and the test plays its ranks, its disk, the consensus group and all other
machines. `crates/protocol/tests/engine` does the same for one `Engine`. Together they take less than a second.

## What is left

These classes come from reading each mutant, and are not proved.

- **Guesswork.** Which forecast is made, and when: most of those in the engine. A wrong forecast is corrected, and the
  simulator's wild forecasts test that.
- **Whether a checkpoint joins a round,** and so how long its tails are. Alone it is larger, and as good.
- **Patience and repetition.** How soon something is asked again, who is asked first, and messages that were not needed.
- **A threshold moved** by one byte or one instant.
- **Spare memory** that is given back later, or not at all. It is bounded by what was once in use.
- **Statistics** (8): the cause that `regrow top` gives for a wait, how promptly saved deliveries are counted, and debug output.
- **Equivalent** (17), such as `>` for `>=` between two marks that are the same if their positions are.

A change in the first three could make a job much slower, and these tests would not notice. The benchmarks are the only guard.

## What it does not show

`cargo-mutants` does not drop a single statement, reorder two, or put one variable for another. The other crates were not mutated,
not even the rules of `control`.

## Wrong guesses

- That `copy_target` would spare each job from building the dependencies. They were all built again, so the script makes the copy
  itself, and keeps the files' times.
- That `--re` selects exactly. Version 27.1.0 also runs every mutant that deletes a field, so the second pass had to filter those out.
