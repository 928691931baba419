// Rank 0 has a thread make a table, which takes 8 s, and says so at the first step that finds it ready. With an argument it says so only at the end.
// Every run sends and prints the same bytes. The thread uses no file and no MPI.
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>
static _Atomic int is_ready;
static void *make_table(void *unused) { return sleep(8), is_ready = 1, unused; }
int main(int argc, char **argv) {
    int me, level, has_told = argc > 1, sum = 0;
    pthread_t thread;
    MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &level);
    MPI_Comm_rank(MPI_COMM_WORLD, &me);
    if (me == 0) pthread_create(&thread, NULL, make_table, NULL);
    for (int step = 0; step < 120; step++) {
        if (me == 1) usleep(100000);
        MPI_Wtime();
        MPI_Allreduce(&step, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
        if (is_ready && !has_told++) puts("the table is ready");
        if (me == 0 && !access("stop", F_OK)) MPI_Abort(MPI_COMM_WORLD, 2);
    }
    if (me == 0) pthread_join(thread, NULL);
    if (me == 0 && (argc > 1 || !has_told)) puts("the table is ready");
    if (me == 0) printf("sum %d\n", sum);
    MPI_Finalize();
}
