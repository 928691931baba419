# Checkpoints in memory

**Decision:** a vault keeps copies in a pool of huge pages, within [the machine's budget](memory-budget.md). The store takes what does not fit. `--checkpoints-in store` turns that off.

## The problem

The main job would write 260 TB to each store in three weeks, and every checkpoint waited for a sync. A store on tmpfs avoided that, but the budget assumed that nothing compresses.
So it refused to capture ranks of 512 MiB in 2 GiB. Four real ocean models compress to between 0.13 and 0.46, and all but a uniform case to 0.27 or more.

## What a disk had promised

| | With copies on a disk | In memory |
|---|---|---|
| A daemon is killed or restarted, or all are | Its successor deletes the store unread, since the checksums were in memory | the same loss |
| A power cut | likewise. Only an archive is left | the same |
| A rank crashes alone | The daemon still has its copies | the same |
| A drain, or an archive | fetches from vaults | the same |
| A copy goes bad | found by each read, and by scrubbing | the same, at the same 16 MiB/s |
| The model grows | Copies took no memory | They keep out of the slack, and move to the store if that is used up |
| The store is full or hangs | The machine no longer counts | It counts for as long as its pool has room |

So no promise had rested on the disk. Ranks' memory also no longer lies on a disk after a power cut.

## The rules

A file of blocks is wholly in memory, or wholly in the store. One that outgrows the pool is written out, and goes on there. An arriving copy is promised the room of its predecessor, so that this is rare.

Beside a disk, the pool comes out of the logs' part. A checkpoint that waits for a disk costs about twice as much, and half the log means twice the checkpoints. So logs give up as much as half of their part if all copies then fit,
and otherwise only what [two intervals' messages](large-ranks.md) do not need.

Before the first checkpoint nobody knows how well ranks compress, and a capture that the vaults then refuse stalls the job. So the daemon reads 128 pages of each rank (`node/src/staging/sample.rs`), and adds an eighth.

## What it gains

By itself it takes a vault's CPU time from 1.65 and 1.48 s for a GiB to 1.26 and 1.25. [One pass](one-pass.md) has the method, and a whole job.

    STATE_MIB=512 cargo test -p regrow-tests --test e2e -- --nocapture with_no_disk

Five machines and three spares each had a control group of 2 GiB and a store on tmpfs. Each rank had 512 MiB that compress to 0.4, and all of it changed. With default settings, two machines were lost at once, and then a third.
The answer was right, and nothing was killed. The groups' peaks were 1,580 to 1,961 MiB, with idle pages. That is one run, with one rank on each machine.
It warned that the store may be too small for a loss, which is true if shares must be replaced by whole copies.

## Wrong guesses

- **All or nothing.** At first a pool that could not hold two generations held nothing. Twenty ranks of 1 GiB of noise on one computer of 128 GiB missed by a fifth, and no checkpoint became durable in 35 s.
  Now two did in 48 s, and lost 5.2 and 3.4 s (`bench/checkpoints build /tmp noise --mib 1024 --checkpoint-every 13s --seconds 48`, one run). **The aim was 1.8 s.** A part still goes to the one disk that all five machines share.
- **Pages should always be made ahead.** With a rank on every core that work costs as much whenever it is done, and more at each machine's own moment. So there the first two checkpoints make their pages, all at once.
  The first lost 1.15, 1.37 and 1.25 times what the third did, against an aim of 1.3. On nine virtual machines with cores to spare, making pages ahead still slowed the first 25 s, since a first touch there takes 3 s a GiB.
- **A fetch may use whatever is free.** One for an archive can wait long for the file server, in the room that ranks have to double in. It now leaves that alone.
- **An eighth of `ulimit -v` for the pool would be safe.** Under 1,600 MiB daemons still ran out of address space. glibc reserves 64 MiB for each thread's heap, and each thread of a fetch mapped the whole checkpoint.
  Those heaps now get an eighth too, and a file is mapped 32 MiB at a time.
- **The warning of too little memory could stay as it was.** It came falsely in two runs of the test: the first generation counted twice while it arrived, and a spare still held the checkpoint that it had fetched.
- **The first test of the aim failed,** because daemons on one computer divided even a control group of their own. Each now keeps a shared lock on its groups' directories, which shows who else is in them.

## Not built: the same pages for staging and shares

A study proposed to free staging as holders take it, and to give those pages to the shares that arrive. That saves one generation at the peak: 0.7 of a rank's size for a model, and 1.7 for noise, with a 3+2 code (calculated).
But a capture is needed until it is durable: for a vault that stands in, for whole copies, and for each revision. Those would have to be rebuilt from shares that are not yet complete.
So staging and the pool share a budget, and no pages. That is what keeps ranks of 1 GiB of noise from fitting in 6 GiB each.
