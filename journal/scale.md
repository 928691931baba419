# Hundreds of real machines

**Problem.** Nothing had run on more than 16 real machines, and several things were known to grow with the job.
[docs/scale.md](../docs/scale.md) has the figures that stand. This is what happened on the way, on virtual machines of one core.

| Bottleneck that size exposed | Where it is told |
|---|---|
| `status` and the console called every machine, and each sent a whole view | [relays](relays.md) |
| every decision copied the roster in every daemon | [the roster's size](roster-size.md) |
| gossip spoke to hundreds of peers, over paths whose first packet is slow | [cold paths](cold-paths.md) |
| each stream had a page, a window and a place in every scan | [thousands of peers](many-peers.md) |
| loggers' buffers doubled, and had no bound | [logger saturation](logger-saturation.md) |
| sockets' queues held a second copy of the log | [log blow-up](log-blow-up.md) |
| receipts had writes of their own; bad links fed on themselves; a machine that kept failing kept getting ranks | below |

## How to compare sizes

The machines differ by a factor of two, so the busiest of 512 would look worse than the busiest of 8 with no cause. So the small size is
64 jobs side by side on the same machines. A larger yardstick is also slower, and gives each machine eight neighbours in place of two.
`paced.c` takes both differences out, or nearly: the large job still ran 20% slower, which counts against it in every cost for each message.

The reference for 4,096 ranks would need all their state, 64 GiB. But a cell that the cursor does not come round to again is only ever added to a
sum, so `sequential.c` keeps none of those. It agrees with MPICH on 6 and 16 ranks, also where the cursor wraps.

## Receipts on one core

At 32 machines protection doubled the time, against 1.25 at 8. A daemon that shares its core sleeps between steps, and before sleeping
it wrote out whatever [lingered](forecast-clock.md#what-it-still-costs). Each such write costs the tunnel's work, on that same core.
Now frames linger through a sleep, for a sixteenth of the clock's slack.

| 32 machines, `named` | ms a step | Over protection off | Daemon's us a message |
|---|--:|--:|--:|
| protection off | 4.6, 4.9, 4.5 | | |
| before, slack of 100 ms; one checkpoint | 9.5 | 2.04 | 26 |
| after (eb12d0c), 100 ms; no checkpoint | 6.7, 6.7 | 1.42 | 15 |
| after, 400 ms | 5.2 | 1.11 | 11 |
| after, 1 s | 5.1 | 1.09 | 10.5 |

The first two rows of protection differ by that checkpoint too, so the gain is somewhat less than it looks. These machines stand still for
20 to 30 ms in one step of a hundred, which a slack of 100 ms takes for a miss. All later runs have 400 ms.

## A sick network

On 256 machines an all-to-all of 1 KiB opened every link at once. The network's tunnels could not bear it: about twenty machines became
unreachable from many others, though not from all. Regrow's rule was that one end of a bad link goes. So it replaced hundreds of machines in
two and a half minutes, often the healthy end. Each came back as a spare, took ranks, and was lost again, until we stopped the job.

The rule had been tested with one bad link. Now the machine with the most goes, one at a time and ever more slowly, and is shunned
afterwards (02cc228). Blocks of 1 KiB are relayed at that size too. The new rule then met the real thing at 512, unplanned, and in the paced run
replaced just the two machines that the network's own monitor named.

## The runs at 512

About one machine in eighty had links that failed whenever it needed a few dozen.

| Run | Came out |
|---|---|
| collectives, before the new rule | three such machines were replaced again and again; stopped, and they were left out |
| paced | right answer; two more were replaced, and the first step came after 40 s |
| three faults | right answer after 350 s, but **failed**: four more machines were lost unplanned. See below |
| receipts; paced in 64 jobs | clean |
| paced, and three faults, with all seven left out and 4e52e32 | clean |
| protection on and off; printing, collectives, all to one | **records lost** |

The failed run had a limit of 330 s, to bound its cost. We suspended that by hand shortly before it struck, in order to see the answer.
Its first two faults fell before the first step, so their times mean nothing. The clean run had 420 s, and needed 212.

It showed a real fault. Two machines fell silent every ten seconds and came straight back, and were given ranks again while thirty sound
spares stood idle. Now a machine that has returned is the last spare to be used. The clean run does not test that, since it had no such
machines; a story in `crates/control/tests/rules` does.

The cluster was then to grow to 1,000 while the last trials ran. That did not finish within half an hour, and the cluster was closed with
their records still on it. An attempt to copy those had just failed, and we had not looked. Copy the printed report after each trial.

## Do the pauses overlap?

The record that would have said so was lost, so it was tried on one computer. With steps of 20 ms, 128 daemons already kept 13 cores busy,
so `bench/overlap` takes steps of 100 ms. Protection cost 0.5% at 8 daemons, 4% at 128 and 19% at 512 (medians of three; the worst was 65%).

That is what spread pauses would look like, and also what a shortage of cores would. To tell them apart, the largest job was run once with no
checkpoint and once with five. They added 5.1 s, and 123 s of CPU, which is 3.8 s of all 32 cores. So the cores explain three quarters, and
real machines do not share theirs. The rest is a quarter of a second a round, and this test cannot say what it is. The question stays open.

## Not mended

- **A loss during a round makes every rank store its whole tails.** Over a run with three faults, protocol bytes were 625 a message, against
  60 with none. That is the same for each machine at any size, but competes with replay. Postponing rounds while a machine is suspect would
  close only 1.4 s of the window. Taking the next round's checkpoint in place of the fallback changes the argument for safety, and was not built.
- **A rack replays slowly,** probably because its 256 ranks wait for each other on cores that are full. That is 23 s of the 34.
- The busiest daemon's CPU for each message grew by 30%, and its share of a core by only 8%. Much of that is the slower pace, but no run has shown how much.

## What it cost a small job

Perhaps 3%. The desk shape by turns on an idle computer, `halo -w 40000 -m 256 -s 130000` with a checkpoint every 10 s: 33.3, 31.8, 31.2 and
30.5 s before this work (9ebaab8), and 33.1, 32.4, 32.3 and 32.4 s after it (4e54839). The ranges overlap, but it was slower in three turns of four.
