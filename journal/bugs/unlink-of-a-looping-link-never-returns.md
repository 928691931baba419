# Removing a link that led through itself never returned

## How it showed

Found by an independent test of programs and files. With no failure, a rank spun in `unlink` of `latest -> latest/../latest`. CPython's `test_pathlib` makes such a link.

## Cause

The lists of own disks need the absolute path of a name whose directories may be missing. That was resolved by recursion, both for the directory and for the link, and each branch had its own count of 40 links.

## Fix

One loop walks a stack of parts, with one count for the whole path. So a long path cannot overrun the stack either. The other walks of links were read, and already share one count.

## Test

`odd_files::a_link_that_leads_through_itself_can_be_removed`.
