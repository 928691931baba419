# Suspicions about children

An independent review of files, locks, children and scripts listed what it had only read in the code, or could not show on one computer. Two of those concern a rank's children and its parent.

| Suspicion | What became of it |
|---|---|
| After a restore, a signal to the parent goes to whoever has its id | Fixed. It goes to the present parent, or halts the job if that is a script which has no process (`signal_parent` in `interpose/src/identity.rs`) |
| What a child writes to another shared file system than the working directory's is not synced | Real, and [fixed](bugs/second-file-system.md) |
