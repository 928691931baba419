# The cycle counter

## The problem

GROMACS times its steps by `rdtsc`, and sends the times. [Its first failure halted the job](bugs/cycle-counter-halts.md).

## Options

| Option | For | Against |
|---|---|---|
| Have the kernel trap it, by `PR_SET_TSC`. Not built | it catches generated code too | The vdso uses the instruction, so each of Regrow's own looks at a clock, on the path of every message, would be a system call. The trap is `SIGSEGV`, which programs block, and which Fortran's runtimes and sanitizers handle. Threads and children inherit the setting, and the loader of the next program dies of it |
| Rewrite the instruction | nothing changes for a program that lacks it, nor for children and the vdso | All code is searched as it is loaded. Generated code, and assembly with no unwinding tables, stay unrecorded |

The second was chosen, since its mistakes leave things as they were, while the first's crash a job that has had no failure.

## What is rewritten

The two opcodes are sought as bytes. A function that has them is decoded from its start to the end that its unwinding rules give, and is left alone if anything in it is no instruction.
The jump displaces the instruction and what follows. It displaces what comes before only in a function with no indirect jump, since a `switch` may lead straight to `rdtsc`.

Runtimes such as LLVM's OpenMP read the counter while they wait for another thread. To record that would shift the program's own readings in replay, and spoil recoveries that had worked.
So an object that contains one of five such runtimes is left alone. A program's own loop of that kind, or a reading in a timer's handler, now leaves the doubt or the halt that it would with any other clock.

At first only an instruction with no room for a jump was left alone. A program that compared its count with a rewritten one's then got a wrong interval. Now its whole object is left alone, and all libraries too if that is the program.
All 402 readings in the library of GROMACS 2026.3 are rewritten. No simulation of it has been run under faults since.

An independent test found three more faults. A function's cold part jumped back among the displaced bytes, and crashed, so all of an object's code is now searched for such jumps.
Two readings within a microsecond were equal, and a program divided by their difference, so each thread's count now always grows. And the C library reads the counter in an adaptive mutex, so it is left alone.

## What the counter shows

It shows the job's time, scaled by a rate that is measured once, over 0.3 ms. So it needs no new receipt, and a calibration stays true after a move.
A clock of its own, with the real counts, would have leapt by the difference between two computers' uptimes.

## Cost

Nanoseconds of processor time for each of 50,000 readings, in two runs on a busy AMD EPYC:

| | Before | After |
|---|---|---|
| `rdtsc`, main thread | 11, 11 | 429, 415 |
| `rdtsc`, second thread | 12, 11 | 243, 255 |
| `MPI_Wtime`, main thread | 127, 143 | 130, 150 |

The instruction must change no register, so it takes the way of a system call, which saves them all.
The benchmarks' stopwatch, and tests that need chance, put the mark of [unseen system calls](own-system-calls.md) after it.
