# Lanes over libfabric

## The problem

Large clusters have networks on which a short message takes a tenth of TCP's time, and lanes knew only sockets. A lane may be lost at any moment, which suits a fabric.
The hard part is the provider: its memory, descriptors and calls must be in no checkpoint and no replay, and a dead peer must not block a live one.

**No real adapter was tried.** All figures are from libfabric's software providers.

## Where the endpoint lives

`bench/programs/endpoint_in_rank.c` opens an `FI_EP_RDM` endpoint inside a rank. Under MPICH, on a loaded machine, that added:

| | 1.17, shm | 1.17, tcp | 2.6, shm | 2.6, tcp |
|---|---|---|---|---|
| mappings of files | 40 | 37 | 54 | 52 |
| descriptors | 0 | 9 | 0 | 5 |
| threads | 0 | 0 | 0 | 0 |
| signal handlers | 3 | 3 | 2 | 0 |
| MiB from the program's `malloc` | 1.7 | 97 | 1.3 | 17 |
| us for 1 KiB one way, in the best hundred trips | 1.1 | 9.2 | 0.9 | 5.5 |
| of 20 freezes of a peer, those that blocked the rank | **5** | did not end in 25 s | the trial died | 0 |

Why two of the freezing trials came to no end was not looked into. Under Regrow, with a rehearsal, the shm provider halted the job for its shared mapping, and the tcp provider's sockets made checkpoints unrestorable.

| Option | For | Against |
|---|---|---|
| in each rank | no hop, and no core | It needs a second C library for its heap, a way past the trap on system calls, and its mappings and descriptors moved aside. Even then, a peer that is frozen with the shm provider's spin lock stops a live rank inside a call that nothing can end. Not built beyond the trial |
| in the daemon | no new process | The same hops as a proxy, and a provider that hangs or crashes costs the machine. Not built |
| **in a proxy process** | Ranks and daemons never load the library. A proxy can be killed and replaced, at the cost of its lanes | two more hops and four more copies, and it wants a core |

## What was built

A *tunnel* is two rings of bytes in a memfd, and stands in for a lane's socket. So frames, credit, carried receipts, logger lanes and the rule that any waiting receiver reads for its neighbours are unchanged.
The first plan was a third kind of `Wire`, but that covers only the sending of payloads. The socket was the one seam that all four ends share.

The daemons keep their authenticated connection, for the tokens and for the news of the lane's end. They grant a tunnel only after each proxy has heard the other, and otherwise that connection.
A proxy sends only what the far tunnel has room for, so it can always empty its receive buffers. It never sends anything twice: bytes that go unacknowledged for 2 s close the tunnel, and the daemons repair the stream.

The binding is written out, in some 200 lines, since nearly all of libfabric's calls are inline functions and the library must not be needed to build. It has run with 1.17 and 2.6.

## The halo benchmark

`halo -s 8000 -w 40000 -m 32`, with 20 ranks as five machines, on a quiet 32-core AMD EPYC, with `FI_PROVIDER=shm`. Regrow had `--machines 5 --checkpoint-every 1h` and libfabric 1.17.
MPICH 5.0.2 had its own libfabric, and `MPIR_CVAR_CH4_NETMOD=ofi MPIR_CVAR_NUM_CLIQUES=5 MPIR_CVAR_CLIQUES_BY_BLOCK=1`. The runs alternated, and all that ended printed the same answer.

| | Cores | Seconds in the loop: median (range) | Runs | Over MPICH |
|---|---|---|---|---|
| MPICH | 20 | 1.27 (1.25-1.41) | 6 | |
| lanes over TCP | 20 | 1.95 (1.85-2.52) | 6 | 1.53 |
| **fabric: proxy and waiting ranks yield** | 20 | 3.12 (2.98-3.16) | 3 | 2.45 |
| the same, with `--bind-to core` | 20 | 2.74 (2.47-2.97) | 3 | 2.15 |
| fabric: waiting ranks lend their cores | 20 | 4.93 (4.75-5.07) | 3 | 3.87 |
| the same, with `--bind-to core` | 20 | ended at a limit of 9 s | 3 | |
| lanes over TCP | 30 | 1.76 (1.73-1.84) | 6 | 1.38 |
| **fabric: yielding** | 30 | 1.65 (1.63-1.76) | 3 | 1.29 |
| the same, with `--protection off` | 30 | 1.62 (1.58-1.73) | 3 | 1.27 |
| fabric: spinning with no yield | 30 | 1.60 (1.59-1.66) | 3 | 1.25 |

**The target of 1.10 on the same cores is missed by far.** With spare cores the median step is 178 us against MPICH's 152. Without them it is 333, about two of MPICH's.
That fits a proxy which shares a core with one rank, and cannot deliver to the others while that one computes. This was not traced.

The wrong guess was that lending would mend it: a waiting rank sleeps at once, and the proxy spins only while some rank sleeps, so that no more processes run than there are cores.
It was 1.6 times slower still, presumably since each rank is then woken in every step. The code is in the history, as "Let waiting ranks lend their cores to the proxy".

Not tried: a thread of the proxy on each rank's core, any of which may do the work; sending straight from a registered tunnel; several proxies on a machine; long messages, for which one core's copying is the limit.
Only endpoints in the ranks are likely to reach 1.10 with no core to spare.

## Faults

`tests/fabrics PROVIDER` runs the faults of lanes and of logger lanes, unchanged. A tunnel takes no system call, so a hardware watchpoint on its position catches a rank with the lock, or in mid-frame.
`tests/emulated/run build verbs` loses a machine over `verbs;ofi_rxm` on software RoCE.

All 31 pass over the tcp and the shm provider; the one that needs `--encrypt` is left out, since a fabric refuses that. They found two faults:

- A rank with a low limit on descriptors sleeps in `select`, which finds a memfd always readable, so it never slept.
- With 19 processes on three busy cores, a worker could not reach a master whose daemon was stopped. Its loggers' answers now took four more hops, so it fell asleep with a send still held, and its daemon shipped that through the stopped one.
  By hand, the worker went on in 10 of 10 tries over TCP, and in 1 of 10 over the two providers. A proxy that stops spinning after a long yield did not help (1 of 15).
  A rank that has tunnels now stays awake for up to 10 ms while a send is held (10 of 10). The benchmark was not run again after that.
