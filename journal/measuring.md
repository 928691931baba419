# Measuring

**Problem.** The first harness trusted the yardstick's own step times, struck at one fixed moment, and knew one workload. Each
of those would now flatter Regrow. [bench/README.md](../bench/README.md) says what replaced it.

| Question | Choice | Why |
|---|---|---|
| Which clock times a step? | `rdtsc`, in a wrapper of `MPI_Wtime` | Regrow forecasts `MPI_Wtime`. Where that is exact, the two medians agreed: 134.0 against 134.3 us, and 207.9 against 208.4 |
| When does a machine fail? | at random within each tenth of the interval | ten plain draws miss the last tenth, which has most to replay, 35% of the time (calculated) |
| How long is a run? | a trial sets it to 3.5 intervals of 6 s | a fixed number of steps loses its third checkpoint as Regrow gets faster. Runs with fewer are marked |
| How is memory read? | `RssAnon`, and the blocks of each memory file | proportional set sizes miss staging memory that is not mapped, and reading them walks the ranks' page tables |
| Who counts bytes and pauses? | the daemon and the rank, in `regrow status --json` | one addition a frame. Only they know which bytes are receipts |
| What is a bare copy? | 256 MiB on all 20 ranks at once | ranks pause together. It took 86 ms, and 18 ms on one rank alone; the page gives both |

**The rival ships in the background.** Partner copies sent with MPI between steps would be simpler, and would make the ranks
pay for what Regrow does on spare cores. So it uses threads of the lowest priority, `sendfile`, and memory that it has touched
beforehand, and agrees on checkpoints inside a reduction that the yardstick makes anyway.

**A fresh virtual machine is slow.** In the first run on one, the work since the last checkpoint came to 23 s, where the next
run had 13 s for nearly the same moment. The host backing memory on its first use is the likely cause, so `bench/all` touches
the memory first.

**A wrong guess: eight ranks a core at full size.** With 256 MiB each, 24 ranks on 3 cores and a checkpoint every 3 s, a step
took 68 ms and some seconds had none, on a shared computer and before checkpoints were made cheaper. Such a job has 18 GiB to
store at each checkpoint, and does little else. With 32 MiB each, which is the same state for each core as in the other runs,
a step takes 2.3 ms. An interval that the cores cannot keep up with still starves the program.
