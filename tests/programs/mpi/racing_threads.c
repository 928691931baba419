/* A program that asks for MPI_THREAD_MULTIPLE, and does not look at what it was given. */
#include "check.h"
#include <pthread.h>
#include <setjmp.h>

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

static jmp_buf after_error;

static void jump_out(MPI_Comm *comm, int *code, ...) { longjmp(after_error, 1); }

/* The other threads must get their turns after this. */
static void leave_a_call_by_its_error_handler(void) {
    MPI_Errhandler handler;
    MPI_Comm_create_errhandler(jump_out, &handler);
    MPI_Comm_set_errhandler(MPI_COMM_SELF, handler);
    if (!setjmp(after_error)) CHECK(!MPI_Send(NULL, -1, MPI_INT, 0, 0, MPI_COMM_SELF));
    MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_ARE_FATAL);
}

int main(int argc, char **argv) {
    int provided, lengths[] = {1, 2, 3};
    pthread_t threads[LENGTH(lengths)];
    MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &provided);
    rank = rank_in(WORLD), size = size_of(WORLD);
    if (is_regrow()) leave_a_call_by_its_error_handler();
    pthread_barrier_init(&ready, NULL, LENGTH(threads));
    for (int i = 0; i < LENGTH(threads); i++) pthread_create(&threads[i], NULL, make_datatypes, &lengths[i]);
    for (int i = 0; i < LENGTH(threads); i++) pthread_join(threads[i], NULL);
    return pass("racing_threads");
}
