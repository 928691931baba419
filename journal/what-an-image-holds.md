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
