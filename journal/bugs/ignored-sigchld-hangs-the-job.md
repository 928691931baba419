# A job never ended if `SIGCHLD` was ignored

Found by an independent test of the operator's tools. A supervisor that wants no zombies leaves `SIGCHLD` ignored. Daemons inherited that, and never learnt how a rank had ended.
Every `regrow` command now restores the default first. The test is the case `operator/ignored-sigchld-hangs-the-job`.
