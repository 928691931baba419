# The user's signals

## The problem

Models write a restart file when `mpiexec` gets `SIGUSR1`. That signal killed Regrow's launcher. Passing it on is not enough: the step in which a rank's flag
is set goes into its next message, and replay has to repeat that message.

## Options

Only the last two were built.

| Way | Why not |
|---|---|
| Send it, behind a fence | A failure halts the job until the next checkpoint, up to five minutes later |
| Record the instruction at which it arrives | That needs the processor's counters, which most virtual machines lack |
| Hold all that the rank emits until a checkpoint has the signal | Each signal would stall the whole job for a checkpoint |
| The rank raises it itself, in a wait, a poll or a sleep, with a receipt | **Chosen.** A program that spins on its flag never gets there |
| Send it, behind a fence, and take a checkpoint at once | **Chosen for such a program,** after five seconds |

Consensus counts the signals, and each rank's receipts and image say how many it has had. So a rank that is down gets its own later, and none gets one twice.
The count has the leg in its upper half, because a resume begins a new roster.

A wait that is interrupted ends with the receipt and begins anew, as it does when another thread uses a file meanwhile. The protocol needed no new receipt.

## What was nearly wrong

- "Caught up" in the roster means that the receipts have run out. A rank may then follow forecasts for minutes, behind its predecessor. A signal that was sent then would
  change messages that others have had. So the daemon goes by new ground instead, and by whether the rank still communicates.
- A program without a handler would die, be restarted, and die of the same signal. The rank tells its daemon instead, which ends the job.
- A sleep has no number, so its receipt says how many sleeps came since the last numbered call. Threads can make that depend on timing, so their sleeps do not count.

## When a handler runs, as built

| The rank | Its handler runs | After a failure |
|---|---|---|
| waits or polls in MPI within five seconds, or begins a sleep and has never had a second thread | there | replay runs it at the same point |
| does none of that, or has threads and blocks the signal | after those five seconds | the job halts, until the checkpoint that is taken at the rank's next call is durable |
| is replaying | once it has passed its predecessor, or five seconds after the whole job has caught up, or when it has not communicated for a minute | as above |
| has no handler | never: the job ends with 128 plus the signal, as it ends under MPICH | |
