# One stranger at an old address blocked a resume

## How it showed

After a power cut, whoever listened at one of the job's old addresses and answered as a daemon with another key made `regrow resume` refuse, even on other machines.

## Cause

One such reply was taken to mean that the job directory was the wrong one.

## Fix

That is concluded only if at least half of the addresses that were called answer so. The others count as refused calls. Strangers at half of a job's addresses, which
for a job of one or two machines is one, still block it: that cannot be told from a stale copy of the directory of a job that is running.

## Cost

With the wrong directory, a job of which fewer than half the machines answer seems to be gone.

## Test

`resume::strangers_at_a_few_of_its_old_addresses_do_not_keep_a_job_from_being_judged` in `crates/cli/tests/command`.
An independent review added `resume::nor_do_strangers_at_half_of_them`, which is expected to fail.
