# A child's late write landed after a resume

## How it showed

It was a known issue, from reading. The resumed job ended with 0, and the old byte came back when the link healed.

## Cause

Only ranks said which computer had a call under way.

## Fix

Children and scripts say so too, and the resumed job ends with a doubt unless that computer is heard of. **This is safe, and still open.** A fence as the resume begins would settle it, and was not tried.

## Test

`tests/cases/check build nfs/childs-late-write-lands-after-a-resume`, which is expected to fail with a doubt.
