# Partners cost the cube of the ranks that failed together

## How it showed

An independent test of [the wait for partners](diverged-replay-reaches-a-survivor.md) found it. After 512 ranks had crashed together, the job had not gone on in 100 s.

## Cause

Each rank came to ask every other five times a second, and each answer listed them all.

## Fix

Beyond 24 partners a rank learns of no more, and waits until no rank of the job is recovering. Questions are repeated ever more slowly. In one run the job then went on after 14 s, and the largest daemon took 50 MiB.

To flood sets of ranks along the streams would spare strangers in large losses too, but takes many rounds. It was not built.

## Test

`record/partners-cost-the-cube-of-the-ranks-that-fail-together`.
