# No lost node came back after an upgrade

Found by an independent test of the operator's tools, with Slurm 22.05. Once its file had been replaced, the launcher's own path ended in ` (deleted)`, and each `srun` failed with 127. The path is now read once.

The test is the case `operator/slurm-node-stays-out-after-an-upgrade`.
