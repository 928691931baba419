/* The same children, with a `syscall` instruction of their own. */
#define BYPASSES
#include "child_writes.c"
