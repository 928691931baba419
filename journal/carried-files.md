# Files on an own disk that follow their rank

## The problem

A log on each node's disk left a doubt after any loss, and a Fortran unit or a staged input there halted the job. So did a scratch file that was named by the local rank, once two nodes' ranks shared one.

## Options

| Option | Verdict |
|---|---|
| Write each change to the job directory too | Each step would sync on the file server, which is what a local disk is there to avoid. Not built |
| Copy each computer's files there at a checkpoint | Its ranks are captured at different moments, and replay would have to merge their writes. Not built |
| Go by the order of the lists, for a file that several have changed | An entry comes before its change, so a copy that is taken after the entry may still lack the change |
| A rank carries the files that no other has changed | Chosen |

## Why it is right

A capture reads the file. The rank makes each later write, truncation and rename in its copy too, and replay repeats exactly those. Any other change of its own drops the copy.

Every process lists a name before it first changes it, and each entry now has its author. The copy is put back only if all entries are of this rank, and the latest by a command or a script is one that the copy has.
A capture takes up such an entry only while no command runs, so that its change is whole. A script that acts beside the rank lists a descriptor only once, so it counts as another rank. So does a hard link.

A change that was under way at the failure may be in the lists and not in the copy. The copies that a rename or an edit concerns are therefore withheld until its result is known.
A successor that finds the result in its predecessor's claims puts the files back once more.

A program outside the job lists nothing. So before a rank uses a carried file or its directory, it compares the file's size and time with the copy's, and lists any difference. A change that it has not met is lost with that disk.

## One name for two computers' files

A mount namespace for each group would need user namespaces, which many clusters forbid. So the second file gets an alias, and calls are given that. Replay compares the program's own names.

To give every new file of a guest an alias would end the race for a new name. But each log and result of a moved rank would then be misnamed, and no directory of theirs could be listed.
So a name gets an alias only if another group has a new file there, or an earlier arrival has ever had one.

## Cost

Up to 32 MiB in each rank's memory and checkpoints, one more copy of each write to such a file, and one more receipt after each change on an own disk. That was not measured.

## What remains

Files that several ranks change, and parted ranks that expect each other's files. A neighbour that wants a file before its rank has put it back halts the job, and so does a loss within a rename or a truncation there.
