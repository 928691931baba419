# A static command spoilt every later recovery

## How it showed

An independent test of real models' habits ran a static utility that only prints its version, and lost that machine later. The job ended with a doubt.

## Cause

Such a program does not load the library, so it [marked its computer](../unwatched-programs.md), whatever it did.

## Options

| Option | Verdict |
|---|---|
| A seccomp filter that reports to a supervisor | It cannot be taken off, and `no_new_privs` breaks set-user-ID descendants |
| Load the library into the program | Go and musl have their own threads and signals |
| Trace it, and mark the computer at its first change | Leaves the doubt for every tool that writes a file |
| **Trace it from a watched process, which makes its calls on files** | Chosen. Claims, leases, archives, own disks, outages and trails apply with no second copy of their rules |

## Fix

`unwatched/tracer.rs` and `unwatched/proxy.rs`. A call that the tracer cannot make or vouch for is held until the computer has been marked as before, and the program is then let go. So nothing happens unseen and unmarked. The kernel kills the program if its tracer dies.
The mark is also made if `ptrace` is refused, as under `strace -f`.

An independent test of the first version found four faults. `O_DIRECT` failed, since the tracer's buffer was not aligned. A link to `/dev/stdout` was followed as the tracer's own. A second run saw `statfs` live,
and ran another program of the same length and time. Each has a test now.

## Cost

On a computer with a load of four times its cores, `busybox true` took 0.02 s either way, and a script of a dozen of its commands 0.49 s in place of 0.16 s. A program in Go that compresses 8 MB on four threads, in writes of a few hundred bytes, took 6.3 s in place of 0.24 s.

## Test

`models/static-command-spoils-a-recovery`, and `traced`.
