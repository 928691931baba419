/* Threads ask for their rank and size, as in a parallel region, while the first makes, uses and frees communicators. */
#include "check.h"

#include <pthread.h>

static MPI_Comm reversed;
static _Atomic int is_over;

static void *ask(void *unused) {
    for (int asked = 0; asked < 200000 || !is_over; asked++) {
        CHECK(rank_in(reversed) == size - 1 - rank && size_of(reversed) == size && size_of(MPI_COMM_SELF) == 1);
        if (asked > 200000) usleep(100);
    }
    return NULL;
}

int main(int argc, char **argv) {
    pthread_t threads[2];
    static MPI_Comm copies[2000];
    start(&argc, &argv, 0, "");
    MPI_Comm_split(WORLD, 0, -rank, &reversed);
    for (int i = 0; i < LENGTH(threads); i++) pthread_create(&threads[i], NULL, ask, NULL);
    for (int round = 0; round < (is_regrow() ? 50 : 1); round++) {
        for (int i = 0; i < LENGTH(copies); i++) MPI_Comm_dup(MPI_COMM_SELF, &copies[i]);
        for (int i = 0; i < LENGTH(copies); i++) CHECK(size_of(copies[i]) == 1 && MPI_Comm_free(&copies[i]) == MPI_SUCCESS);
    }
    is_over = 1;
    for (int i = 0; i < LENGTH(threads); i++) pthread_join(threads[i], NULL);
    CHECK(sum_over(reversed, 1) == size);
    return pass("asking_threads");
}
