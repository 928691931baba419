/* Sends memory that it never initialised, from the stack and from the heap, as real models do. */
#include "testing.h"

enum { BYTES = 16384 };

static char incoming[BYTES];

/* The array lies where the previous round's MPI calls had their frames. */
__attribute__((noinline)) static void pass_on_leavings(char *heap) {
    char local[BYTES];
    __asm__ volatile("" : : "r"(local), "r"(heap) : "memory");
    MPI_Send(local, BYTES, MPI_BYTE, along(1), 0, MPI_COMM_WORLD);
    MPI_Send(heap, BYTES, MPI_BYTE, along(1), 1, MPI_COMM_WORLD);
}

int main(int argc, char **argv) {
    start(&argc, &argv, 1, "ROUNDS");
    Length length = length_of(argv[1], 1);
    for (long round = 1; has_more(&length, round - 1); round++) {
        char *heap = malloc(BYTES);
        pass_on_leavings(heap);
        free(heap);
        for (int tag = 1; tag >= 0; tag--)
            MPI_Recv(incoming, BYTES, MPI_BYTE, MPI_ANY_SOURCE, tag, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        MPI_Wtime();
        usleep(2000);
        report_progress(round, length.least);
    }
    return pass("leavings");
}
