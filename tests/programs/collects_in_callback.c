/* A collector that starts within a reduction's function scans from that frame to the top of the thread's stack, as Boehm's does. */
#define _GNU_SOURCE
#include "testing.h"
#include <pthread.h>

static char *bottom;
static size_t room;

static void collect(void *in, void *out, int *count, MPI_Datatype *type) {
    char *frame = __builtin_frame_address(0);
    puts(bottom <= frame && frame < bottom + room ? "scanned" : "the callback is not on the thread's stack");
}

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    pthread_attr_t attributes;
    pthread_getattr_np(pthread_self(), &attributes), pthread_attr_getstack(&attributes, (void **)&bottom, &room);
    MPI_Op op;
    MPI_Op_create(collect, 1, &op);
    MPI_Reduce_local(&(int){1}, &(int){2}, 1, MPI_INT, op);
    return MPI_Finalize();
}
