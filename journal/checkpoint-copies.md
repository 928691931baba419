# Checkpoint copies: whole, or erasure coded

Three whole copies store three times the image and send twice. A Reed-Solomon code of three data and two parity shards, one on
each member of a replica set, outlives any two machines as well. It stores 1.67 times the image and sends 1.33 times, and a
restore can read from three machines at once.

The race is at the level of the vault, with real sockets and files, and `reed-solomon-simd` for the code. The coded side was never
joined to the protocol, because the reasons below rule it out whatever its speed. It is in commit 444653a, and these runs also had
f6e05bf's vault.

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

**Whole copies stay.**

- **The code needs all five machines to answer.** Whole copies need any three. One slow disk or silent machine would hold up every
  checkpoint of five machines' ranks, and with it the trimming of logs. As much slack would take sets of seven.
- **"Durable" promises the checkpoint, written and synced, on k machines.** Shards are not that. And recovery seals and reads three
  members of five, which are sure to include one whole copy, but not three shards.
- **Fetching is four to six times slower**, and the whole job waits for it. The shard on the lost machine always has to be rebuilt. Reading
  from many gains nothing either, because the four ranks' checkpoints all enter one spare, through one link.
- **Parity is two thirds of a second staging copy**, unless it is computed again for each retry.

Where the network is the limit, a third fewer bytes would shorten a checkpoint by as much. That was not measured. Sending only what
has changed would be the next thing to try there, and keeps whole copies.
