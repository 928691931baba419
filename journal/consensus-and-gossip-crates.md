# The crates for consensus and gossip

**Problem.** The control plane must run unchanged under a seeded simulator, so its libraries may have no
clock, socket, thread or randomness of their own. It must also replace voters 84 times in one run.

## Choices

| Need | Crate | How it was judged | Outcome |
|---|---|---|---|
| Consensus | `raft` 0.7 | built, source read, run under the seeded tests | **chosen**: no I/O, pre-vote, check-quorum, learners, changes of one voter at a time |
| | `omnipaxos` 0.2 | built only | by its documentation, a change of members stops the group and starts a new one, and the hand-over would be ours to write |
| | `openraft` | not tried | async only, so it needs a runtime and its clock |
| Gossip | `foca` 2 | built, source read, run under the seeded tests | **chosen**: no I/O, and it takes its generator as an argument. MPL-2.0 |

`raft` was last released in 2023 and pulls in `protobuf` 2; an earlier survey found two advisories against
them. It decodes only messages that carry the job's key, and only `consensus.rs` knows of it. See [dependencies](dependencies.md).

## What it took to use them

- **`raft` draws its election timeout from the system's randomness.** We overwrite it before each tick with
  a value that depends on the voter's position. `a_seed_repeats_to_the_byte` compares a digest of every
  message in two runs of a seed. The staggering also avoids split votes.
- **Nothing is written to disk.** Raft needs a voter to remember its votes. Ours never comes back under the
  same id, so a restart is a crash and a new member.
- **Raft's ids cannot be `MachineId`s**, because the first voters must be named before any daemon has drawn one.
  They are 1 to 2k-1 for the founding voters, and a counter afterwards. `founding.rs` gives the three guards
  against a restarted founder voting twice, and the window that remains.
- **Snapshots hold no state.** Every machine follows the ledger anyway, so a new voter takes a snapshot of only
  the index and the group, once its own ledger has reached that index.
- **`foca` never declares a machine down.** Its timer for that is our signal of a failed probe. In an earlier
  trial with 1,000 simulated members, a 3 s pause counted as a death, and once a member never heard of one.

## Spreading decisions

Machines are sent the commands, not the roster, and each applies the same rules. A lost machine is then one
datagram, whatever it moves. Commands go down a tree with 8 children a machine. Every message also carries its
sender's latest index, so one that missed a push notices at the next heartbeat or probe, and fetches.

Messages of up to 1,200 bytes, Raft's included, are datagrams. So consensus does not wait out TCP's back-off
after a cut heals, and connections are few: at most 19 on any machine, at both 512 and 1,000 (simulated).

The price is that each machine keeps the whole roster, and recomputes `can_lose` for each decision. The leader therefore spaces its
batches. [The roster's size](roster-size.md) has the figures.

## A wrong guess

A machine knows that a quorum lives from a count that the leader raises and all messages carry. We assumed
that there was only ever one group to raise it. `restarted_voters_never_found_a_second_job` restarts three of
five voters with their first-life markers wiped. They rightly refused to start a second job, but elected a
leader, whose count convinced the six survivors that they still had a quorum: a hang, where a halt was due.
The count now says whether its group has started the job.

## Evidence

    SEEDS=2000 cargo test --release -p regrow-control --test network -- \
        --skip scale --skip a_seed_repeats --skip all_hear --skip loss_delay

passed: 2,000 seeds for each seeded scenario that it does not skip, with every machine's every roster compared.
