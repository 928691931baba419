# Stdin is a pipe

## The problem

Rank 0's stdin was the stored file itself, dressed up as a pipe: `fstat` was rewritten, `/dev/stdin` was turned into a duplicate,
reads and polls of a late one were emulated in naps, and static programs got a feeder process. That took 486 lines in the rank.
Whatever escaped the disguise began stdin again, and a running rank read damage to the file.

## The choice

The daemon checks the stored copy, and feeds a real pipe from its beginning for each incarnation. The rank's reads and polls are
receipts. It knows its offset, which is what the daemon has written less what the pipe holds, and drops that much before a live read.

| Question | Chosen | Rejected |
|---|---|---|
| How is it checked? | Whole, in the daemon's memory, which takes up to 256 MiB until it has been read | A checksum for each block needs a new format, halts a job for damage that memory would have spared it, and makes the feeder wait out a file server |
| Who skips to the offset? | The rank | The daemon would have to be told, and then to drain and fill the pipe again, since a checkpoint's offset is not that of the end of replay |
| How does a read wait for a late one? | In naps with signals held, so that `SA_RESTART` is honoured | A `read` of one byte to an unmapped address blocks, restarts and fails just as the program's would, and takes nothing. It was built, but a rank takes no checkpoint inside a call, so `regrow stop` hung |
| What if it is lost? | The pipe stays open and empty. A read halts the job, and a poll brings a warning | Closing it would pass for an empty stdin. A byte of bait would catch every reader, but also programs that only look for commands now and then |

The mark of a late stdin used to be empty while it was awaited, so an emptied mark switched the check off. It now has words for that.

## The cost

A program can no longer seek on a stdin that came from a file. It cannot under MPICH either.

## Terminals and late pipes, as built

- **Stdin.** Rank 0 reads a pipe, as under MPICH, so it cannot seek there. The pipe is filled from a checked copy that is stored with the job, of a file, a pipe or a terminal, of up to 256 MiB.
  A terminal is read only in the foreground, once something waits for it or polls it, and gives all that was typed when Ctrl-D ends it. With protection off, or once an [unwatched program](../docs/scripts.md#unwatched-programs) has been started, it is read whether or not anything waits.
  If a pipe is silent for the first 0.2 s the job starts, and rank 0 gets nothing until that pipe has been closed. That needs `regrow run` or `mpiexec` to stay.
  After `regrow init`, a stop or the launcher's death, a read halts the job, and so does a poll that nothing else can end. Any other poll brings a warning, which with protection off comes regardless.
  A rank that takes bytes from its stdin with `splice` or `tee` halts the job if that has to be replayed.

## The rules in full

As of 0.3.0. [The manual](../docs/limits.md) has the short form.

Rank 0 reads a pipe, as under MPICH, so it cannot seek there. Regrow stores up to 256 MiB of stdin with the job. A file is the safest stdin:

- If a pipe is silent for the first 0.2 s, the job starts, and rank 0 gets nothing until that pipe is closed.
- A terminal is read only in the foreground, and gives all that was typed when Ctrl-D ends it.
- Both need the launcher to stay. After `regrow init` or the launcher's death, waiting for such a stdin halts the job. A resume then takes it from its own stdin, unless that is empty.
