# A restore spoiled held mutexes, and dropped other state

## How it showed

An independent review of commit 7481b8d found it, though a part of it was already known.
After a restore, unlocking a robust, a priority-inheriting or a C11 recursive mutex failed, and so did a condition wait with an error-checking one. `timer_create` with `SIGEV_THREAD`
and a thread's CPU clock gave `EINVAL`, and an open `/proc/thread-self/stat` halted the job. A stack that `mlock` or `madvise` had split could not grow, so the rank died of SIGSEGV.
`MADV_WIPEONFORK` and the like, `mlock`, `nice`, affinity, `PR_SET_DUMPABLE` and the permission to use AMX were forgotten without a word.

## Cause

Threads get new ids, and only two kinds of mutex were corrected, in five calls. The flags of a mapping were never read, and only the part named `[stack]` came back growing.

## Fix

Every call that checks a mutex's owner corrects it, whichever thread holds it (`snapshot/src/owners.rs`). A restored thread also corrects the robust mutexes that it holds, and the
priority-inheriting one that it waits for. Former ids are translated in clocks and timers (`interpose/src/identity.rs`). A capture reads `/proc/self/smaps` for the flags, and keeps the other settings.
Cores are restored only where the program chose them, since ranks may be packed differently after a loss.

Another thread may get an owner's former id. It was then taken for the owner, and the real one could not lock its recursive mutex again. So the calls that take a lock
now list it, and a restore corrects every listed lock before any thread goes on. The list has 512 rows of 8. A lock whose row is full, or that is taken at the very moment
of the capture, is corrected at its next use as before, and at its release if its id is in use.
The permission to use AMX is restored, but that could not be tried on such a processor.

## Cost

Reading `smaps` made a capture of 512 MiB take 105 ms in place of 65, on a busy virtual machine. So it is read only at the first capture, and in a rank that has set such flags.
One that sets them later by its own system calls is missed. Condition waits and write locks pass through one more function. To take and release a write lock, or a recursive, error-checking
or priority-inheriting mutex, costs two more atomic instructions, which was not measured. The image's format has changed.

## Test

`mutexes_of_every_kind_can_be_held_and_awaited_across_a_restore`, `a_stack_that_is_split_and_other_memory_that_grows_go_on_growing` and `advice_locked_memory_priority_and_chosen_cores_come_back`
in `crates/snapshot/tests/snapshot.rs`, and `recovery::timers_clocks_and_files_that_name_a_thread_work_after_a_restore`.
The first also looks at each lock's owner before the lock is used. `an_owner_whose_former_tid_is_in_use_can_release_its_mutex` and
`an_owner_whose_former_tid_is_in_use_can_lock_its_recursive_mutex_again` are in `owners.rs`.
An independent review held and awaited C++ and OpenMP locks across three kills and a resume, with bound threads, and cancelled a waiting thread that had a destructor to run.
A second killed a rank eight times while its threads contended for a `recursive_mutex`, a `shared_mutex` and a condition variable, beside OpenMP's critical sections.
