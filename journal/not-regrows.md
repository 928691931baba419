# Wrong answers that are not Regrow's, or that no runtime can prevent

## The problem

A study of the known issues said of some two dozen that they need no fix: either any MPI allows them, or no runtime can tell them from a sound run that must survive.
That is a convenient thing to say, so an independent test tried to break each claim. Two broke, and a third in part. The others are now in [Limits](../docs/limits.md#wrong-answers-that-any-mpi-allows)
and [the assumptions](../docs/guarantees.md#assumptions), and their expected failures are ordinary tests.

## The two claims that broke

**"Stores to one mapped page on NFS erase each other under MPICH too."** They do between machines. But two ranks of one machine are safe under MPICH, and Regrow may part them while it still shows them that machine's name.
After a resume on two machines, one of two bytes was gone, with code 0 (`nfs/parted-ranks-erase-each-others-stores`). That now leaves a doubt, and so does an append by a parted rank's signal handler, which has no test.

| Option | Verdict |
|---|---|
| A doubt for any writable mapping on NFS after a move | Every resumed job with a `numpy.memmap` would end with 1 |
| A doubt if the rank's first computer is parted | So would every such job that is resumed on more machines |
| Also look at the mappings that a checkpoint restores | Built, and deleted. The guess was wrong: no checkpoint or archive holds a writable mapping |
| **A doubt if it is parted, and two of its ranks have mapped that file** | Chosen. Two links in the job directory record that |

**"A snapshot restores every bit of the job directory, so nothing can tell it from a job that died earlier."** The premise is true, but a runtime can leave a witness elsewhere, and the stamp on the working directory is one.
A job directory on an ext4 image was copied after archive 1. The job wrote two more archives and finished, and the image was put back. The resume ended with 0, and the series 0 1 2 3 1 2 3.
The proof holds only for a snapshot that is younger than the last stamp, so each archive and each end now renews that. The same steps then ended with a refusal.

## Allowed by any MPI

| Claim | Evidence |
|---|---|
| gfortran 11 loses a receive into `cells%salt` | One binary loses it under MPICH 4.0 and under Regrow (`fortran_arguments::`). MPICH seemed to get `MPI_Iallreduce` right, but only because both ranks had given the same numbers |
| gfortran 13 sends other elements | Built by 13.4, one binary sent 1 5 9 13 for 1 3 5 7 under both. The test writes that descriptor out, since Debian 12 has no such compiler |
| A wrapper goes on without a killed command, and a rebuilt command runs as it is | The same files under both (`assumptions::`) |
| An unwatched program gets a file server's errors | The same output under both (`faults::outages`) |
| NFS erases stores, and an unprotected job's writes | MPICH loses one of two bytes in both ways (`nfs/one-page-is-shared-as-under-mpich`). Of appends, open(2) warns that they can corrupt a file on NFS |
| GlusterFS gives stale bytes | One rank wrote and synced a word, and another read it after a barrier. Through two clients 49 of 50 readings were stale, and through one client none, under MPICH and Regrow alike. So this claim has the flaw of the first above: ranks that have been parted can read stale bytes where MPICH would not. Any change there by a parted rank now leaves a doubt. Marking each name that two ranks of a machine use would spare jobs that share no file, but links, listings and open files would each need a rule, so that was not built |
| A pending receive's buffer is filled early | MPI, on nonblocking communication: "The receiver should not access any part of the receive buffer after a nonblocking receive operation is called, until the receive completes." |
| A resume changes a listing's order | readdir(3) leaves the order to the file system. A listing that is *under way* must not skip or repeat a name, though. One of 3,000 files, archived after 500 and deleted as it went, was right on tmpfs and ext4 |
| Commands see other device numbers after a move | POSIX.1-2024 makes a file's identity unique only "at any given time in a system". This was read in quotations of `<sys/stat.h>`, and not run |
| A restarted rank's clock was 0.16 ms ahead | MPI promises agreement only if `MPI_WTIME_IS_GLOBAL` is 1, and here it is 0. The cause is still unknown |
| Whoever reads the job directory has its key, and metrics are public | Neither changes an answer. Both are what [Security](../docs/security.md) says, and metrics are off by default |
| A clock's receipt is not saved before a send | Ranks that are lost together may read other times in replay, but nobody who survives has seen the first. So the answer is a failure-free run's. It stays a promise that is not kept |

### An append soon after the loss of the loggers

The scenario `withheld` looks at a rank's files 0.6 s and 1.2 s after it has paused their loggers, and has [sometimes seen one grow](bugs/sends-before-the-order-of-delivery-is-saved.md).
In `holding.rs` a change is permitted only after it has left the queue that waits for saved receipts. It may then wait for a predecessor's lease, and go up to 1 s after the loggers last answered. So growth within that second breaks nothing.

A copy of the scenario watched the files for 1.5 s, and then demanded no growth for 2.5 s more.

| The copy | Pauses | Growth after 1.5 s | Latest growth |
|---|--:|--:|--:|
| with only the longer waits, seeds 9440 to 9451 | 117 | 0 | 0.02 s |
| with the ranks killed 1.2 to 2.4 s before each pause, seeds 9460 to 9467 | 56 | 0 | 0.58 s |

The first copy proved little: its long pauses outlasted every lease, so no rank was waiting for one. The second shows late growth, and none beyond the bound. The committed scenario is unchanged, and can still fail in this way.

## Beyond any runtime

| Argument | Attack | Outcome |
|---|---|---|
| A program that uses an unrecorded value, and one that discards it, make the same calls until the failure | Compare stderr too | It holds. Sound programs print pids and timings there, and would all be halted. Messages, stdout and files are compared, so the rest of the run is that of the second value |
| The same, for a task that is shown another's timing | A doubt for every reading in a region whose order is not recorded | It holds for the same reason: that would doubt every program that only times its regions |
| An outsider's act whose trace dies with the machine, or looks like the job's own, leaves the same state as no act | Look for acts that do leave a trace | It holds for an edit on a lost disk, for a reader under a lock, and for an undone change of name. A file that was emptied under a lock could sometimes be told by its time of birth, which NFS 3 lacks. The assumption would remain, so that was not built |
| An old release's code is in each rank's saved memory | Refuse the resume | It holds, as stored jobs must open. But the user was not told, and now is |
| Nothing runs on a machine without power, so nothing can clear its store | Clear it when it is back | It holds until then, and [the next daemon does](../docs/security.md#how) |
| Storage can undo what was not synced | Sync everything | That [would wait for other programs' data](syncing-own-disks.md). It is an assumption, and no proof |

## Those that end with 1 or 70

Each of these loses or repeats data, and was checked to have a test of its code.

| Issue | Test |
|---|---|
| A clock runs backwards after a region | `clocks::readings_that_replay_adds_in_a_region_leave_a_doubt_if_they_pass_a_later_one` |
| A divergent replay reaches a survivor | `divergence::` |
| A resume that was cut off lands a call | It had none. `assumptions::a_resume_that_fell_silent_while_it_put_files_back_leaves_a_doubt` |
| A profiling layer in Python | `linking::a_layer_that_is_loaded_after_another_user_of_mpi_leaves_a_doubt` |
| An unwatched program after a recovery, or missing from `tee`'s log | `unwatched::`, `companions::` |
| `timeout` around a restored rank | `companions::` |
| Lost lines of stderr | `diverging` in the tests of `crates/protocol` |
| An idle background process | `loose_ends::a_job_does_not_succeed_while_an_idle_helper_has_yet_to_finish_its_file` |

The unprotected runs that [ended with no output](long-messages.md) were cut off, and their code was not kept. Nothing shows either way how they ended.

## The rules in full

As of 0.3.0. [The manual](../docs/guarantees.md) has the short form.

**A machine is switched off when you say so,** by deleting the record of its unfinished call. One that is back within a minute of a resume is taken to have been rebooted before it.

**A file server's client does not write its cache back over bytes that another has since written.** Of the writes that had returned, only a rank's latest are watched. Lustre, GPFS and Ceph rule it out by their locks, and on NFS Regrow uses no cache.

**No result depends on a value that is not recorded.** Regrow halts if one changes what a replay sends, prints to stdout or writes to a file.
But one that had only gone to stderr, or had not left the rank, may change in a recovery. The answer is then that of a run which drew the second value, and stderr shows both.
Likewise a replayed OpenMP task may be shown another task's timing. Print seeds to stdout, and time loops rather than tasks.

**Only the job changes the bytes and names that it is changing.** A restarted rank cannot tell if an outsider has made or undone the very change that was under way, has overwritten its unsynced bytes, or has redirected a symbolic link in that instant.
Your edit to a rank's file on an own disk goes with that disk, if the machine fails before the rank has used the file again or taken a checkpoint.
A resume sets an edit aside with the job's bytes, if the job has since written over it, or was writing that file just then. Stop the job before you edit its files.

**No outsider takes a lock of the job's while its holder is down.** The job notices if a file that it uses under the lock has changed meanwhile.
It cannot tell if the outsider has only read, has deleted or emptied a file, has left an old time on a file while the job was removing names, or has changed one that the job changed too.
Nor does it see an outsider that opens a semaphore just as a rank unlinks it, or that changes a mapped file and changes it back. Keep other programs away from the job's locks until it has ended.

**The job directory does not go back in time without the job's files.** A resume notices a snapshot from before the job's latest resume, archive or end.
One from after all of those looks like the directory of a job which died earlier, and the later changes stay in place. Keep the job directory on the volume of the output, so that both go back together.

**Storage does not undo what it has done, where Regrow cannot make it sync.** A FUSE file server, such as GlusterFS, must keep through its own power cut what a child or a script has stored through a mapping, and the names that those have changed.
A machine's own disk must not bring back a temporary file that the job deleted just before that machine lost its power.
Keep what a later leg must not find off the machines' own disks.
