# A program's own system calls were made twice

## How it showed

The documents already admitted it, and an independent review of commit 7481b8d reproduced it.
A program appended a line with a `syscall` instruction of its own. After a failure or a resume the line was there twice, and the job ended with 0.

## Cause

Only the C library's instructions were diverted.

## Fix

A rank diverts the file calls of its program, of its libraries and of those that `dlopen` loads (`interpose/src/patch/own.rs`). Code may hold data, so an instruction is changed only
if it lies in a function with unwinding rules, on a path of direct jumps from its start, and has room beside it. Any other call, such as libgomp's futexes, goes on where it was.

A call on a descriptor that the C library has opened is recorded like any other. The rest are not, but are watched (`interpose/src/files/own_calls.rs`), as are the C library's calls on the descriptors that they open.
A restarted or resumed rank halts the job before it appends to a file that may be *ahead* of its checkpoint, removes or renames that, or writes over it after reading it.
It also halts before it writes over one that the claims show a recorded call to have changed, since replay does not make that change again.

Each capture notes the length and the time of the files that the rank has changed so. Such a file is ahead if it differs from that. Any other is ahead if it is not empty, and has changed since a minute before the checkpoint,
unless it was made over a minute after the restart. The file is its own witness, so this needs no job directory, and holds across legs.

Two other ways were considered. To record and replay all such calls was built, and worked. But a tracer that appends to a file named after its real process id, as the audits' do, then halts the job as diverged.
To refuse every second change to a file would halt a program that only writes its progress over a file's old contents.

## What an independent tester found

| What went wrong | Fix |
|---|---|
| An own `mmap` was recorded, and an own `munmap` was not. Replay then mapped the file over whatever had taken the address, and the job exited with 0 | Own calls that end or change a mapping are diverted too |
| A diverted call changed the flags, which the kernel keeps, and which Rust's `rustix` tells the compiler that it may rely on. That took no failure | The stub saves them |
| A short jump from a neighbouring function, or from code that only an exception reaches, could land inside the displaced instructions. That took no failure either | Every jump within reach counts as a way in |

The tester also ran Python with NumPy, HDF5, netCDF and SQLite, with and without a failure.

A second independent tester found that replay still undid a recorded call that had emptied the file, had made an empty one, or had renamed another over it. The job exited with 0.
The claims are now read for an empty file too, and for the name. So a restarted rank may halt needlessly at its first own change to a file that the C library has lately made.
`nor_does_it_fill_a_file_that_was_emptied_later` and the two tests after it failed without that. Own calls of `mremap`, `mprotect`, `madvise` and a fixed `mmap` on a mapped file were right or halted.

A third tried 16 mixtures of own and recorded calls at 451a1db8, with links, exchanges, moved directories, `truncate` and a child. Four that had been wrong now halt, and none halts that had been right.
A file that an own call had made, and the program had then removed or renamed through the C library, was made again by replay, as before, and the job exited with 0. The claims are not read for a name that is missing.

## A change that is not recorded either

Replay still wrote over what a user, or another rank's own call, had put in such a file since. To halt for every file that is ahead would also halt a program that only shows its progress there, as the promise check's does.

So before an own write, the rank notes its number, and the length and checksum of the file before and after that write, in the extended attribute `user.regrow.written` (`interpose/src/files/own_contents.rs`).
A successor reads a file that is ahead before it first writes over it, and halts unless it holds one of the two. Neither a lost machine nor an outage of the job directory comes between the file and that note.
The checksum is a weighted sum of the file's words, so a write or a truncation reads only the bytes that it is about to replace or remove. A change that somebody else has made meanwhile leaves it wrong, which halts a successor.

An independent tester found that the first version, a CRC, made one failure halt tracers that had survived: those that use `writev`, open with both `O_TRUNC` and `O_APPEND`, set the length first, or write into the middle of the file.
It also read the program's buffer directly, so a write from unmapped memory killed the rank where the kernel returns `EFAULT`. The buffer is now copied by `process_vm_readv`, where that is allowed.

Two other rules were considered. To drop such writes in replay would lose those that a lost machine had not synced. To go by the time of the file needs a note after each write, and a failure just before that note would halt the job.

