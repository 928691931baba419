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
| `RLIMIT_FSIZE` around the append, which the kernel applies after it has learnt the end | Chosen |

A turn passes to the successor. So the lost machine's bytes can only land on the same bytes, and the other appenders wait for the recovery.

## Cost

A file's only appender asks for one more attribute each time. Once there are two, each append also links, renames and removes a name.

## What remains

- Children and scripts take no turns.
- The limit binds every thread, and cuts an append in two if another program's comes just before it. So it is set only if the client may have to ask. To set it more often [tore lines](bugs/neighbours-append-cuts-a-ranks-line-in-two.md). A machine that freezes for seconds just inside any other append, and is then cut off, can still make it twice.
