# Archives and stops were refused for good

## How it showed

An independent review of commit 7481b8d found it.
A job ended while an archive was being written. In a job directory with room for three, every later archive and `regrow stop` was then refused.
So they were after a rank that held an `epoll` had exited.

## Cause

Pruning took only what was older than the newest archive that was kept. The daemon judged an exited rank by its last capture, and not by the checkpoint that was archived.

## Fix

Pruning, which a resume does at once, also deletes whatever an earlier leg has left and the new one has not inherited. A flaw is cleared when the rank's last checkpoint, which has no image, is taken.

## Cost

An archive that a resume has passed over as damaged is deleted at once, and not after the next one.

## Test

`an_archive_that_an_earlier_leg_never_finished_gives_its_room_back` in `crates/job/tests/directory.rs`, and `archives::what_a_rank_held_before_it_exited_does_not_refuse_a_stop`.
An independent review resumed one job eight times with an archive every second, and ran the second test on a disk that others were using.
