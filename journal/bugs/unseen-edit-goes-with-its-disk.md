# An edit that nobody had seen went with its disk

## How it showed

Found by an independent test of [carried files](../carried-files.md). A rank wrote a file on its machine's own disk, the user edited that, and the machine was lost. The rank read its own version on the spare, and the job exited with 0. Before files were carried, it halted.

## Cause

A program outside the job lists no change. The rank learns of one only when it next uses the file, resumes or takes a checkpoint.

## Why no runtime can notice

Take two runs that differ only in that edit, made just before the machine loses its power. Nothing leaves the machine between the edit and the loss, so all that survives is the same in both. A rule must then act alike in both: it recovers, and misses the edit, or it halts every job that has such a file.

| Idea | Why it fails |
|---|---|
| Look more often, or watch with inotify | The news comes after the edit, and can die with the machine. This only shortens the time |
| Hold the edit up with a lease | The kernel grants none while the rank has the file open for writing, and breaks one after 45 s |
| Hold it up with fanotify | Its permission events need root |
| Protect the file against writing | The job would see that, and its owner can rename another over it |

## Why files are still carried

The old bug was worse. It lost the edit too, with all that the job had written to the file, and it ended the job at every loss of a machine, with no outsider at all. All that it had in its favour was that it said so.
Now the job ends as it would have without the edit. The time in which one can be lost is at most that between two checkpoints.

**Still open.**

## Test

`carried_files::known_issue_an_outsiders_edit_that_its_rank_has_not_met_follows_that_rank` is expected to fail.
