# One-sided calls

## The problem

ICON, XIOS 3, coarray Fortran and NWChem could not start, since every call that reaches another rank's window was refused. The reason given was that such
calls would bypass the sender log. That is true only of loads and stores. An operation can be a logged message that its target applies.

What is left is timing. Under a lock, the target takes no part in the program's text, so *where* in its program an operation lands is a choice, and replay must repeat it.

## Where a passive operation is applied

| Way | Result |
|---|---|
| A progress thread | Not built. It would change memory between two instructions of the program, and nothing can record that point |
| A wildcard receive in the background, so that every wait is a recorded choice | Built as a trial, in a layer over the unchanged library. It survived failures. But an idle window took a halo step from 42–86 µs to 95–175 µs, and windows for output stay open throughout a run |
| The wait that finds a message ends early with a receipt, and begins anew | **Chosen.** A wait that serves nothing records nothing |

The receipt is an outcome of the call, `Served`, with each source and the sequence number of its last message. One covers all that has arrived, since each holds the
answers for a round trip to the loggers. The daemon needed no change. The user's signals interrupt a wait in the same way, but live in the driver. This lives in the
engine, so that the simulator and the model check run it.

An idle window, measured within one job by 600 pairs of blocks of 200 halo steps, with and without it, in alternating order. The computer was busy with other work.

| Job | Median step without a window, three runs | Median ratio of a pair |
|---|---|---|
| 2 ranks on one machine | 4.4, 3.5, 3.6 µs | 1.004, 1.004, 1.000 |
| 3 ranks on three simulated machines | 24.6, 27.9, 23.3 µs | 1.001, 1.001, 1.002 |

## Active epochs

An origin keeps its operations until it closes the epoch, and the target applies them in order of origin. That needs no receipt, and sums of reals have one order.
The trial sent each operation at once and probed for it. Keeping them costs a copy and gives up overlap, but makes one message for each target, of a known length.

`Win_start` then needs no word from `Win_post`. The catch is an epoch that fetches. MPI lets the target sit in a receive for what the origin sends after `Win_complete`, so the
target must answer before its own `Win_wait`. Such operations are served like passive ones. Plain accumulations stay behind, unless a later fetch overlaps them.
An accumulation that fetches cannot have both a fixed order and that progress, since the origin that is first in order may be waiting for the second. It has the progress.

## Locks

`Win_lock` waits for the lock. Sending the request with the first operation would save a round trip, and MPI allows it. But programs that are written against MPICH take the call's
return to mean that they hold the lock. Only `Win_lock_all` on more than 16 ranks is put off, or 4,096 ranks would open 16 million streams.
A lock that was put off overtakes waiting writers. Otherwise it could wait behind a writer, who waits for a reader, who waits for this rank in a barrier.

At first `Win_lock_all` asked all ranks at once. An independent test found six ranks deadlocked by that: two readers each held a lock, and waited behind a writer who waited for the other.
Now it asks one by one in order of rank, which costs a round trip for each. Letting it overtake writers would also have mended that, but readers that poll could then starve the writer that they wait for.

## What was nearly wrong

- A rank can leave a fence while another is still in it, and its next lock would then see memory without that fence's operations. Refusing to serve during a fence deadlocks,
  since a third rank may need a lock before it gets there. So each message says how many epochs its origin has passed, and waits at a target that is behind.
- Output does not wait for a file call that was only *passed*. A successor breaks new ground at that call, and could serve in the next wait what its predecessor had not, before printing.
  Signals are put off in that state, but a lock cannot be. So with a window, a wait first records the passed calls.
- `Win_sync` and flushes must serve, or a rank that watches its own window starves the others. As recorded polls they would hold the next send every time. Unrecorded, they could never
  end a replay. From the 65th in a row they are recorded, and so is every 257th. The first limit was four, but NWChem flushes all its windows in a row, and that held 76,000 sends of one rank where 50,000 are now.
- A lock request can lie behind any number of unexpected messages, so members of a window are not throttled. The first version also took 256 pieces in every poll, which let a fast
  sender's whole backlog into a slow receiver. It now takes only what its calls need, once it is over the limit. A rank that waits for a third still takes all that comes.
