# Cases on a slow computer

**Decision:** a time limit is for one wait, and not for a whole case. A program of a fixed length is held until its fault has struck.

## The problem

On a computer whose host withheld half its cores, both runs of the emulated case `mpi-io-with-faults` were ended at their limit of 900 s. Each had printed rounds and written archives until then.

**A wrong guess** was that archives had starved, since the last lines were of attempts that were given up. But 16 of 36 and 19 of 32 attempts had been written.
The case is slow because it asks for a checkpoint every 5 s and an archive every 20 s, where one checkpoint costs 2.5 s. One run each, side by side on a loaded computer:

| Options | Until the first round, s | The second round, s |
|---|--:|--:|
| none | 198 | 43 |
| `--checkpoint-every 5s` | 238 | 52 |
| and `--archive-every 20s` | 328 | not measured; 100 to 160 in the runs that failed |

The harness added to that. Whenever no log had grown for a minute, as during a slow start, it wrote down every thread's stack. That took a minute or more of one of the two processors.

The slowness also feeds itself. On two processors the computer was never idle, and the ranks got 8% of it. Daemons took a third, and the server and its clients most of the rest.
Held to 0.6 of a core, the job needed 755 s for its first round. So the case now has four processors. Side by side, on NFS 3, it took 217 s with four and 275 s with two.

## Options

| Option | Verdict |
|---|---|
| Let a cut wait longer than 2 s after each failure | Rejected by argument. It holds every other rank, which [was the bug](absent-ranks.md), and archives had not starved. A job in which some rank is always in a file call of over 2 s still gets few |
| A higher limit, or less work | The same test, broken by a slower computer |
| Begin the limit anew whenever a log grows | A job that only gives up archives would never be ended |
| **Begin it anew whenever the case gets what it has waited for** | Chosen. A case has only so many waits, so every hang and livelock ends it |

## The other limits

| Where | What a slow computer would break | Now |
|---|---|---|
| `cases/operator` | one alarm of 110 s for a script, of which some took 90 | it begins anew after each `must` and `wait_for` |
| `cases/models`, `process`, `suspected`, and seven more | the program ended 1 to 4 s after the line that the script waits for | `hold.h` keeps it from its last steps |
| the same, and `cases/record` | 60 to 120 s for a fixed amount of work | the limit begins anew with each new step, or delivery. `check` still ends a case after 900 s |
| `suspected/diverged-*` | the job had to start and reach its seed within 8 s of the script's start | the 8 s count from just before the seed, and the rank waits for its kill |
| `append-lost-to-the-launchers-own-line` | 16 kills within 75 s | two jobs of eight, and more while there is time |
| `halt-comes-before-twice-the-failure-timeout` | a slow `status` could stretch a pause of 20 s to the 24 s at which a halt is right | the pause asks for nothing |
| `regrow kill`, `drain` and `archive` | they dropped each connection after 1 s with no answer | while no machine answers, each gets longer |

Held to about half a core, `kernel`, `call-in-flight`, `subtree-check` and `lost-lock` passed, the last two in 769 and 1,370 s. So did the quick audit on four cores, and the quick cases, five to eight at once on three or four.

Ten of the edited cases were run against 917f4ba3, which has their bugs, and all ten showed them.
