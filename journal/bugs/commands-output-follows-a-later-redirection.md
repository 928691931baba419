# A command's output followed a later redirection

## How it showed

Found by an independent test of programs and files. After `popen`, `freopen` of stdout and `pclose`, the command's lines were in the new file, with exit code 0. If stdout had been closed, they were lost.

## Cause

The rank prints what a child has printed once that has ended. It wrote to descriptor 1 or 2, whatever those had become.

## Fix

It writes to its own duplicate of the pipe that the child inherited. The receipt says whether that fed `tee`, and which descriptor replay is to use: the daemon's pipe, which the program cannot move, or else one that the program still has of a wrapper's pipe.

## Test

The two tests of `odd_files::a_command_prints_to`.
