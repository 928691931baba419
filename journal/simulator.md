# The simulator

A three-week run meets interleavings that no test with real processes will. `tests/sim` runs whole jobs in one thread,
on simulated time, with the real `Engine`, `Machine` and `Ledger`. A seed decides everything, so a failure repeats exactly.

    cargo test -p regrow-sim                                   # 4,000 seeds, the deliberate bugs, the stories
    cargo run --release -p regrow-sim -- --seeds 0..1000000
    cargo run --release -p regrow-sim -- --seed 2975 --trace
    cargo run --release -p regrow-sim -- --forecasts           # short runs that live by their forecasts
    cargo run --release -p regrow-sim -- --lanes               # ranks are struck while they use their lanes
    cargo run --release -p regrow-sim -- --bug skip-seal       # watch a checker fire
    cargo run --release -p regrow-sim -- scale                 # 512 machines lose a rack: see rack-loss.md

100,000 seeds took 40.5 s on 10 threads of a busy machine: 1.25 billion events, and 136 simulated hours.

## Design

**A seed draws the cluster, the program and the faults.** k is 1 to 4, with 2 to 20 machines and 2 to 24 ranks. Logs hold 128 to
4,096 bytes, and windows, inboxes and batches are as small, so that tiny programs reach every bound. Sizes and times are drawn
so that each order of magnitude is as likely as the next.

**Programs are lists of operations over the real engine.** They are plain data, so a checkpoint is a clone, in mid-call too.
Two in three are *sensitive*: each payload, length and printed line depends on every earlier outcome of timing, so one wrong
replay shows at once. The rest are compared with a failure-free run. A rank whose call is pending sleeps until its daemon does
something for it, so a lost wake-up is a hang.

**Faults are aimed.** Most wait for a moment in the protocol (a capture, a deposit, a seal, a fetch, a repair), and prefer the
machine where it happened and that rank's replicas. They take as many machines as the job's own `can_lose` allows, so each run also
tests that figure. One seed in a hundred is a succession of 10 to 84 losses. About one in ten adds something that must end in a report.

**Consensus has two forms.** One seed in twelve runs Raft and gossip. The rest apply the real rules behind a model that is cheaper
and less fair: it reorders proposals, leaves machines with stale rosters for seconds, and lets replaced ranks run on.

**Checkers judge from outside:** from what really reached a logger, a disk, an inbox or the console, and from the programs' own
accounts. Deliberate bugs forge or bend messages and `World` calls, so the protocol has no hooks.

| Promise | Checker | Deliberate bugs |
|---|---|---|
| Saved on k before anything dependent leaves | `saved` | release early; forget a missed poll; send before a forecast is saved; ship on a lane without a clearance |
| What was relied on, every successor inherits | `inherited` | skip the seal; a wiped replica answers "nothing" |
| Whoever has a payload or a receipt has its unsafe past | `carried` | [one for each rule](simulating-carrying.md) |
| One history for each rank | `history` | ignore receipts; leave a zombie's inlet open |
| New ground is new | `ground` | a verdict without asking; a verdict without a fence; a fence that ignores claims |
| The failure-free answer; no loss, repeat or reordering | `answer` | hide divergence |
| Survivors never roll back | `survivors` | restart a neighbour; commit at a closed inlet |
| Freed only after a durable checkpoint | `durable` | trim early; leave the tail out; trust a provisional checkpoint; forget a commit; commit early; fall back with short tails |
| Halt only beyond the limits, and with a report | `halting` | find a faithful replay to differ; an inlet loses the digest |
| Never hang | `progress` | never rewind; never pass an inquest's question on |
| Output exactly once | `output` | print repeats |
| Bounded memory and disk | `memory` | ignore windows; hoard checkpoints |
| One lease holder | `lease` | a lease that is too long |
| Redundancy comes back | `redundancy` | never settle |

Not simulated: shared memory, process images, sockets, frame encoding and clock drift. The daemon's loop and the console are
small stand-ins, written to the same contracts.

## Bugs that it found

