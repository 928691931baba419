# Suspicions about the MPI library and the lanes

An independent review listed these from reading the code, or had seen them once. Each is settled here.

| Suspicion | Outcome |
|---|---|
| `regrow run` takes several programs, and runs only the first | [Fixed](bugs/several-programs.md): they are refused. So every job has one program, and an `MPI_APPNUM` of 0 is right. |
| `mpi_f08` refuses a vector subscript in a blocking call | [Fixed](bugs/programs-that-mpich-takes-are-refused.md). It was an error of the compiler's, and never a wrong answer. |
| A member of size 0 does not count for a struct's bounds | [Fixed](bugs/struct-with-a-resized-member.md), and [compared with MPICH again](bugs/empty-blocks-and-alike-members.md). |
| A window's address depends on timing | [Fixed](bugs/window-address-depends-on-timing.md). |
| An error handler that jumps out keeps the library's lock | [Fixed](bugs/error-handler-keeps-the-lock.md). |
| Giving back a log page of under 4 KiB zeroes its neighbours | [Fixed](bugs/zeros-from-a-lane.md): such a page is never given back. |

## Two hangs that are left

Neither loses data or gives a wrong answer, and no fix was built for either.

**A thread that waits in MPI blocks the others** (`limits/threads-block-each-other`). The program was not granted `MPI_THREAD_MULTIPLE`. To let a second thread in
during a wait would put its calls into the one sequence by which receipts are numbered, at a place that timing decides. Replay would need a receipt for each change of thread,
and the library's stack and state would have to be shared in the middle of a call. To halt when a thread has waited long for its turn would end jobs that work today.

**Unexpected messages have no bound behind a wildcard** (`limits/unexpected-messages-have-no-bound`). A stream is taken in order, and the message that the wildcard waits for may be
behind any number of others from any source. To stop taking would deadlock correct programs. A bound needs envelopes that travel ahead of their payloads, or a spill at the receiver
that checkpoints include. Both are new protocols.
