# How the command reaches a thousand machines

All figures are from one computer with 32 cores, which other work was using too, with 4,096 ranks unless it says otherwise.
A core there carries 16 to 33 daemons and 128 ranks. `bench/crowd` repeats them.

## The problem

`status` and the console each called every daemon. Four things followed, at f408cbe:

- Each answer to `status` carried a whole view. At 1,000 machines it twice read only 508 and 772 of them in the time that it has.
- The console held a descriptor for each machine, 1,007 in all, on a machine that runs ranks too. Every other count of
  connections grows with the logarithm of the job at most.
- Each of 8,192 streams might have 1 MiB on its way. When every rank printed 256 KiB, the console grew to 144 MiB.
- A rank that had exited waited 2 s for the console, and then left its output in the job directory. Where each machine has
  its own copy of that, a console that is more than 2 s behind never shows that output, and the job still exits with 0.
  This was found by reading, and is now a test.

On real networks, the first packet to an idle peer can also take seconds. A new process that calls 512 machines meets that 512 times.

## Options

| Option | Outcome |
|---|---|
| Call every machine, and each sends its view (f408cbe) | the start |
| Call every machine, and fetch one view (c479390, with `REGROW_CALL_ALL=1`) | built and measured |
| **Relay along a tree whose connections stay open, and fetch one view** | chosen |
| Push counters up a tree all the time, and keep them at the root | not built: the root's memory grows with the job, and answers are stale |
| The console calls only machines that say they have output, a few at a time | not built: a line a second from every rank would mean hundreds of calls a second |

`regrow status --json` confined to one core, on a job that passes a word round a ring ten times a second. The last two took turns on the same job.

| | 512 machines: seconds | CPU | calls | 1,000 machines: seconds | CPU | calls |
|---|---|---|---|---|---|---|
| every view | 0.46, 0.53, 0.53, 0.52 | 274-336 ms | 520 | 1.58\*, 1.60\*, 1.08, 1.02 | 581-589 ms | 1,008 |
| call all | 0.31, 0.40, 0.40, 0.46 | 156-165 ms | 512 | 1.49\*, 0.93, 0.84, 0.72 | 260-283 ms | 1,007 |
| tree | 0.06, 0.08, 0.08, 0.08 | 20-25 ms | 16 | 1.47\*, 1.46\*, 0.10, 0.10 | 23-29 ms | 16 |

\* Some machines were missing. These came first, 9 s after the job's launch on a computer that was overloaded. CPU and calls are for the others.
In two later jobs of 512 the tree took 0.03 to 0.06 s fourteen times, and 1.43 s\* and 0.89 s the first two times.

CPU decides this, because the asker may get a ninth of one core. For the same reason the tables are laid out by hand: the
text form took 75-81 ms with a crate for tables, and takes 27-41 ms.

## The design

**The client chooses routes, and relays keep nothing** (`job/src/route.rs`). A frame names all its hops, and the answer retraces
them. So daemons need not agree on the tree, and to the rest of the console it is still a star. Output needed no new
guarantees: its messages state absolute positions, and were already allowed to be lost.

**The tree comes from the machines' ids** (`job/src/tree.rs`), as a trie in which the least id leads each prefix. The trees of
decisions and of rounds were there already, but the first uses datagrams, and the second leaves out spares. Random ids also
spread the top of the tree over the racks. A job of 16 machines or fewer has no tree, and is called directly as before.

**`status` enters at its own machine's daemon** if there is one, so it needs no new connection across the network. A relay that
has just fallen silent hides those behind it, so after 0.4 s whoever is missing is called directly. It gives up at 1.4 s.
Until gossip names the silent ones, a healthy machine that is behind one of them, and slow to take a call, is shown as suspect.

**The console keeps connections to the top 16**, so that no relay carries more than about a sixteenth of the output. It calls on every
machine each second. That tells a daemon that output should wait for it, and tells the console which relay to go round.

