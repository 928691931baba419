# `status` called a running job halted

Found by an independent test of the operator's tools. A job of one computer listens on loopback. A login node called its own loopback, was refused, and said `halted`. `resume --check` gave 0.

k daemons now rewrite the file `heartbeat` every 2 s. A command that would call a job halted, with no answer and no committed end, first watches that for up to 5 s. If it changes, the command refuses and names the computer.
It watches only a heartbeat that is under a minute old, and from another computer or network namespace. So a job that is suspended as a whole still passes for halted there, and a resume fences it as before.

To answer "cannot tell" on any other computer would have been simpler. But a batch job that is requeued on another node needs 0 from `--check`. A lock would outlive a lost machine on NFS 3.

The test is `tests/cases/check build operator/status-calls-a-running-job-halted`.