The first six have a test in `tests/sim/tests/regressions.rs` or `crates/control/tests/rules`, except the fifth, which
`--real-control --marathon` looks for.

1. **Replay did not end at a repeated miss.** The rank and its daemon may both record one missed poll. The second receipt stayed at
   the head of the script until the next call, so a rank that went on to compute was "recovering" for as long as it did.
2. **A replay that sent too little hung the job.** Digests are compared where the receiver's copy ends, and a shorter replay never
   got there. Now a restarted rank reports when it first needs a receipt that it did not inherit. By then it must have caught up with every receiver.
3. **A deserted job could end with code 1, not the rank's code,** if `Deserted` overtook `Exited`. It now waits for the roster.
4. **A dead daemon's late request to join ousted its live successor** of the same name. Requests now carry the daemon's time of birth.
5. **`can_lose` counted a new voter too soon.** The leader committed a promotion under the old group and died 13 ms later, and the
   two voters left never elected another. A voter follows a change only once it hears of the commit. The ledger now records the
   group with an entry of its own, which carries that news to a majority.
6. **A job could finish with a wrong answer after a divergence.** A rank had exited, and was restarted with a sender whose replay differed.
   The job ended on the old exit, before the new incarnation could notice. Now it waits for a restarted rank to exit again.
7. **A diverged replay could still hang** (4 of 60,000 runs with `--diverging`). It wrote fewer bytes than its receiver had, and then waited
   for a recorded delivery. Nothing told that from a slow, faithful replay. Receipts now include a tally of the sends before them.
8. **Output could be a splice of two histories** (5 of those runs). The difference showed only on stdout, and no console answered between
   the restart and the exit. The digest of stdout is now a receipt, saved before the output is released, so the check needs no console.
9. **Recovery gave up on a lossy link.** With one holder left, it tried a failed fetch again only every 3 s, and eight failures in a row
   used up its patience. It now passes a holder over for long only if another can stand in.
10. **A sender adopted a replaced receiver, and the job hung** (1 run in a million). A rank that had been cut off greeted a restarted
    sender before that one had a stream to it. The stream was made after the roster that would have corrected it.
11. **A checkpoint taken during replay could hide a divergence** (1 of 100,000 with `--diverging`). Trimming took the receiver's digest
    for the stream's own. The two are now compared first.
12. **A diverged replay could hang on a synchronous send** (1 of 300,000 with `--diverging`), the one wait that needed no receipt. It has one now.
    The first attempt let a replaying rank pass that wait without making the receipt, and 1 run in 2,000,000 halted for nothing.
13. **Machines that were only cut off were given up while they held all k copies of a running rank's state** (2 runs in 2,300,000). If the
    rank crashed before it had new replicas, the job halted. At first the checker excused this. Now the job waits for such machines, and
    goes on without them only after `--wait-for-machines`.

After these, seeds 0 to 2,000,000 broke no promise, nor did 300,000 with `--diverging` (at commit 23bd874, in about a minute on 80 cores).
Bugs 9 to 13 are held by seeds alone, and only a run of that size finds them. The next million found one more:

14. **`can_lose` overlooked a vote that was on its way.** With four machines left, one died as it was made the fourth voter. The ledger still
    knew of three, promised that another could fail, and that cost the quorum. It now records learners too, and counts a failed one as a voter.
15. **A leader that had committed its own removal spun for ever** (`--real-control --marathon --seed 1888`). It stayed in office, had every
    proposal refused, and made the same one again at once. It now steps down. This showed only as a sweep that did not finish.

At commit cd56102, seeds 0 to 3,000,000 broke no promise, nor did 9,000 with `--real-control --marathon`.

## Forecasts

A forecast does not say how far it came true, so [writing receipts ahead](forecasts.md) was not trusted until someone who had not
written it had tried to break it. Adding this changed what every seed means: the seeds named above are those of their commits.