- The first version refused `MPI_SUM` on no bytes, which mpi4py's suite does. And a Fortran section that `Rget` filled from the rank's own window reached its array only at the wait, though an unlock completes it too.

## What was run

| Judge | Result |
|---|---|
| MPICH 4.0.2's 437 tests that were excused | 430 pass. Seven need ranks that share memory, and check nothing here |
| mpi4py's `test_rma`, `test_rma_nb`, `test_win`, `test_msgspec` and `test_util_sync` | pass on three ranks |
| Debian's OpenCoarrays 2.10.1, on 2 ranks | all 64 tests that pass under MPICH pass |
| The same on 4 ranks | all 58. `alloc_comp_multidim_shape` is slow at both sizes, and overran a limit of 100 s while the computer was overloaded. Later it took 32 s and 29 s. MPICH over TCP took 49 s on 2 ranks, under load |
| `tests/programs/one_sided.c` and a coarray loop, with up to three ranks killed each second | eight runs of 25 to 40 s, with 458 kills and 24 lost machines, all right |
| `regrow-sim --one-sided`, plain, with `--forecasts` and with `--readings` | 1,500 seeds each, with no broken promise. An engine that serves between its last receipt and new ground broke one in 4 of 150 seeds |
| Debian's NWChem 7.0.2: SCF, MP2 and a DFT gradient of two waters, 4 ranks | survives a lost machine, with MPICH's energies to 11 decimals |

NWChem's time misses the aim of twice MPICH's over TCP. These runs alternated on eight cores that five daemons and other work shared, so they are rough.

| | Seconds |
|---|---|
| MPICH over TCP, with `UCX_TLS=tcp,self MPIR_CVAR_NOLOCAL=1` | 8.0, 7.3, 7.1 |
| Regrow on simulated machines | 23.4, 15.7, 22.7 |
| With `ARMCI_EXPLICIT_NB_PROGRESS=0`, one run | 11.9 |
| With `--protection off`, in an earlier series where MPICH took 9.6, 7.1 and 8.3 | 7.3, 10.0, 6.9 |

So the cost is the wait for loggers. Half of those waits follow an `MPI_Iprobe` with which ARMCI helps its operations along, and the others follow a served batch. Carrying these receipts would remove both, and was not tried.

Run as root, NWChem is taken to change its basis sets in `/usr/share`, and draws the warning that a failure would halt the job. As an ordinary user it does not.

## The rules in full

As of 0.3.0. [The manual](../docs/mpi-support.md) has the short form.

- **A target serves locks and passive operations only while it waits, tests or probes for a message,** as in a collective, or calls `Win_sync` or a flush. Regrow has no progress thread.
  An origin that waits for a rank that computes waits until that rank's next such call. A loop that watches its own window must call `Win_sync`.
- **Each batch that a target serves is a receipt,** so its answers wait for the loggers. `MPI_MODE_NOCHECK` saves the round trip for the lock.
  A window that nobody uses makes no receipts.
- **In an active epoch,** operations are applied as it closes, in order of their origins' ranks. So accumulated reals have the same bits in every run.
  The exception is an accumulation that fetches after `Win_start`. It is served when it arrives, with its origin's earlier ones on the same memory.
  In a passive epoch, timing decides the order, and replay repeats it.
- **Every accumulation is atomic** as a whole, and those of one origin keep their order. The memory model is `MPI_WIN_UNIFIED`.
- **`Win_fence` and `Win_free` are barriers,** whatever is asserted. `Win_start` and `Win_post` never wait. `Win_lock` returns with the lock.
  So does `Win_lock_all` in a window of up to 16 ranks, which it locks in order of rank. In a larger one, the first operation on each other rank waits for that rank's lock.
- **An operation outside its window** fails with `MPI_ERR_RMA_RANGE`, and changes nothing. Only the target knows what is attached to a dynamic window, so there
  the error comes from the origin's call that completes the operation. For one that fetches nothing in an active epoch, it comes from the target's.
- **Operations and fetched data fill the sender log** like any message. A rank that has a window does not slow down its other members when
  they send far ahead, as an operation may lie behind their messages.
