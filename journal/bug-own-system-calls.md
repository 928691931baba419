# A program's own system calls were made twice

## How it showed

A program appended a line with a `syscall` instruction of its own. After a failure or a resume the line was there twice, and the job ended with 0.

## Cause

Only the C library's instructions were diverted.

## Fix

A rank diverts the file calls of its program, of its libraries and of those that `dlopen` loads (`outside/src/patch/own.rs`). Code may hold data, so an instruction is changed only
if it lies in a function with unwinding rules, on a path of direct jumps from its start, and has room beside it. Any other call, such as libgomp's futexes, goes on where it was.

A call on a descriptor that the C library has opened is recorded like any other. The rest are not, but are watched (`outside/src/files/own_calls.rs`), as are the C library's calls on the descriptors that they open.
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

## Still open

- A write over a file that the rank has not read, and a call that makes a name or changes an attribute by path, are made again. That is wrong if something that is not recorded has changed the file meanwhile, or anything reads it, and a resume does not take them back.
- Generated code, assembly without unwinding rules, a case of a `switch` that is reached through a table, and a library whose code is relocated are not diverted. Nor is a copy of such a descriptor followed.
- These calls are made without a lease, and are not synced. So a paused machine can make one late, and a lost one can lose it.
- The job halts where it could survive.

## Cost

A file that another rank or a user has changed may be taken to be ahead too, which halts the job. A rank reads all of its code once as it starts. Each own call on a file takes four to eight more system calls. In a restarted rank, each own write over a file that is ahead reads the claims. None of that was measured.

## Test

`own_calls::`, of which three are expected to fail, and `only_a_call_that_is_proved_to_be_code_is_diverted_in_a_program` in `crates/outside`.
Test programs that stand for the kernel with such an instruction now keep it out of every function (`UNSEEN`).
