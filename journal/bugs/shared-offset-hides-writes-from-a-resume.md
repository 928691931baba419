# A resume kept what children had written through one descriptor

## How it showed

Found by an independent test of the operator's tools. Three children wrote over a file's old bytes at once. A resume from the archive before took some of those bytes for an outsider's edit, and the job ended with 0 and a wrong sum. 917f4ba3 was right.

## Cause

A resume [puts back only noted ranges](../the-jobs-own-bytes.md). A child noted the range at the offset that it saw, and another had moved that offset by the time of the write.

## Fix

A child or a script that writes within a file's length, after an archive's cut, holds a lock on its rank's board from the look to the write. Other writes cost it three more system calls. To reserve the range with `lseek` and use `pwrite` would have changed what a short write leaves.

A rank that has had a child or a script takes the same lock for each write at a descriptor's offset, and looks at the offset again under it. That costs it three system calls too.

**Still open:** threads of one child and `splice` take no turns, and marks that somebody has deleted are not missed.

## Test

`between_legs::a_resume_takes_back_what_children_have_written_at_once_through_one_descriptor`, and the next.
