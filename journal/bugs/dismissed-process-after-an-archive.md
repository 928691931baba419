# A resume took back the work of a process that was no longer waited for

## How it showed

An independent review suspected that a server which an exited rank has left running keeps no records for later archives. A test showed the opposite, which is no better.
The job was stopped, the server then finished its file, and the resume cut that file back. Nobody wrote the rest again.

## Cause

Dismissing a process told it that there is no archive, but the daemon's next view of the job told it of the latest again. So it kept records like a process that a resume brings back.

## Fix

Neither taking its changes back nor leaving them is always right: they may be its own work, or work that a rank will ask for again. So its first change after each cut makes a resume refuse, and it keeps no other record.
With `--accept-wrong-files` its files stay as they are. An error in the job directory no longer ends such a process, since the job may be long gone.

## Cost

A job whose server writes a log after its rank has exited needs `--accept-wrong-files` to be resumed from an archive that is older than that write.

## Test

`loose_ends::what_it_changes_after_a_later_archive_refuses_a_resume_and_is_left_as_it_is`.

An independent tester read the change and found nothing, but ran no case other than that test.
