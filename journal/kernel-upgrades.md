# Resuming under another kernel

## The problem

The C library, and any other code that reads clocks quickly, holds pointers into the vdso. A restore moved the new process's vdso to the old address,
and refused if its functions lay elsewhere. So an upgrade of the kernel between two legs could end a run of weeks, and machines with different kernels
could not take each other's ranks.

## Options

Only the last was built.

| Way | Why not, or what it costs |
|---|---|
| Find the pointers and change them | They lie in the loader's data, in each library's table of `time` and `gettimeofday`, in Rust's statics, and in registers |
| Replace each old function with a system call | Each reading of a clock is then [trapped](own-system-calls.md), at about 2.7 µs, for the rest of the run |
| Keep the old code, and lead each function to the new kernel's | **Chosen.** Two jumps a call for each upgrade, and the vdso's two pages in each image |

The new vdso goes far from the program's memory, so later mappings get the same addresses on either kernel. The old one's data reads as zeroes, which tells
a function that the new kernel lacks to make a system call.

The two are compared by their bytes. The former test looked only at the symbols. But where the clock needs a system call, a thread can be parked with a return address
inside the vdso, and only the old code is right for that.

## What was run

In an emulated computer, two ranks, each with a second thread that calls all five of the C library's vdso functions, began under Debian's Linux 6.1, went on under 6.12,
and ended under 6.1 again after one was killed. The result was that of an undisturbed run. The project's test cannot change the kernel, so it changes a symbol in the vdso of each process.
