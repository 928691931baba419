# LeakSanitizer hung a restored rank as it exited

## How it showed

An independent test of real programs killed a rank that was built with `-fsanitize=leak`. Its successor printed the result, and then spun for ever. `-fsanitize=address` has the same search.

## Cause

The sanitizer asks for the process's id, and is shown the first incarnation's. It starts a tracer by its own `clone`, after which Regrow answers none of its calls.
The tracer finds that its parent has another id, takes that for the parent's death, and leaves without setting the flag on which the parent spins.

## Fix

The library defines `__lsan_is_turned_off`, which is true where the shown id is not the real one. To give the tracer real ids was rejected: the sanitizer has noted each thread under its first id,
so it would miss their stacks and report leaks that are none.

## Cost

A restarted rank reports no leaks. A runtime that is linked statically, as Clang's is, keeps its own function, and was not tried.

## Test

`linking::a_restored_rank_with_a_sanitizer_that_looks_for_leaks_exits`.
