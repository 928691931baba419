# A slow srun or ssh halted the start

## How it showed

An independent review of commit 7481b8d found it.
With no failure, `regrow run` and `regrow resume` halted with "the daemons of all machines are gone" if srun or ssh took over 2 s to bring up
the first daemon. A busy controller, a prolog or a cold file server is enough.

## Cause

The launcher began to count silence when it spawned srun or ssh, and took ports that refused for daemons that had died.

## Fix

Until the job has a roster, a refusal proves nothing while an srun or an ssh is running. Under Slurm, silence counts only from when a daemon has
started or srun has exited, because a step may be pending for any time. After 30 s the launcher says that it is waiting.

## Cost

If every daemon dies before the job has begun, and an ssh lingers, the halt comes after `--wait-for-machines` and not after 2 s.
A step that is never granted is waited for until the time limit.

## Test

`ssh::a_slow_login_only_delays_the_start`.
An independent review read the change, and found no fault in it.