**Programs.** Seven seeds in eight forecast, on the evidence of 1 to 8 outcomes. Halos repeat for 4 to 80 steps, with other phases breaking
in. They are drained by `Waitany`, `Waitsome` or `Waitall`, read `MPI_Wtime`, and may have overlapping wildcards, probes, cancels,
forgotten receives, synchronous sends, and glances that only some incarnations make. In half the seeds the program also writes *wild*
forecasts of all three kinds before up to 30% of its steps: right, nearly right, or absurd. Faults aim at waits, verdicts and new ground.

**`saved` does not take the engine's word.** Each program keeps a diary of what it saw and wrote. The checker decodes the receipts' bytes,
finds the receipt or the forecast in force that states each sight, compares the two, and demands that k loggers had acknowledged
it before any later byte left. It never reads `Report::Foreseen`. The old rule stands beside it: every receipt of an outcome holds what
follows, and every forecast holds output, checkpoints, effects and exits. A foreseen match counts from when the program sees it.

**`ground` does not wait for bad luck.** A rank that stops retracing too soon often chooses as its predecessor did, and leaves no
orphan. So the checker demands that no predecessor ever ships more than the rank had sent again when it reported new ground.

Of seeds 0 to 100,000, this many had:

| | Deliveries | Choices | Readings |
|---|---:|---:|---:|
| one that was foreseen, before something left | 92,095 | 72,877 | 22,698 |
| one that was corrected | 87,630 | 55,248 | 42,290 |

14,949 had a verdict, 6,521 an inquest that came round, 7,222 a zombie that shipped, 28,219 a capture while following forecasts, and
6,264 a crash while retracing.

No run made an orphan. These went wrong, and each has a test:

16. **A diverged replay could hang again** (bug 7, by another way). Foreseen steps leave no tally. The rank sent too little and waited on a
    forecast, while its source, restarted too, waited for a message that it had a receipt for, and so passed no question on. This was
    found by reading and shown by a story: 60,000 short runs with `--diverging` had missed it. Now every wait of a retracing rank is part of
    the inquest, and a verdict against one that receipts prove halts the job.
17. **Loggers kept the last receipts of a rank that wrote no more** (5 runs in 20,000). They heard what a checkpoint covered only with the
    next batch. This is older than forecasts, which only made receipts large enough to show it.
18. **Receipts that overtook each other raised a storm** (1 of 200 with `--real-control --marathon`). Each batch behind a gap made the writer
    send its whole window again, which made more gaps. It now rewinds once for each gap. This too is older than forecasts.
19. **Two sums could overflow,** found by `tests/fuzz-targets`: a rank that reported 2^64 foreseen deliveries panicked its daemon at the next
    restart, and an absurd reading among the receipts panicked the rank.
20. **After a restart, a wildcard could get another message than the one just probed** (1 run in 300,000). The probe's receipt was saved and
    the delivery's correction was not, so the rank followed a forecast that no predecessor could have. MPI allows that, but a program that sizes
    its buffer by the probe does not expect it. A wildcard that accepts the probed message now names its source.
21. **Recovery gave up on a logger that was answering** (seed 1166312, 1 run in 200,000). Over a lossy link, each second of silence made it
    read the receipts from their start again, and forecasts had made them long. It now goes on from where it was.

At commit 6dfc6aa, seeds 5,000,000 to 5,800,000 broke no promise, nor did 160,000 with `--forecasts`.

At commit 6d73b65, seeds 0 to 300,000 broke no promise, nor did 100,000 with `--forecasts`, 50,000 with `--forecasts --diverging`,
50,000 with `--diverging` or 1,000 with `--real-control --marathon`.

