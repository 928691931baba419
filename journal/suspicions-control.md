# Suspicions about membership and placement

An independent review saw these once, or found them by reading. This is what became of each.

| Suspicion | Outcome |
|---|---|
| A leader never gives up on a learner | [Fixed](bugs/learner-never-promoted.md) |
| With clocks that differ, the summary counts too few losses | [Fixed](bugs/history-stands-still.md) |
| A drain among suspects of one kind of CPU lowers `can_lose` | [Fixed](bugs/drain-of-a-suspect.md) |
| The healthy end of a bad link is replaced twice running | [Fixed](bugs/healthy-end-replaced-again.md) |
| The first machine of a returning rack is every rank's replica | [Fixed](bugs/first-machine-back.md). That also bounds how far stores drift apart |
| SIGTERM to all daemons and ranks ends an unfinished job with 0 | [Fixed](bugs/exit-at-a-shutdown.md), but for the late signal that is a known issue |
| An error in listing `left-output` loses output with code 0 | Cannot happen any more. `JobDir::left_output` returns the error, and a directory that is wrongly said to be missing leaves a stream short of [its recorded length](bugs/missing-output.md) |
| A rank on a spare whose file server hangs stays `recovering` for ever | Cannot happen any more. `node/src/rank_process/slow_start.rs` reports it after a minute, and moves it after 15 |
| A loader that gets no answer, or an interpreter that loads MPI late, gets a second copy of the library | [Fixed](bugs/library-loaded-twice.md). The daemon answers with the copy that the process has mapped, however much later it asks |
| If the job directory is removed while no console runs, the daemons stay after the program has ended | At first left so, since they could not tell a directory that is removed from one that is moved or unmounted. [Fixed](bugs/daemons-outlive-a-deleted-job-directory.md) since |
| A complaint about a link counts for up to 40 s after the link has mended, and can get the wrong end of another link blamed | Left so. Something is replaced only for a link that is bad now, and the promise is that one of its ends goes. If it was the wrong one, the other goes next. To let an end withdraw a complaint would let the healthy end of a link that is bad one way erase the other's |
