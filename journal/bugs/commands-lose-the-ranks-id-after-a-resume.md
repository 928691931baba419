# Commands did not know a restored rank's id

## How it showed

Found by an independent test with real models and their run scripts. A model logged its memory with `grep VmRSS /proc/PID/status`. After a resume the lines were missing, with code 0.

## Cause

`getpid` gave the first id, but only the rank's own calls were translated.

## Fix

A restarted rank puts both ids on the board. Its commands translate the first one in calls and paths, and see it in `getppid`, in a listing of `/proc`, and in `stat` and `status` there. Whatever really has that id is hidden from them.

## Test

`tests/cases/models/commands-lose-the-ranks-id-after-a-resume`, and `identity::` in `tests/e2e`.