With [forecasts that give only a source](forecasts.md#a-rule-in-place-of-a-list), and forecasts of polls, seeds 0 to 100,000 broke no promise. Nor did 100,000 with
`--forecasts`, 50,000 with `--forecasts --lanes`, 30,000 with `--forecasts --diverging` and 8,000 with `--archives`. Their safeguards were taken out one at a time:

| Taken out | Seeds of 5,000 with `--forecasts` that broke a promise |
|---|--:|
| following earlier receives first: for a receive; for a probe | 503; 14 |
| the receipt of a forecast poll that missed | 4,726 |
| holding sends for the forecast: of a poll; of a named receive | 122; 372 |
| the receipt of a message that is out of reach | 68 |
| refusing such a message in replay | an assertion failed |
| lifting that limit for a match that a receipt proves | none, in 45,000 |

Earlier, eleven safeguards were taken out of a copy of the protocol, one at a time, for 1,000 seeds with `--forecasts`:

| Taken out | Runs that broke a promise |
|---|---|
| a receipt for each synchronous message | 193 |
| telling the daemon of forecasts that were relied on: before a send; for choices; for readings | 157; 42; 14 |
| holding output and checkpoints for every forecast | 131 |
| first repeating the matches that are in the way | 119 |
| waiting for a forecast message once the receipts have ended | 90 |
| giving a forecast to receives that replay has already posted | none, and 4 in the next 12,000 |

Three went unnoticed in 13,000 seeds: following the forecast of a receive whose cancel came too late, asking only an incarnation that the
asker's roster has not replaced, and dropping a verdict that more bytes have overtaken. The fence, too, is beyond the seeds. A source with a stale
roster sends its verdict to the old machine, so the fence matters only where such a source passes a question on, round three ranks or more.
`tests/forecasts.rs` tells that story with and without it.

## Lanes

On a [lane](../crates/protocol/src/lane/mod.rs) a rank ships and takes a stream by itself. Four seeds in five have lanes, and run the real
`Gate`, `Backlog` and `Merger`. The rings and sockets are a stand-in, which is less fair than they are: it opens and closes each end at
random, never tells one end of the other, loses a lane's tail, and leaves a rank's reports unread for up to 30 ms. A claim and its
shipping are two events, so a fault can fall between them. The checkers judge bytes when they are claimed.

| Runs that had | Of 100,000 | Of 50,000 with `--lanes` |
|---|---:|---:|
| a piece taken from a lane | 67,693 | 42,705 |
| a rank killed; frozen between a claim and its shipping | 1,756; 1,574 | 5,921; 5,586 |
| a rank struck before it had told its daemon of an append | 987 | 2,246 |
| a lane locked by a dead; a frozen neighbour | 230; 174 | 736; 664 |
| a piece taken from a zombie's lane; by a zombie | 501; 677 | 810; 966 |
| a claim; a commit that a closed end refused | 57,275; 37,388 | 38,426; 24,067 |

No promise was broken by seeds 0 to 100,000, nor by 15,000 each with `--forecasts` and `--diverging`, nor by 8,000 each with `--archives`
and `--drains`. Nor was any with `--lanes`, from seed 100,000 on: 50,000 seeds alone, 40,000 with `--forecasts`, 15,000 with `--diverging`, and
10,000 each with `--archives` and `--drains`. With 200 of `--real-control --marathon`, that is 271,200 runs and 552 simulated hours.

**The stand-in was compared with the real ends, by reading both.** It was kinder in four ways, and now is not:

- It had no lock. One rank's lanes to one machine share a socket, so a reader that is frozen or killed now stops its neighbours' lanes too.
  A real daemon retires such a lane after three ticks. The simulated one need not, so the daemons' own repair has to suffice.
- A real rank ships an append before it tells its daemon. A rank that is struck in between has sent more than its daemon knows of.
- A real rank that sleeps leaves its backlog to the daemon, and no clearance wakes it.
- A real rank moves `kept_from` on only when it forgets something.

None of these broke a promise. Still not simulated are the batching of writes, frames and their checksums, the daemon's merging of appends, and
its choice of which streams get a lane. Two things were wrong, and each has a test:

22. **A real rank could overtake bytes that had yet to be compared.** A restarted rank's first bytes for a receiver are followed by a hold,
    so that nothing leaves on a lane before that receiver has said what it got the first time. The real end asked the gate before it had a page.
    With a full log, the retry used the hold up before the bytes. The comparison found this; the stand-in had always asked afterwards.
23. **A diverged rank could panic its daemon** (the deliberate bug `inlet-loses-digest`, at one of its first 1,500 seeds). A comparison that had
    failed was repeated at the rank's next append, and by then the log had spilled. This is older than lanes. A halted rank's appends are now ignored.

Thirty-five safeguards of lanes were taken out of a copy of the protocol, one at a time. The seeds noticed nineteen:

| Taken out | Runs that broke a promise |
|---|---|
| waiting for a hold; for forecasts; a hold after a receipt; clearing a hold only once it is saved | 147; 25; 141; 116 of 200 |
| carrying the digest on: in the rank; in the daemon | 45; 48 of 200 |
| trimming what the inbox repeats; following the inbox's position | a panic within 200 |
| noting what lanes have brought: at a capture; on closing an inlet | 59; 6 of 200 |
| reading the outlet before an ack; counting claims as this incarnation's bytes | 1; 2 of 200 |
| sending again what a lane has lost | 59 of 200 |
| closing an inlet for a successor: at all; at a roster; at its stream status | 7; 6; 1 of 1,500 |
| taking over from a rank that ships nothing; no lanes in replay; claims count at the fence | 6; 2; 1 of 1,500 |

The unit tests of the gate, the backlog and the merger caught five more. Eleven passed 1,500 seeds and every story. Most of them are about who may have
a lane, or close an end at the first of several signs of a successor. [The model check](model-checking.md#lanes) caught two of those, and
`crates/protocol/tests/machine/lanes.rs` was written for them and catches ten. The last refuses an outlet to a receiver that the
roster has replaced, which the stream refuses too.

## Where the simulator was wrong

- A partition has two sides. If the voters go with the machines that were cut off, the others are the ones that get replaced.
- With real consensus, a failure that the job has not noticed costs one of `can_lose`, even if that machine holds nothing yet. It may be
  about to become a voter.
- A rank that cannot start on the only machine left halts the job.
- The real daemon reads all that a pipe holds at once. The stand-in passed on each line apart, which with a receipt for each swamped
  links that carry 30 bytes at a time.
- A congested rank and its daemon woke each other without pause, which used up a run's allowance of events.
- The real daemon records a missed poll before a rank's exit, and before an effect. The stand-in did not.
- The checker of windows kept one record of what was on a lane for all incarnations of a sender (`--lanes --seed 26315`, at e09e920). When a
  successor sent those bytes again, they counted against a zombie, which had sent exactly its window of 23 bytes, to a receiver that drops them.
  Each incarnation now has its own record, and the case is a test in `checkers/memory.rs`. Both versions were run at that commit, with `--lanes`
  and these bugs, and failed equally many seeds:

  | Bug | Seeds | Failed |
  |---|--:|--:|
  | `--bug ignore-windows` | 100 | 29 |
  | the window that moves on with a lane grows by one byte | 1,000 | 38 |
  | the same, only for a restarted sender | 1,000 | 22 |
  | that window is refilled without an ack | 1,000 | 9 |
  | what is sent again gets a share of it | 1,000 | 70 |

## How sharp it is

Twenty-one safeguards were taken out of a copy of the protocol, one at a time. Within 4,000 seeds each:

| Taken out | Runs that broke a promise |
|---|---|
| the k-th vault; holding a checkpoint for its receipts; saving inherited receipts again | 3,679; 3,635; 1,709 |
| one answer of the read quorum; reading older sets | 594; 74 |
| breaking a stalemate; the receipt for an acknowledgement; the successor's wait for leases | 258; 226; 171 |
| waiting for vaults before settling; waiting for loggers before settling | 24; 38 |
| the receipt for a miss before a send | 19 |
| ignoring a short copy of inherited receipts; dropping half a receipt | 2; 2 |
| the seal | violations, and storms of messages |

Settling without the loggers first showed in only 1 run of 8,000, which led to the check at the moment of settling. Keeping a replica that has
heard of a later set showed in 1 of 8,000. Six went unnoticed in 25,000 seeds: hearing from a receiver before releasing, owning up to
a damaged copy, refusing an old sender's payloads, favouring a probed message after replay, draining before a capture, and ignoring
acknowledgements for an old set. Each is either backed by a second safeguard, or needs a rarer run than these.
[Mutation testing](mutation-testing.md) later tried this all over the protocol.
