# A stdin that was opened again began again

An independent tester read some of stdin and then opened `/dev/stdin`. That gave the same bytes again, where under MPICH it gives the next ones. It needed no failure.

**Cause.** The job's stdin is a stored file, and the kernel gives each open of a file its own offset. Under MPICH it is always a pipe.

**Fix.** If the rank, a script or a child opens `/dev/stdin`, `/dev/fd/N` or `/proc/self/fd/N`, and that descriptor is the stored stdin, the new one is replaced by a duplicate, which shares the offset. A file that a script has redirected is opened anew, as under MPICH.

**Cost.** A rank makes one more receipt when it opens a file by the name of a descriptor. The duplicate also shares the flags of the original, such as `O_NONBLOCK`.

**Tests.** `a_stdin_that_is_opened_again_goes_on_where_it_was` and `so_does_a_late_one_after_a_resume`.

## Still open

With protection off, or in a program that cannot be watched, no call is diverted. A real pipe would mend the first, but a checkpoint cannot hold one, so not the second. A symbolic link of the user's to `/dev/stdin` is not recognised either. A program that seeks in its stdin or goes by its size, as `bash /dev/stdin` and `wc -c /dev/stdin` do, still finds the whole file.
The test is `a_stdin_that_is_opened_again_goes_on_with_protection_off_too`.
