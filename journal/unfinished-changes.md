# A lost machine's unfinished change

## The problem

A call that has entered the kernel cannot be recalled. [On NFS](nfs-calls-in-flight.md) a successor watched its predecessor's last call. Elsewhere the job relied on the late process to report itself, and on a search for old bytes.
Three tests showed a wrong file with code 0 on a local disk: the write landed after the job's end, after a second failure, or after a resume. By reading, Lustre and GPFS were the same.
On NFS, an append could still be made twice, and [the limit that was meant to stop that](nfs-appends.md) tore lines.

A job that loses 84 machines, most of them for good, must not end with a doubt for each.

## The options

| Option | Verdict |
|---|---|
| A doubt for every change that was claimed and never ended | Right and short. But if ranks write for 1% of the time, 57% of such runs get one. Not built |
| Kill the predecessor | Works only on one computer, where it would hide the cluster's problem from the tests. Not built |
| Rely on Lustre and GPFS, which evict a silent client | That voids its cache, but not a process that froze before it took a lock. Relied on only for the cache |
| Watch the call as on NFS, everywhere, and find more proofs that it is over | Chosen |

## The decision

Each claim that has not ended names its computer, its boot and its process. A successor watches the call unless one of these holds (`interpose/src/files/late/in_flight/fate.rs`):

| Proof | Notes |
|---|---|
| `/proc` shows the process dead, or stopped by a signal | Its lease has ended, so it cannot enter another call. For a local disk, an interruptible sleep will do too. A thread that a debugger holds counts as inside its call |
| A daemon on that computer lists the user's living processes, and this is not among them | It used to say only that it had sent `SIGKILL`. It now first asks the file server of the working directory, and waits up to 3 s for its word to be written as it exits |
| That computer has another boot id, or `regrow kill` has said so | As before, now on every file system |
| Slurm shows a later `BootTime` and `SlurmdStartTime` | The launcher asks, ever less often, while there is a record for that node |
| The file is on another computer's own disk | No successor has that file |

Slurm's controller works `BootTime` out as its own time less the node's uptime, at each registration, and clears it when it wants a new one. A paused virtual machine's uptime stands still, so that alone would pass for a reboot.
With Slurm 22.05, `SLURM_TIME_FORMAT=%s` gave both times in seconds, and a node that was down and out of the allocation showed the new ones once its `slurmd` was back.
That Slurm has finished with a node was considered as a proof, and not used: it does not pass through the file server, so a request may still wait behind a broken link.

**Which writes.** On NFS each has arrived before the next. Elsewhere, every write before the latest digest had returned, so the candidates are that one and the writes that continue it at the file's end: two stretches for a file, of 64 MiB at most.

**Appends** land at any later end. The rank counts the copies of the append's first 4 KiB that it has itself appended since, and the file must have as many. The same count guards the copy that fences it. The study that led here had them always leave a doubt.

**Deleted files.** The coastal example replaces its restart file at each output. A write to the old one is harmless, but "not found" may mean "moved", which left a doubt. The rank that takes a watched file's last name now says so.

## Wrong guesses

- That a copy fences a truncation. A new test showed that `open` with `O_TRUNC`, frozen before it had looked its path up, emptied the copy. On NFS that hole had been there all along. Such a call is now made through a descriptor of the file.
- That a truncation of an empty file needs no watch. It empties what is written later.
- That the daemon knew of every loss. The sign that it used stays zero on loopback addresses, so at first no simulated machine was fenced.

## What remains

- A machine that wakes, lands a call and is rebooted, with no daemon of the job's there in between, looks like one that crashed. A rank's write, append, truncation or change of name shows in the last look at its file.
  A change of attributes, a command's call, and one that only a resume has found do not. That was first left as an assumption, but a test ended with code 0 and a file that everybody could read.
  Now a reboot ends such a watch with a doubt, unless it came before the resume or the user has deleted the record. The price is a needless doubt for a machine that crashes inside such a call, and a model's own writes are not among them.
- A client that writes its cache back over another's later bytes, long after the call returned, is followed only for the latest writes. Lustre, GPFS and Ceph rule that out by their locks.
- A late creation of a file cannot be fenced, so a machine that is lost for good in that instant leaves a doubt.
- A job on a local disk that is killed in a write, and resumed in another container, cannot see the old process, and gets a doubt.
- Nothing was run on Lustre or GPFS. `ramfs`, shared by computers with their own names and boot ids, stood for them.
- The costs were not measured: a longer claim, a synced note for each file that a command changes on any file server, and two copies of a watched write in the rank's memory.

## Tests

`leases::`, `operator/rebooted-node-leaves-a-doubt` with a real Slurm, and the coastal example through 20 losses of the machine that writes: `coast::` on a local disk, and `tests/emulated/cases/coast-20-losses.sh` on NFS, with a power cut and a reboot each time.

## The rules in full

As of 0.3.0. [The manual](../docs/files.md) has the short form.

A machine that froze or was cut off in the middle of a change may still make it, at any later time and on any file system. A machine that was not changing a file leaves nothing to watch.
For one that was, the job keeps a record in `JOB/in-flight`, until it has one of these proofs that the call is over:

| Proof | When it comes |
|---|---|
| The process is dead, or stopped between calls | if the restarted rank is on the same computer |
| A daemon on that computer has found the process dead | when the machine returns, or its daemon exits, as at a time limit |
| The computer has been rebooted | when a daemon starts there, or when Slurm shows it, even outside the allocation |
| The failure was a rehearsal | with `regrow kill` |
| You have switched the machine off | when you delete its records in `JOB/in-flight` |

A machine may be reconnected, finish its call and only then reboot. That shows in the file, except for a change of attributes, a command's call, or one that only a resume has found. For those, a reboot that comes after the job has gone on leaves a doubt, unless you have deleted the record.

A late write matters only if the job has changed those bytes again, and has not deleted the file. A late append always matters, and a late change of name does if that name is no longer as it would leave it.
The job undoes a late write that nobody has read, on NFS, ext4 and tmpfs. For any other harm it halts or gets a doubt.
If *another* rank changes those bytes, there is [always a doubt](late-writes-and-other-ranks.md).

If harm could still come when the job ends, it *fences* the file: an identical copy takes its place, which the call cannot reach. That needs time and room for the copy, which on Lustre gets its directory's striping.
A program outside the job that has the file open must open it again. These cannot be fenced, and leave a doubt:

- a call that changes a name or an attribute, a call of a child or a script, or one that only a resume has found;
- a write to bytes that another rank has changed since, or a truncation of a file that other ranks write;
- an append to a file that the job has since cut short, or to which others have appended the same bytes;
- a file with a second name or another owner, or to which the launcher prints;
- any file, if each machine has only a copy of the job directory.
