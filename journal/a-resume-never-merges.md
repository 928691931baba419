# A resume never merges

**Decision:** a resume puts back what its records explain, and refuses everything else. The code is `rollback/{edits,access,shares}.rs` and `recording/writers.rs` in `crates/undo`,
and `undoing/servers.rs` in `crates/interpose`. This replaces the keeping of edits in [Which bytes a resume puts back](the-jobs-own-bytes.md), and the rewriting of a launcher's log.

## The problem

Each earlier fix had taught the resume one more merge, and each merge had a known way to a wrong file with code 0:

| It did | So |
|---|---|
| kept bytes that no mark explained, as the user's edit | the job's own writes stayed if marks were lost, or threads of a child shared an offset |
| took the job's lines out of a launcher's log, by a plan of 282 lines | a line that was appended in that instant was lost, and a log that it could not sort out repeated lines |
| took back all within the job's own bytes, and every mode that the job had replaced | an edit or a `chmod` after the crash was undone |
| nothing about sockets | a server was asked twice |

All had tests that were expected to fail. A refusal is always safe, but the main job resumes unattended about twenty times, so a needless one costs an allocation.

## Telling an edit within the job's own bytes

These were reasoned, and only the last was built.

| Option | Why not |
|---|---|
| A time of change (`ctime`) after the job's last change. The review proposed this | Backups that link files or reset their times of access move it, and so does a site's nightly `chgrp -R` |
| A time of modification more than a second after the date that the job leaves *before* it writes. The old code had this, for two rare cases | Nothing bounds the time between the date and the write: a long write, a stalled server, a mapping, a loaded machine. It would refuse ordinary power cuts |
| The same with a minute to spare | Misses a script's edit just after a halt, and still refuses after an outage |
| Keep a digest of each write | Writes overlap in unknown order, and a power cut tears them |
| Note the file's time after every write | Two more requests to the server for each write |
| **Note it when the writer closes the file, or a rank has synced it** | Chosen. It compares the file's time with the file's own earlier time, so no two clocks meet |

A writer that never finishes leaves its mark open: it was killed, has a mapping, or set the time by a path. Then the bound is the job's last heartbeat and 10 s.
Every doubt in that scheme leaves a mark open, which makes the check coarser and never refuses more.

Modes go by value, for the same reason. A `chmod` by the job leaves a mark with the mode that it asks for, and a writer's mark has the mode that it met. Any other mode that would be taken back is refused.
A mode that the job has not touched still stays. That is the one merge that is left, since it is exact, and to refuse would stop every site that sets groups by a timer.

## An edit must have a way in

The advice is to edit after `resume --no-start`. The first design forgot that the cut's records outlive a roll-back, so the next resume would have refused that very edit.
The old code even lost it silently, if the job had replaced the file: the second roll-back made it again from the old copy.

So a roll-back now retires its records, from `undo/7` to `undo/7-1`, and the next leg records the files as it finds them. Earlier archives still read the retired ones.

**Wrong guess:** that the cut itself had no more use for them. The test of power cuts at any moment refused a sound job, because an open output had another length than just after the cut, and "no record" of a change.
The checks that ask whether the job has *ever* changed a file now read the retired records too.

## A launcher's log

Ranks' output reaches the log through the launcher, so the usual batch job has no record of it at all. For ranks that append to it themselves, three cases are safe, and resume:
nobody else has added to it, the job has added nothing, or it is shorter than at the cut and the job never saw it so. The last is Slurm's `--open-mode=truncate`, which used to be refused as "cut short".

To write blanks over the job's lines would have needed no plan and lost no append. It was dropped, since it is still a merge, and needs a synced note of every append.

Any file's length is now looked at again just before it is cut. A test stops the resume after it has set its copy aside, and appends. The old code lost that line.

## Servers

A call to a server makes a record like that of `ssh`. A rank's connection is noted once it has been made, so one that fails costs nothing. A command's is noted before, unless the socket's file is absent.
The exceptions came from asking what a model does without meaning to: `ls -l` asks sssd, a wrapper asks `squeue` for the time that is left, and Python's multiprocessing calls its own socket.

## What is left

An edit that the job's own later write hides, or one made while the job is in the middle of writing that file, leaves the same state as no edit. It goes to `JOB/set-aside`.
The cost of the writers' marks was not measured.
