# Absolute paths led into a sibling run

Moves [are no longer followed](../paths.md#directories), and the tests that this names have been replaced.

## How it showed

An independent test of the fixes for copies found it. A stopped job's working directory was renamed, and another run took its path. The resumed job read and wrote that run's files wherever it used an absolute path.

## Cause

Only open files and working directories were found again by their ids.

## Fix

The resume notes where each such directory has gone, and ranks, scripts and commands rewrite the paths that begin with its old one. Paths that reach it through a symbolic link or `..` are not rewritten.

## Test

`between_legs::moves::absolute_paths_follow_a_directory_that_was_moved_though_another_run_has_its_path`
