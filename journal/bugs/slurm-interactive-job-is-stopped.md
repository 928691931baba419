# A job in `srun --pty` was stopped for a failure that never happened

Found by an independent test of the operator's tools, with Slurm 22.05. With no batch script, Slurm names the submitting host as the batch host, and that is not among the job's nodes.
A standby launcher now takes over only if the launcher's own node has gone too.

The test is the case `operator/slurm-interactive-job-is-stopped`.
