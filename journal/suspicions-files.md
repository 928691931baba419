# Suspicions about ranks' files

An independent review had these from reading the code.

| Suspicion | Verdict |
|---|---|
| `is_claimed` takes a log that has been rotated for an empty one | True, and a needless halt. It now reads what is left (`a_part_that_was_dropped_is_not_taken_for_silence`). A lock whose only explanation has been dropped still halts. The children's log, which `has_unwatched_run` reads, is never rotated |
| A paused machine keeps its locks, so a pause of over five minutes halts the job | True on a computer's own disk and on Lustre. Only the holder can release one, and the halt is honest |
| A rank that wakes after its look at the lease puts back, or removes, its record of a lock | True. A missing record could have let another rank in at a second failure. The call is now [made under the lease](bugs/paused-before-a-call.md) (`leases::a_process_that_is_about_to_remove_the_record_of_its_lock_looks_at_its_lease_again`). The records that are written once, at the first capture or a resume, are not, and can only make others wait |
| A rank that is archived while its writes are in doubt halts at each resume if another rank has extended the file | True, and the run was lost. [Fixed](bugs/stop-after-a-recovery.md) |
| An error in opening the stored stdin gives rank 0 an empty one | No longer so: `node/src/rank_process/input.rs` waits out an outage, and any other error fails the start |
| After a restore, `kill(getppid(), ...)` goes to whoever has that id | True, and [fixed](bugs/script-watched-by-pid.md) |
| `seekdir` to a place that was noted before the archive | True, and a wrong answer. [Fixed](bugs/listing-across-a-resume.md) |
| `ftruncate` or `mmap` of a resumed copy of a deleted input | True: other ranks did not see the change, and a later restore lost it. So did a child's write. [Fixed](bugs/archive-cannot-be-resumed.md) |
| `is_shared` ignores that a file is a FIFO | It cannot matter in `children/inherited.rs`, where only regular files and directories get so far, and two with one inode number only cost receipts. In `script/nameless.rs`, `can_be_copied` looks at the kind and the mode of each end, and a FIFO with a name keeps a script from being captured |
| A member of the group gets into a new job directory before it is closed | No longer so: it is made with mode 0700, and looked at again once it is closed |
| A wrong bit in a farewell says that the job has finished | No longer so: farewells have a checksum |
| A subshell that outlives its daemon is not fenced | It changes no file, since it [needs a lease](bugs/scripts-had-no-lease.md). Those above the rank [die with it](bugs/rank-outlives-its-daemon.md) |

## A writable shared mapping

One failure still halts a job whose rank has one. Two designs were worked through. The first was [built later, and undone](bugs/writable-mapping.md).

- **Replay on a copy, and write that back.** Checkpoints can hold a small mapping already. But a store passes no call, so it checks no lease. A paused machine that wakes
  goes on storing into the file until its next call, which may be minutes away, and nothing records that it did. A lost machine looks the same, so this would turn a halt into a wrong answer.
- **Map privately, and write the changed pages under the lease** whenever the rank communicates. That is safe. But processes that share memory through a file, as SQLite's do,
  would no longer see each other's stores, even with no failure. Nothing tells such a file from an output when it is mapped, since the others come later.

To write-protect the mapping when the lease ends would need a handler of `SIGSEGV` in every thread, and
system calls that write into the mapping would fail with `EFAULT`.
