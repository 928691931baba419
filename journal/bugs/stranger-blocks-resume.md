# One stranger at an old address blocked a resume

## How it showed

An independent review of commit 7481b8d found it.
After a power cut, whoever listened at one of the job's old addresses and answered as a daemon with another key made `regrow resume` refuse, even on other machines.

## Cause

One such reply was taken to mean that the job directory was the wrong one.

## Fix

That is concluded only if at least half of the addresses that were called answer so. The others count as refused calls.

Other jobs at half of the addresses still blocked it, since they looked like a later leg that runs from another copy of the directory. So a daemon now answers a wrong key with an HMAC
of the greeting under the job's id, which all legs share. `resume` counts only the daemons that so show this job's id, or are of another version. The id is no secret, so whoever knows it can still pose as one.

## Cost

With the wrong directory, a job of which fewer than half the machines answer seems to be gone. The reply to a wrong key is no longer all zeros.

## Test

`resume::strangers_at_a_few_of_its_old_addresses_do_not_keep_a_job_from_being_judged` in `crates/cli/tests/command`.
An independent review added `resume::strangers_at_half_of_its_old_addresses_do_not_keep_a_job_from_being_judged`. `wrong_job::a_daemon_with_another_key` holds that a later leg still blocks a resume.
A second review checked that a resume keeps the job's id, and ran the audit's wrong directories and keys.
