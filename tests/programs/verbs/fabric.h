/* The file that all users of one mock share, in place of a network. Tests give their orders through it too. */
#pragma once
#include <stdatomic.h>
#include <stdint.h>

enum { PAIRS = 1 << 18, RAISERS = 1024 };

/* Its place is its number. */
struct shared_pair {
    _Alignas(64) _Atomic int is_open;
    /* The process that made it, and where that has the memory that its key opens. The descriptor is -1 for private memory. */
    int pid, descriptor;
    uint64_t address, length, offset;
    /* Orders for its sender: to change a bit of its next write, to fail from now on, and to raise a signal in the middle of a long write. */
    _Atomic int damages, fails, raises;
    /* The process that writes to it. */
    int sender;
};

struct fabric {
    _Atomic uint32_t made;
    /* The processes that have raised a signal, each at the remainder of its id. */
    _Atomic int raised_by[RAISERS];
    struct shared_pair pairs[PAIRS];
};
