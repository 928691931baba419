/* A prototype of two ways to pass logged messages within a machine, with no checksums and no matching: a copy into the
 * receiver's ring, or the receiver reading the sender's log. It prints microseconds one way. cc -O2, and run it. */
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

enum { LOG = 512 << 20, RING = 256 << 10, PIECE = 32 << 10, MOST = 4 << 20 };
static struct { _Alignas(128) atomic_long written; _Alignas(128) atomic_long read; _Alignas(4096) char ring[RING], log[LOG]; } *side;
static char buffer[MOST];

static void pass(int sends, int from, long size, int by_ring) {
    for (long done = 0; done < size; done += PIECE) {
        long len = size < PIECE ? size : PIECE, at = sends ? side[from].written : side[from].read;
        at = (at + len - 1) / len * len;
        char *logged = side[from].log + at % LOG, *ringed = side[from].ring + at % RING;
        if (sends) {
            memcpy(logged, buffer + done, len);
            while (by_ring && at + len > side[from].read + RING) {}
            if (by_ring) memcpy(ringed, logged, len);
            side[from].written = at + len;
        } else {
            while (side[from].written < at + len) {}
            memcpy(buffer + done, by_ring ? ringed : logged, len);
            side[from].read = at + len;
        }
    }
}

int main(void) {
    side = mmap(NULL, 2 * sizeof *side, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    int me = !fork();
    for (long at = 0; at < 2L * LOG; at += 4096) *(volatile char *)&side[at / LOG].log[at % LOG] = 0;
    sleep(2);
    for (long size = 16; size <= MOST; size *= 64)
        for (int turn = 0; turn < 6; turn++) {
            long repeats = 2000000000 / (size + 10000);
            struct timespec a, b;
            clock_gettime(CLOCK_MONOTONIC, &a);
            for (long i = 0; i < 2 * repeats; i++) pass(i % 2 == me, i % 2, size, turn % 2 == 0);
            clock_gettime(CLOCK_MONOTONIC, &b);
            double us = (b.tv_sec - a.tv_sec) * 1e6 + (b.tv_nsec - a.tv_nsec) / 1e3;
            if (!me) printf("%ld B %s %.2f\n", size, turn % 2 ? "log" : "ring", us / repeats / 2);
        }
}
