# A thread that ran commands kept the others from files

## How it showed

One of the project's own tests found it.
`a_thread_that_is_busy_at_the_exit_does_not_lose_the_rest_of_a_restored_script` sometimes took minutes on a busy computer. One call to `access` waited for as long, beside a thread that called `system` in a loop.

## Cause

A thread that waits for the receipts looks now and then. The other released them only for some microseconds between two commands.

## Fix

A thread that may wait queues behind one that is waiting already.

## Cost

Threads that use files at once change turns more often. That was not measured.

## Test

`loose_ends::a_thread_that_runs_one_command_after_another_does_not_keep_the_others_from_files`.
An independent review ran three threads that use files beside one that forks. A child then hung on the lock of Regrow's heap, as it did before this fix, which [has been fixed since](fork-beside-threads.md).
