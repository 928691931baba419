# Removing the directory of the launch ended the job

## How it showed

An independent test of the operator's tools found it. After `cd build; regrow run --job ../run/job`, removing `build` made the job stand still and halt. So did pointing a link `current` at the next run.

## Cause

The paths of the job directory and of the working directory were made absolute, and no more.

## Fix

They lose each `..`, and each relative link other than one in the root (`job/src/paths.rs`). Other links stay, since sites use them to give one name to what each machine mounts elsewhere.

**Still open:** a link with an absolute target must not be changed under a running job.

## Test

`tests/cases/check build operator/removing-the-launch-directory-ends-the-job`. `a_lasting_path_has_no_detour_and_no_link_of_the_users` in `crates/job`.
