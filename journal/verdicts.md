# Verdicts on the promises of 0.2.0

Each of [Q1 to Q158](../audit/promises-0.2.0.md) has a verdict here. One is broken if any line of the [known issues](../README.md#known-issues) breaks it, even where every run was right.
"Held" speaks only for the runs that its row names, all on one overloaded computer. The project's own tests are not counted.

## The last runs, at 045473e1

The computer's load was 100 to 290, on 32 cores. Later changes to the code were not in these runs.

| Check | Seed | Runs | Result |
|---|--:|--:|---|
| `audit/frozen/check --minutes 0` | 94200 | 134 | 127 right, and 7 with only the listed open bugs. It had 1,329 faults and 15,693,951 messages |
| Its four scenarios on NFS at once, on three busy cores each | 94300 | 4 | All undecided. They were still printing when their 13 minutes ended, just after their first fault |
| The same again, on four cores each | 94300 | 4 | Three right, in 370 to 412 s, and d8c4e714 was no quicker beside them. `files-on-nfs4` was ended unfinished after 7 minutes, for lack of time |
| `files-on-nfs4` alone on the idle computer, at 21c63d78 | 94300 | 1 | Right |
| `tests/cases/record/check` | 9440 | 26 | 24 right. `hail` and `withheld` were bad |
| That check as its author left it | 9450 | 26 | All right |

No run had a wrong answer, or a message that was lost, repeated or reordered. By mistake a second copy of the last two checks ran beside them for three minutes, and was ended. The runs that are counted were not repeated to get these results.

- **`hail`: a restarted rank's monotonic clock was 155 to 169 µs ahead** of the computer's, which breaks Q95. The cause is not known. Two repeats were right. The computer's calendar, from which that clock is set, did not step in the 100 s for which it was watched afterwards.
- **`withheld`: a file grew by one line while its rank had two loggers,** 0.6 to 1.2 s after the others were paused. That happened twice in the run, and once in four repeats.
  Each time that rank was a successor, whose wait of about 0.9 s for its predecessor's lease ended just then. So its receipts were probably saved before the pause, and the check's 0.6 s are too few. That is not proved, and the check is unchanged.
  Its further complaint, of a job that did not end, follows from the 3 s that it gives a job once anything is wrong.

## The verdicts

| Source | What it is |
|---|---|
| Load | An independent test's own programs and judge, at 3b134063: 339 jobs under overlapping faults and commands, all right |
| Probes | That test's directed trials, one or a few for each promise |
| Frozen, Record | The runs above |

Independent tests of programs, scripts, files and the operator's commands found more bugs. Those that are open are among the known issues, and count here.

Of the 158, 71 held, 70 are broken, and 17 were not checked.

| | Verdict | By what |
|---|---|---|
| Q1 | held | Probes and Frozen. With two loggers, no message, line or file left a rank. Seen only by its effects |
| Q2 | **broken** | Clock readings are carried on messages. Probes, Frozen and Record all show it |
| Q3 | **broken** | Each line of "Needless halts and doubts", and most of "Lost data and wrong answers". No run of Load, Frozen or Record had a wrong answer |
| Q4 | **broken** | With gfortran 11, `mpi_f08` loses a receive into a section of components. No run of Load, Frozen or Record lost, repeated or reordered a message |
| Q5 | **broken** | Healthy ranks are rolled back after a pause, for bad links, or for a store that fails |
| Q6 | **broken** | Survivors pause for machines that they do not need |
| Q7 | held | Load, Frozen and Record. Every replay found its payloads, with logs from 1 MiB. Seen only by its effects |
| Q8 | held | Probes, Frozen and Record, with too many machines killed or silent |
| Q9 | **broken** | Each line of "Needless halts and doubts" |
| Q10 | **broken** | Survivors pause, and a rank that spins on a mapped file never ends its replay. Over 2,600 restarts of Load were right |
| Q11 | **broken** | Saved receipts are only in memory |
| Q12 | **broken** | Checkpoints come in rounds for the whole job |
| Q13 | **broken** | The goals of speed and size are not met. That size was not tried again |
| Q14 | not checked | It needs hundreds of machines |
| Q15 | held | As Q7. Not at 300 MB/s |
| Q16 | **broken** | A rack that is not named, is one of two, or has most voters. Other racks were survived in Probes, Frozen and Record |
| Q17 | **broken** | A frozen machine's write can land on newer bytes, and one failure can halt the job |
| Q18 | **broken** | A job from `regrow init` may start a second time from old directories. A daemon that has yet to join can answer for the job |
| Q19 | **broken** | "Lost data and wrong answers". Confirmed archives resumed in Load and Frozen, with no real power cut |
| Q20 | **broken** | On purpose: some scripts need the changelog's steps |
| Q21 | **broken** | A job of 0.2.0 halts if its working directory is restored from a backup |
| Q22 | **broken** | As Q3 |
| Q23 | **broken** | As Q3, and a restart on a machine whose large packets are lost |
| Q24 | held | Load, Frozen and Record |
| Q25 | held | Load, with `Reduce` and `Iallreduce`. Not `Reduce_scatter` |
| Q26 | held | Load, with lost, reset, rejected and altered packets, and messages of up to 16 MB |
| Q27 | not checked | No independent run covers it |
| Q28 | **broken** | Each line of "Needless halts and doubts" that strikes one rank. Otherwise its neighbours kept their processes in Probes and Frozen |
| Q29 | **broken** | Survivors with full logs, and recoveries, wait for a silent machine |
| Q30 | held | Probes and Frozen |
| Q31 | held | Probes and Frozen |
| Q32 | **broken** | A firewall that answers with resets halts the job at once. A daemon that has failed to join makes `attach` give 70 early |
| Q33 | **broken** | A replay that diverges can reach a survivor or a file first, and a value that is not recorded can change unnoticed |
| Q34 | held | Probes, only for three faults. Frozen, for kills |
| Q35 | **broken** | The lines of "Lost data and wrong answers" that have no doubt |
| Q36 | held | Frozen, with two kinds of doubt |
| Q37 | held | Probes and Frozen, with two loggers. But see `withheld` above |
| Q38 | held | Probes and Frozen, with each kind of wildcard |
| Q39 | held | Probes: 9,400 receives with no logger |
| Q40 | not checked | No independent run covers it |
| Q41 | held | Load, Frozen and Record. Polls and choices now hold sends instead |
| Q42 | held | As Q37 |
| Q43 | held | Frozen, only for the wait for silent holders |
| Q44 | held | Load, Frozen and Record |
| Q45 | **broken** | On purpose: a poll holds the next send, for the sake of Q2 |
| Q46 | held | Probes and Frozen |
| Q47 | held | Probes and Frozen, for the count and size of shares. Not the bytes sent |
| Q48 | held | As Q7 |
| Q49 | held | Probes and Frozen |
| Q50 | **broken** | A rank is restarted if its store fails and the job needs it. Stores that are too small stall or halt the job |
| Q51 | held | Probes: a damaged spill was found in 16 s |
| Q52 | held | Frozen, only for a store that hangs |
| Q53 | held | Probes: sends waited at 47.9 of 48 MiB |
| Q54 | **broken** | Logs give memory back slowly |
| Q55 | held | Frozen, with no real limit, and two cases |
| Q56 | **broken** | Unexpected messages have no bound, and a daemon grows with each loss |
| Q57 | **broken** | The event of a repair can overstate it, and it does not allow for large packets that are lost |
| Q58 | **broken** | A replaced machine's write can still land |
| Q59 | held | Probes and Frozen |
| Q60 | **broken** | One bad link is gone round for `--wait-for-machines` first, and lost large packets can halt the job |
| Q61 | **broken** | A machine with a copy of the job directory does not return after a long cut |
| Q62 | **broken** | With three racks, the first machines of one that comes back get nearly every rank's receipts |
| Q63 | **broken** | On purpose: ranks move only with `--rebalance-after`, for the sake of Q5. With that it held in Probes and Frozen |
| Q64 | held | Load and Frozen, with `--rebalance-after` |
| Q65 | held | Probes and Frozen, only that nothing moves unasked |
| Q66 | **broken** | On purpose: as Q63. No slow machine was tried |
| Q67 | not checked | It needs a quiet computer. The final checks time it beside 0.2.0 |
| Q68 | not checked | It needs 500 machines |
| Q69 | **broken** | A program that assumes `MPI_THREAD_MULTIPLE` hangs, and small stacks or Boehm's collector can crash |
| Q70 | **broken** | `mpi_f08` with sections, and a profiling layer that Python loads |
| Q71 | held | Probes, only for `MPI_Win_create` |
| Q72 | not checked | No independent run covers it |
| Q73 | not checked | Not by these checks. The final checks have MPICH's suite |
| Q74 | **broken** | `mpi_f08` with sections and pointers under gfortran |
| Q75 | held | Probes, for a cancel and for sends behind a flood |
| Q76 | **broken** | `MPI_Waitany` over sends that are renewed |
| Q77 | held | Probes, only for an `exit(0)` without `Finalize` |
| Q78 | held | Probes and Load, also from a handler and amid faults |
| Q79 | held | Probes, but not for errors or structs |
| Q80 | held | Load and Frozen, for collective calls. Not the shared pointer or atomic mode |
| Q81 | held | Frozen on NFS 3 and 4.2, for collective calls with default caching. Not HDF5 or netCDF-4 |
| Q82 | **broken** | Late writes, appends on NFS and stale bytes on GlusterFS. A deleted file that is open halts the job |
| Q83 | **broken** | A change of name, or an append on NFS, can be made twice |
| Q84 | not checked | No independent run covers it |
| Q85 | not checked | No independent run covers it |
| Q86 | **broken** | On NFS 3, a script's read of an input that was replaced by an identical copy fails |
| Q87 | **broken** | An edit to a file on an own disk can be lost unnoticed |
| Q88 | **broken** | An update can be lost if another program takes a lock while its holder is down |
| Q89 | **broken** | On NFS 3, a command or a script never gets a lost machine's lock |
| Q90 | **broken** | A rank that spins on a mapped file never ends its replay |
| Q91 | **broken** | One error to a script's change halts the job, and an unwatched program gets the errors |
| Q92 | held | Load, Frozen and Record |
| Q93 | **broken** | A failure while threads race on stdout halts the job |
| Q94 | held | Probes and Frozen, for a pipe and a late input. Not a terminal |
| Q95 | **broken** | Timers in OpenMP tasks can read too little, and a clock can run backwards in replay. Record once had a clock 0.16 ms ahead |
| Q96 | **broken** | A restarted rank has no `timeout` around it |
| Q97 | held | Load and Frozen |
| Q98 | **broken** | Threads that race for a descriptor, a mutex or tasks that use files halt the job |
| Q99 | held | Probes, only for a socket |
| Q100 | held | Load and Frozen, only for `SIGKILL` in C |
| Q101 | held | Load and Frozen, only for signals to the launcher |
| Q102 | held | Probes and Frozen |
| Q103 | held | Probes, only for the refused `dup2` |
| Q104 | **broken** | The log of `tee` can lack lines, and a filter or an `exec` can halt the job |
| Q105 | held | Load and Frozen. The halt that it allows breaks Q3 |
| Q106 | **broken** | A replay runs `vfork` and some of Python's subprocesses again, with a doubt |
| Q107 | held | Frozen, with one kind of program |
| Q108 | **broken** | A restarted rank can write over a trusted monitor's lines |
| Q109 | **broken** | A background process that stays idle is left behind, and its later lines are lost |
| Q110 | **broken** | A plugin that is rebuilt before its first use runs as the new build |
| Q111 | **broken** | An unprotected program that ends by `exec` is said to have been killed. See Q32 too |
| Q112 | held | Probes |
| Q113 | held | Probes |
| Q114 | not checked | No independent run covers it |
| Q115 | **broken** | The launcher's death halts a job that waits for a late stdin |
| Q116 | held | Probes and Frozen |
| Q117 | not checked | No independent run covers it |
| Q118 | held | Probes and Frozen |
| Q119 | **broken** | The batch host reboots quickly or is shut down |
| Q120 | not checked | No independent run covers it |
| Q121 | **broken** | As Q119 |
| Q122 | not checked | No independent run covers it |
| Q123 | not checked | No independent run covers it |
| Q124 | held | Probes and Frozen |
| Q125 | not checked | No independent run covers it |
| Q126 | held | Probes, Load and Frozen |
| Q127 | held | Load and Frozen, with machines lost during a stop |
| Q128 | **broken** | "A stop or a resume fails if", and the doubts after a resume |
| Q129 | **broken** | A resume that is cut off can land a call after another has taken over |
| Q130 | held | Probes and Frozen |
| Q131 | held | Frozen |
| Q132 | **broken** | A frozen machine's write can land after a resume |
| Q133 | **broken** | A resume keeps some later writes, and repeats lines in a shared log |
| Q134 | **broken** | A resume takes back the user's edit or `chmod`, and can lose another program's line |
| Q135 | **broken** | A job directory that has been put back may pass for current |
| Q136 | held | Frozen |
| Q137 | **broken** | A copy that has run since may pass for current, and a true copy of a large open output is refused |
| Q138 | not checked | Not by these checks. The final checks have jobs of earlier formats |
| Q139 | held | Load, with over 330 drains amid faults, and Frozen |
| Q140 | held | Probes and Frozen |
| Q141 | held | Probes and Frozen |
| Q142 | held | Probes |
| Q143 | held | Probes and Frozen |
| Q144 | **broken** | A daemon that has yet to join can answer for the job with a wrong state |
| Q145 | **broken** | The summary leaves out a leg that no console saw |
| Q146 | held | Probes, only that a real deadlock is reported |
| Q147 | held | Frozen. Probes broke it at 3b134063, and 6e29b8da undid the cause |
| Q148 | held | Probes |
| Q149 | held | Probes |
| Q150 | held | Probes, only that the last message names a core file |
| Q151 | held | Probes, only that `regrow demo` passes |
| Q152 | not checked | No independent run covers it |
| Q153 | held | Probes and Frozen, for garbage, floods and a dead daemon's port |
| Q154 | **broken** | A machine that loses power keeps its checkpoints |
| Q155 | held | Probes, only for a store that others may write in |
| Q156 | **broken** | Whoever can read the job directory on its way to the file server has the key |
| Q157 | held | Probes |
| Q158 | held | Probes, only that the program's name is absent |
