# A call that was frozen inside the kernel landed after its rank was replaced

## How it showed

A machine froze after its rank had entered `write`, and woke after the successor had gone on. The old bytes replaced newer ones, and the job
ended with 0.

## Cause

Nothing can recall such a call. Only a fatal signal stops one, and a timer that sent that would kill every rank whose file server takes over a second.
Nor can the job halt for each silent machine with an open claim, since one that has died in a write looks the same, and must be survived.

## Fix

A rank whose call returns after the end of its lease adds the call's claims to `late-RANK` among the claims. A successor remembers the changes that it
found missing and made again. It reads that list at each capture and as it exits, and halts the job if one of those has been added. A resume then refuses.

These cases remain, and need fencing by the cluster:

- The machine wakes after the rank's last incarnation has ended. Nothing of the job may be left to tell, so no software can cover this.
- The write had returned, and waits in the cache of a file server's client. No process on that machine learns when it lands.
- The woken rank is killed, by its daemon or by a second failure, before it has written the list.
- The call was a script's or a child's, or the successor failed too before its first checkpoint.

## Cost

A restarted rank reads one more small file as it begins. If it has made a change again, it also does so at each capture. That was not measured.

## Test

`leases::a_write_that_lands_after_its_rank_was_replaced_halts_the_job` and `leases::one_that_had_landed_before_the_pause_does_not`.

An independent review added `leases::so_does_a_scripts_call_that_empties_a_file`, which is expected to fail.
