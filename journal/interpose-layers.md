# Layers in `interpose`

## The problem

Fixes to the handling of files kept causing new bugs ([tests of the fixes](tests-of-the-fixes.md)). Three things in the code's shape helped them to.

- Each feature decoded system calls for itself. Twelve files named `renameat2`, and the copies disagreed.
- The rank, a child, a script and a signal handler each had their own list of what comes before a change.
- The helpers that everything uses lay in the modules for files and scripts, so 170 files formed one cycle of imports.

The plan had five steps. The first three were a crate at the bottom, one table of calls, and one sequence of safeguards. The fourth was [layers that own their state](#layers-that-own-their-state), and the fifth [a simulator](file-simulator.md).

## What was done

| | 50d663ca | After |
|---|--:|--:|
| Lines of `interpose` that name a system call | 1,132 | 721 |
| Files that name `renameat2` | 12 | 2, and one test |
| Lines of the function `route` | 142 | 75 |
| Files in the cycle of imports, by one tool | 170 | 152 |
| Lines of `interpose` | 38,384 | 37,232 |
| The same with `sys`, and without tests | 37,211 | 37,567 |

**The code was meant to shrink, and has grown by 1%.** The type `Op` and its table are longer than the matches that they replace, and 207 of the 356 lines are imports.
A search found no code here that only keeps old programs or experiments running. The estimate had been a saving of 2,000 lines. That assumed that the four sequences were copies, and they were mostly different.

**`sys`** has raw calls, limits, masks of signals, paths, `/proc`, halting and roles. It depends on `shm`, since to halt is to write on the board.

**The table** is `Syscall::op`. An `Op` holds numbers and says where the pointers are, so decoding reads no memory, and works on a traced program's call too.

**The safeguards** are `safeguards::change`. Each role's order is what it was.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Hand the `Op` from function to function, or decode where it is needed? | Decode again, which is one jump. Only `route` hands it on | A call is rewritten on its way, for aliases, redirects and pinned directories. A pair of call and `Op` could go stale, and would add 48 bytes to each frame |
| Derive the tracer's table of arguments from `Op`? | No | That table also says which calls a tracer may make, so it would have widened the emulation |
| A trait with a step for each safeguard, or one function that matches on the role? | The function, in which the whole order can be read | The rank's steps are receipts and share almost no code with the others', so the trait had two unrelated implementations |
| One order for all roles? | No. A child claims and then records. The rank records and then marks its claim as begun | Other ranks wait for a claim that has begun, and a record may take long. To move the child's claim would lengthen the time between its record and its call |

## Checking that old and new agree

A throwaway test made the private decoders public in both trees, and printed what 15 of them said of 135,422 calls: every number, and 1,500 seeded mixtures of flags, descriptors and paths for each call on files.
With every decoder converted and no disagreement settled yet, the two million lines were the same but for a pipe's inode number.
It could not reach the decoders that act as they decide: the undo records, the rank's dispatch on descriptors, and NFS. Whole jobs cover those.

What lasts is `cargo test -p regrow-sys`, which makes each call that has a path on the real kernel, and compares that with the table.

## The disagreements

Each was kept through the conversion, and then settled in a commit of its own. All were found by reading. Only the first was also shown with a whole job; the others have a unit test of one decoder each.

| Forms | What differed | Now |
|---|---|---|
| `mknod`; `chown` and `setxattr` by path | No list of an own disk had the file. **After a move, a rank found it missing, and the job exited with 0** | listed, so the job halts |
| `preadv2` and `pwritev2` with no offset | A datagram was not recorded. A script's line missed its fence and the log of `tee` | as `readv` and `writev` |
| `rmdir` and `unlinkat` | Only the second waited for all resumed ranks | both do |
| `execveat` and `execve` | Only the second's path was refreshed, redirected, checked against the lists and kept in a trail | both are |
| `fcntl` and `flock` on a script's stand-in | The first got a lock that excluded nobody | both halt |
| `O_EXCL` without `O_CREAT` | A tracer took it not to follow a link | as the kernel does |
| What makes two changes the same | A rank's replay ignored six calls' flags, and a trail compared bytes that the kernel ignores | `Syscall::operands` |

Two more were settled after that. A helper's `openat2` was neither claimed nor listed, which a whole job showed to give the same wrong answer as `mknod`.
A traced program's `pwritev2` to stdout missed the log of `tee`, and is now refused, as its `sendfile` is.

The last was a change with an empty path, as `futimens` makes, which no list of an own disk had. Such a path now stands for its descriptor's file.
Its test showed a second half: after a move, `fstat` of an input that was still open described the other computer's copy, even after an `fchmod`, which was listed. It now halts, as `stat` does.

## A race that the tests met

Under load, the shell of `system` sometimes had the hard limit on descriptors for its soft one. That looked like a fault of the move to `sys`, but 50d663ca showed it in 2 of 796 shells.
The shell shares the rank's memory, and its trail lifted the limits before it had put its own back. It so noted another thread's lifted limit as the program's. With the two in the other order, none of 2,400 failed.

**A wrong guess:** a child pins its directory before the lists can make a lost one again, so its first file there should fail after a move. It does not, since a rank makes all its directories as it arrives.

## Cost

On eight cores of a busy computer, with old and new by turns, no difference showed above the noise.

| Benchmark | New over old |
|---|---|
| `bench/readings`, 15 rows | 0.58 to 1.17 |
| `bench/files --rows 'small$' --in /dev/shm`, 8 rows of 5 turns | 0.96 to 1.12 |
| The same on a disk that others were using, 8 rows of 3 turns | 0.90 to 1.29 |
| A write to `/dev/null`, which is only routed | 1.08 to 1.28 of 0.65 µs, before `places` was made to decode once |

A second thread's calls use the program's stack. Of 26 calls on a painted stack, the depth changed by between -224 and +272 bytes, and in a child by up to 970.
The stages of `route` are kept from being inlined for that reason: with the rank's rarer calls inlined, one frame had 672 bytes.

## Layers that own their state

`Session` held `Outside`, which held every part, so each of its 500 methods could reach all the others. There are now six crates, and each depends only on those after it:
`interpose`, `processes`, `clocks`, `files`, `threads` and `sys`. Cargo refuses a cycle of crates, so every build checks that imports point down.

Files, clocks and processes each have a `Session` of their own, with their state and what lies below. `Layer` is what the three have in common: to enter one, and to record an answer.

| | Before | After |
|---|--:|--:|
| Files in the largest cycle of imports, by one tool | 152 | 60, all in `files` |
| Methods that can reach all the state | about 500 | 64, and 17 more in `clocks` and 420 in `files` |
| Lines of these crates, just before and after the change | 40,786 | 41,101 |

**It was meant to shrink, and has grown by 0.8%.** The headers of four crates, three kinds of session and two traits outweigh the shorter paths.
Two searches for something to delete found no switch of an experiment, no code for old programs, no public item without a use, and no copy longer than 15 lines.

Files had about 45 ways of calling up. Each went one of four ways:

| Way | For | Example |
|---|---|---|
| The code or the state moves down | most | the table of pipes, System V segments, whether an `exec` will be watched |
| It is handed in | a role's own checks | `safeguards::Checks` |
| The trait `Helpers` | what children and scripts have open or running, within a session | 8 methods |
| `sys::upcalls` | what has no session, or must be routed from the top again | 5 functions. These still point up at run time |

| Rejected | Why |
|---|---|
| Modules in one crate, with a test of their imports | A crate needs no such test, and a lower one is not compiled again when a higher one changes |
| One `Session` with a type parameter for what lies above | Its methods could not be spread over crates |
| A lower session that renews dropped locks when it ends | One is borrowed for each call down, so that would come while a second descriptor of the file is still open. Only the topmost does so |
| `Syscall::new`, and one function for opening, in about 160 places | It changed 84 files and added 6 lines, since the formatter breaks the shorter form as often |

The cost is by single-stepping a rank, as the median of 21 calls. The older build is eabd8d7e, so the newer also has the order of threads in MPI.

| Instructions | Before | After |
|---|--:|--:|
| A write to `/dev/null` | 6,774 | 6,718 |
| `clock_gettime`, with a receipt each time | 2,422 | 2,542 |
| `MPI_Wtime`, likewise | 2,204 | 2,282 |
| A write of ten bytes to a file | 11,874 | 11,966 |

On a second thread's painted stack, eight calls on files went exactly as deep as before, and `clock_gettime` 48 bytes deeper. On a busy computer, three runs by turns gave that reading 213 to 232 ns before and 228 to 303 after.

## What remains

The 420 methods of `files` still share one `Files`. Claims, the table, writes, locks and mappings could each be given only their own part.

The calls on clocks, signals, ids and pipes have only a kind in the table. Their modules still read their arguments by number.
