/* A program that asks for MPI_THREAD_MULTIPLE, and does not look at what it was given. */
#include "check.h"
#include <pthread.h>

static pthread_barrier_t ready;

static void *make_datatypes(void *length) {
    pthread_barrier_wait(&ready);
    for (int i = 0; i < 20000; i++) {
        int bytes;
        MPI_Datatype type;
        MPI_Type_contiguous(*(int *)length, MPI_INT, &type);
        MPI_Type_size(type, &bytes);
        CHECK(bytes == 4 * *(int *)length);
        MPI_Type_free(&type);
    }
    return NULL;
}

int main(int argc, char **argv) {
    int provided, lengths[] = {1, 2, 3};
    pthread_t threads[LENGTH(lengths)];
    MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &provided);
    rank = rank_in(WORLD), size = size_of(WORLD);
    pthread_barrier_init(&ready, NULL, LENGTH(threads));
    for (int i = 0; i < LENGTH(threads); i++) pthread_create(&threads[i], NULL, make_datatypes, &lengths[i]);
    for (int i = 0; i < LENGTH(threads); i++) pthread_join(threads[i], NULL);
    return pass("racing_threads");
}
