# A script does not run again once the program is past `MPI_Init`

**Problem.** An independent review ran `N=$(cat next); ./model; cp result saved.$N`, where the model rewrites `next`. After a
failure before the first checkpoint the script ran again, read the new number, and made `saved.2`. The job exited with 0.

**Options.** Arguments, variables that are exported, and pipes were already compared. A shell's own variables cannot be, and
the umask and redirections would each need a check of their own. Or the script can be kept from running again.

**Choice.** A rank that has a script waits in `MPI_Init` for a durable checkpoint. A barrier follows, because otherwise one rank
could change a file while another's script can still run again. All ranks must agree on the barrier, so every protected job
has it. (It first depended on whether the command was linked with MPI, which missed a child that such a program starts early.)
It was later [replaced by a count in consensus](whom-a-recovery-asks.md#the-barrier-of-mpi_init).
A program that starts no child before `MPI_Init` pays only for that. The cost for a wrapper is one
checkpoint of each rank while its image is small; it has not been measured at scale.

The comparisons stay, because a program can change files before `MPI_Init`.

**The lines after the program.** Watching them a second time was a wrong guess: `if mkdir lock; then ...` skips its work and changes
nothing. Halting whenever they had begun would also halt for `echo done`. So the rank leaves a file in the job directory, which the
script deletes before its first change, and a successor goes on only if it finds it. [New directories](bugs/failure-in-the-last-lines.md) are followed apart from that.

**Offsets.** Seeking each output to its end was a guess too, and wrong for `<>`, `w+` and input. The restored processes now get one
description for each that they shared, at the rank's last offset.

**What has no name.** Each image held its own copy of a deleted file or a pipe, so after `exec 3<>tmp; rm tmp; (./model; echo c >&3)` the outer
shell found the file empty, and the job exited with 0. Only the option that was chosen was built.

| Option | Verdict |
|---|---|
| Restore one copy, and give it to all | the right one may be the rank's, which the program may have closed since |
| Halt whenever such a rank fails | would halt `timeout 1h ./model <<EOF`, where `timeout` has the pipe and never reads it |
| **Give the script a stand-in, and halt if it uses that** | chosen. It is the rule that a rank follows for its own files. The halt comes only after the program has ended |

The first version crashed restored shells. It allocated memory to examine each `close`, and a capture closes files between copying the heap and
copying the allocator's state. At first only a comment kept that from coming back. Now a capturing thread's calls bypass the router, and
the allocator ends the process with a message if that thread enters it.

**What has a name.** An image holds paths, and a restored script opened those. With `exec 3>data; ./model; echo c >&3`, where `data` is
renamed during the run and another file takes its name, the line went into the middle of the other file, and the job exited with 0. Reads and
the working directory went wrong in the same way. The script's own text was safe only where it is a kept copy, which `bash -o pipefail
script` does not get. A file that had merely grown or shrunk was right already.

Identities could have been put into images, with a second search in `regrow __finish`. Instead the rank describes the script's files with
the code that describes its own, opens them with the code that opens its own, and hands over descriptors. A file that is not found gets
the stand-in, after a search of 10 s. The restore of a script refuses to open any file by its path, apart from devices and `/proc`, which covers a file
that goes between the script's capture and the rank's look at it.

**A command that cannot be watched.** A static command is refused, but a static interpreter after `#!` was not. Nothing saw its `exec`, so the rank had no
script as far as anybody knew, and a restart ran it again. Such a command now counts as a script from the start.

**Locks.** An independent review had each script hold `flock -s` until its part was written, and merge under `flock -x`. After one kill a script merged two parts
of three, and the job exited with 0. Nothing held the lock between the failure and the end of the program. Only the option that was chosen was built.

| Option | Verdict |
|---|---|
| Halt if such a rank fails | `flock FILE ./model` could then never be stopped and resumed |
| Have the restored rank take the locks | leaves a gap during recovery, and a POSIX lock cannot be handed to another process |
| **Write them down as a rank's are, and have scripts read the records** | chosen. The price is that a process outside the job does not see them |

Either process can release a lock on a description that both have, so the rank counts that as its own until it closes the description. As it exits it
locks the reopened descriptions and removes their records. From then on only the kernel knows when the script lets go, so a failure halts the job.
A restored process takes its POSIX locks itself. Images no longer restore locks on named files, because an outer shell would take back one that an inner shell had released.

What else can be seen of a script that is not running? A FIFO or a socket prevents its capture, and so does a process beside the rank, so those halt. Its process id
is gone, which is a known defect. Reading the code for this showed that a restored program which called `exec` never restored its script. That now halts.

A second review found two gaps, and each gave a wrong file. Locks were noted only when a script was captured, so one that came through `exec` was not. Now a rank
notes every lock that it holds when it begins. And a script whose upgrade was refused because of a record lost its shared lock. Ranks and scripts now give
back a refused lock with the same code, which never unlocks what was held.

**A lost link.** Python's `subprocess` closes inherited descriptors, so each copy of the program ran as rank 0 of 1. The link could have been kept open, as the board is. But then
any tool that is linked with MPI, and that a Python rank runs before `MPI_Init`, would take the rank's place. So `MPI_Init` fails, as under MPICH. It knows such a
process by the board or, in an unprotected job, by its nearest ancestor that has a link.
