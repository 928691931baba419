# A standby launcher cancelled another job of its allocation

Found by an independent test of the operator's tools, with Slurm 22.05. A script ran two jobs side by side, and the batch host crashed. When the first ended, its standby launcher gave the nodes back, and so killed the second.
Before it cancels or requeues, a standby launcher now waits for all steps but its own job's and other standby launchers', or until two minutes before the time limit.
The first version waited for its own job's too. But a step never ends if a node has rebooted under it, so one such of another job still keeps the nodes until the limit.

The test is the case `operator/slurm-standby-cancels-a-second-job`.
