# A standby launcher cancelled another job of its allocation

Found by an independent test of the operator's tools, with Slurm 22.05. A script ran two jobs side by side, and the batch host crashed. When the first ended, its standby launcher gave the nodes back, and so killed the second.
Before it cancels or requeues, a standby launcher now waits until no step is left but those of its kind, or until two minutes before the time limit.

The test is the case `operator/slurm-standby-cancels-a-second-job`.
