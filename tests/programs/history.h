/* For programs that print a digest of all that they have seen, so that a test can check that each line follows the last. */
#pragma once
#include "testing.h"

static inline void print_history(uint64_t history) {
    static uint64_t printed;
    printf("rank %d went from %" PRIx64 " to %" PRIx64 "\n", rank, printed, history);
    fflush(stdout);
    printed = history;
}

/* Replay would find the file sooner, so it must not be made while rank 0 may still have to repeat this. */
static inline int report(long number, uint64_t history) {
    int is_over = is_told("enough");
    if (rank == 0) printf("step %ld\n", number);
    print_history(history);
    return is_over;
}
