# `MPI_Finalize` waited for nobody

## How it showed

An independent review of commit 7481b8d found it.
With no failure, a model whose rank 0 or script joins the ranks' files after `MPI_Finalize` found some missing or short, and ended with code 0. The
standard does not promise a barrier there, but MPICH has one, and programs rely on it.

## Cause

The call only told the daemon, which has all that was sent, and returned.

## Fix

It is now a barrier of all ranks, after the attributes of `MPI_COMM_SELF` and `MPI_COMM_WORLD` are deleted. The barrier has a context of its own, so
no collective of the program can match it. Like any communication it first syncs what the rank has written.

MPICH lets a job succeed in which some ranks exit with 0 and never call `MPI_Finalize`, and the barrier alone made such a job fail. So a rank that
does that sends its messages of the barrier as it exits, and waits for none. Each rank flushes stdout before it waits, since another may end the job meanwhile.

Those messages also vouched for the rank's neighbours, so rank 0 could still join files too early, with code 0. They are now empty, and the others have
one byte. Every rank that stays learns from this that one has left, and they then meet again at the first rank that stays (`collective/parting.rs`). To find it, each
asks ranks 0, 1 and so on in turn, and a rank that leaves answers with an empty message. Only the first 32 are asked, or a job in which all leave would send a message between
every two ranks. If all 32 have left and a later rank stays, that never returns, and the job fails after 10 s. A rank
that leaves by `_exit` or `exec` sends nothing, so the job fails after 10 s. MPICH kills the other ranks in all these cases, though at times with code 0.

The audit's `scribe` had two ranks that exited early, and now wait. So `drain-leavers`, `stops-leavers` and `power-cuts-leavers` repeat its scenarios
with ranks that have exited.

Tests in which a rank exited while others went on now part after the barrier: `moments.c`, `staggered.c`, `stragglers.c`, `rotation.c`, and the
audit's `archive-unsynced-leaver` and `damaged-archives-of-leavers`. The simulator still lets a rank end at any point, which includes all that a real
one can do.

## Cost

One barrier for each job, which was not measured. A rank that is done early keeps its memory, and is checkpointed, until the last has called
`MPI_Finalize`. If a rank has left without it, the first that stays sends a message to every rank and gets one from each.
A rank that leaves sends up to 32 more, or one to every rank if it is among the first 32.

## Test

`mpi::no_rank_returns_from_mpi_finalize_before_all_have_called_it`, and
`archives::a_rank_that_waits_in_mpi_finalize_is_stopped_and_resumed_with_the_others`.
`mpi::mpi_finalize_waits_for_a_rank_that_calls_it_as_it_exits_but_not_for_one_that_has_exited` covers ranks that leave without the call.
`mpi::mpi_finalize_waits_for_the_others_when_some_ranks_have_exited_without_it` covers the second meeting, and the test after it a job that rank 0 has left.
An independent review killed ranks and machines, and stopped and resumed jobs, while ranks waited in the barrier or had skipped it.
A second review let other sets of ranks leave, in jobs of 3 to 23 ranks, and the rest always waited for each other.
A third killed ranks and machines while those that stayed waited without rank 0, and none returned too early.
