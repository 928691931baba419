# A script does not run again once the program is past `MPI_Init`

**Problem.** An independent review ran `N=$(cat next); ./model; cp result saved.$N`, where the model rewrites `next`. After a
failure before the first checkpoint the script ran again, read the new number, and made `saved.2`. The job exited with 0.

**Options.** Arguments, variables that are exported, and pipes were already compared. A shell's own variables cannot be, and
the umask and redirections would each need a check of their own. Or the script can be kept from running again.

**Choice.** A rank that has a script waits in `MPI_Init` for a durable checkpoint. A barrier follows, because otherwise one rank
could change a file while another's script can still run again. All ranks must agree on the barrier, so it depends only on
whether the job's command is linked with MPI. A program that is started directly pays nothing. The cost for a wrapper is one
checkpoint of each rank while its image is small; it has not been measured at scale.

The comparisons stay, because a program can change files before `MPI_Init`.
