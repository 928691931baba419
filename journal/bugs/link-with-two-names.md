# A symbolic link with two names kept a later owner after a resume

## How it showed

One of the project's own tests found it.
The random test `any_history_can_be_taken_back` failed now and then, when it ran as root. A symbolic link had two hard links at the archive.
The job changed its owner and then moved or removed one name. The roll-back left one of the names with the later owner.

## Cause

The attributes of anything but a regular file are recorded with a name. Only the name through which the change was made got a record,
though the change shows under every name. And a name counted as in place if it was a link with the right target, even one that it shared with another name.

## Fix

Before such a change, the rank searches for the other names and records each. If one cannot be found, a resume refuses. A roll-back makes a link anew if it has
another name and the wrong owner.

## Cost

Changing the attributes of a symbolic link or a FIFO that has several names searches up to 200,000 directory entries. That was not measured.

## Test

`a_symbolic_link_with_two_names_gets_its_owner_back_under_both`, in `crates/undo`. It can fail only as root. The random test then passed 24,000 histories.
An independent review read the fix, and ran the random test again.
