# A resume took nothing back on a disk that it could not see

## How it showed

An independent tester of the operator's tools resumed two jobs from a login host after a power cut. One had run on a single remote host, and written to its own disk.
The other had written to a shared file system that the login host had not mounted. The files that they had made after the archive stayed, and were appended to again. Both exited with 0 and a wrong answer.

## Cause

A roll-back looked for those files on its own computer. It found none, which is how things were at the archive.

## Fix

A job of one computer with an address other than loopback keeps a record, with that computer's name, of each name that it makes on its own disk, until it removes that again.
A resume on another computer is refused for those, unless all the next leg's ranks are to run where the resume does. On the computer itself they are taken back as before.

Any job keeps a record of where each other shared file system is mounted. A resume is refused if nothing is mounted there, and a directory in which the job has made a name is not there either. Directories for temporary files do not count.

## Cost

`JOB/undo` has two new kinds of record. A job of one host makes one more record for each new name on its own disk, which was not measured. `regrow resume --check` does not know the next leg's hosts, so only the resume itself refuses the first case.

## Test

`own_disks::a_job_of_one_computer_is_not_resumed_from_another_that_cannot_reach_its_disk` and `own_disks::nor_is_any_job_from_one_that_lacks_a_file_system`.
