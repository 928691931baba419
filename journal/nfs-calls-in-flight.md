# Calls in flight on NFS

The same now holds [on every file system](unfinished-changes.md), with more proofs that a call is over.

## The problem

A machine that is cut off keeps sending its last request. That lands when the link heals, also after the job has ended, and a write or a rename does so even if its process was killed.
Nobody can tell such a machine from one that has lost its power.

## The options

| Option | Result |
|---|---|
| Fence by `chmod 0` or a lock | Works only after an NFS 4 lease has lapsed |
| Fence by a new inode | Stops writes and truncations. Others may hold a program's file open, so it is used only [at the end](#the-fence) |
| A doubt whenever a call may be in flight | Right, but a job that loses 84 machines would nearly always get one |
| Watch the call, and settle it | Chosen |

## The decision

With [no cache](nfs-one-rule.md), a rank has one request under way at most, and it has only its own bytes. Each write gets a receipt when it returns. So a successor knows of one or two calls that may be in flight, and keeps them in `JOB/in-flight`.
They can do harm only once the job has changed those bytes or that name again.

| Then | Outcome |
|---|---|
| A write lands, and the server's time of last access shows that nobody has read the file | The rank writes its own bytes again |
| Any other harm shows | The job halts, or gets a doubt if another rank may have made that change |
| A daemon starts or ends on that computer, or fails in a rehearsal | It says so in `JOB/heard`. The rank looks once more, and forgets the call |
| The user deletes the record | The same. A warning says when that is needed |
| None of these, and the job ends while the call would change something | It is fenced. If that cannot be done, a doubt names the machine and the file |

## The fence

Each rank that ends writes down how the call would show in the file. The daemon of the last one copies the file, checks that the copy does not show it, and renames the copy into place.
A copy during the job was ruled out: a rank on the same client would go on writing to the old file, and nobody knows which ranks have it open.

A machine may also have come back unheard, with its daemon killed. Its own rank's successor looks before it writes over the call, and so misses no landing. Other ranks do not look.
If one of them has changed those bytes, the job therefore [gets a doubt](late-writes-and-other-ranks.md).

## What remains

- A doubt is left for a call that changes a name, for a truncation of a file that other ranks write, and for a file with a second name or another owner, or that the launcher prints to. So it is if the file is not found, the copy does not fit, or the job ends by `MPI_Abort`.
- A program outside the job that has a fenced file open keeps the old one.
- A late write that a rank has read halts the job, or leaves a doubt.
- A resume knows only the claim of a rank that got no successor, and the path that a child or a script was changing. It can then doubt, but neither repair nor fence.
- Two computers must not have one name.
