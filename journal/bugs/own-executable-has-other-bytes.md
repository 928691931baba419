# `/proc/self/exe` had other bytes

Found by an independent test of a process's state. The kept copy names another loader, and has the old name at its end, where programs look for data of their own.

To open it gives a file in memory with the alteration undone, and `stat` gives that length. The original would not do, since it may have been rebuilt. A checkpoint holds that file while it is open.
An independent test found that its `fstat` gave the present time, unrecorded. That now gives what `stat` does.

The test is `a_program_reads_its_own_bytes_in_proc_self_exe`.
