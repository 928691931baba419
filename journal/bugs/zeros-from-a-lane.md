# A lane shipped zeros when the log's budget shrank

## How it showed

An independent review of commit 7481b8d found it.
With no fault and default options, a receiver got zeros for part of a long message, and the job exited with 0. The receiver was busy elsewhere, and the sender's machine ran short of memory meanwhile.

## Cause

A log whose budget shrinks gives the memory of free pages back to the kernel. A page that has been spilled is free, though the rank may still mean to ship from it on a lane.
The rank forgot such a page only when it was given it again. So it shipped zeros, under a checksum that it made itself.

Beyond 16,384 ranks a page was also smaller than the kernel's, and giving one back emptied its neighbours.

## Fix

The daemon counts each release in shared memory, and the rank raises a flag there while it ships. Each looks at the other's word after a fence (`DaemonEnd::release`, `RankEnd::ship_from_log`).
So either the daemon sees the flag and waits for its next tick, or the rank sees the count and leaves all that it has not shipped to the daemon. A rank that is computing need not answer, so memory still comes back then.

A chosen budget has pages of at least 4 KiB, and a smaller page is never given back.

## Cost

One fence for each write to a lane, which was not measured. While a budget shrinks, more bytes take the daemons' path. The layout of the shared memory has changed.
Beyond 16,384 ranks the least budget is 16 KiB for each rank of the job, where it was 256 MiB or a little more.

## Test

`a_lane_ships_nothing_from_a_page_that_has_lost_its_memory`, `no_page_loses_its_memory_while_the_rank_ships` and `a_small_page_takes_no_neighbour_with_it` in `crates/shm/src/rank_end.rs`,
and `every_byte_arrives_while_budgets_change_and_logs_spill_and_disks_stall_and_ranks_die` in `crates/node/src/log/tests`.
An independent review read every path by which a rank reads its log, and ran the case that first showed the bug ten times.
