# Checkpoint copies: whole, or erasure coded

Three whole copies store three times the image and send twice. A Reed-Solomon code of three data and two parity shards, one on
each member of a replica set, outlives any two machines as well. It stores 1.67 times the image and sends 1.33 times, and a
restore can read from three machines at once.

**Large checkpoints are coded, with no whole copy anywhere.** The first race had decided against that. Then one checkpoint cost 15 to 43 s on five real machines,
and on one computer the shared disk became the limit. Both depend on bytes.

## The first race

It was at the level of the vault, with real sockets and files, and `reed-solomon-simd` for the code. It is in commit 444653a, and these runs also had f6e05bf's vault.

    git checkout f6e05bf
    cargo run --release -p regrow-vault --example erasure_race -- /dev/shm

Five vaults each store four checkpoints of 256 MiB, three times over. Then a sixth fetches the four of a lost machine, and checks
them. Three runs by turns on a 32-core EPYC virtual machine with nothing else to do, and the stores on tmpfs:

| | Whole copies | Coded |
|---|---|---|
| MiB stored, and sent, for each checkpoint | 768, 512 | 425, 340 |
| First generation, s until durable | 3.6, 3.9, 3.6 | 2.3, 2.3, 2.3 |
| CPU s | 16.6, 18.5, 17.6 | 14.2, 13.8, 14.2 |
| Third generation, s until durable | 2.7, 3.1, 2.7 | 1.9, 2.2, 2.1 |
| CPU s | 11.6, 12.4, 12.0 | 10.8, 11.0, 11.3 |
| s to fetch | 0.25, 0.28, 0.38 | 1.54, 1.61, 1.64 |
| CPU s | 1.4, 1.5, 1.6 | 7.4, 7.7, 7.6 |

Three more runs on a busy Xeon took up to 1.9 times as long, and ranked the sides in the same way. The code wins on bytes, and by
6 to 25% on CPU: coding eats most of what it saves in copying. It is durable sooner, partly because each machine's encoder had a
core of its own, beside the one that a vault's threads then shared.

Whole copies stayed for four reasons. Each now has an answer.

| Objection | Answer |
|---|---|
| A code needs all five machines, so one slow disk holds up every checkpoint | A late share goes to a member that has none. With no such member, that checkpoint also gets k whole copies, and the next is coded without the slow one |
| The three members that recovery reads need not have three shares | That was wrong. A durable checkpoint has a share on all five. If three have too few, it was not durable, and the one before is still there |
| Fetching is slow, since a lost share must be decoded | The rank's own machine has parity, so its loss leaves all the data shares |
| Parity is two thirds of a second staging copy | It is made as the blocks are sent |

## The rule

A checkpoint's *redundancy* is how many machines must go before it does: its whole copies, and one more than the distinct shares that it has to spare. No machine adds
more than one. So wherever the protocol counted k holders it now asks for a redundancy of k, and seals, quorums, the limit for racks and `can_lose` are as they were.
A whole copy can take the place of any share, which makes every mixture safe.

## Layouts

For k = 3, in images of one rank. These are calculated.

| Machines | Layout | Sent | Stored | Written to repair one loss, for each surviving rank | Read from others, for an archive |
|---|---|--:|--:|--:|--:|
| 5 | three whole copies | 2 | 3 | 0.5 | 0 |
| 5 | whole at home, and four shares of 3+2 | 1.33 | 2.33 | 2 | 0 |
| 5 | **3+2** | 1.33 | 1.67 | 3 | 0.67 to 1 |
| 6 | 4+2 | 1.25 | 1.5 | 3 | 0.75 to 1 |
| 6 | **3+2, and a stand-in** | 1.33 | 1.67 | 0.27 | 0.67 to 1 |
| 9 or more | whole at home, and seven shares of 6+2 | 1.17 | 2.17 | 0.15 | 0 |
| 9 or more | **6+2, and a stand-in** | 1.17 | 1.33 | 0.15 | 0.83 to 1 |

A whole copy at home costs 40 to 60% more writing at every checkpoint. It saves one image of reading at an archive, a repair or a lone crash, which are far rarer, and
nothing when the rank's own machine is lost. It is kept as `--copies whole-at-home`, beside `--copies whole`. The first version gave every member a share, and so took 4+2 on six machines.

[The race in a job](storing-checkpoints.md#disks-and-shares) measured 1.34 images sent and 1.68 stored, against 2.01 and 3.02. On tmpfs a checkpoint cost 563 to 910 ms, against 658 to 1,444. A whole copy at home was not timed.

## What it costs

- **Wider sets.** Eight shares and a stand-in take nine machines, though only five log receipts. Any k-1 machines and any rack may still go. But 16 random deaths at once among 512 machines
  now take three of some set with a chance of about 11%, where it was 2.5% (calculated). That holds for a job with small checkpoints too, since the width is fixed at the start.
- **More ranks repair after a loss.** Each reads an image to rebuild a share.
- **A cluster of just 2k-1 machines has no stand-in.** A slow vault costs one checkpoint 4.3 images of room, and a loss three whole copies. A second code for the same checkpoint would save a third of those, and was not built.

The simulator, with 64 machines of 8 ranks of 16 MiB. The figures are of the busiest machine:

    cargo run --release -p regrow-sim -- scale --machines 64 --spares 4 --lose one,rack --calm-seconds 22 --shares

| | Whole | Coded |
|---|--:|--:|
| MiB sent for two checkpoints | 512 | 298 |
| Connections | 20 | 30 |
| Other ranks that get a new set when one machine is lost | 32 | 64 |

Taking a fresh checkpoint would be a simpler repair, for about as many bytes. It was not built, since it pauses survivors, and a rank that is computing cannot give one.

## What the simulator found

`--shares` aims damage, slow and full disks and losses at each stage. The first 3,000 seeds found nothing, and the next 60,000 three faults.

- Recovery asked a vault that had both a whole copy and a share only for the first. When that was damaged it halted, though the shares were enough.
- That share, on the same bad disk, counted in the lost copy's place, and `can_lose` was one too high.
- The patience for a share grew with the time that earlier ones had taken, lost attempts included. After a few of those, a rank stayed short of copies for minutes.

The model check has nine small scenarios with shares. `LARGE_FIVE_SHARES` takes a partner and then the rank's own machine from a 3+2 code at every stage, in 1.7 million states.

## What the check of the promises found

A share on its way to a paused machine kept its place in the window that a checkpoint's deposits share. Its siblings and its stand-in waited 2 s for it, and so did ranks whose logs were full.
`audit/frozen/check build bystanders-of-a-silent-rank` failed in 8 runs of 16, and in none of 6 with whole copies. A deposit now leaves the window once another makes up for it.
With that it failed in none of 14 runs, and in 4 of 31 on a computer with six times as many threads as cores. The three of those that were examined stood still for 1.1 to 1.2 s, where the limit is 1, in checkpoints with whole tails.

## The rules in full

As of 0.3.0. [The manual](../docs/guarantees.md) has the short form.

A checkpoint of 16 MiB or more is cut into *shares* by a Reed-Solomon code, each on another machine, and at most k-1 in a rack if there are three. Any k-1 shares may be lost.
A machine keeps them in memory if that has room, and otherwise in its store. Either way they go with its daemon, so only an archive outlasts the loss of all machines.
A checkpoint is stored as k whole copies if it is smaller, if it mostly repeats the last one's sender log, or if no more than k stores are well.
