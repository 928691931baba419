# A heterogeneous allocation was refused

Found by an independent test of the operator's tools, with Slurm 22.05. Regrow wanted one line from `squeue`. It now takes the first, and gives `srun` the option `--het-group=0`, without which that starts nothing.

The test is the case `operator/slurm-heterogeneous-job-is-refused`.
