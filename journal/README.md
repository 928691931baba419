# Journal

One file for each design decision: the problem, the options with their numbers, the choice, and what went wrong. Read [the architecture](../docs/architecture.md), and then the first table, in order.
An entry says what was known when it was written, and [the manual](../docs/README.md) what holds today. The [bugs](#bugs) are listed last, and kept in `bugs/`.

The authors of these entries are AI models, and so are the reviewers, auditors and testers that they mention.

## Start here

| Entry | Decision |
|---|---|
| [Pessimistic or causal](pessimistic-or-causal.md) | pessimistic logging, which holds what a rank emits and never the rank |
| [When receipts are written](forecasts.md) | ahead, as forecasts, which a restarted rank follows until it is proved that they failed |
| [Streams](streams.md) | the sender log is a byte stream for each destination |
| [Lanes](lanes.md) | ranks ship their busy streams by themselves, and the daemon sleeps; how long to spin |
| [Carrying](carrying.md) | the receipts of clock readings ride on lanes until k machines have them; polls and choices once did too |
| [Transparent checkpoints](transparent-checkpoints.md) | the library stops and copies its own process |
| [Log tails](log-tails.md) | checkpoints leave out what receivers have captured; the rounds that first did so are gone |
| [Replica sets](replica-sets.md) | any k of 2k-1 partners, across racks |
| [Files](files.md) | what a rank reads is a receipt, and replay touches no file |
| [Recorded, fenced or doubted](boundary.md) | one rule for all that a job does outside messages, in place of emulating each case |
| [The simulator](simulator.md) | the real protocol under seeded faults, with one checker for each promise |

## Messages and MPI

| Entry | Decision |
|---|---|
| [The data path](data-path.md) | the daemon's own path, which was the only one at first; prepared pages |
| [Long messages](long-messages.md) | one sum at each end, wider rings, a sender that stays to ship, and a receiver that reads the sender's log; why the log keeps them from the targets |
| [Datagrams](datagrams.md) | short writes go by UDP, and TCP repeats them at the first doubt; why not `io_uring` |
| [The cipher's library](cipher.md) | AWS-LC with AVX-512 and `ring` without; keeping it off the program's heap |
| [Logger lanes](logger-lanes.md) | a rank that is often held asks waiting ranks on its loggers, for as long as they are quicker than the daemons |
| [Lanes over verbs](verbs.md) | a lane moves from its socket to a window that the sender writes by RDMA; libibverbs lives outside checkpoints |
| [Lanes over libfabric](libfabric.md) | the provider lives in a proxy process, which needs a core; what an endpoint brings into a rank |
| [Traffic that does not repeat](irregular-traffic.md) | sends share a write wherever that has saved more time than it has cost |
| [The step between checkpoints](steady-step.md) | where its microseconds go, and why all routine work falls on the same moments |
| [A step on full cores](full-cores.md) | what takes a rank's core, what each small change gains, and the limit that stops each row of short messages |
| [The short path, and its tail](short-path.md) | a straight way for short messages, summaries of carried receipts, and ranks that go back to their cores |
| [Memory for a growing log](log-growth.md) | ranks take huge pages for their logs and staging themselves, all on the same beat |
| [Stability notices](stability-notices.md) | straight from receiver to sender, and repaired by asking again |
| [Thousands of peers](many-peers.md) | small streams share pages, idle windows and connections are given back, and short blocks are relayed |
| [Collectives](collectives.md) | schedules of logarithmic depth, with one order of reduction |
| [One-sided calls](one-sided-calls.md) | an operation is a logged message, and the wait that serves it ends with a receipt |
| [Asking gfortran](asking-gfortran.md) | `mpifort` reads the compiler's dumps, to refuse copies and [mend other buffers](bugs/f08-refuses-a-pointer-that-is-counted-from-zero.md) |
| [Bindings](bindings.md) | every entry point is generated from one table, with MPICH's ABI |
| [MPI-IO](mpi-io.md) | plain file calls that never fill a hole, through a few aggregators, and past the cache on NFS |
| [Other builds](other-builds.md) | empty libraries take MPICH's other sonames, and Fortran modules are built at first use |

## Receipts and clocks

| Entry | Decision |
|---|---|
| [Clocks](clocks.md) | one time for the job, and one thread's readings recorded |
| [Short receipts for clocks](short-receipts.md) | a reading takes about four bytes, which no daemon decodes |
| [`MPI_Wtime` in a fast loop](forecast-clock.md) | predicted readings were built, and removed |
| [Clocks that tick](ticking-clocks.md) | each call site was shown its own time once in a tick; that has been removed, as have readings that travel |
| [The cycle counter](cycle-counter.md) | `rdtsc` is rewritten, and not trapped, and shows the job's time |
| [OpenMP's sums and timers](sums-and-timers.md) | a compare-and-swap of reals is diverted and ordered, a hot one is let go, and a thread's readings are known by their region |
| [`MPI_THREAD_MULTIPLE`](thread-multiple.md) | one thread at a time in a recorded order, and a wait that steps aside |
| [Open MPI's ABI, and the standard's](other-abis.md) | each entry point has a generated twin that translates its arguments |
| [The order of threads](order-of-threads.md) | notes say who printed, entered a section or took work next, and hold second threads' random numbers |
| [Clocks across a resume](clocks-across-a-resume.md) | all ranks leave out the same pause |
| [Time that replay loses](lost-time.md) | each reading that replay adds in a parallel region is a doubt |
| [Early fetches](early-fetches.md) | a spare fetches a suspect's checkpoints while its loss is being confirmed |
| [Gray machines](gray-machines.md) | a machine that lags behind its fellow replicas is shunned at once, and leaves their sets only if that lasts |
| [Whom a recovery asks](whom-a-recovery-asks.md) | the loggers and lane peers of the lost ranks, and no barrier in `MPI_Init` |
| [Gathers and sweeps](gathers-and-sweeps.md) | recovery pulls carried receipts through a tree, and sweeps free their holders and end repairs |
| [Logger saturation](logger-saturation.md) | what a receipt costs and how long it takes to save; segments, a bound on loggers' memory, and small batches for standbys |
| [Uninitialised memory](leavings.md) | the library keeps off the program's heap and stack |

## Checkpoints, logs and replay

| Entry | Decision |
|---|---|
| [Capture](capture.md) | stop and copy beats fork, and staging gets its pages beforehand |
| [Captures in little memory](little-memory.md) | the daemon moves what staging has no room for to the store, behind the rank |
| [One budget of memory](memory-budget.md) | each daemon measures what is free, divides the rest by one set of rules, and leaves room for the peaks that it has seen |
| [Own schedules](own-schedules.md) | ranks call their neighbours to a checkpoint, and durability is decided among those, in place of rounds |
| [Checkpoint copies](checkpoint-copies.md) | coded shares, and whole copies when one is late |
| [One pass over a checkpoint](one-pass.md) | one thread feeds all shares while a stripe is in its cache, and blocks are still encrypted for each connection |
| [Checkpoints in memory](checkpoints-in-memory.md) | copies stay in a pool of pages where they fit, and the store takes the rest |
| [Storing checkpoints](storing-checkpoints.md) | fewer copies of each byte, all machines at once, and giving way on links |
| [What a checkpoint costs on full cores](cost-on-full-cores.md) | ranks do not spin during a deposit. Memory and TCP are the limit, and cheaper copies gained nothing |
| [Movers](movers.md) | deposits keep to spare CPUs, or else to common beats, and share one limit that keeps a link's queue short |
| [Unchanged blocks](unchanged-blocks.md) | a strong digest, but only where the checksum has not changed |
| [Compression](compression.md) | a shuffle and LZ4 where a sample says that it pays, once for all copies |
| [Choosing the interval and the log's budget](choosing-the-interval.md) | each daemon chooses from the measured cost of a checkpoint, the losses seen and its free memory |
| [Large logs](large-logs.md) | logs take the free memory, and checkpoints avoid storing them |
| [Ranks whose checkpoints do not fit in memory](large-ranks.md) | logs come before copies; where a job of 1 GiB ranks loses its time, and the disk's limit |
| [Log blow-up](log-blow-up.md) | 300 MB/s for 30 minutes; payloads wait in the log for their link, and nothing piles up behind a slow disk |
| [Scrubbing](scrubbing.md) | whatever is on a disk is read back at a fixed rate; only proved damage deletes a copy; shortages go through consensus |
| [Full stores](full-stores.md) | a machine whose store is full leaves the replica sets, and keeps its ranks |
| [Disks and the event loop](blocking.md) | whatever may wait needs a token that the loop never has, and the protocol asks again later |
| [Replay](replay.md) | a lost machine's ranks replay together on one spare, on lanes, and leave their daemon asleep; where a stall goes |

## Membership and placement

| Entry | Decision |
|---|---|
| [Consensus and gossip crates](consensus-and-gossip-crates.md) | `raft` and `foca`, behind a pure interface |
| [Failure detection](failure-detection.md) | gossip suspects, and the voters confirm |
| [Cold paths](cold-paths.md) | fixed neighbours, whose word a verdict needs; many bad links cost few machines |
| [The roster's size](roster-size.md) | runs of ranks, shared between copies; trees that a loss barely moves |
| [What grows with the job](what-grows.md) | a detour needs an unanswered ping; a rack is repaired without rating every machine; 10,000 simulated machines |
| [Draining](draining.md) | a planned restart from a checkpoint that leaves nothing to replay; rehearsals go through consensus |
| [Moving ranks and copies back](rebalancing.md) | displaced neighbours go together to an idle machine; a slow one is known by its processors, and not by waits |
| [Ranks that keep dying, or stand still](crashes-and-stopped-ranks.md) | each death is judged by its circumstances; a stopped rank is reported, and never restarted |
| [Authentication](authentication.md) | every connection is authenticated, and encryption is a switch |
| [Encrypted lanes](encrypted-lanes.md) | encryption is the default, and ranks encrypt their own lanes |
| [Relays](relays.md) | `status` and the console reach a large job through a tree of daemons, and fetch one view |

## Archives

| Entry | Decision |
|---|---|
| [Archives](archives.md) | what ranks do after their captures is held until all have captured; each resume is a leg with its own key |
| [Absent ranks](absent-ranks.md) | a cut passes a rank that is computing, which is isolated until it captures; vaults keep long tails once |
| [Undoing files](undoing-files.md) | the first record of how a thing was at the cut stands, so records need no order; and recording only reads, so no program can see it |
| [Which bytes a resume puts back](the-jobs-own-bytes.md) | records for a few writes, and marks for runs of many |
| [What a resume may remove](what-a-resume-may-remove.md) | only bytes that the job has counted; a copy only from a stop; older formats go to their kept build |
| [A resume never merges](a-resume-never-merges.md) | it refuses what its records do not explain; writers note the time that they leave on a file |
| [Stamps](stamps.md) | every start, archive and end leaves one on the working directory, as an attribute or a hidden file |
| [Locks in the job directory](locks-in-the-job-directory.md) | the kernel's lock speaks only for its own computer |
| [A path means what is there now](paths.md) | a replaced library is loaded as it is, and a moved run needs a link |
| [Resuming under another kernel](kernel-upgrades.md) | the old vdso's functions lead to the new one's |
| [Kept code](kept-code.md) | ranks map only copies in the job directory, and the kept loader asks the daemon for each |
| [Syncing own disks](syncing-own-disks.md) | one list for each computer, synced before an archive and before a rank's exit counts |

## Files and output

| Entry | Decision |
|---|---|
| [Acting on proof](acting-on-proof.md) | files are known by identity, every change is claimed under a clock that is a file's length, and locks outlive a rank |
| [Paying once for a run of writes](runs-of-writes.md) | reads are recorded a window at a time, large ones in the job directory, and owners of files leave the shared clock alone |
| [Inputs by their contents](inputs-by-contents.md) | a digest of each piece, once for the job |
| [Own disks](own-disks.md) | every process lists each name before it changes it; a lost one halts its reader, or leaves a doubt at the end |
| [Carried files](carried-files.md) | a rank keeps a copy of the small files that it alone has changed on an own disk, and a contested name gets an alias |
| [What an image holds](what-an-image-holds.md) | a capture only looks, and keeps whatever is gone or belongs to the node |
| [Mappings, and files without names](mappings.md) | a small mapping is compared whenever the rank may have been told of a change; what a child says by other means than files and pipes halts a replay |
| [Gaps in a lock](lock-gaps.md) | one check of every file that is used under a lock which was free; times in whole seconds |
| [Locks of lost machines](locks-of-lost-machines.md) | ranks go on under a lock that is proved to be a replaced rank's, and waits for a file server are counted |
| [Outages and limits](outages-and-limits.md) | writes that a failed sync may have dropped are made again; a program's limits are lifted while Regrow works |
| [Handlers, threads and unsynced writes](unrecorded-file-calls.md) | a handler leaves a mark first, a waiting thread lends the runtime, and a write either extends its file or has its digest saved |
| [Threads that use files beside MPI](threads-beside-mpi.md) | each file call by a second thread says how far the main thread had come, and in replay each waits for the other |
| [A program's own system calls](own-system-calls.md) | the kernel traps them by Syscall User Dispatch, and they are recorded |
| [A simulator of files](file-simulator.md) | the real code runs on a model of the kernel, with a cache for each machine, and meets every fault at every step |
| [Layers in `interpose`](interpose-layers.md) | one table decodes every system call, one function guards every change to a file, and six crates point down |
| [Output](output.md) | stdout is a logged stream whose receiver is the console |
| [Output that a replay does not repeat](output-that-differs.md) | stderr is in the receipts, and the digest of stdout is a sum over lines |
| [Output in every step](output-in-every-step.md) | pipes rest after a read, and claims keep their files open. Two round trips for each run of writes remain |
| [Stdin is a pipe](stdin-is-a-pipe.md) | the daemon feeds it from the beginning, and the rank drops what it has had |
| [One rule for NFS](nfs-one-rule.md) | nothing rests in a client's cache |
| [What the fixes after 0.2.0 cost](cost-of-fixes.md) | checkpoints, files and clocks, timed against the release |
| [Lustre](lustre.md) | the shared clock is synced only when it has moved, and layouts are set as attributes |
| [Calls in flight on NFS](nfs-calls-in-flight.md) | they are watched, and fenced at the end |
| [Appends on NFS](nfs-appends.md) | ranks take turns; a limit on the size once stopped a late one |
| [A lost machine's unfinished change](unfinished-changes.md) | watched on every file system, until its process has provably stopped |
| [Late writes and other ranks](late-writes-and-other-ranks.md) | another rank's change of the same bytes is a doubt, whatever the file shows |
| [Files' times that show late](late-times.md) | use the file before trusting them |

## Scripts, commands and signals

| Entry | Decision |
|---|---|
| [Children and scripts](children-and-scripts.md) | a child is replayed like a file; a script is captured with its rank, or else runs again and is watched |
| [Scripts run once](scripts-run-once.md) | a rank that has a script waits in `MPI_Init` for a durable checkpoint |
| [A rank keeps what it was first told](first-identity.md) | its host's name, cores and ids come from a receipt, or from a file of its first start |
| [Scripts are fenced, and not repeated](script-fences.md) | a rank that has a script records nothing before `MPI_Init`, and starts afresh unless it has made a change |
| [Commands and forks](commands-and-forks.md) | a command's first change raises a fence; replay rehearses a `fork`, and doubts a program's own `vfork` |
| [Unwatched programs](unwatched-programs.md) | such a program marks its computer, and a restart from or on that is a doubt |
| [Orphans](orphans.md) | the daemon is a subreaper, and an orphan of no known rank counts for all |
| [Monitors in the background](monitors.md) | an archive is made without them, and its resume is a doubt unless they are trusted |
| [The file that a filter writes](filters-files.md) | the rank waits for its receipts, and the keeper doubts a file that is not written to its old end |
| [Fatal signals that the program catches](caught-signals.md) | one from outside never reaches a handler that reports crashes |
| [The user's signals](user-signals.md) | consensus counts them, and each rank raises them at a point that it records |

## Launching, watching and shipping

| Entry | Decision |
|---|---|
| [Slurm and ssh](slurm.md) | one job step, with each of its ways of ending early turned off; daemons leave srun, so that a node may reboot; deputies for a dead batch host |
| [Several programs in one job](several-programs.md) | which flags are whose, as in other launchers |
| [Binding](binding.md) | daemons claim cores by locks that all jobs see, and bound threads follow their rank |
| [Start and exit](start-and-exit.md) | the kernel frees a store's blocks after the job; a resume after a stop waits only for leases that were given |
| [Seeing](seeing.md) | time lost runs from a failure's onset, ranks time their own waits, and each daemon serves its own metrics |
| [Nobody is awake](unattended.md) | spares from the rate of failures, borrowed nodes, resumes after halts, a witness for a hung mount, and a replay beside the job |
| [Other launchers and networks](launchers.md) | one command line for launchers with and without a shell; hosts are asked for their addresses; a node file's order; Go launchers and tracers |
| [Looking after a job](looking-after.md) | ranks describe only long waits, the console finds deadlocks, and it runs hooks and rehearsals |
| [Bundles](bundles.md) | a failed rank's bundle is collected from the daemons as it dies, and replayed in read-only namespaces |
| [Debuggers](debuggers.md) | the restore script runs as the kept program's loader, and a rank writes its own core file |
| [Packaging](packaging.md) | one layout for the tarball, the wheel and Spack; what stands in a wheel for links |
| [Dependencies](dependencies.md) | one version of each crate, under permissive licences; `protobuf` 2 stays, since only holders of the key reach it |

## Testing

| Entry | Decision |
|---|---|
| [Model checking](model-checking.md) | the real daemon logic, searched exhaustively at a small size |
| [Carrying in the simulator](simulating-carrying.md) | a checker of the invariant, a deliberate bug for each rule, and the bytes on 512 machines |
| [Mutation testing](mutation-testing.md) | a quarter of the protocol's mutants passed every test; staged stories about one machine or one engine catch those that matter |
| [Fuzzing](fuzzing.md) | every decoder is fed garbage |
| [End-to-end tests](end-to-end-tests.md) | a job keeps working until its fault has struck, and answers come from MPICH |
| [One queue for all tests](quick-ci.md) | how `make test` shares the cores, and where its time goes |
| [Cases on a slow computer](slow-computers.md) | which time limits broke, and what has taken their place |
| [Tests on a slow machine](slow-machines.md) | why six tests failed under load, and why sleeping instead of yielding did not help |
| [Breaking real jobs](fault-testing.md) | every fault is made to happen to real processes; what that found |
| [Random programs of file calls](random-file-programs.md) | a model keeps programs free of races, the kernel says what is right, and a tracer kills at any system call |
| [An emulated computer](emulated-computer.md) | Debian's kernel and real NFS in every test run; what NFS does to locks and handles |
| [MPICH's test suite](mpich-suite.md) | a listed test must show its reason; where the standard is silent, do as MPICH does |
| [Third-party programs](third-party-programs.md) | they run without privilege; what they found |
| [Open bugs with no expected failure](open-bugs.md) | which ones no test can show, and for which there was no time |
| [Not Regrow's](not-regrows.md) | which wrong answers any MPI allows, or no runtime can prevent; the two claims that broke |
| [Checks of the frozen promises](promise-checks.md) | each verdict of the check from outside, with its commit, seed and counts |
| [Independent tests of the fixes](tests-of-the-fixes.md) | what they found in 0.2.0 and after it, and what nobody else has tried |
| [The checks after the fixes to 0.2.0](final-checks.md) | the cases, MPICH's suite, 256 machines, and speed with a loss |
| [Verdicts on the promises of 0.2.0](verdicts.md) | which of Q1 to Q158 held, and the last runs under faults |
| [Checks that had been loosened](restored-checks.md) | how each has ended; two had hidden bugs |
| [Runs of the audit](audit-runs.md) | its verdicts on ten and twenty real machines with GlusterFS, the checks that were replaced, and the check of every promise before release 0.3.0 |

## Measurements

| Entry | Decision |
|---|---|
| [Measuring](measuring.md) | steps are timed by a clock that Regrow cannot touch, and failures fall all over the interval |
| [First figures](first-figures.md) | the first speed, memory and stall per failure, and where the time goes |
| [Earlier measurements](earlier-measurements.md) | what earlier builds cost, against plain MPI and against checkpoints with a relaunch |
| [Real machines](real-machines.md) | what was broken on 5 to 500 of them, and what protection costs there |
| [Where the time goes](where-the-time-goes.md) | the main job on 250 machines beside its limit: phases, tails and waits |
| [Against the alternatives](against-the-alternatives.md) | a race with restart files and with checkpoints in memory, and why Regrow does not lose half as much |
| [A fat node](fat-node.md) | what the daemon's event loop does for 32 ranks, and why one would not do for 128 that read clocks |
| [Hundreds of real machines](scale.md) | each bottleneck that size exposed, and a network that fell sick |
| [A large job in the simulator](rack-loss.md) | what 8 to 1,000 machines cost the busiest, and the loss of a rack |

## Suspicions

Defects that were suspected, and what became of them.

| Entry | Outcome |
|---|---|
| [Suspicions about membership and placement](suspicions-control.md) | what became of each |
| [A job that seemed never to start](daemon-killed-at-the-start.md) | its only voter had gone; stray signals do that, and founding was not at fault |
| [Suspicions about files](suspicions-files.md) | what became of each, and why a writable mapping still halts |
| [Suspicions about the MPI library and the lanes](suspicions-mpi-and-lanes.md) | what became of each, and why two hangs are left |
| [Suspicions about replay and storage](suspicions-replay-and-storage.md) | most were real and are fixed; the rest can cost time, but no data |
| [Suspicions about scripts](suspicions-scripts.md) | all are fixed |
| [Suspicions about children](suspicions-children.md) | both were real, and are fixed |
| [Suspicions about Slurm, ssh and the file server](suspicions-batch.md) | a `stat` took an outage for a missing file, and what became of nine others |

## Bugs

One file for each bug: how it showed, what caused it, how it was fixed, what the fix cost, and which test shows it.

| Entry | What went wrong |
|---|---|
| [A kill after a failed sync lost writes](bugs/kill-after-a-failed-sync-loses-writes.md) | the successor trusted a cache that had dropped them |
| [A write that was sent again landed after the end](bugs/write-sent-again-lands-after-the-end.md) | the successor watched only the last one |
| [A rank lost a race to its own predecessor](bugs/rank-loses-a-race-to-its-predecessor.md) | a frozen `mkdir` landed between the look and the call |
| [An append that was ended twice repeated a line](bugs/append-ended-twice-repeats-a-line.md) | a rank and its woken predecessor each claimed one of two equal lines |
| [Another rank's truncation hid a late append](bugs/truncation-hides-a-late-append.md) | only the rank's own changes spoilt the count of copies |
| [Several programs](bugs/several-programs.md) | `regrow run -- a : b` ran only the first program, and exited with 0 |
| [A checkpoint lost a thread's stores](bugs/checkpoint-loses-a-threads-stores-with-no-failure.md) | it exchanged a live mapping for one of an identical copy |
| [A checkpoint swapped a mapped file for its copy](bugs/checkpoint-swaps-mapped-file-for-its-copy.md) | whatever had the old path and equal contents was taken for it |
| [The end of a replay lost a thread's stores](bugs/restore-loses-a-threads-stores-to-a-private-mapping.md) | the mapping was exchanged while the thread ran |
| [Private pages followed their file after a restore](bugs/private-pages-follow-the-file-after-a-restore.md) | a page that equalled the file was taken for the file's |
| [A mapping of a deleted file read zeroes](bugs/deleted-mapping-reads-zeroes.md) | it came back as anonymous memory |
| [An input that was staged anew spoilt every later checkpoint](bugs/stale-identity-spoils-every-later-checkpoint.md) | a write-protected file's hash was remembered for good |
| [`mremap` failed after a restore](bugs/mremap-fails-after-a-restore.md) | the restore gave memory other flags than it had |
| [A checkpoint ran into `ulimit -v`](bugs/ulimit-v-halts-at-a-checkpoint.md) | all of staging was mapped into the rank |
| [A successor was given a copy of a file that still existed](bugs/restart-swaps-open-file-for-its-copy.md) | an equal file at the old path came before the search |
| [Replay read a stale mapping under a lock](bugs/replay-reads-stale-mapping-under-a-lock.md) | taking a lock did not count as news |
| [A mapped input never resumed after a reboot](bugs/mapped-input-never-resumes-after-a-reboot.md) | only open files were told of the new boot id |
| [nscd spoilt every checkpoint](bugs/nscd-spoils-every-checkpoint-and-archive.md) | the image had only the hash of the node's cache |
| [A new locale spoilt an archive](bugs/new-locale-on-the-nodes-spoils-an-archive.md) | the system's mapped data was neither kept nor copied |
| [SSSD prevented a stop](bugs/sssd-prevents-a-stop.md) | a capture refused the connection to the name service |
| [A thread's open statistics spoilt an archive](bugs/open-statistics-of-a-thread-spoil-an-archive.md) | the path had the thread's old id |
| [A restore lost a timer's expiry](bugs/resume-loses-a-timers-expiry.md) | the C library's own signal came back without its value |
| [A restored thread hung in `newlocale`](bugs/resumed-thread-hangs-in-newlocale.md) | a lock of the C library's named the old thread |
| [SSSD halted a recovery](bugs/sssd-halts-a-recovery.md) | the node's cache counted as a file of the job's |
| [A write in a handler overran its stack](bugs/write-in-a-handler-overruns-its-stack.md) | a diverted call used over 8 KiB of any stack |
| [An input that was staged again was not open to Fortran](bugs/restaged-input-is-not-open-to-fortran.md) | its copy was taken only at the next use |
| [Lookups of names differed in replay](bugs/lookups-differ-in-replay.md) | what the name service did to answer was recorded |
| [An uninitialised halo halted a replay](bugs/uninitialised-halo-halts-a-replay.md) | Regrow left bytes on the stack that differ in replay |
| [A mapping of the system's file halted after a restore](bugs/mapped-system-file-halts-after-a-restore.md) | an unchanged file came back as a stand-in |
| [A callback that passed an internal procedure crashed](bugs/callback-with-an-internal-procedure-crashes.md) | the library's stack was never executable |
| [A touched input halted a rank that had mapped it before `MPI_Init`](bugs/touched-input-halts-if-mapped-before-init.md) | it was known only by its size and time |
| [A stack whose limit the program had raised ended at 128 MiB](bugs/raised-stack-limit-ends-at-128-mib.md) | the first mapping lies just below it; partly open |
| [A scratch unit from before `MPI_Init` halted the job](bugs/scratch-unit-before-init-halts-behind-a-wrapper.md) | it never became a scratch file |
| [A confirmed stop never resumed after a mapped file had been moved or replaced](bugs/stop-misses-a-mapped-file-that-is-replaced.md) | only open files were looked for |
| [A restore lost an unlimited stack](bugs/stack-limit.md) | a restored rank had the room for its stack that its daemon had, and overflowed it |
| [A step of the calendar](bugs/calendar-step.md) | it ended a timed wait early |
| [The log of `tee` ended at the first archive](bugs/tee-stops-at-an-archive.md) | the keeper's thread closed its own descriptors, and those were taken for the program's |
| [Zeros from a lane](bugs/zeros-from-a-lane.md) | a rank shipped from pages whose memory its daemon had given back |
| [A tail that was read for ever](bugs/tail-read-for-ever.md) | two digests for one ack replaced each other, and the job stood still after a failure |
| [A spill that hung](bugs/hung-spill.md) | the log never counted as full, so its receiver did not break a stalemate |
| [`MPI_Finalize` waited for nobody](bugs/finalize-waits-for-nobody.md) | rank 0 joined files that other ranks had not yet written |
| [HDF5's lock was switched off](bugs/hdf5-lock-switched-off.md) | ranks that took turns by it lost results |
| [A lock was refused for a replaced rank's](bugs/lock-of-a-replaced-rank.md) | a paused process kept it in the kernel, and `nc_open` failed |
| [A paused process kept its lock](bugs/paused-holder-of-a-lock.md) | its successor waited, and the job halted after five minutes |
| [A lock and an earlier command](bugs/lock-and-an-earlier-command.md) | a static program that had long ended halted the recovery of an HDF5 writer |
| [The holder of a lock started late](bugs/lock-holder-starts-late.md) | a resumed job halted if a rank took 30 s longer than the others |
| [Layers were bypassed](bugs/layers-were-bypassed.md) | a shared library's wrappers of MPI's calls were never called |
| [Another MPI was loaded](bugs/another-mpi-is-loaded.md) | each rank ran as a job of its own |
| [Making a communicator was no barrier](bugs/communicators-ordered-nothing.md) | ranks missed a file that they find under MPICH |
| [The pointer after a short read](bugs/pointer-after-a-short-read.md) | a later write landed elsewhere |
| [A flag that was set during its send](bugs/flag-set-during-a-send.md) | it did not fit its checksum, and the job halted |
| [A copied program was busy](bugs/copied-program-is-busy.md) | a test failed now and then, through a descriptor that another test's child had inherited |
| [A freed receive](bugs/freed-receive.md) | replay did not fill it in time |
| [Checkpoints and sleeping threads](bugs/checkpoint-wakes-threads.md) | each checkpoint ended their waits |
| [A slow srun or ssh halted the start](bugs/slow-start.md) | a job halted with 70 if its first daemon took over 2 s to come |
| [A console exited with 0 though output was missing or doubled](bugs/missing-output.md) | no console knew where output ends, a second one took it away, and a damaged journal was cut off |
| [An exit from a handler of SIGTERM was taken for the program's own](bugs/exit-at-a-shutdown.md) | a reboot or a time limit gave the job a wrong code, ended it, or marked it as finished |
| [What a rank had left running was killed](bugs/leftovers-are-killed.md) | the daemon killed a rank's process group as soon as its first process exited, and a stop did the same |
| [One command that was not waited for spoilt every later checkpoint](bugs/child-reaped-unseen.md) | libgfortran reaped the child in a handler, so the rank never learnt that it had ended |
| [A stop confirmed an archive that could not be resumed](bugs/archive-cannot-be-resumed.md) | a deleted open file, a file open under a name that had gone, or a lock beside another rank's writes halted every resume |
| [A script ran its last lines while its rank was being restarted](bugs/script-goes-on-too-early.md) | only a wait for the rank itself stopped a script, so an exit trap or an outer script ran twice |
| [A fetched checkpoint was never checked again](bugs/fetched-checkpoint-unchecked.md) | one wrong bit on one store reached a restored rank, an archive or new copies |
| [One hung store stopped a recovery or the whole job](bugs/hung-store.md) | fetches, reads for a checkpoint and starts had no deadline |
| [A receive into an array section overwrote the rest of it](bugs/section-overwrites-its-neighbour.md) | `mpi_f08` copied a whole section back, over what others had stored there |
| [A program's reduction got operands that were cut up](bugs/operation-gets-cut-operands.md) | an operation that counts pairs as numbers was handed half a pair |
| [A reduction was given the handle of a freed datatype](bugs/freed-datatype-in-a-reduction.md) | the handle had come to name another datatype |
| [A struct took its bounds from a resized member alone](bugs/struct-with-a-resized-member.md) | an array of nested structs arrived garbled |
| [`MPI_Abort` from a handler or a second thread hung](bugs/abort-from-a-handler-hangs.md) | it waited for the lock of the call that it was meant to end |
| [MPI-IO opened another file, or none](bugs/mpi-io-opens-another-file.md) | names were taken as UTF-8, with a NUL in them, and with a capital prefix as their start |
| [The bits of a NaN in a sum depended on placement](bugs/nan-bits-depend-on-placement.md) | a loop and its tail added their operands in different orders |
| [A nonblocking collective got the tag of a persistent one](bugs/collective-tags-wrap.md) | the count of both kinds wrapped after 2^31 |
| [`MPI_Waitsome` and `MPI_Testsome` starved a receive](bugs/waitsome-starves-a-receive.md) | while the array held a complete send, nothing else was looked at |
| [Programs that work under MPICH were refused](bugs/programs-that-mpich-takes-are-refused.md) | a null datatype for no data, a negative color, a handle as `class(*)` and a vector subscript |
| [`MPI_Comm_rank` from two threads crashed the rank](bugs/comm-rank-from-threads.md) | it skipped the lock for every communicator, and was safe only for the world |
| [A callback overran the library's stack](bugs/callback-overruns-the-stack.md) | the stack had 64 MiB whatever `ulimit -s` said, and no guard |
| [A window's address depended on timing](bugs/window-address-depends-on-timing.md) | its memory came from Regrow's own heap |
| [An error handler that jumped out kept other threads out of MPI](bugs/error-handler-keeps-the-lock.md) | the lock of `MPI_THREAD_MULTIPLE` stayed taken |
| [A late stdin](bugs/late-stdin.md) | rank 0 got an empty one |
| [A clock that stood still](bugs/clock-stands-still.md) | it did so for minutes after a restart or a resume |
| [Clocks that ran backwards](bugs/clocks-run-backwards.md) | processor time after a restore, and a reading beside a thread in MPI |
| [A poll that blocked](bugs/poll-blocks.md) | after a restart it waited for a source that was out of MPI |
| [Replays that halted needlessly](bugs/sound-replay-halts.md) | a seek between wildcards, a long run of readings, and `MPI_Wtick` |
| [An old job ended into a new job's directory](bugs/old-job-in-a-new-directory.md) | the new job printed the old one's lines, and exited with its code |
| [The summary counted repeated losses once](bugs/repeated-losses.md) | a machine that was lost twice within one recovery counted once |
| [The batch script started again over half-written files](bugs/second-start.md) | a requeue before the first archive ran the model a second time over its own files |
| [A short outage of the file server halted a recovery, a stop or the end](bugs/short-outage.md) | errors that pass were taken for lasting ones in a restore, an archive and the last notes |
| [A stop after a recovery](bugs/stop-after-a-recovery.md) | the rank was captured behind its own output, or with writes held back |
| [A silent standstill](bugs/silent-standstill.md) | a recovery that stood still said `running`, and not what it waited for |
| [Large packets that are lost](bugs/large-packets.md) | the complaints about a link needed that link, and a leader that could commit nothing stayed in office |
| [The healthy end of a bad link was replaced again and again](bugs/healthy-end-replaced-again.md) | nothing remembered which end had been there each time |
| [Draining a suspect could lower `can_lose`](bugs/drain-of-a-suspect.md) | the drain was judged as if the suspect were gone already |
| [Time stood still in the history after a leader whose clock was ahead](bugs/history-stands-still.md) | the ledger only kept its time from going back |
| [A rack that is cut off slowly took other machines with it](bugs/rack-cut-off-slowly.md) | two of its machines passed for independent witnesses |
| [A lost rack took over five seconds to be declared lost](bugs/watchers-in-the-same-rack.md) | some of its machines were watched from that rack |
| [A learner that the leader could not reach kept the voters one short](bugs/learner-never-promoted.md) | a leader never gave up on a learner |
| [A daemon that was killed left its checkpoints](bugs/store-left-behind.md) | only the daemon cleared a store that the user had chosen |
| [A machine that was cut off for long never came back](bugs/long-cut.md) | it took the silence for the end of the job |
| [One machine's mount halted the job](bugs/one-bad-mount.md) | a rank took its own mount's errors for the server's |
| [A launcher that was cut off ended a healthy job](bugs/launcher-cut-off.md) | it signalled its daemons on a guess from silence |
| [Tolerance was claimed that did not exist](bugs/tolerance-overstated.md) | `can_lose` knew nothing of ranks that cannot be restored, nor `doctor` of uneven racks |
| [One machine that could open no connection halted the job](bugs/no-new-connection.md) | only data connections were complained of |
| [Two short cuts of one link cost a machine](bugs/two-short-cuts.md) | nothing but a reset ended a run of failures |
| [A firewall that rejected packets cost a machine at once](bugs/rejecting-firewall.md) | a refused connection was taken as proof of death |
| [The first machine to return from a lost rack stored every rank](bugs/first-machine-back.md) | sets were chosen by rack first, and never by load once chosen |
| [Two daemons with one name ousted each other for ever](bugs/namesakes-oust-each-other.md) | a joiner was taken as proof that its namesake was dead |
| [Wiped voters started the job a second time](bugs/second-founding.md) | a majority of the first voters was enough for a start |
| [A damaged length](bugs/damaged-length.md) | a reader waited for the rest of a frame that had no more |
| [A log that outgrew its room](bugs/log-outgrows-its-room.md) | the chosen budget and the spill ignored the size of the store, and the mapping ignored `ulimit -v` and `-f` |
| [Timers in a dynamic OpenMP loop](bugs/openmp-timers.md) | they made a replay halt |
| [Timers that share a place](bugs/shared-timers.md) | their totals were off by up to 41% |
| [Regrow deleted files that were not the job's](bugs/deleting-what-is-not-ours.md) | the user's `code` in a store, and the store of another job that had taken a job's name |
| [A resume took what it could not see for absent](bugs/error-taken-for-no-archive.md) | one error dropped the newest archive, and a lost `job.json` had a batch script start afresh |
| [A stranger could take over a command's connection](bugs/relayed-handshake.md) | whoever had a lost machine's port could send any request to a live daemon |
| [Another user's store or job directory was used](bugs/directories-of-other-users.md) | that user could read a rank's memory, have any file overwritten, or have a program run |
| [A private file was open to all while it was put back](bugs/private-file-put-back.md) | a resume filled it before it set its mode |
| [Any user could reach the daemon's socket for code](bugs/socket-for-code.md) | a stranger stalled every recovery there, or took its name and chose what a script ran |
| [A rank loaded two copies of Regrow's library](bugs/library-loaded-twice.md) | a job directory that was slow for a second halted the start of a job |
| [Daemons joined a leg before its files were put back](bugs/daemons-before-roll-back.md) | ranks read files from their future, and the job exited with 0 |
| [New files stayed in a directory that was moved before a resume](bugs/run-directory-moved.md) | a line was appended twice, with exit code 0 |
| [A copied job went on with the original's files](bugs/copy-goes-on-with-the-original.md) | output was split between the two, with exit code 0, and a backup could not be resumed |
| [A listing skipped the files that a resume had put back](bugs/listing-across-a-resume.md) | an offset in a directory was trusted across a roll-back |
| [A damaged description, or an absurd size, hung the job or crashed its daemons](bugs/impossible-descriptions.md) | `job.json`, `--log-memory` and a hosts file's slots had no bounds |
| [A flood of garbage got a machine replaced](bugs/datagram-flood.md) | strangers' datagrams shared one queue with gossip |
| [One stranger at an old address blocked a resume](bugs/stranger-blocks-resume.md) | a reply that nobody had authenticated was believed |
| [One error from a file server hid a change from the archive](bugs/one-error-hides-a-change.md) | a look of Regrow's own failed, and the error was taken for there being no such file |
| [A script that ran again did something else](bugs/script-runs-again-otherwise.md) | it found what it had changed the first time, or a replayed Python kept placeholders for its files |
| [A script lost its last lines, or ran a stale program](bugs/last-lines-of-a-script.md) | an exit beside a busy thread skipped the restored script, `_exit` was taken for a kill, and a changed link was not noticed |
| [Files on a lost machine's own disk went missing](bugs/files-left-on-a-lost-disk.md) | a command that collected them later found fewer, and the job exited with 0 |
| [A script or a child on a paused machine changed files after it was replaced](bugs/scripts-had-no-lease.md) | only ranks looked at a lease |
| [A lock was taken during a recovery](bugs/lock-taken-during-a-recovery.md) | a static child or an outsider took it, and an update of the file that it guarded was lost |
| [Replay did not compare all that had left the rank](bugs/replay-compares-too-little.md) | the new name of a `rename`, the command of `popen` and a request to a server could differ or be repeated unnoticed |
| [Replay lacked a signal, a store by a child of `vfork`, or a system file as it was](bugs/replay-lacks-what-is-unrecorded.md) | these are not recorded, and replay went on without them |
| [Two failures in a row dropped a write](bugs/write-lost-with-copied-job-directories.md) | a position from another machine's clock made later writes look made |
| [A script could not copy itself](bugs/script-cannot-copy-itself.md) | `cp` was given the kept copy, and skipped it |
| [A restore spoiled held mutexes, and dropped other state](bugs/state-dropped-by-a-restore.md) | robust, priority-inheriting and C11 mutexes stayed locked, a split stack could not grow, and settings were lost |
| [Archives and stops were refused for good](bugs/archives-refused-for-good.md) | an unfinished archive kept its room, and a rank that had exited kept its flaw |
| [Archives that were still needed could be deleted](bugs/archives-deleted-early.md) | by a leg that had been cut off, or after one machine could not see them |
| [A silent vault](bugs/silent-vault.md) | survivors with full logs waited for it as long as for a slow one |
| [A script that was watched by its process id was taken to have ended](bugs/script-watched-by-pid.md) | `kill -0` said that the script of a restarted rank had finished |
| [A finished job whose farewell could not be read was run again](bugs/unreadable-farewell.md) | an error or a wrong bit changed how a job seemed to have ended |
| [A directory that replaced another in a race stayed after a resume](bugs/directory-supplied-late.md) | its contents were taken to have been there at the archive |
| [Two reasons excused any failure in MPICH's test suite](bugs/exceptions-excuse-any-output.md) | their patterns were empty |
| [Paused just before a call](bugs/paused-before-a-call.md) | a process looked at its lease, and made its call some instructions later |
| [A call frozen in the kernel](bugs/call-frozen-in-the-kernel.md) | it landed after the successor had made it again, and nothing noticed |
| [`ulimit -f 0` killed a script](bugs/board-under-a-size-limit.md) | it wrote to the board under its own limit |
| [An outsider undid a change](bugs/outsider-undoes-a-change.md) | a name that was as before was taken as proof that the call had not been made |
| [A link with two names](bugs/link-with-two-names.md) | a resume left a later owner on one name of a symbolic link |
| [Own system calls](bugs/own-system-calls.md) | only the C library's `syscall` instructions were diverted; the scan that mended it has been replaced |
| [A wild store into a log changed a message in replay](bugs/wild-store-into-a-log.md) | nothing checked a message between its send and its receipt |
| [A finished job left the list of what its resumes had put back](bugs/undo-leftovers.md) | `undo/touched` and `undo/remade` were never freed |
| [A loop that speeds up](bugs/loop-speeds-up.md) | a timer was 10% short if most of its work came in the last second |
| [A restore spoiled pending signals, and switched an interval timer off](bugs/pending-signals.md) | only the set of signals was saved, and an expired timer reads as switched off |
| [A late shutdown](bugs/late-shutdown.md) | only a margin of time kept a job that SIGTERM had cut short from ending with 0 |
| [Some clocks were not recorded](bugs/clocks-that-were-not-recorded.md) | `CLOCK_TAI`, and processor time that was read by an id, differed in replay |
| [The throttle took idle time for a slow link](bugs/throttle-takes-idle-time.md) | short deposits were limited to their size over the interval |
| [A script that ran again saw its own writes, or halted for nothing](bugs/script-sees-its-own-writes.md) | writes were not noted, and a missing log was taken for an empty one |
| [A script could not end its rank](bugs/script-ends-its-rank.md) | every death by a signal counted as a failure |
| [A rank outlived its daemon](bugs/rank-outlives-its-daemon.md) | the process between them did not die with its parent |
| [An error in the dynamic loader was taken for a divergence](bugs/loader-meets-an-outage.md) | its message and its exit were taken for the program's |
| [Bounds on a machine's own files](bugs/own-disk-bounds.md) | a file beyond the first 65,536 was lost unnoticed, and a command's many deletions were not all counted |
| [Machines that differ](bugs/machines-that-differ.md) | still open: other inode numbers halt a rank that moves, and another vdso refuses a resume |
| [A rank that has diverged could write a file before the halt](bugs/diverged-rank-writes.md) | the receipts did not say where among its calls a rank printed |
| [Threads that write files](bugs/threads-write-files.md) | replay did not keep their order |
| [The batch host](bugs/batch-host.md) | its shutdown or return ended the job for good, and a halted job kept its nodes without it |
| [`running` without a quorum](bugs/status-running-without-quorum.md) | `status` said so of a job that stood still, and of its dead ranks |
| [Lent nodes that were never drained](bugs/join-drains-none-for-one-absent.md) | one that had not started made `regrow join` drain none |
| [What a drain said could be lost](bugs/drain-overstates-can-lose.md) | it did not allow for a rank that cannot be restored |
| [What `doctor` passed](bugs/doctor-passes-what-run-refuses.md) | a store in use or in the job directory, and a missing interpreter; a refused `run` left its directory |
| [A full stdout](bugs/full-stdout.md) | commands gave 0 though their answer was not written |
| [A launcher that is cut off](bugs/cut-off-launcher-says-halted.md) | outside Slurm it exited with 70 while the job ran on |
| [A second start after `init`](bugs/second-start-after-init.md) | daemons started a job again from a job directory that had been put back |
| [The job's copy run by name](bugs/copy-of-regrow-run-by-name.md) | after an upgrade, daemons were started by a path that another user could swap |
| [A first launcher that was killed as it started failed the batch job](bugs/first-launcher-killed.md) | the script requeued a job that it would not start again |
| [No console](bugs/no-console.md) | a rank blocked for good once its output had filled its log |
| [A failure during a command halted the job](bugs/command-cut-short.md) | nothing recorded how far it had got |
| [A child's writes to a second file system were not synced](bugs/second-file-system.md) | only that of the working directory was |
| [Commands leaked memory, and died of their own limits](bugs/costs-of-a-command.md) | a child of `vfork` allocated on the rank's heap, and wrote Regrow's notes under `ulimit -f` |
| [Empty blocks and alike members had other extents than under MPICH](bugs/empty-blocks-and-alike-members.md) | bounds followed the standard where MPICH does not |
| [A wild pointer damaged a neighbour's message](bugs/wild-pointer-in-a-lane.md) | nothing checked what a rank took from a lane |
| [A rank with a low limit on descriptors never slept](bugs/few-descriptors.md) | `poll` refuses more descriptors than the limit |
| [A timer for an absolute time struck at the wrong moment](bugs/absolute-timers.md) | its deadline was not translated from the job's clocks |
| [Many readings in a parallel region still made a replay halt](bugs/readings-in-a-region.md) | a region had room for 1,024, and LLVM's runtime was not asked |
| [Clocks that tick gave wrong timers](bugs/timers-under-ticks.md) | nothing shows which timer a reading is for, or how far a predecessor read |
| [Replay could disagree on whether a poll was forecast](bugs/poll-known-by-its-slot.md) | a poll was known by a number that timing decides |
| [One failure during a script's last lines halted the job](bugs/failure-in-the-last-lines.md) | even a new directory counted as a change that could not be repeated |
| [A thread that ran commands kept the others from files](bugs/thread-starves-others.md) | it took the lock again before a waiting thread looked |
| [Marks halted jobs that used to survive](bugs/marks-halt-needlessly.md) | a machine's own signals, a second thread's datagrams and a handler's store all left one |
| [An outage was taken for a dead mount](bugs/dead-mount.md) | a rank's first look at a mount waited for only 20 s |
| [A script or a child took an outage for a missing file](bugs/script-looks-in-an-outage.md) | only a rank's own looks waited |
| [Exact timers counted the daemon's work](bugs/timers-count-the-daemon.md) | each reading woke the daemon, which took the rank's core |
| [A successor wrote before it had its lock again](bugs/writes-before-the-lock.md) | the writes that it had held back came first |
| [A write that was held back undid a later one](bugs/held-write-undid-a-later-one.md) | a checkpoint had it, and the later one was not held |
| [A restart waited for the job directory](bugs/marks-hold-up-a-start.md) | the daemon looked for the marks of earlier incarnations first |
| [A file call could wait for room in the sender log](bugs/file-call-waits-for-room.md) | it appended acknowledgements, where no checkpoint is taken |
| [`MPI_Waitany` starves all sends but the first](bugs/waitany-starves-renewed-sends.md) | open: complete sends share one handle |
| [A daemon that failed to join makes a running job seem halted](bugs/failed-return-seems-a-halt.md) | open: its exit record speaks for the job |
| [A flood delayed `MPI_Waitany`](bugs/flood-delays-waitany.md) | it looked at its deadline only when its inbox was empty |
| [A resume on two kinds of machine halted](bugs/resumed-on-two-kinds.md) | a rank was tried only on the kind that it had first been given |
| [A hangup to a wrapper finished an unfinished job](bugs/hangup-to-a-wrapper.md) | only `SIGTERM` was held back in a script |
| [A stranger with a failed rank's id was killed](bugs/strangers-were-signalled.md) | restored scripts and orphans kept old ids |
| [A child of `fork` could hang](bugs/fork-beside-threads.md) | another thread had the lock of the heap when it was copied |
| [Regrow's own frame hid a timer's place](bugs/own-frame-hides-the-caller.md) | the compiler inlined a reading into the function that looks at the stack |
| [A trap for `SIGUSR1` finished an unfinished job](bugs/trap-for-a-notice.md) | it killed the program, and the script's 0 counted |
| [A wrapper's filter or monitor made every failure halt the job](bugs/filter-or-monitor-halts.md) | no checkpoint held the processes beside the rank |
| [A wrapper's `mkdir` made a failure halt the job](bugs/wrapper-had-changed-a-file.md) | any change before or after the program raised a fence |
| [An interrupt that bash had dropped halted the job](bugs/dropped-interrupt.md) | the handler that bash sets for a wait was taken for a trap |
| [A script that tested for its own log could not run again](bugs/status-of-an-unfinished-log.md) | the status showed what the first run had written later |
| [A failure long after a command that was not waited for halted the job](bugs/command-not-waited-for.md) | the child's end had no receipt that replay could find |
| [Replay forgot some stores by a child of `vfork`, and did not compare some of its commands](bugs/vfork-stores.md) | only part of the memory was read, and other threads and handlers ran meanwhile |
| [A resume changed which file is the newest](bugs/times-after-a-resume.md) | the times of directories had no record, and no call can set a time of change |
| [Replay forgot a child's stores to the C library, and those of a child of `clone`](bugs/children-in-shared-memory.md) | the digest left out the one, and was not taken for the other |
| [A script that ran again wrote over what Python had printed](bugs/offset-shared-with-python.md) | replay did not move the offset that they share |
| [A script that ran again saw its later lines through a descriptor](bugs/script-looks-through-a-descriptor.md) | only a file's own name was followed, and only written files got new times |
| [A timed wait for a thread makes a replay halt](bugs/readings-in-a-timed-wait.md) | replay read the clock more or less often, and took the next reading from another place in the record |
| [A restarted rank had another process group](bugs/process-group.md) | `getpgrp`, `getsid` and `/proc/self/stat` showed the new process |
| [A writable shared mapping halts a replay](bugs/writable-mapping.md) | still open: a fix lost what an outsider had written, and was undone |
| [One failure halted a job that had made a lock in Python](bugs/nameless-semaphore.md) | a semaphore that had lost its name still counted as a writable mapping of a file |
| [Replay read a mapped file that had been stored into since](bugs/stores-leave-the-time-alone.md) | a store to a dirty page leaves the time of the file alone |
| [A stop was refused as MPI deleted a file](bugs/stop-at-delete-on-close.md) | the file was deleted before the ranks had closed it |
| [A race to rename a new file refused a resume](bugs/race-to-rename-refuses-a-resume.md) | the loser took the file for an old one |
| [A resume missed four kinds of change](bugs/changes-that-a-resume-missed.md) | `mremap`, `fexecve`, `futimesat` and a rank's own `exec` kept no record |
| [A stop confirmed an archive that no resume could use](bugs/archives-that-could-not-be-resumed.md) | checks that are meant for replay were applied to a resume, which replays nothing |
| [A resume took back the work of a process that was no longer waited for](bugs/dismissed-process-after-an-archive.md) | nobody did that work again |
| [A resume cut off another job's lines](bugs/resume-cuts-another-jobs-lines.md) | nothing told the job's share of a file or a directory from another's; partly open |
| [What scripts, ended ranks and earlier legs had put on a machine's own disk went missing](bugs/inventory-of-own-disks.md) | each rank knew only the files that it had written itself |
| [A resume took nothing back on a disk that it could not see](bugs/resume-cannot-see-the-files.md) | it looked on its own computer, and found nothing to take back |
| [A failure while a rank waited for a child of `popen` halted the job](bugs/child-of-popen-cut-short.md) | only `system` kept a trail |
| [A rehearsal killed what a rank had left running, and the job exited with 0](bugs/rehearsal-after-an-exit.md) | the rank's exit counted all the same |
| [Two Pythons that ran at once halted a job, or doubled a line](bugs/two-pythons-at-once.md) | both took the rank's place, or another took it in replay; partly open |
| [A recovery flooded a slow link with copies of its own receipts](bugs/recovery-floods-a-slow-link.md) | reads were repeated however late their answers came |
| [The launcher of an earlier leg deleted the new leg's undo records](bugs/old-launcher-deletes-undo-records.md) | it did not ask whether the job had been resumed |
| [What a rank had printed was lost when the job aborted](bugs/stdout-was-buffered.md) | stdout was buffered, unlike under MPICH |
| [A script went up from a linked directory to other input](bugs/linked-working-directory.md) | `PWD` was replaced by the path without links |
| [What the kernel copied to stdout was missing from the log of `tee`](bugs/copies-missed-the-log-of-tee.md) | only `write` and `writev` were copied to the log |
| [A stdin that was opened again began again](bugs/stdin-began-again.md) | it is a stored file, where MPICH has a pipe; partly open |
| [A view of `MPI_LONG` in `external32` failed unnoticed, and writes went astray](bugs/long-in-external32.md) | the error was returned to a program that did not look |
| [A second resume dropped or repeated lines after a leg that had no console](bugs/output-of-a-leg-without-a-console.md) | it took all of that leg's journal for printed, and cut it again |
| [A failure halts the job after a command that has only inherited an `eventfd`](bugs/inherited-eventfd.md) | nothing tells whether the command has used it; open |
| [A program or a Python that was killed behind a wrapper was no failure](bugs/killed-behind-a-wrapper.md) | a script watched only the process that had called `MPI_Init`; partly open |
| [A rank that was killed in its exit handlers lost its files](bugs/killed-in-exit-handlers.md) | the daemon left it to the wrapper to report a signal from `exit` on; partly open |
| [A second MPI program in a script hung the job](bugs/second-program.md) | it still had the link, and joined as the same rank |
| [A resume took an empty or old `JOB/undo` for there having been no change](bugs/undo-out-of-date.md) | the tally was lost with the records; partly open |
| [Lost archives were taken for none](bugs/lost-archives-taken-for-none.md) | after a power cut nothing else said that there had been one |
| [The stored stdin had no checksum](bugs/stdin-had-no-checksum.md) | a resumed rank read whatever was there; partly open |
| [A resume of a renamed job directory did not fence the old leg](bugs/renamed-directory-fenced-nobody.md) | a path that led nowhere showed no later leg |
| [A Python in the background corrupted the rank's outbox](bugs/two-writers-of-the-outbox.md) | it went on writing there after the program had taken its place |
| [A paused Python holds up the program](bugs/paused-python-holds-up-the-program.md) | it keeps its lock on the rank's link; open |
| [A restored rank whose main thread ended first halted the job](bugs/main-thread-ends-first.md) | its script could not be brought back; open |
| [A rank told others which message came first before that was saved](bugs/sends-before-the-order-of-delivery-is-saved.md) | polls and choices were carried; open for clocks |
| [Healthy ranks were restarted with default settings](bugs/survivors-get-new-processes-with-no-failure.md) | rebalancing was on by default |
| [The ban on moves was lost after 20 warnings](bugs/ban-on-moves-is-lost-after-20-warnings.md) | it was the text of a warning |
| [Root's report overwrote any file that a user had linked to](bugs/report-as-root-overwrites-a-linked-file.md) | root now acts on a job as its owner |
| [`external32` gave `MPI_WCHAR` four bytes](bugs/external32-gives-wchar-four-bytes.md) | it was taken for an integer; open for files |
| [`mpifort` compiled nothing with gfortran 8 or 9](bugs/mpifort-fails-with-gfortran-9.md) | it gave them a flag of version 10 |
| [`mpi_f08` sent other memory after `a = pack(...)`](bugs/f08-sends-wrong-data-with-gfortran-11.md) | gfortran leaves a span unset; open for sections from version 13 |
| [A nonblocking receive into `cells%salt` was lost](bugs/f08-irecv-into-a-component-section-is-lost.md) | gfortran passes a copy; it now ends the job from version 12, and is open |
| [A moved rank could not bind a socket to its host's name](bugs/moved-rank-cannot-bind-to-its-name.md) | its first computer's address is not the new one's |
| [A library with two hard links was loaded twice](bugs/hard-links-load-a-library-twice.md) | each name had a kept copy of its own |
| [`/proc/self/exe` had other bytes](bugs/own-executable-has-other-bytes.md) | the kept copy names another loader |
| [A few of thousands of ranks could not start](bugs/kept-program-is-busy.md) | a kept copy was still open for writing |
| [A restarted rank lost settings of its process](bugs/restart-loses-settings.md) | `taskset`, `mlockall`, its CPU's number and `AT_RANDOM` |
| [LeakSanitizer hung a restored rank as it exited](bugs/leak-sanitizer-hangs-after-a-restore.md) | its tracer saw the real id |
| [Valgrind fails as it starts](bugs/valgrind-fails-as-it-starts.md) | open: the kernel traps Valgrind's own calls |
| [AddressSanitizer did not start](bugs/address-sanitizer-does-not-start.md) | it wants to be the first library |
| [`mpi_f08` sent other components from a pointer](bugs/f08-drops-a-pointers-span.md) | a component was taken for the size of a block |
| [A thousand open files halted every restore](bugs/thousand-open-files-halt-every-restore.md) | Regrow's own `close` was taken for a handler's |
| [`realpath` failed under `/proc/self`](bugs/realpath-of-proc-self-fails.md) | `/proc/PID` was a link to itself |
| [A restored wrapper had another id](bugs/restored-wrapper-has-another-pid.md) | only the rank kept its own |
| [The list of interfaces was not recorded](bugs/list-of-interfaces-is-not-recorded.md) | the C library asks through a socket |
| [`PMPI_` calls from `mpi_f08` gave zeroes](bugs/f08-pmpi-calls-give-wrong-answers.md) | the modules lacked names |
| [A copy of a job wrote into the original](bugs/copy-writes-into-the-original.md) | the working directory was not among a rank's open files |
| [A restored backup never resumed](bugs/restored-backup-never-resumes.md) | its ranks looked for the old working directory |
| [The check refused a copy that had crashed](bugs/check-refuses-a-copy-after-a-crash.md) | it looked for the originals' ids |
| [A copy that had lacked a file never resumed](bugs/copy-never-resumes-after-a-late-file.md) | the file stayed listed as missing |
| [An original resumed over its copy's work](bugs/stale-job-directory-passes-for-the-original.md) | only a copy had its files' lengths checked |
| [A backup just after a stop was refused](bugs/backup-just-after-stop-is-refused.md) | the command returned before the stop was noted |
| [`mpiexec` deleted the archive that it advised to resume](bugs/mpiexec-deletes-the-archive-of-a-stopped-job.md) | its temporary job directory always went |
| [The resume of a copy deleted its older archives](bugs/resume-of-a-copy-deletes-older-archives.md) | they were thought to be of no use |
| [A job that had finished with a doubt was resumed](bugs/finished-with-a-doubt-is-resumed.md) | only code 0 counted as finished |
| [A job that finished on a full disk counted as halted](bugs/finished-on-a-full-disk-counts-as-halted.md) | its end could be noted nowhere |
| [A resume destroyed an edit beside the job's bytes](bugs/resume-destroys-an-edit-beside-the-jobs-bytes.md) | large files were written over with no copy; the edit is now set aside |
| [A resume repeated records in a batch job's log](bugs/resume-repeats-records-in-a-common-log.md) | the job's lines could not be told from the launcher's |
| [A power cut took a rank's change from an archive](bugs/power-cut-loses-a-ranks-change-from-an-archive.md) | some kinds of change were never synced |
| [A power cut took a command's file from an archive](bugs/power-cut-loses-a-commands-file-from-an-archive.md) | only the working directory's disk was synced |
| [A power cut after the end emptied the result](bugs/power-cut-after-the-end-loses-the-result.md) | the end was synced before the files |
| [A power cut made the job's lines a stranger's](bugs/power-cut-makes-the-jobs-lines-a-strangers.md) | the log outlasted the marks that counted it |
| [A resumed model died for want of its old `TMPDIR`](bugs/resumed-model-dies-without-the-old-tmpdir.md) | the site had removed it with the allocation |
| [A file that was never made blocked a resume](bugs/file-that-was-never-made-blocks-a-resume.md) | an attempt in a missing directory was recorded |
| [A reader of the history halted a resume](bugs/reader-of-the-history-halts-a-resume.md) | nobody tried the ranks' locks first |
| [A stop made an archive that could not be resumed](bugs/stop-makes-an-archive-that-cannot-be-resumed.md) | an open file was replaced between a capture and the cut |
| [A stop dropped a pending `SIGUSR1`](bugs/stop-drops-pending-user-signal.md) | signals were counted for one leg |
| [A resume gave a late rank a private copy of a shared file](bugs/resume-gives-late-rank-a-private-copy.md) | its capture saw a deletion from after the cut |
| [A paused resume cut a running job's files](bugs/paused-resume-cuts-a-running-jobs-files.md) | a resume had no lease |
| [A resume that was cut off rolled the running job back](bugs/cut-off-resume-rolls-back-the-running-job.md) | the same, on NFS |
| [The batch script could not resume an earlier release's job](bugs/batch-script-cannot-resume-an-earlier-release.md) | it always gave `--on-event` |
| [A moved rank overwrote its neighbour's output](bugs/packed-rank-overwrites-its-neighbours-output.md) | it was told its new machine's name |
| [A smaller spare changed the answer's bits](bugs/smaller-spare-changes-the-bits.md) | a moved rank was shown its new cores |
| [Commands did not know a restored rank's id](bugs/commands-lose-the-ranks-id-after-a-resume.md) | `ps -p` and `/proc/PID` found nothing |
| [Threads' ids changed at a restore](bugs/threads-ids-change-after-a-resume.md) | only the main thread's was kept |
| [Threads' clocks ran backwards at a restore](bugs/threads-clocks-run-backwards-after-a-resume.md) | a new thread's processor time begins at zero |
| [Older system calls were not recorded](bugs/older-system-calls-are-not-recorded.md) | `getdents`, `getpid`, `time` and `gettimeofday` passed Regrow by |
| [A library was loaded twice by its path in /proc/self/maps](bugs/library-from-maps-is-loaded-twice-with-no-failure.md) | the kept copy was kept again, as another file |
| [A restored rank loaded a library twice, or got another](bugs/library-is-loaded-twice-after-a-recovery.md) | the loader knows libraries by device and inode |
| [Replay read again what a command had taken from a here-document](bugs/replay-rereads-what-a-command-took-from-stdin.md) | an inherited pipe was not lent to children |
| [A slow writer in the background was taken for an idle server](bugs/background-work-is-cut-short-with-code-0.md) | the job ended with 0 before its file was whole |
| [A replay that had skipped a message reached a survivor](bugs/diverged-replay-reaches-a-survivor.md) | each stream was compared by itself; partly open |
| [A replay gave a file another time, and the job ended with 0](bugs/diverged-replay-ends-with-0-after-setting-a-files-time.md) | times were not compared |
| [The program was blamed for receipts that had been lost](bugs/lost-receipts-are-blamed-on-the-program.md) | no note was kept of their last holders |
| [Replay kept a second copy of a message whose receive was posted](bugs/replay-buffers-posted-receives.md) | it was matched only when needed; partly open |
| [Replay of many posted receives took cubic time](bugs/replay-of-many-receives-is-cubic.md) | every receive was tried against every message |
| [A late failure ended a job that does not call MPI_Finalize](bugs/late-failure-ends-a-job-without-finalize.md) | the grace ran out during a recovery |
| [A halt for silent machines came too early](bugs/halt-comes-before-twice-the-failure-timeout.md) | one of two waits lacked its floor |
| [One failed deposit halted a rank that went on to compute](bugs/one-failed-deposit-halts-a-computing-rank.md) | a clock ran on with nothing to deposit |
| [The launcher never exited while a store hung](bugs/run-never-ends-with-a-hung-store.md) | its last wait had no limit |
| [A program that was killed before MPI_Init behind a wrapper was not restarted](bugs/kill-before-init-behind-a-wrapper-is-not-restarted.md) | its script went on without it |
| [A wrapper's command under `ulimit -t` halted a job with no failure](bugs/command-under-ulimit-halts-a-job-with-no-failure.md) | its death was taken for the rank's |
| [The launcher's lines were taken for a rank's append](bugs/append-lost-to-the-launchers-own-line.md) | an append was left out, or the job halted |
| [Regrow's look at a file dropped the program's lock](bugs/recovered-rank-drops-its-own-lock.md) | closing any descriptor drops a process's `fcntl` locks |
| [An append or a deletion missed an outsider's change under a lost lock](bugs/append-under-a-lock-misses-the-intruder.md) | only reads and overwrites were checked |
| [A rank that started afresh on a spare got its umask and limits](bugs/joined-spare-has-its-own-umask-and-limits.md) | files were readable by all, or the stack overflowed |
| [Opening a file made its later reads stale](bugs/opening-a-file-makes-its-later-reads-stale.md) | its digest filled the cache |
| [Reading ahead made later reads stale](bugs/read-ahead-makes-later-reads-stale-on-nfs.md) | it filled the cache too |
| [A moved rank followed stale names](bugs/moved-rank-follows-stale-names.md) | only pages were dropped |
| [A rank that moved back followed stale names](bugs/moved-back-rank-follows-stale-names.md) | its old machine had kept them |
| [A moved rank met stale pages](bugs/moved-rank-meets-stale-pages.md) | mappings, children and writes were left out |
| [A survivor read stale bytes beside a moved rank](bugs/survivor-reads-stale-beside-a-moved-rank.md) | only restarted ranks refreshed |
| [A resume trusted a cached length](bugs/resume-trusts-a-cached-length.md) | the roll-back did not ask the server |
| [A job directory's name could not be used again](bugs/job-directory-name-cannot-be-used-again.md) | daemons opened the old one |
| [A truncation that was under way was skipped](bugs/truncation-under-way-is-skipped.md) | the successor saw a cached length |
| [A rename that was under way was made twice](bugs/rename-under-way-is-made-twice.md) | the successor saw a cached name |
| [Preallocating zeroed written bytes](bugs/preallocate-zeroes-written-bytes.md) | the C library trusted a cached length |
| [`MPI_File_set_size` did nothing](bugs/set-size-does-nothing.md) | the client had that length cached |
| [A collective open gave two files](bugs/mpi-io-opens-two-files-after-a-directory-is-rotated.md) | a renamed directory was still cached |
| [`MPI_File_delete` missed a file](bugs/delete-misses-a-file-on-nfs-with-protection-off.md) | its absence was cached |
| [A short read spoilt the buffer](bugs/short-read-on-nfs-spoils-the-buffer-and-the-replay.md) | NFS's padding went into it |
| [Preallocating failed in a write-only file](bugs/preallocate-fails-in-a-write-only-file.md) | the C library reads first |
| [A second sync succeeded after a failed one](bugs/second-sync-succeeds-after-a-failed-one.md) | the error was forgotten |
| [A rename was lost in a short outage](bugs/rename-is-lost-in-a-short-outage.md) | the program got the error |
| [The next console erased output](bugs/next-console-erases-output.md) | it appended through a stale page |
| [A returning console erased output](bugs/returning-console-erases-output.md) | the server had dropped its lock |
| [A late append landed at the new end](bugs/late-append-lands-at-the-new-end.md) | the client asked for the end from within the call |
| [Appends of parted ranks erased each other](bugs/appends-of-parted-ranks-erase-each-other.md) | only one client keeps them apart |
| [A power loss in a rewrite left a doubt](bugs/power-loss-in-a-rewrite-ends-with-a-doubt.md) | nothing fenced the write |
| [A late write was read, and then hidden](bugs/late-write-is-read-and-written-over.md) | it was looked for only at checkpoints |
| [A child's late write landed after a resume](bugs/childs-late-write-lands-after-a-resume.md) | nobody knew of it |
| [A paused machine's lock on another disk stalled the job](bugs/paused-machines-lock-on-scratch-stalls-the-job.md) | it was not borrowed |
| [A change waited 90 s for a lost reader](bugs/no-delegation.md) | `O_DIRECT` was set after the opening |
| [A deleted open file on NFS halted the job](bugs/deleted-open-file-halts-the-job.md) | its hidden name went with the rank |
| [An outsider's update with an old time was overwritten](bugs/outsiders-update-with-an-old-time.md) | only the time of modification counted |
| [A parted rank read a stale mapping](bugs/parted-rank-reads-a-stale-mapping-on-nfs.md) | a client never asks about a mapped page |
| [A deleted file was taken for an outage](bugs/deleted-file-is-taken-for-an-outage.md) | both give `ESTALE` |
| [A child's short `readv` zeroed its buffer](bugs/childs-short-readv-zeroes-its-buffer.md) | only `read` was mended |
| [A new file behind a link got `O_DIRECT`](bugs/link-to-a-new-local-file-cannot-be-opened-on-nfs.md) | it was judged by the link's directory |
| [A neighbour's append cut a rank's line in two](bugs/neighbours-append-cuts-a-ranks-line-in-two.md) | the bound was set without need |
| [A late write landed on a renamed file](bugs/late-write-lands-on-a-renamed-file-after-the-end.md) | a file that was not found was taken for deleted |
| [The job's own write was taken for an outsider's](bugs/own-write-is-taken-for-an-outsiders.md) | its claim ended before it was stored |
| [A healed link erased later records](bugs/healed-link-erases-later-records.md) | a whole page landed late |
| [A healed link halted the job](bugs/healed-link-halts-the-job.md) | no repair was tried on NFS |
| [A late write landed after the end](bugs/late-write-lands-after-the-end.md) | it still can, but now leaves a doubt |
| [A scratch file moved from NFS to a small disk](bugs/scratch-file-moves-from-nfs-to-a-small-disk.md) | NFS has no `O_TMPFILE` |
| [A new file was refused to other ranks](bugs/new-file-is-refused-to-other-ranks-on-nfs-3.md) | on NFS 3 it has no mode at first |
| [A removed log stalled the job](bugs/removed-log-stalls-and-halts-on-nfs.md) | a stale handle was taken for an outage |
| [Carried files came back altered](bugs/carried-files-come-back-altered.md) | times, order and outsiders were left out |
| [An edit that nobody had seen went with its disk](bugs/unseen-edit-goes-with-its-disk.md) | no survivor can know of it |
| [A killed resume lost others' lines of a common log](bugs/killed-resume-loses-lines-of-a-common-log.md) | it cut the log before it wrote them again |
| [A resume took back the user's `chmod`](bugs/resume-takes-back-the-users-chmod.md) | it set every attribute, whoever had changed it |
| [A deleted scratch file could show no link on NFS](bugs/scratch-file-shows-no-link-on-nfs.md) | the rank now keeps the count that it was shown |
| [A closed file on an own disk had another inode number after a move](bugs/closed-file-changes-its-inode-number.md) | only open files kept their numbers |
| [A command's clone of a range needed no lease](bugs/clone-of-a-range-needs-no-lease.md) | five lists of the calls that change a file had drifted apart |
| [An input that was staged again from the rank's own machine was lost](bugs/input-restaged-on-the-ranks-machine.md) | a capture noted NFS's hidden name |
| [On NFS 4, a checkpoint forgot what a replaced input had held](bugs/input-restaged-from-another-machine-on-nfs-4.md) | the file went stale as it was read anew |
| [A shell with its script's name could not list carried files](bugs/wrapper-cannot-list-carried-files.md) | shells are known by their names |
| [A wrapper took a replaced input for an empty one](bugs/wrapper-loses-a-restaged-input.md) | it was given `ESTALE`, which now leaves a doubt |
| [Deleted files came back in another order](bugs/deleted-files-come-back-in-another-order.md) | no call puts a name at a chosen place |
| [An open input that had been replaced halted every later recovery](bugs/replaced-input-halts-a-recovery.md) | only a resume used its copy |
| [A calendar that was ahead could excuse an outsider's change](bugs/calendar-ahead-excuses-a-change.md) | no skew was allowed |
| [A copy within one file read its own output](bugs/copy-within-a-file-reads-its-own-output.md) | its length was not cut first |
| [A write-protected input that was replaced halted a recovery](bugs/protected-input-is-replaced.md) | only digests were kept |
| [A restored script listed its changes for its old computer](bugs/restored-script-lists-for-its-old-computer.md) | it remembered the boot id |
| [Packed ranks wanted one scratch file](bugs/packed-ranks-share-a-scratch-file.md) | one name cannot have two files |
| [A log on a node's disk spoilt a recovery](bugs/log-on-a-nodes-disk-spoils-a-recovery.md) | no file followed its rank |
| [Appends of commands and scripts erased each other on NFS](bugs/appends-of-commands-erase-each-other.md) | only ranks took turns |
| [Appends on one machine erased each other](bugs/appends-on-one-machine-erase-each-other.md) | direct appends are not kept apart |
| [A neighbour's mapping erased writes](bugs/neighbours-mapping-erases-writes.md) | its page was written back over direct writes |
| [A child's short read zeroed its buffer](bugs/childs-short-read-zeroes-its-buffer.md) | NFS's padding went into it |
| [A resume left write-protected inputs writable](bugs/resume-races-for-write-protected-inputs.md) | one rank took another's lifted mode for the true one |
| [A backup that was unpacked over its job lost records](bugs/backup-unpacked-over-the-job-loses-records.md) | the later archive stayed beside the older files |
| [Restored output never resumed](bugs/restored-output-never-resumes.md) | only a copy of the job directory made files count as copies |
| [A resume took back an edit beside the job's bytes](bugs/resume-takes-back-an-edit-beside-the-jobs-bytes.md) | old bytes went back a MiB at a time |
| [A plain resume needed room for a third copy](bugs/plain-resume-needs-room-for-a-third-copy.md) | any byte might have been an edit |
| [A truncation that was never made was blamed on an outsider](bugs/unmade-truncation-is-blamed-on-an-outsider.md) | its mark outlived its cut |
| [An outdated job directory passed for current](bugs/outdated-job-directory-passes-for-current.md) | only its own times showed its age |
| [Absolute paths led into a sibling run](bugs/absolute-paths-lead-into-a-sibling-run.md) | only what was open followed a move |
| [A resumed job had no TMPDIR if its first could not be made](bugs/tmpdir-that-cannot-be-made.md) | its path could lead nowhere else |
| [A job with no hosts did not miss its files on another computer](bugs/job-with-no-hosts-misses-no-files.md) | changes beside the job directory were not listed |
| [A cut-off resume's last call could land unnoticed](bugs/cut-off-resumes-last-call.md) | a resume left no trace of being at work |
| [One damaged file lost printed lines](bugs/output-has-one-copy.md) | the journal had one copy |
| [An abort during a recovery lost printed lines](bugs/abort-during-a-recovery-loses-lines.md) | the job ended before the replay |
| [A resume after a drain left the spare idle](bugs/resume-after-a-drain-leaves-the-spare-idle.md) | only a machine that had joined took the place |
| [A pause made a healthy store count as full](bugs/pause-makes-a-store-count-as-full.md) | a write was timed by the clock |
| [A slow link passed for a deadlock](bugs/slow-link-passes-for-a-deadlock.md) | messages on their way were not counted |
| [A machine that lost large packets halted the job](bugs/wrong-mtu-halts-the-job.md) | handshakes are short |
| [A bad link made a survivable loss halt the job](bugs/bad-link-makes-a-loss-halt.md) | checkpoints take no detour |
| [Replay filled a buffer before the send that asks for its message](bugs/replay-fills-a-buffer-too-early.md) | survivors send far ahead |
| [A drain stood still behind a replay](bugs/drain-waits-behind-a-replay.md) | a rank was held for its move before it had been compared |
| [A stopped rank stalled the job for good](bugs/stopped-rank-stalls-the-job.md) | it is only reported, since a restart halted some jobs |
| [A stdin that had not come at a stop never came](bugs/late-stdin-never-comes-after-a-resume.md) | only the first launcher could store it |
| [A resume repeated lines in its own log](bugs/resume-repeats-lines-in-its-own-log.md) | only appends to a launcher's log were noted |
| [A resume took other files of the right lengths](bugs/resume-goes-by-lengths.md) | each path through the resume had its own checks |
| [A plain resume went back to a drained machine](bugs/plain-resume-goes-back-to-a-drained-machine.md) | it took the founders |
| [A resume that could not start spoiled a later backup](bugs/refused-resume-spoils-a-later-backup.md) | a daemon's start counted as a run |
| [The batch script requeued a whole array](bugs/batch-script-requeues-a-whole-array.md) | a member's number may mean the array |
| [The batch script gave up after one refused stop](bugs/batch-script-gives-up-after-one-refused-stop.md) | it asked once |
| [A paused launcher and a resume printed the same lines](bugs/paused-launcher-and-resume-print-the-same-lines.md) | it collected for a leg that had been carried over |
| [A restart forgot that its rank cannot move](bugs/restart-forgets-a-checkpoints-verdict.md) | that was kept with the process |
| [A stop caught a short-lived temporary file](bugs/stop-catches-a-temporary-file.md) | a capture came at any moment |
| [Another run passed for a copy](bugs/sibling-run-passes-for-a-copy.md) | names and lengths were taken as proof |
| [A partial copy with subdirectories was passed over](bugs/partial-copy-with-subdirectories-writes-into-the-original.md) | only the top of the directory was looked at |
| [A restore that had lacked a log never resumed](bugs/restore-that-lacked-a-log-never-resumes.md) | the first resume began a leg where it should have refused |
| [The backup of a job with a monitor was refused](bugs/backup-of-a-job-with-a-monitor-is-refused.md) | its records passed for a sign that the job had run on |
| [`SIGTERM` to a rank spoiled every archive](bugs/sigterm-to-a-rank-spoils-every-archive.md) | it was archived while it wrapped up |
| [Failed archives filled the job directory](bugs/failed-archives-fill-the-job-directory.md) | each attempt kept another copy of the restart file |
| [A renamed run resumed in another's directory](bugs/renamed-run-resumes-in-a-new-directory.md) | any directory at the old path passed for a copy |
| [A restart made a directory of `$TMP`](bugs/restart-makes-a-directory-of-tmp.md) | the variable had named a file |
| [`regrow kill` said that no machine answers](bugs/orders-give-up-on-slow-machines.md) | it waited 1.4 s, whatever the failure timeout |
| [A job never ended if `SIGCHLD` was ignored](bugs/ignored-sigchld-hangs-the-job.md) | the kernel discarded the status of each rank |
| [A standby launcher cancelled another job of its allocation](bugs/slurm-standby-cancels-a-second-job.md) | it took the allocation for its own |
| [An edit between legs to a carried file was undone](bugs/edit-between-legs-to-a-carried-file-is-undone.md) | the rank put its older copy back |
| [`rack="east"` was two racks](bugs/quoted-rack-is-two-racks.md) | quotes were taken only from the ends of a line |
| [`join` and a standby launcher tried only once before a time limit](bugs/one-try-before-a-time-limit.md) | a child that a rank had just then cost the job |
| [`drain` said that a launcher's machine could be switched off](bugs/drain-passes-a-launchers-machine.md) | it knew only the job's own batch host, and only while that had a daemon |
| [Root's order for one user's job reached another's](bugs/root-follows-a-link-to-another-users-job.md) | a link led to the other job's key |
| [A resume kept what children had written through one descriptor](bugs/shared-offset-hides-writes-from-a-resume.md) | they moved each other's offset between the record and the write |
| [A model's own rename hid an outdated job directory](bugs/rotation-hides-an-outdated-job-directory.md) | a renamed file was taken for a restored one |
| [A moved run still reached the run that had taken its place](bugs/moves-that-were-not-followed.md) | subdirectories, second moves, the loader and relative paths |
| [A moved run wrote into another, through a link or a parent](bugs/moved-run-writes-into-another.md) | only the text of a path was compared with the old one |
| [The first call after a move took the old path](bugs/first-call-after-a-move-takes-the-old-path.md) | its path had been followed before the capture |
| [A node rebooted before its daemon was up](bugs/slurm-node-reboots-before-its-daemon-is-up.md) | srun still had a connection to it, and killed every daemon |
| [A job in `srun --pty` was stopped for a failure that never happened](bugs/slurm-interactive-job-is-stopped.md) | the login node was taken for a failed batch host |
| [A heterogeneous allocation was refused](bugs/slurm-heterogeneous-job-is-refused.md) | `squeue` gives a line for each component |
| [No lost node came back after an upgrade](bugs/slurm-node-stays-out-after-an-upgrade.md) | the launcher asked again where it was installed |
| [A background process that showed no parent was passed over](bugs/hidden-process-is-passed-over.md) | it was taken to have ended |
| [Tests that failed by chance](bugs/tests-that-failed-by-chance.md) | ignored signals, an unsaved receipt, and a delay that was too short |
| [Timers in a dynamic OpenMP loop read zero after a recovery](bugs/openmp-timers-read-zero-after-a-recovery.md) | the clock stood still through readings that replay added; what no clock can mend |
| [A program that sent its cycle counts halted at a failure](bugs/cycle-counter-halts.md) | `rdtsc` was not recorded |
| [Threads that printed to a log halted a replay](bugs/threads-print-to-a-log.md) | a lock in memory decided the order of the lines |
| [A thread's timed wait ran out at a restore](bugs/timed-wait-expires-at-a-restore.md) | the clocks leapt beyond its deadline |
| [gfortran's backtrace of a passing fault halted the job](bugs/backtrace-halts-a-replay.md) | its reads had receipts |
| [The main thread's clock went back after a parallel region](bugs/clock-goes-back-after-a-parallel-region.md) | readings that replay added ran ahead without bound |
| [Many timers in a static OpenMP loop halted a replay](bugs/openmp-timers-go-unrecorded.md) | readings in a region had no receipt from the 57,344th on |
| [A sleep was left out long after a recovery](bugs/sleep-is-skipped-long-after-a-recovery.md) | the note of a replayed miss outlived replay |
| [A recovered rank left a synchronous send waiting](bugs/recovered-rank-leaves-a-synchronous-send-waiting.md) | a rank that never waits followed its forecasts to their end |
| [A restarted rank did not get the user's signal](bugs/restarted-rank-does-not-get-the-users-signal.md) | it was withheld for as long as the rank followed its forecasts |
| [Replay gave up on a sleeping thread](bugs/replay-gives-up-on-a-sleeping-thread.md) | a thread that slept as it had the first time counted as stuck |
| [A second thread ended a replay too soon](bugs/second-thread-ends-a-replay-too-soon.md) | its new file call went first while sends were still owed |
| [A second thread that printed through `tee`, or unmapped a file, halted a replay](bugs/tee-halts-if-a-second-thread-prints.md) | those calls had receipts, and took no turn |
| [Packed ranks elected one leader too few](bugs/packed-ranks-elect-one-leader-too-few.md) | two nodes' ranks shared one disk; open for files |
| [Removing the directory of the launch ended the job](bugs/removing-the-launch-directory-ends-the-job.md) | the job's paths led through it |
| [A resume filled its disk with what it set aside](bugs/resume-needs-room-for-a-third-copy.md) | and no option let it do without |
| [An incomplete copy of the working directory was passed over](bugs/copy-that-lacks-a-log-writes-into-the-original.md) | the job went on in the original, in silence |
| [A restored backup of format 4 never resumes](bugs/old-releases-backup-never-resumes.md) | the job keeps the code with the bug; open |
| [A drain gave up surviving a rack's loss, and said nothing](bugs/drain-gives-up-a-racks-loss-unasked.md) | it counted racks, and not their machines |
| [Three passing faults ended a rank that was getting further](bugs/three-passing-faults-end-a-rank-that-gets-further.md) | only messages counted as progress |
| [Archives that were given up spoilt the last good one](bugs/failed-archives-spoil-the-last-good-one.md) | a resume missed the bytes of a later file |
| [By default, a job's traffic could be read and altered](bugs/nothing-encrypted-by-default.md) | encryption was an option |
| [Gossip and greetings could be played back](bugs/gossip-could-be-played-back.md) | a packet proved only that the job had once made it |
| [`status` called a running job halted](bugs/status-calls-a-running-job-halted.md) | a refused call was taken for proof |
| [`--on-event` missed events](bugs/on-event-skips-events.md) | its queue was given up, and a leg forgot the last one's |
| [`doctor` passed directories that `run` refuses](bugs/doctor-passes-a-store-that-run-refuses.md) | it had checks of its own |
| [The summary left out a machine that died at the start](bugs/summary-leaves-out-a-machine-that-died-at-the-start.md) | its loss came before the leg |
| [A survivor waited out a whole replay](bugs/survivor-waits-out-a-whole-replay.md) | what it had yet to take counted as new |
| [A synchronous send to oneself was incomplete after a recovery](bugs/send-to-self-is-incomplete-after-a-recovery.md) | replay returned a message that it had not acknowledged |
| [A daemon ran code from a directory that had taken its job's place](bugs/code-from-a-swapped-job-directory.md) | pins and copies were found by path |
| [A space in a path left wrappers and commands unwatched](bugs/paths-with-spaces.md) | the loader splits `LD_PRELOAD` there |
| [A resume returns to a lost machine that was drained](bugs/resume-returns-to-a-lost-machine-that-was-drained.md) | open: its drain is never done |
| [A lost machine that was drained returned and took ranks](bugs/drained-machine-returns-and-takes-ranks.md) | the drain gave no order |
| [Lent spares failed together, and a drain confirmed the batch host](bugs/lent-spares-fail-together.md) | neither command asked what Slurm would do |
| [A standby launcher requeued a script that started afresh](bugs/standby-requeues-a-script-that-starts-afresh.md) | it looked for two words anywhere |
| [A comment in a `-configfile` hid the next program](bugs/comment-in-a-configfile-swallows-the-next-program.md) | lines were joined before comments were dropped |
| [A rack after a comma was only the last host's](bugs/rack-after-a-comma-names-only-the-last-host.md) | a comma counted as the end of a line |
| [Replay hung in a reading of a clock](bugs/replay-deadlocks-in-a-clock-reading.md) | it waited for a message where it could take no checkpoint |
| [One cancelled receive made replay copy every posted message](bugs/one-cancel-makes-replay-buffer-posted-receives.md) | the receipt did not say which was cancelled |
| [Replay reserved memory for copies that it never made](bugs/replay-reserves-memory-for-posted-receives.md) | each message got room, even one that had its receive |
| [The replay of an overlapped exchange was quadratic](bugs/replay-of-an-overlapped-exchange-is-quadratic.md) | each arrival walked all posted receives |
| [Replay tried every standing receive on every waiting message](bugs/replay-tries-every-standing-receive-on-every-waiting-message.md) | it did so again for each match |
| [A rank that had once been restarted stalled for a new receiver](bugs/once-restarted-survivor-stalls-for-a-new-receiver.md) | it waited for each first answer for life |
| [`can_lose` counted a store that takes no copy](bugs/can-lose-ignores-full-store.md) | it counted machines |
| [A read-only store restarted a healthy rank](bugs/read-only-store-restarts-a-survivor.md) | a failed overflow counted as a lost log |
| [Staging outgrew the memory beside a full store](bugs/staging-outgrows-memory-on-a-full-store.md) | it counted the last image's end as room |
| [Nothing checked `JOB/reads`](bugs/damaged-kept-read-is-not-noticed.md) | only replay read it back |
| [One bad link rolled healthy ranks back](bugs/healthy-machine-is-rolled-back-for-a-bad-link.md) | payloads had only one path |
| [A recovery waited for any paused machine](bugs/recovery-waits-for-a-machine-that-it-does-not-need.md) | every recovery made a gather |
| [Short memory makes one kill halt the job](bugs/short-memory-makes-one-kill-halt-the-job.md) | open: no image fits anywhere |
| [An unrecorded value that only stderr has shown changes in a recovery](bugs/unrecorded-value-on-stderr.md) | open: it cannot be told from a sound replay |
| [Small stores make one loss halt the job](bugs/small-stores-make-one-loss-halt-the-job.md) | open: whole tails do not fit |
| [Daemons outlived a deleted job directory](bugs/daemons-outlive-a-deleted-job-directory.md) | they could not tell it from one that was moved |
| [Removing a link that led through itself never returned](bugs/unlink-of-a-looping-link-never-returns.md) | each level of a recursion had its own count of links |
| [A command's output followed a later redirection](bugs/commands-output-follows-a-later-redirection.md) | it was printed to descriptor 1 as that was at the wait |
| [A file named `.nfs_timings` lost its writes after a resume](bugs/file-named-dot-nfs-loses-its-writes-after-a-resume.md) | any name that began with `.nfs` passed for a deleted file's |
| [A moved rank saw other device numbers](bugs/moved-rank-sees-other-device-numbers.md) | only open files kept theirs |
| [Bad buffers were accepted, and `FIONBIO` was missed](bugs/bad-buffers-were-accepted.md) | a null buffer counted as empty |
| [Replay left the file of a local socket behind](bugs/replay-leaves-a-sockets-file.md) | it made the `bind`, and skipped the `unlink` |
| [An input that was opened twice could not be staged again](bugs/restaged-input-halts-if-opened-twice.md) | its second opening had no digest |
| [An input on every node's disk halted a Fortran model](bugs/staged-input-halts.md) | it was open for writing |
| [A replay hung behind a partner that waited for a lease](bugs/replay-hangs-behind-a-partner-that-waits-for-a-lease.md) | the news of a full log went to nobody |
| [A replay hung behind a partner whose stdout was withheld](bugs/replay-hangs-behind-a-partner-whose-stdout-is-withheld.md) | a full log freed only leases |
| [Partners cost the cube of the ranks that failed together](bugs/partners-cost-the-cube-of-the-ranks-that-fail-together.md) | each asked all, and each answer named all |
| [A line that a quiet thread had timed halted a replay](bugs/line-timed-by-a-quiet-thread-halts-a-replay.md) | it counted as placed |
| [A pause ended a job that does not call MPI_Finalize](bugs/pause-ends-a-job-without-finalize.md) | it counted against the last rank's 10 s |
| [Checkpoints followed other ranks' schedules](bugs/checkpoints-follow-other-ranks-schedules.md) | every round was for all, and waited for all |
| [`memory.high` was ignored](bugs/memory-high-is-ignored.md) | only `memory.max` was read |
| [A timer across the end of a replay read too little](bugs/timer-across-the-end-of-replay.md) | the first live reading began from the last replayed one |
| [A harmless command before `MPI_Init` halted a restart](bugs/harmless-command-before-init.md) | any child raised the fence of the start |
| [The loading of UCX halted a replay](bugs/probe-of-shared-memory.md) | any `shmat` counted as a channel to other processes |
| [A failure in `gzip` halted the job](bugs/command-that-had-changed-a-file.md) | a command that had changed a file could not be run again |
| [A command's second run halted on a slow computer](bugs/search-for-a-moved-file-runs-out-of-time.md) | it had 1 s to find a file that the first had moved |
| [A command that was run again saw the present](bugs/second-run-sees-the-present.md) | its clock, and its looks through `/proc`, were later than the changes that it had yet to repeat |
| [A restored wrapper wrote over its helper's lines](bugs/wrapper-overwrites-its-helpers-lines.md) | its offset was that of its own capture |
| [The log of `tee` lost lines with no failure](bugs/log-of-tee-loses-lines.md) | the rank wrote at an offset while its script appended, and traced programs were not copied; partly open |
| [A halt blamed the start for a later deed](bugs/halt-blames-the-start.md) | the file of the start's fence outlasts the first checkpoint |
| [A test's static wrapper ended before its rank](bugs/test-wrapper-waits-for-any-child.md) | it waited for any child, and had an older one |
| [A helper that had ended spoilt every later recovery](bugs/ended-helper-spoils-recoveries.md) | the script's old images still expected it |
| [A restored rank runs past its `timeout`](bugs/restored-rank-has-no-timeout.md) | its script has no process; now a doubt, and open |
| [A command that is rebuilt runs as the new build](bugs/rebuilt-command.md) | only the rank's and its script's code is kept, and MPICH does the same; open |
| [A command that is killed as it appends on NFS stalls the others](bugs/command-killed-in-its-turn.md) | only its own computer can see that it has gone; open |
| [A filter's file kept lines of a lost rank](bugs/filter-keeps-a-lost-ranks-lines.md) | its writes wait for no receipt; now a doubt, and open |
| [A filter that printed halted a second recovery](bugs/filter-that-prints-halts.md) | a restored rank gave its companions' lines a place among its own calls; partly open |
| [A static command spoilt every later recovery](bugs/static-command-spoils-a-recovery.md) | nothing showed what it had done; it is now traced |
| [Boehm's collector crashed a rank with threads](bugs/collector-scans-regrows-stack.md) | its handler ran on a stack of Regrow's |
| [AddressSanitizer died at a checkpoint](bugs/sanitizer-dies-at-a-checkpoint.md) | the capture used its `memmove` |
| [A resume left a local socket's file](bugs/resume-leaves-a-socket.md) | `bind` kept no record |
| [One `os.popen` left a job unprotected](bugs/child-that-was-never-waited-for.md) | a child counted as running until it was waited for |
| [The console's lock outlived its holder](bugs/console-lock-outlives-its-holder.md) | a forked child still had the descriptor |
