# Appends on NFS

## The problem

NFS has no append. A client sends a write at the end that it knows. So ranks that a recovery had parted erased each other's lines, and a cut-off client that had to ask for the end appended once more when it was answered.

## The options

Only the chosen ones were built.

| Option | Verdict |
|---|---|
| A write at an explicit offset | It would erase the lines of any other program on that machine, such as the launcher or a second job |
| The kernel's lock | NFS 3 keeps a lost machine's for good |
| A symbolic link as a lock | A late removal would end another rank's turn, and a late creation would never be ended |
| A hard link from the incarnation's own directory, which is renamed back there | Chosen. A successor removes that directory, and both late calls then fail |
| `RLIMIT_FSIZE` around the append, which the kernel applies after it has learnt the end | Built, and later deleted: see below |

A turn passes to the successor. So the lost machine's bytes can only land on the same bytes, and the other appenders wait for the recovery.

## Children and scripts

They take the same turn, by a symbolic link that names the thread. They take it even when alone, since nothing else would tell a newcomer of an append that is under way. That costs two more requests that wait for the server's disk.

| If the holder has gone | Verdict |
|---|---|
| A lock of the kernel's shows that | Not on a mount without a lock service, nor on NFS 3 after a loss |
| Its rank's successor ends the turn | A command can be killed while its rank lives |
| A waiter on the same computer sees that, and any other gives up after a minute, with a doubt | Chosen. Signals are blocked in the turn, so it takes `SIGKILL` or a failure |

## Cost

A file's only appender asks for one more attribute each time. Once there are two, each append also links, renames and removes a name.

## What remains

- Unwatched programs, and handlers that interrupt Regrow, take no turns.
- An append that a lost machine had under way can land at a later end. It is [watched, and fenced or doubted](unfinished-changes.md).

## The limit that was deleted

The limit bound every thread, and cut an append in two if another program's came just before it. So it was set only if the client might have to ask. To set it more often [tore lines](bugs/neighbours-append-cuts-a-ranks-line-in-two.md).
That left two wrong results: torn lines on a mount that caches no attributes, and a second append by a machine that froze for seconds just inside any other. Three more ways to stop that were weighed, and none was built:

| Option | Why not |
|---|---|
| Set the limit until an outsider's append has been seen | The first such append can tear a line, with no fault at all. That is likelier than a freeze in those microseconds |
| A limit that refuses and never cuts | The kernel refuses from the limit on and cuts below it, so one limit cannot do both |
| A timer that sends `SIGKILL` at the end of the lease, since the client's question can be killed | It also kills a healthy rank whose server is slow |
