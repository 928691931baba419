# Daemons joined a leg before its files were put back

## How it showed

An independent review of commit 7481b8d found it.
Daemons that a service manager kept starting joined the new leg while `regrow resume --no-start` still waited for the old leases. Ranks read files that had not
been put back, and gave a wrong answer with code 0. The same followed a resume that was killed or that failed at that point.

## Cause

A leg has to begin before the roll-back, to fence the last one out, and `regrow node` took any leg for ready.

## Fix

A leg begins with a file `unready`, which the resume deletes after the roll-back. Until then `regrow node` tries again each second, for as long as `--wait-for-machines`.

## Cost

One more file in a leg's directory, and one listing of that directory as each daemon starts.

## Test

`undoing::no_daemon_starts_in_a_leg_whose_resume_did_not_put_the_files_back` in `tests/e2e`.
An independent review read the fix and ran these tests again, but tried no new case.
