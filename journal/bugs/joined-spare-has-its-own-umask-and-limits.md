# A rank that started afresh on a spare got its umask and limits

## How it showed

Found by an independent test of the operator's tools. A spare was joined from a shell with other settings. After one loss before the first checkpoint, a job under `umask 077` made files that all could read. One under `ulimit -s unlimited` ended with 139.

## Cause

A fresh start inherited both from its daemon.

## Fix

They are part of [what the first start leaves](../first-identity.md). A lower hard limit on the spare still binds.

## Test

`identity::a_script_that_starts_afresh_on_a_smaller_spare_is_told_of_its_first_computer`.
