# A restored rank whose main thread ended first halted the job

An independent tester found it, and it is still open. Behind a script with last lines, a rank's main thread called `pthread_exit` after `MPI_Finalize`, while another thread lived on.
After one failure, or a stop and a resume, the job halted at its end, and blamed a deleted file or a pipe. It finished with no fault, with `exec`, and without the second thread.

The likely cause is that `/proc/self` cannot be used once the main thread has gone, when the script is brought back. That has not been confirmed, and no fix has been tried.

`wrappers::a_restored_rank_behind_a_script_may_end_its_main_thread_first` is expected to fail.