**Headlines stand in for views.** A daemon says its version and a hash, and the client asks one daemon for the view if that is news.

**Windows are shares of 16 MiB**: one for every stream, and a second for those that have bytes waiting. So a lone rank that prints still gets 1 MiB.

## What came out

One run each, with 16 racks, a limit of 1,024 descriptors and `--failure-timeout 10s`. The yardstick lost a silent machine and then a
silent rack, gave the sequential reference's `RESULT`, and restarted no survivor.

| | 512 machines, 36 spares | 1,000 machines, 67 spares |
|---|---|---|
| from launch to the first output | 2.5 s | 4.1 s |
| `status`, every core busy | 0.76 s | 0.64 s |
| `status`, just after a machine and a rack fell silent | 1.45 s, 1.43 s | 1.82 s, 1.59 s |
| from the decided end to the command's exit | 0.7 s | 1.0 s |
| the console's memory and descriptors | 3 MiB, 33 | 4 MiB, 38 |
| lines on stderr for the rack | 4 | 4 |

In other runs with every core busy, `status` ran out of time with up to 37 of 276 healthy machines missing. It shows those as suspect.

| 512 machines, and every rank prints 256 lines of 1 KiB | run | the console's memory | descriptors |
|---|---|---|---|
| before (f408cbe) | 10.4 s | 144 MiB | 528 |
| now | 8.1 s | 9 MiB | 54 |
| now, with a rack lost a quarter of the way through | | 8 MiB | 40 |
| now, with four times the lines and the default timeout | 62.7 s | 11 MiB | 44 |

Every line came whole, once and in its rank's order.

**A daemon's memory** on the busiest machine of a quiet job, from 8 machines to 512: 8.8 to 9.6 MiB resident, which is 9% more. Its
private part alone goes from 1.5 to 2.5 MiB, which is 68% more. That was 3.2 MiB before the heap was trimmed after each change of
machines. Of what is left, 0.4 to 0.7 MiB is in the member thread's heap and 0.3 to 0.6 MiB in the courier's, with its connections.

**With checkpoints** every 5 s, 256 machines of 4 ranks and the default timeout were back to full redundancy 5.4 to 9.0 s after the
rack's loss in three runs. In a fourth, which came first, the job ended before the repair had. The disk was busy with other work, but
the cause is not known. Deleting all the stores from one disk held up the command's exit for 13.6 s, and from memory for 0.7 and 2.0 s.

## Wrong guesses

- After a normal end the console did not wait for machines behind relays, since an exit is decided only after its output. But that
  output may have been left in a directory that the console cannot see. Each daemon now says goodbye.
- A relay stayed on after the end for any client that had lately used it. `status` sends both up and down the tree, so parent
  and child waited for each other, and an interruption took 2.5 s where it now takes 0.7.
- With the default `--failure-timeout`, 512 busy daemons on 32 cores do lose healthy machines: 15 in one run, at a load of 4,000.
  A round of checkpoints there also came to 25,000 threads, and Linux has 32,768 pids by default. Large runs on one computer
  therefore use 10 s and take no checkpoints, and say nothing about detection.

## Start-up and the job directory

`init` with 1,000 addresses takes 14 ms and writes 148 KiB. After a job of 512 machines, the farewells take 2.1 MiB and their views 64 KiB.
Two things were quadratic. A daemon without a quorum read every farewell every 2 s, and now reads one. `status` after the
end called every machine, and in a job with a tree now calls none.

A job used to start 15 s after the latest founder's arrival if the rest looked like one failure. That left out a lone machine
whose scheduler was 30 s late. It now also waits 34 s from the start of the machine that decides. A job that all founders join waits for nothing.

## At 10,000 machines

Calculated. The console's calls are 10,000 frames a second each way, and a window cannot go below 1 KiB, so 160 MiB might be on its way.
`status` would need about 0.3 s of CPU, which is too much for a ninth of a core. All output still passes through one process and one disk.
