# What an image holds

## The problem

An image named each mapped file by its path and hash, or copied it into anonymous memory. Independent tests showed that both lose something.
The node's own files, such as nscd's cache, differ on the next node. Anonymous memory forgets which pages are the file's. And to make a replaced input restorable, a capture exchanged the live mapping.

## The rules

A capture only looks. An image holds whatever is gone or belongs to the node. Only a successor puts another file behind a mapping, with its other threads parked.

## Options

| For | Option | Verdict |
|---|---|---|
| a large input that was replaced | exchange the live mapping | It gave wrong answers with no failure |
| | copy it into each checkpoint | Right, but an input may be far larger than memory. Done only if no equal copy has its path |
| | name the copy in the image | Chosen |
| the node's mapped files | map whatever the next node has | Pointers into a locale would lead to other bytes |
| | copy them into each image | Chosen up to 16 MiB, and for caches, which change all the time |
| | keep one copy for the job, like code | Chosen for larger ones, such as an archive of every locale |
| a deleted file's bytes beneath private pages | open `/proc/self/map_files` | It needs a privilege |
| | move the private pages aside with `MREMAP_DONTUNMAP` during the capture | Not built: it changes a live mapping, needs Linux 5.13, and doubles that part of the image |
| | halt at a call that would uncover them | Chosen, and still a known issue |

## The rules in full

As of 0.3.0. [The manual](../docs/limits.md) has the short form.

A checkpoint holds what the rank has mapped of the operating system's files, such as locales and the caches of nscd and SSSD, and those of up to 32 MiB that it has open.
A connection to a name service or to the system's log comes back closed, as if the service had been restarted.

| The rank | Warning | If it then fails |
|---|---|---|
| itself holds a GPU or an InfiniBand device | when it opens it | The job halts if a checkpoint had to be taken meanwhile. |
| holds a pipe to another process, shared memory, `epoll`, `timerfd`, `signalfd` or `inotify` | at the first checkpoint | The job halts if a checkpoint had to be taken meanwhile. |
| holds a socket, even a local one, other than to a name service | when it binds or connects | The job halts if a checkpoint had to be taken meanwhile, or if the rank has connected to a server since its last one, or listens at a path that replay cannot bind again. |
| opens a named pipe or a message queue, or uses System V shared memory or semaphores | at once | The job halts. A private segment that is removed again at once, as by UCX, does no harm. |
| uses a semaphore of `sem_open` that has a name, or that another process has | at its next MPI call | The job halts. One that is unlinked first, as Python's `multiprocessing.Lock` is, is restored. |
| sends a datagram to a server | none | It is not sent again, and one that was just being sent leaves a doubt. The job halts if the rank listens for an answer, has bound the socket to a name or port, or sent from a signal handler or several other threads. |
| changes a file, or moves its offset, in a signal handler that has interrupted an MPI or file call | at once | The job halts, unless a checkpoint has followed. |
| in such a handler, starts a process, leaves a file open for writing, or closes, locks or maps one of the program's | at once | The job halts. No further archive is made. |
| has a C library whose calls Regrow cannot intercept | at once | The job halts. |
