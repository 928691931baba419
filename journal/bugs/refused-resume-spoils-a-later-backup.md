# A resume that could not start spoiled a later backup

## How it showed

An independent test of the operator's tools found it. The backup was refused as that of a job which had run on.

## Cause

Any daemon's start counted as that.

## Fix

Only a rank's does.

## Test

`tests/cases/check build operator/refused-resume-spoils-a-later-backup`
