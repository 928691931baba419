# Suspicions about replay and storage

An independent review of replay and storage listed what it had only read in the code, or had seen once. This is what became of each.

## Fixed

| Suspicion | Where |
|---|---|
| `CLOCK_TAI` and processor clocks with an id are not recorded, and one short tick widens every clock's resolution | [Some clocks were not recorded](bugs/clocks-that-were-not-recorded.md) |
| A leg that is cut off deletes the archive that a resume goes on from, and one machine that does not see the job directory has both archives deleted | [Archives deleted early](bugs/archives-deleted-early.md) |
| A read error in a fetched image halts the job | [A fetched checkpoint](bugs/fetched-checkpoint-unchecked.md) |
| The throttle takes idle time for a slow link | [The throttle](bugs/throttle-takes-idle-time.md) |
| A restore loses timers with `SIGEV_THREAD`, a thread's clock, `/proc/thread-self`, `MADV_WIPEONFORK`, `nice`, `PR_SET_DUMPABLE` and the permission to use AMX | [State dropped by a restore](bugs/state-dropped-by-a-restore.md) |
| A file call can wait for room in the sender log, where no checkpoint is taken | [A file call waited for room](bugs/file-call-waits-for-room.md) |
| A `Waitany` that holds out looks at its deadline only when its inbox is empty | [A flood delayed `MPI_Waitany`](bugs/flood-delays-waitany.md) |
| A job on two kinds of CPU is resumed without regard to where each rank ran | [Two kinds of machine](bugs/resumed-on-two-kinds.md) |
| Two pending real-time signals become one | [Pending signals](bugs/pending-signals.md) |

## Not fixed, and unable to lose data or give a wrong answer

These were judged by reading. None has been seen in a job.

- **A kernel with another vdso cannot resume a job.** A restore compares that before it changes
  anything (`snapshot/src/platform.rs`), so the rank does not start and the job halts. Nothing marks the archive as damaged, and it can be resumed on machines like the first.
- **`mlockall` would lock the sender log's address space.** That uses memory or fails with `ENOMEM`, and changes no byte. A rank that is killed for it is restarted like any other.
