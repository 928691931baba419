# Suspicions about scripts

An independent review found these by reading.

| Suspicion | Verdict |
|---|---|
| After a restore, `kill(getppid(), ...)` reaches whoever has the old parent's id | True, and [fixed](bugs/script-watched-by-pid.md) |
| A lock that the script opens with `>` counts as changed by a stranger | True, and [fixed](bugs/script-sees-its-own-writes.md) |
| Lines after the program that have changed no file run again, and may have asked a server for something | True, and [fixed](bugs/failure-in-the-last-lines.md) |
| `regrow run -n 1 -- a : -n 1 b` runs only `a` | No longer so: the command is refused, with code 2 |
