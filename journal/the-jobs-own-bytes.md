# Which bytes a resume puts back

## The problem

Old bytes are kept a MiB at a time, and a resume put whole blocks back. A user who edited a header lost that edit if the job had written anything near it.
The resume must know which ranges the job wrote. A note that is missing is worse than none: the job's own bytes would stay, as if they were an edit.

## Options

| Option | Why not, or what it costs |
|---|---|
| A synced record for each write | Exact, but each small write costs two syncs and an inode |
| Ranges that are reserved ahead, in growing steps | Few syncs, but an edit between strided writes is lost |
| A log for each process | It needs a descriptor, and so the recorder's thread, for each write. On NFS that is several round trips |
| **Records for the first eight writes and for long ones, and marks for the rest** | One rename or symbolic link for each write to bytes that the process has not yet written since the cut. Chosen |

A mark's name holds a start, a length, a stride and a count, so sequential and strided writes only rename one. Every 1,024 marks are gathered into one record.

Marks are not synced. So a synced record first says that a block has marks, and through which mount they were made. The marks count as complete if they are on NFS, or if the resume has that very mount.
The first version went by the boot id. An independent test then failed a disk and mounted it again, and later writes stayed as edits.
Otherwise the whole block goes back, as before, unless the file was modified after the job's last change and differs outside the known ranges. Then the resume refuses.

## An edit within the job's own bytes

Only a digest of each write could show one. It is taken back, since the job will write there again, and a copy is set aside. With no room for that, the resume goes on unless the file's time is over a second later than the job's last change.

## After the resume

The ranges are forgotten, so that an edit before a second resume stays too. So are the old bytes of an edited file, which would bring back what the edit replaced.
