# A stop was refused as MPI deleted a file

## How it showed

An independent check of the promises had one stop refused, as the ranks closed a file with `MPI_MODE_DELETE_ON_CLOSE`.

## Cause

`MPI_File_close` deleted the file first, and each rank closed its descriptor afterwards. No archive can hold a deleted file that several ranks have open and have written. The file that holds a shared pointer was deleted in the same order.

## Fix

Each rank closes both descriptors before the collective step that leads to the deletion.

## Cost

If the deletion fails, the handle that `MPI_File_close` leaves can no longer be read or written.

## Test

`undoing::a_job_can_be_stopped_as_mpi_deletes_a_file_that_it_has_closed` and the next. Their program sleeps just after each deletion.

An independent tester ran a loop of such files, with shared pointers, through kills, stops and crashes, and found nothing.
