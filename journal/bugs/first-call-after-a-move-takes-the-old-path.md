# The first call after a move took the old path

Moves [are no longer followed](../paths.md#directories), and the tests that this names have been replaced.

## How it showed

Found by an independent test of the operator's tools. A stopped run's directory was renamed, and another took its name. The resumed job wrote one line into the other run, and ended with 0.

## Cause

A call's absolute paths are made to follow moved directories as it comes in. A capture comes later, within the call, so a resumed rank went on with what the earlier leg knew.

## Fix

A call notes the leg in which it followed its paths. If that has changed once the rank is past the point of capture, the call begins again.

## Test

`between_legs::moves::a_move_is_followed_by_the_first_call_and_through_links_and_beside_the_working_directory`.