## A name that has gone

A file that has been removed cannot be its own witness, so replay made it again, whether a user or the program had removed it. An independent tester found the second. A mode was set again in the same way.

Now each own call that makes a name, or opens one with `O_CREAT`, leaves a mark in the directory of claims, at most once between two captures (`interpose/src/files/own_marks.rs`). An own removal takes the mark away.
The mark holds the number of captures so far, which the rank also remembers. A successor that finds a higher number there than it remembers, and no such name, halts the job before it makes that.
So a tracer may still make a new file in each incarnation, and a rank may make a name again that had gone before its checkpoint, or that its own call has removed. This holds for files, directories, links and the targets of renames.
Changes of a mode are counted in the same way, and a successor halts before it repeats one, unless the file has that mode already.

Once a descriptor that an own call has opened is copied, every descriptor of a regular file that is not recorded is watched as if it were that copy.

An independent tester found that the marks made a call with a bad address for its path kill the rank, where the kernel only fails it with `EFAULT`. An `unlink` or a `rename` had done so before.
The kernel is now asked first whether it can read each path, which costs one more call for each. The test is `an_own_call_with_a_bad_address_for_its_path_only_fails`.

## Still open

- A write is made again to a file that somebody has emptied, or put back with its attribute, or changes once replay has begun to write it. To read the file before every write would take time that grows with the square of its length.
- A change of a time, an owner or an extended attribute is made again. To halt for those would halt every program that shows by a file's time that it is alive.
- A name or a mode has no mark, and comes back, if a signal handler made the call while its thread was inside Regrow, if the rank failed just after the call, or if the successor cannot read what its predecessor wrote in the job directory. No test shows these.
- On a file system without extended attributes, such as NFS before 4.2, any write over a file that the rank has not read is made again.
- Whatever reads such a file meanwhile sees its old contents again, and a resume does not take such changes back. To take them back would also cut the records of tracers, which must outlast a resume.
- Generated code, assembly without unwinding rules, a case of a `switch` that is reached through a table, and a library whose code is relocated are not diverted.
- These calls are made without a lease, and are not synced. So a paused machine can make one late, and a lost one can lose it.
- The job halts where it could survive. Since the attribute, it also does so if threads have written the file at once, or own calls have changed it by `sendfile`, `fallocate` or a mapping, or in its middle while it was locked.
  So it does when a restarted rank first writes over a file that somebody else has written since a minute before its checkpoint.
  So it does before it makes a name that has gone, or sets the first of two modes, even if a later own call would have put that right.

## Cost

A file that another rank or a user has changed may be taken to be ahead too, which halts the job. A rank reads all of its code once as it starts. Each own call on a file takes four to eight more system calls. In a restarted rank, each own write over a file that is ahead reads the claims, and the first reads the file. None of that was measured.
The attribute takes several more calls and a checksum for each own write, and stays on the file. On a busy machine with ext4, a write of 16 bytes took 11 µs before all these fixes, 23 µs with the CRC, and 29 µs with the sum.
The marks take about ten more calls for each own call that may make or remove a name, and a small file in the job directory for each such name, which stays until an own call removes the name. Such a call waits while the job directory hangs. That was not measured.

## Test

`own_calls::`, of which twelve are expected to fail. They show each case that is still open, except the loss of a call that was not synced, some of the needless halts, and a file system without extended attributes. `nor_does_it_undo_one_that_is_not_recorded` failed without the attribute, and `so_is_one_that_they_have_emptied_and_appended_to_or_changed_in_place` and the test after it failed with the CRC. `an_own_call_does_not_make_a_file_again_that_a_user_has_removed`, the three after it, `an_own_call_does_not_change_a_mode_again` and `so_does_a_write_to_a_copy_of_an_own_descriptor` failed without the marks and the watch on copies. There is also `only_a_call_that_is_proved_to_be_code_is_diverted_in_a_program` in `crates/interpose`.
Test programs that stand for the kernel with such an instruction now keep it out of every function (`UNSEEN`).

An independent tester killed a rank twice under six ways of writing a trace by its own instructions, and got the same file each time; a byte that a user had changed halted the job in all six.
