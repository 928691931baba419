# Checks that had been loosened

A review of the 512 commits before release 0.2.0, made by reading, listed judges, checkers and tests that had been loosened, often after a bad run. This is how each of those has ended.
[Tests that were judged weaker](tests-of-the-fixes.md#tests-that-were-judged-weaker) has the later ones.

## The frozen check

| What was loose | How it has ended |
|---|---|
| It failed in every pass, so its exit code showed no new fault | `open-bugs.txt` has the open bugs' whole complaints. Any other, or an undecided run, gives 1. The verdicts of the promises ignore that list |
| An undone message did not break P1 if its sender first differed in a reading or a choice | Only a reading is excused, since polls and choices hold sends again. A lost reading could still hide a lost delivery, so `readings-at-the-loggers` has the same deaths with nothing carried and no excuse. A forecast makes a hold needless, so the record cannot show which sends should have waited. `deliveries-among-readings` and the simulator's `saved` judge that directly |
| An undone message was dropped if any machine that ever had the sender was struck with the receiver's | It always breaks P10. It breaks P76 too, unless every process that sent it, and the one that got it, were last struck before the same repair. On NFS only their ranks are known. Forgeries show both ways to fail |
| An announced move excused a restart | Only in a job with `--rebalance-after`. It must still be of a rank that a fault had placed, and gives one more incarnation. Whether its machine was crowded is checked only by the simulator |
| Shares were never harmed during a move | `shares-harmed-in-a-move` does that |
| P59 had lost its figure | It has 0.97 again. `bench/` measures it, and this check does not |
| P103 stood though its design was undone | It is marked as withdrawn |
| `observers-wake-late` broke P1 with seed 610000, for no proven cause | Ten repeats with that seed had undone messages in 8. Each was traced to a lost reading between machines that failed together. A poll that differed would now break P1, so missed polls need no record |
| `forged-baton` was always undecided | Its job could end after one step that had no baton. Every step now has one |
| The scenarios on NFS are not in a default pass | They stay out, since the emulator needs its own cores. A release needs all four. At d8c4e714, `files-on-nfs3` and `frames-on-nfs4` were right with seed 91503 |

Two scenarios had decayed as the runtime changed. `bad-link` ended while its link was still being gone round, and now waits until one end is replaced.
`observers-drain-and-stop` ran out of machines, since a resume leaves out a drained one. That one now joins again, so each round has as many machines as before.

These passes had five cores of a computer whose load was 70 to 200:

| Commit | Seed | Runs | Right | Open bugs | Of those, undone messages | Other |
|---|--:|--:|--:|--:|--:|--:|
| d8c4e714 | 91502 | 133 | 125 | 8 | 5 | 0 |
| 354eb40f | 93100 | 134 | 127 | 7 | 4 | 0 |

`bystanders-of-a-silent-rank` is listed, but was right in both. Beside the first, two more runs failed for mistakes in `observers-drain-and-stop` and `shares-harmed-in-a-move` as those were being written, and are not counted.
`hung-stores` was right, with its limit unchanged. It had once missed that limit with this seed while its ranks went on, on a busy computer.

## The older audit and the random faults

Neither asks for moves, so neither excuses one now. The audit excused any look that a failure had undone at both ends. It no longer does if the rank that looked went on to see the other's successor.
Its record has no times of failures, so it cannot ask more. No forgery shows this rule.

## The simulator

**Beyond the limits, a job that carried receipts counted as one that diverges,** which turned off the checks of its history. All checkers now stay on. A replay that leaves its history must halt the job, unless it does so in a stream to a rank that was restarted too.
From then on only the ranks' final records and the console are compared with each other.

    cargo run --release -p regrow-sim -- --readings --massacre --seeds 0..20000

Two of those seeds left their history. 5759 halted. In 5209, with k = 2, the sender and the receiver were the only holders and were lost together, and the job ended with one consistent answer. `--massacre --seeds 0..5000` had none.

**Jobs of over 64 ranks forgot safe receipts.** That is now `scale --forget-safe`, and `make test` runs 256 ranks without it.

## End-to-end tests

| What was changed | How it has ended |
|---|---|
| The tests of lateness for files had no lanes | `sends_on_a_lane_are_held_for_a_read_of_a_file`. A rank that writes before every send never used its lane, in 62,000 sends |
| Crashed holders of a reading were booted at once | `a_reading_that_was_never_saved_outlasts_holders_that_stay_dead` |
| A wrapper's thread was made a daemon | **That hid a hang.** After a resume the thread goes back, and waits for what has happened already. The job has a doubt, but never ends. It is an expected failure |
| A test waited for the console before a power cut | **That hid a small bug.** The summary omits a leg that no console saw. It is an expected failure, since the job directory does not say whether such a leg ever ran |
| A process whose parent could not be read was passed over | [Fixed](bugs/hidden-process-is-passed-over.md) |
| A log may be mapped further ahead | It stays. `a_log_shrinks_to_a_lower_budget_though_all_that_it_holds_only_awaits_checkpoints` and an expected failure in `tuning::` cover a budget that shrinks, though not under a real limit |
| A barrier was added to `stores.c` | It stays. The test was wrong, and its assertion is the same |
| One test of lateness failed now and then | [Its cause was found](bugs/tests-that-failed-by-chance.md) |
| Three cases of a trial of other people's programs failed under load | Nobody recorded which, so they could not be repeated |

Five later changes were reviewed by someone who had not made them:

| The change | Verdict |
|---|---|
| In `faults::outages`, an input on a dead mount recovers in place | **Weaker,** since no replay read an input from that mount any more. A fifth job, whose reads cannot be kept, has the old demand |
| The test of a watched companion passes the id through stdout | As strict. Without the watching, that job does not halt |
| `block_timers.c growing` is expected to fail for a short block, and not for its doubt | As strict. The test before it demands the doubt |
| `leavings` in `races.c` counts only the main thread's turns | As strict. Each thread already had its own count |
| `beside.sh` waits for its helper's name | As strict. No assertion changed |

The known issues said that a change of name can be made twice if clocks differ by over 2 s. That comparison has no allowance, so any difference can do it.
