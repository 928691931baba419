# A flag that a signal handler set during its send halted the job

## How it showed

An independent tester of the core found it. Rank 0 broadcast a flag that its handler for `SIGALRM` sets. With no failure, the job halted because a message did not fit its checksum. So did a resume after a stop.

## Cause

The new [checksum](wild-store-into-a-log.md) was taken from the program's buffer, and the bytes were read again later. A whole checkpoint could lie between the two.

## Fix

A payload of up to 4 KiB is copied once, and both the checksum and the message come from that copy. A longer buffer that changes during its send, which MPI forbids, may still halt the job.

## Cost

One more copy of each short message, which was not measured.

## Test

`mpi::a_flag_that_a_signal_handler_sets_can_be_broadcast`.

An independent tester read the change, and sent lengths on both sides of 4 KiB, and found nothing.
