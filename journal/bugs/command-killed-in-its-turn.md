# A command that is killed as it appends on NFS stalls the others

## How it showed

An independent test saw it once: a minute's stall, and then a doubt. It has not been repeated.

## Cause

By reading: a command holds [a turn](../nfs-appends.md#children-and-scripts) during each append, and `SIGKILL` leaves that behind. A waiter on the same computer sees that the thread has gone. One on another cannot tell it from a frozen thread, whose append could yet erase later lines. It waits for a minute, and leaves a doubt.

## Still open

Only the holder's computer can end the turn safely. Its daemon could list the turns whenever a process of the job dies of a signal, but it hears only of ranks and orphans, and the list has 256 directories. That was not built. No answer is wrong without a doubt.
