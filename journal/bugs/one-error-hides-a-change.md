# One error from a file server hid a change from the archive

## How it showed

An independent review of commit 7481b8d found it.
A file server gave one `EIO` just before an `open` with `O_TRUNC`, or just after any `open`. The file was emptied or written with no record for the
archive, so a later resume gave a wrong result with exit code 0.

## Cause

Three looks took any error for an answer: the one that decides what an `open` will change, the one that describes an edit, and the one that tells a
file from a pipe.

## Fix

Each waits an outage out, and halts the job after five minutes, as other looks do. A child's claim does so too.

## Cost

None without errors.

## Test

`undoing::one_error_from_a_file_server_does_not_hide_a_change_from_the_archive`.

An independent review read the change, and tried no further errors.
