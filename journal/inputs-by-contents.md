# Inputs are known by their contents

## The problem

Job scripts stage their inputs at each submission. A rank knew its open files by their identity, so an identical copy halted the job at every resume, after `resume --check` had passed.

## Options

| Option | Verdict |
|---|---|
| Take a file of the same path, size and time | `cp` without `-p` fails it, and a corrected file of the same size with `-p` passes it |
| Compare what the rank has read | That says nothing of what it has yet to read |
| A digest at each open, by each rank | 4,096 ranks would each read all of a file of which they want a slice |
| A digest of each piece, once for the job | Chosen |

A file of up to 1 MiB is read through when it is opened, and its digest goes into that receipt. Larger ones have a file in `JOB/inputs` for each 256 MiB, which whoever makes it computes.
That happens at the first open for up to 64 MiB, and otherwise for half a second at each checkpoint of each rank. So a very large input is known only after some checkpoints. None of these costs was measured.

Fortran opens inputs for writing too, so such a file counts until its contents change. A successor searches 10 s for the original first, since its writes would belong there.

`resume --check` goes by the open files that the archive lists. `resume` only warns, because the program may never use that file again.

## What went wrong

The first version took any file that was unchanged between two checkpoints for an input. That would have read a model's whole history file again after each of its writes.

## When contents are learnt, as built

A file that the job only reads is known by its contents. It may be touched, or replaced by an identical copy at the same path, while the job runs or is stopped.
That includes one that is open for writing but never written, as in Fortran, for which a restarted rank first searches 10 s in case the original has only been moved.

| Size | When its contents are learnt |
|---|---|
| up to 64 MiB | when it is opened. On a file system with whole seconds, one of over 1 MiB that is under 2 s old is left for a checkpoint |
| more | 256 MiB, or as much as takes half a second, at each checkpoint of each rank that has it open, once for the whole job. Until all is known, a copy is not accepted |

## Inputs that are edited after they were read

A user edits a namelist and resumes, as with a model's own restart. The ranks go on from memory, and nothing said so.

| Option | Verdict |
|---|---|
| Each rank compares what it has read, as it is restored | thousands of ranks say the same, and `--check` cannot |
| A list in each rank's part of an archive | changes a format that every release must open, for a remark |
| Name only files that are newer than the archive | never names the job's own changes, but misses the usual case: an edit while the last leg was still running |
| **A link in `JOB/inputs/read` for each small input, with its digest** | chosen. The first rank makes it, and the others only read it |

The job's own changes should not be named. So a file counts only if it is older than the job, and a rank that has read one and then changes it, or finds other contents there, marks it.
One that only a command or another rank changes is named at each resume, which is true, if needless. Nothing depends on the list, so no error in it stops anything.

## The rules in full

As of 0.3.0. [The manual](../docs/files.md) has the short form.

A file that the job only reads is known by its contents. It may be touched, or replaced by an identical copy at the same path, while the job runs or is stopped. That includes a file that is open for writing but never written, as in Fortran.
A running rank keeps the file that it has. A restarted one takes the copy only if it cannot find the original, for which it searches for 1 s, or for 10 s if it may write the file or the job may have moved it.

Regrow learns the contents of a file of up to 64 MiB when it is opened. Of a larger one it learns up to 256 MiB at each checkpoint of each rank that has it open, and accepts no copy until all is known.

**A resumed job does not read its settings again,** so an edit to a namelist has no effect. `regrow resume` and its `--check` name each file that has changed since the ranks read it.
They know of each rank's first 64 inputs of up to 1 MiB that are older than the job, but not of those on the own disks of several hosts.
