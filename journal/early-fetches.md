# Early fetches

**Decision:** the spare that would get a silent machine's ranks fetches their checkpoints while that machine is still only a suspect.

## The stall for a silent machine

| Part | Seconds | Its limit | |
|---|--:|--:|---|
| Until the watchers testify | 3.2 to 3.4 | 3 | `--failure-timeout`, and two beats for a machine that wakes just in time to be pinged again |
| The verdict, and the roster | up to 0.1 | | one tick |
| The fetch of four ranks of 256 MiB | 0.6 to 0.9 | 0 | it needs nothing that a verdict decides |
| The gather and the restore | | | they need the seals, which a machine that may be alive must not meet |
| Replay | 0.4 T | | only [a shorter interval](choosing-the-interval.md) cuts it |

The first two follow from `crates/control/src/pace.rs`, and the third is from [an earlier build](replay.md#the-whole-stall). A machine is a suspect after about 2.1 s, so up to 1.3 s of a fetch can be hidden.

## Options

| Option | Verdict |
|---|---|
| A shorter timeout, or one beat less | not built. A wrong verdict is final, and a beat is 0.2 s |
| Every spare guesses whether it is the successor | not built. Placement needs the ledger, and several would fetch |
| Keep a copy on a spare all the time | not built. A spare cannot hold every machine's checkpoints |
| Restore and replay too, on a copy of the receipts | not built. Senders would feed a second incarnation while the first may be alive |
| **The ledger names the spare, and that runs the first half of a recovery on answers that seal nothing** | chosen |

The real recovery chooses its checkpoint from sealed answers, as before. It takes over the early fetch only if that has the same id. So a wrong guess costs a fetch, and nothing else.
Ranks that would be spread over survivors are not fetched early, since a false suspicion would take memory from running ranks.

**A wrong guess.** Placement is deterministic, so it seemed enough to run it early. But a loss moves the last machine into the empty seat, and ties went to another spare. The named one now wins them.

## Measured

In the simulator, with a fetch of a second and a timeout of three, the rank starts within 0.1 s of the verdict (`cargo test -p regrow-sim --test early_fetches`).

On a busy computer, with one rank of 256 MiB of noise, the time from `machine_lost` to `rank_restored` in `regrow events` was 17, 24 and 12 ms. In turns with those, 50d663ca took 385, 417 and 615 ms.
The job had five machines and a spare, and the fault was `regrow kill --machine m0 --silent`. The vault became quicker between the two builds as well, so the early fetch alone gains less than that. The main job's stall was not timed again.
