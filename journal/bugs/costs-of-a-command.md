# Commands leaked memory, and died of their own limits

## How it showed

An independent review of commit 7481b8d found the leak. Who found the rest was not recorded.
Each `system` made the rank grow by about the size of its environment. And `ulimit -f 1; rm -r many` died of SIGXFSZ, though it writes no file.

## Cause

A child of `vfork` built its new environment on the rank's heap, and did not come back from `exec` to free it. Claims were written under the child's limit on the size of files.

## Fix

The environment is kept in a variable of the thread, which the next child replaces. The limit is lifted while a claim is written.

## Cost

Each thread that has started a child keeps one environment. A claim by a child takes two to six more system calls, which was not measured.

## Test

`limits::commands_leak_no_memory` and `limits::a_command_is_not_killed_by_its_limit_on_the_size_of_files`.
