# A simulator of files

## The problem

Only whole jobs tested how a rank's changes to files are recovered, and fixes there kept causing new bugs ([tests of the fixes](tests-of-the-fixes.md)).
A job takes seconds, a random kill seldom falls between a change and its record, and a stale NFS cache needs an [emulated computer](emulated-computer.md).

## How it works

`tests/file-sim` hands a seeded program's calls to `route`, as the C library's stubs do. It gives that code two things of its own: a `Recorder`, and a `Kernel`,
the trait by which a change is made under the lease. Every system call that the code then makes is trapped, and answered by a model in memory.

Each incarnation is a real process, a checkpoint is a sleeping copy of one, and one runs at a time. The clock is the model's, so a seed and a list of faults decide every step.

| Question | Chosen | Rejected |
|---|---|---|
| How do the looks reach the model? | By the kernel's Syscall User Dispatch. Nothing can pass it, and the product pays nothing | A trait for every call. About 780 lines in three crates call `rustix`, each would become an indirect call, and a lint would have to keep new ones out |
| Then why a trait for changes? | The real lease is a timer, a signal and a stretch of assembly, which together promise that no pause comes between the clock and the call. The trait is that promise | To trap those too would need signals in the model |
| Ranks as threads or as processes? | Processes, with the world in a shared heap | The code has statics, as anything does that a signal handler consults. A process also makes a checkpoint one `fork` |
| Real files under the caches? | No. Inode numbers and times would differ from run to run | |
| The generator of `tests/src/random_files`? | No. Its programs have hundreds of calls of many kinds, and the cost of a sweep is the square of the length | |
| One tracer for all ranks? | No. It would switch processes twice for each call | |

The model's NFS client believes a name, a length or a page for ever, unless it is made to ask. It widens a write to its page, sends an append to the end that it knows, and pads a direct read.
Those are the behaviours that [the rule for NFS](nfs-one-rule.md) found on a real client. It has no `ESTALE`, no modes and no torn writes.

## Old bugs, found again

`tests/file-sim/old-bugs` takes a fix out of a copy of the source, and sweeps from seed 0 until a run shows that bug's own symptom. The same seed must be free of it with the fix.
The fixes are taken out by small edits, since their commits no longer apply.

| Bug | First seed | Faults |
|---|--:|---|
| [A call was frozen in the kernel](bugs/call-frozen-in-the-kernel.md) | 0 | a freeze |
| [A late append landed at the new end](bugs/late-append-lands-at-the-new-end.md) | 0 | a freeze |
| [A process was paused before a call](bugs/paused-before-a-call.md) | 0 | two pauses |
| [A late write landed after the end](bugs/late-write-lands-after-the-end.md) | 1 | a freeze |
| [A survivor read stale bytes](bugs/survivor-reads-stale-beside-a-moved-rank.md) | 2 | none |
| [Appends of parted ranks erased each other](bugs/appends-of-parted-ranks-erase-each-other.md) | 6 | none |
| [A rename was lost in an outage](bugs/rename-is-lost-in-a-short-outage.md) | 13 | a server's error |
| [A moved rank saw other device numbers](bugs/moved-rank-sees-other-device-numbers.md) | 17 | a lost machine |
| [A short read spoilt the buffer](bugs/short-read-on-nfs-spoils-the-buffer-and-the-replay.md) | 18 | none |
| [A moved rank followed stale names](bugs/moved-rank-follows-stale-names.md) | 27 | none |

Four need no fault, since the programs' ranks begin on different machines. For the late append, the edit takes out the watch that has since replaced its first fix.

Three more were tried, for up to 100 seeds, and **not found**: [a truncation that was skipped](bugs/truncation-under-way-is-skipped.md), [a rename that was made twice](bugs/rename-under-way-is-made-twice.md),
and [one error that hid a change](bugs/one-error-hides-a-change.md). The last needs an archive. Why the others did not show is not known. Other looks may refresh the same cache by now.

## New bugs

It found seven ways to a wrong answer with exit code 0. All are mended, but for a part of the last.

- [A kill after a failed sync lost writes](bugs/kill-after-a-failed-sync-loses-writes.md).
- [A write that was sent again landed after the end](bugs/write-sent-again-lands-after-the-end.md), in one way on NFS and in another elsewhere.
- [An append that was ended twice repeated a line](bugs/append-ended-twice-repeats-a-line.md).
- [A rank lost a race to its own predecessor](bugs/rank-loses-a-race-to-its-predecessor.md).
- [A truncation hid a late append, and a later write hid a late one](bugs/truncation-hides-a-late-append.md).

It also found that a truncation of a missing file was given the server's error. None of them has been shown on a real file server.

## What was learnt

A run takes 10 to 50 ms on a busy computer, and a seed has 200 to 1,500 faults. Few faults in each of many seeds find more than every fault in a few.

**A seed is a poor regression test.** Any change to the calls that Regrow makes moves the steps and the schedule, and two seeds stopped finding their bugs within the hour.
A rare moment needs a fault of its own, as `overtake` is, or a unit test.

**A wrong guess:** that one pause never halts a job. A pause just after a call looks like one within it. What holds is that a rank which has been replaced changes no file, and that is now checked at each call.
Equal lines in one log can also halt a job after a single kill, so only half of the programs have those.
