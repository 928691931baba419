# `realpath` failed under `/proc/self`

Found by an independent test of programs, with no failure. The rank's `/proc/PID` was turned into `/proc/self`, which is a link to that. It is now turned into the directory behind the link.

The test is `a_program_reads_its_own_bytes_in_proc_self_exe`.
