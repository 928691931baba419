# Datagrams

**Decision:** a lane's short writes go as UDP datagrams while they follow each other quickly. Its TCP connection stays, and repeats whatever is unconfirmed
at the first doubt. The rules are in `crates/shm/src/lane/wire/datagrams.rs`.

## The problem

The kernel's TCP took 35 us of the halo's step of 220, with two writes that were already batched. A lane carries data one way, so its acknowledgements are packets of their own, which cost as much as the data's.

## What the kernel costs

Eight processes form a ring on eight cores of a virtual Zen 5, with Linux 7.3 and loopback. In each step each computes for 100 us, writes 2,900 B to both neighbours, and polls until it has heard from both.
These are microseconds for a step, in two runs of `wires.c`, which is in [a patch](patches/lane-races.patch). *Exchange* includes waiting.

| | Writes | Reads | Exchange |
|---|---|---|---|
| TCP, a connection for each direction, as lanes were | 10.9, 9.7 | 11.6, 9.2 | 27.8, 28.5 |
| with Reno in place of BBR | 11.1, 9.5 | 11.6, 9.0 | 29.6, 24.9 |
| that, with segments of 1,448 B | 18.0, 15.2 | 4.0, 2.7 | 29.5, 22.6 |
| both writes in one `io_uring_enter` | 11.1, 9.6 | 11.1, 8.6 | 26.9, 24.7 |
| reads with no poll | 11.9, 9.2 | 13.1, 9.2 | 31.0, 22.8 |
| one connection for both directions | 14.4, 12.3 | 2.7, 1.9 | 25.5, 21.2 |
| **UDP** | 8.9, 7.4 | 1.7, 1.3 | 15.9, 12.0 |
| in packets of 1,400 B, by `sendmmsg` and `recvmmsg` | 23.8, 21.0 | 5.5, 4.5 | 38.7, 31.4 |
| the kernel cuts them (GSO), and they are read apart | 15.9, 12.5 | 5.5, 4.2 | 29.9, 23.1 |
| **cut, and put together again (GSO and GRO)** | 9.3, 8.7 | 2.2, 1.6 | 18.8, 14.6 |
| that, by `io_uring` | 9.5, 8.8 | 1.7, 1.4 | 17.9, 14.1 |

- **System calls are not the cost.** `io_uring` saves half a microsecond at most, and many sites forbid it. It was dropped.
- **Sharing a connection gains by an accident of loopback.** With Ethernet's packets a write is two full segments, which the kernel acknowledges at once.
- **Datagrams gain only with the kernel's offloads.** With both they keep nearly all of the gain at an MTU of 1,500. Where nothing puts packets together again, they are level with TCP.
  Loopback never really cuts such a write, and nor does it for TCP. No real adapter was tried.

## Repairing a loss

| Option | Verdict |
|---|---|
| Leave it to the daemons, which can send anything again | They take up to 3 s to notice. A job of 4,096 ranks sends 40 million datagrams a second |
| Only UDP, with its own repeats, timers and congestion control | not built. A rank that computes runs no timers, and long messages need the kernel to go on meanwhile |
| A lane is of one kind, and the daemons remake it to change that | not built. Each change would put its streams on the daemons' path for a while |
| **Both sockets, one order of records, and TCP repeats all that is unconfirmed** | chosen. The receiver asks for nothing, and holds nothing that is early |

A record already had its position for a nonce, and now also shows it. The receiver passes over a true record that it has had, and drops any datagram that is not next.
The sender falls back when it has written nothing for 2 ms, when a write is over 16 KiB, and when 192 KiB are unconfirmed, with 2 KiB counted for each write. That bounds what it puts on the network without congestion control.

A sender that loses its last datagram and then computes for seconds leaves the repair to the daemons, so its receiver may wait for up to 3 s.
Only a lane that has just made 32 writes within 2 ms of each other can meet that.

With `--no-encrypt` there are no datagrams, since only the tag keeps a stranger's out. They use ports of the kernel's choice. A firewall that stops those costs each lane a few stops of 2 ms.

## When to try again

The first rule did not know why a run had ended. It put the next off for twice as long after any run of under 256 writes, and it fell back before every sleep.
In a halo of 20 ranks **only about a third of the writes were then datagrams,** and the step gained 2%. Yet the rule was too mild for a network that reorders one packet in 10,000, which TCP would not notice.

Now the receivers count the bytes that did arrive, so the sender learns whether a doubt was a loss. A pause costs 32 writes by TCP. A loss costs 1,024, and four times as many each time.
A rank with unconfirmed datagrams sleeps for 2 ms at most.

## Results

Steps of the halo were switched between the two ways every 500, with 8 bound ranks as 4 machines on the Zen 5. In three runs the median step took 154.3, 153.3 and 156.5 us with datagrams, and 159.9, 159.0 and 162.1 without.

These are the same for 20 unbound ranks as 5 machines, on a quiet computer with only AVX2. The patch has the switches, and `bench/ab` runs them.

| Median step, us | | | |
|---|--:|--:|--:|
| **datagrams** | 178.4 | 209.2 | 190.1 |
| only TCP, with the same sockets polled | 187.8 | 211.9 | 198.1 |
| seven looks in eight poll only the sockets of datagrams | 178.0 | 206.7 | 189.4 |
| those looks read them with no poll | 178.3 | 209.6 | 190.6 |
| 16 looks at the rings between polls | 178.1 | 203.6 | 188.3 |

So datagrams gain 3 to 9 us, where the small program had promised 12 to 16. Polls take about half of the kernel's time in a profile, and the guess was that cheaper ones would help. They only fill a wait.
The halo of `bench/messages` went from 1.19 to 1.37 of Open MPI's time at 8 B to 0.91 to 1.03, and from 1.45 to 1.96 at 1 KiB to 1.17 to 1.37. That includes the shorter path through the rank, which came at the same time.

**No gain of a whole run is established.** `bench/same-cores build named ocean --seconds 4` gave these seconds for the loop. Such runs go by their start, their growing logs and their slowest steps.

| | `named` | `ocean` |
|---|---|---|
| Open MPI | 3.67 to 4.59 | 4.38 to 5.07 |
| just before datagrams | 4.04, 4.14, 4.24 | 5.48, 5.49, 5.50 |
| by turns with that: datagrams, under the first rule | 4.13, 4.11, 4.03 | 5.43, 5.12, 5.30 |
| 50d663ca | 4.31, 4.67, 3.70 | 5.37, 5.46, 5.22 |
| by turns with that: 25ebe942, which has many other changes too | 3.86, 5.01, 4.98 | 5.42, 5.26, 5.81 |

The two slow runs of `named` are not explained. Each followed heavy jobs, which those of 50d663ca did not.
An independent test dropped, repeated, altered, reordered and blocked datagrams in 58 jobs, and all answers were right. A sleeping sender's lost last datagram came within 0.3 s.

## The seam for other wires

`Wire` (`shm/src/lane/wire/mod.rs`) is how frames leave, and `Inflow` how they reach the rings. Neither waits, and nothing above them reads or writes a socket.
`Socket::pack` and `unpack` make and open records in plain memory, and take a torn or stale one for "not yet" on the way of datagrams, as a window for RDMA would need.
A wait still sleeps in `poll` on what `Inflow::polled` gives, and logger lanes still write their own sockets.
