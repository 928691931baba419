# A script does not run again once the program is past `MPI_Init`

**Problem.** An independent review ran `N=$(cat next); ./model; cp result saved.$N`, where the model rewrites `next`. After a
failure before the first checkpoint the script ran again, read the new number, and made `saved.2`. The job exited with 0.

**Options.** Arguments, variables that are exported, and pipes were already compared. A shell's own variables cannot be, and
the umask and redirections would each need a check of their own. Or the script can be kept from running again.

**Choice.** A rank that has a script waits in `MPI_Init` for a durable checkpoint. A barrier follows, because otherwise one rank
could change a file while another's script can still run again. All ranks must agree on the barrier, so every protected job
has it. (It first depended on whether the command was linked with MPI, which missed a child that such a program starts early.)
A program that starts no child before `MPI_Init` pays only for that. The cost for a wrapper is one
checkpoint of each rank while its image is small; it has not been measured at scale.

The comparisons stay, because a program can change files before `MPI_Init`.

**The lines after the program.** Watching them a second time was a wrong guess: `if mkdir lock; then ...` skips its work and changes
nothing. Halting whenever they had begun would also halt for `echo done`. So the rank leaves a file in the job directory, which the
script deletes before its first change, and a successor goes on only if it finds it.

**Offsets.** Seeking each output to its end was a guess too, and wrong for `<>`, `w+` and input. The restored processes now get one
description for each that they shared, at the rank's last offset.
