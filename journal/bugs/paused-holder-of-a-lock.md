# A paused process kept its lock from its successor

## How it showed

The developer who [gave HDF5 its locks again](hdf5-lock-switched-off.md) found it. A machine was paused while its rank had an HDF5 file open. The successor waited for the lock, and after five minutes the job halted.
An independent review then found that a call which waits for a lock waited for as long as a paused reader lived, though that rank's successor had released the lock.

## Cause

A paused process keeps its locks in the kernel, and nobody ended it.

## Fix

As an incarnation begins, it kills the rank's earlier ones that still keep their files in `JOB/holders` locked (`files/lock_holders.rs`). They have been replaced for good, and recovery already allows for their death at any moment.
The kernel names the process that has the lock. The successor opens a descriptor of that process, checks that it has that very file open and still has the lock, and signals through the descriptor. So no stranger is hit.

A process on another computer, or in another namespace of process ids, is out of reach. A paused script or child that shares the lock is not ended. Those cases are still open.
To go on without the kernel's lock would not be sound: the paused process may wake and release it at any time, and an outsider could then take it unnoticed.

## Cost

One listing of `JOB/holders` at each restart of a rank.

## Test

`hdf5::a_rank_with_a_lock_recovers_while_its_machine_stays_paused` and `locks::nobody_waits_for_good_for_the_lock_of_a_rank_that_has_been_replaced`. `hdf5::so_does_one_whose_paused_process_is_out_of_reach` is expected to fail.

An independent tester paused daemons, with and without their ranks, while four ranks counted under a lock, and under scripts with traps, retries and commands that cannot be watched. Every count was right, and no script acted on the kill.
