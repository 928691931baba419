# Older system calls were not recorded

## How it showed

Found by an independent test of files, stdin and commands. Made by number, or looked up in the C library's own handle, these calls gave a replay an error, another id or a later time.

## Cause

The list of watched calls had only those that the C library makes. Functions that make none were replaced by name, which a lookup in that library passes by.

## Fix

Each such call is made as its usual form (`interpose/src/route/variants.rs`), and the C library's table of symbols names the replacements. A test compares the list with the kernel's whole table, in which each call must be watched or have a reason.
That added `eventfd`, `signalfd`, `getrlimit`, `setrlimit`, `pkey_mprotect`, the readings of timers, `adjtimex`, and the calls that take an id. A call that is newer than the list is refused with a warning.

## Test

`tests/cases/files/older-system-calls-are-not-recorded`, and `route::tests` in `crates/interpose`. Seven test programs had used `syscall(SYS_getpid)` to learn that they were successors, and now go round Regrow for that.
