# What the kernel copied to stdout was missing from the log of `tee`

An independent tester found that what `sendfile` copied from a file of the operating system's to stdout was missing from the log of `./model | tee log`. It needed no failure, and under MPICH the log is whole.

**Cause.** The rank takes over the work of `tee`, and did so only for `write` and `writev`. A copy became reads and writes only if one end was a recorded file. So `splice`, `vmsplice`, `pwritev2` and the system call `tee` went past the log too. The kernel refuses `copy_file_range` to a pipe.

**Fix.** `sendfile` and `splice` to such a descriptor become reads and writes, whatever their source. `vmsplice` and `pwritev2` count as `writev`, and the bytes of `tee` are learnt through a pipe of Regrow's own. A `splice` that becomes a read now heeds `SPLICE_F_NONBLOCK` if its source is empty.

**Cost.** Those calls copy their bytes through memory, and `sendfile` and `splice` make a few receipts.

**Test.** `what_the_kernel_copies_to_stdout_reaches_the_log_of_tee_once`.
