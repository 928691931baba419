# A restarted rank lost settings of its process

The documents admitted these.

| Lost | Cause | Fix | Test |
|---|---|---|---|
| `taskset` | The script's choice was taken for the launcher's | A restore makes the same choice from its own CPUs | `all_threads_of_a_restored_rank_keep_the_cpu_that_its_script_chose` |
| the number from `sched_getcpu` | It was the present computer's, though the set of CPUs was the first one's | It is translated too | `a_moved_rank_is_on_one_of_the_cpus_that_it_is_shown` |
| `mlockall` | Only a new mapping shows it | A capture makes one | `new_mappings_are_still_locked_after_mlockall` |
| guard pages from `MADV_GUARD_INSTALL`, a tester's lead | No image holds them | The call is refused, so callers use `mprotect` | `a_page_that_was_guarded_is_so_after_a_restore` |
| the bytes at `AT_RANDOM` | Only the canary was recorded | They are in its receipt | `a_rank_that_starts_afresh_has_the_random_bytes_that_the_kernel_gave_it_at_first` |

`alarm`, `setitimer` and `sched_getcpu` still get no receipts. Handlers of timers and allocators call them at moments that replay does not repeat, so a receipt would halt programs that never look at the answer.
