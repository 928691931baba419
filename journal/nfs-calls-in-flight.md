# Calls in flight on NFS

## The problem

A machine that is cut off keeps sending its last request. That lands when the link heals, also after the job has ended, and a write or a rename does so even if its process was killed.
Nobody can tell such a machine from one that has lost its power.

## The options

| Option | Result |
|---|---|
| Fence by `chmod 0` or a lock | Works only after an NFS 4 lease has lapsed |
| Fence by a new inode | Stops writes, and is used for the console's journal. Others may hold a program's file open |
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
| None of these, and the job ends while the call would change something | A doubt names the machine and the file |

## What remains

- The call can still land after the end. And a machine that has lost its power for good leaves that doubt, though its file is right.
- A machine may return after its process was killed. If its write lands, another rank reads it, and it is written over, all between two checkpoints, nothing notices.
- Calls of children and scripts are not watched. A failure beside one halts the job.
- A resume knows only the claim of a rank that got no successor, and only in the leg just before. It can then doubt, but not repair.
- Only a job directory on NFS hears of computers, and two computers must not have one name.
