# What other people's programs found

## The problem

Our own test programs share our assumptions. [These](../docs/third-party-tests.md) do not.

## What they found

**Veros sends uninitialized memory.** Its `scatter` makes an array with `numpy.empty`, fills the inside, and exchanges
halos, corners included. The stale bytes never reach the result, but they are part of a payload, and replay is checked
against a digest of the payloads. The first run with machines killed halted: "what it sent to rank 1 differs from
the first time". At that point the library allocated on the program's heap, and Python's clocks were not recorded, so the
leftovers differed. With a heap of its own and recorded clocks the same test passed. Which of the two mattered was not
measured. The lesson is that replay must reproduce the program's heap, garbage and all.

**A synchronous send to self must test complete once it has been received.** mpi4py's `testManyISSendAndRecv` tests ten
times and gives up, and our acknowledgement was still on its way through the daemon. Completing the send at the match
would need the protocol to treat one rank specially. Instead, a receive from self that finds such a send pending sends
itself an empty message and waits for it. That is made of ordinary logged messages, so replay needed no change.

**Two hangs were not ours.** `xsllt` hung in three of four runs under Regrow, with its ranks in different branches of
`PSLACON`. Under MPICH it hung in the same routine in four of four runs that were looked at with a debugger, and
finished in one other. `NPmpich2 -z` did not finish under MPICH either.

## Running them without privilege

Root can read and trace what a user cannot, which would hide a checkpoint that needs privilege. So as root the tests
become `nobody`, with a copy of the build in a temporary directory. A job this short may end before its memory map can
be read, so the proof that it used our library is that every rank has deliveries in `regrow status`.

NetPIPE's `-z` hangs under MPICH too, so it is not run. Nor are the programs in `PBLAS/TIMING`, which check nothing.
