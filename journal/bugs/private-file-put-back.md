# A private file was open to all while it was put back

## How it showed

An independent review of commit 7481b8d found it.
A job deleted a file of mode 0600 after its archive. Another user opened it while a resume was putting it back, and read it.

## Cause

A roll-back made files and directories with the umask's mode, and set their own modes last.

## Fix

They are made with 0600 and 0700. A file that is rewritten in place first loses the permissions that it did not have at the cut.

## Cost

None.

## Test

`tests::care::what_was_private_is_so_at_every_step_of_being_put_back` in `crates/undo`.
An independent review read the fix and ran these tests again, but tried no new case.
