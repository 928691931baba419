# Output that a replay does not repeat

## The problem

[Output](output.md) is joined by position, which is right only if every incarnation writes the same bytes. Two ordinary things do not.

- **Stderr** has backtraces, process ids and whatever else the documents tell users to print there. It was joined by position all the same, and not compared.
  A test in which the dying rank prints 20 lines of last words lost both of its successor's new lines, with code 0.
- **Threads** print to stdout in an order that timing decides. One failure halted such a job.

## Stderr

Only the last was built.

| Option | Why not |
|---|---|
| Compare, and halt or leave a doubt | every backtrace would do that |
| On a mismatch the console goes back and takes the stream again | repeats all since the checkpoint. Pieces left with the job are joined with no daemon there to notice |
| The console compares lines | it would need all lines since a checkpoint of which it knows nothing |
| A digest of each line in the receipts | the successor could not supply what the console lacks of its predecessor's lines, so the stream would have holes |
| **The bytes in the receipts** | chosen |

A successor's stream begins with all that its predecessors put there. Its own lines follow, less one for each equal line among those.
So the stream is again the same in every incarnation. The console, left output and resumes needed no change, and the three exceptions for stderr in the sender log went.
Last words now outlive a crash with no console, too. What has not been repeated goes into a checkpoint, since one may be taken during replay.

*A wrong guess:* that the checkpoint which 32 MiB of receipts bring on would bound the memory. One rank that printed 300 MB to stderr took a daemon from 22 MB to 620 MB,
with or without calls to MPI, and the job from about 2 s to about 4 s (single runs on a busy computer). So beyond 64 MiB since the last capture a receipt has only a digest, and replay must match it.
The peak is then 160 MB, and the time is as before the limit.

A message that follows a line on stderr now waits for that line's receipt, as one after a line on stdout does. That was not measured.

## Stdout

Its digest is a sum over lines, with a second word for the unfinished line. Each line's CRC is stirred first, because a CRC is linear.

With a chained digest, agreement at the furthest receipt vouched for every earlier position. Now it does not: a console that has `a` of `a b`, joined to a replay's `b a`, would show `a` twice.
So a restarted rank's daemon compares each mark that the console sends, and halts the job if one differs. The simulator's bug `TrustJoin` leaves that out, and the checker `output` catches it.
No daemon sees where a piece left with the job is joined. So a restarted rank's exit carries its digest, and a console that has printed other lines says so and exits with 1.

The bytes in the receipts would have served here too, and could survive a failure inside a race. But they would send all stdout to k loggers, and bring on checkpoints for jobs that print much.

What still halts: a failure while only some of the threads have printed, lines whose text depends on timing, and lines that threads tear by printing them in pieces, as unguarded `<<` does.
