/* Counts in a named semaphore that rank 0 unlinks at once, as Python's `multiprocessing.Lock` does. */
#include "testing.h"
#include <fcntl.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <sys/wait.h>

static const char *way;
static char name[64];
static sem_t *counter, *gate;
static int is(const char *other) { return !strcmp(way, other); }

static sem_t *make(void) {
    snprintf(name, sizeof name, "/regrow-test-%d-%ld", getpid(), (long)(MPI_Wtime() * 1e9));
    sem_t *made = sem_open(name, O_CREAT | O_EXCL, 0600, 0);
    REQUIRE(made != SEM_FAILED && sem_open(name, O_CREAT | O_EXCL, 0600, 0) == SEM_FAILED, "it cannot be made once");
    return made;
}

static sem_t *make_nameless(void) {
    sem_t *made = make();
    sem_unlink(name);
    return made;
}

static void await(const char *word) {
    if (rank == 0) printf("awaiting %s\n", word), fflush(stdout);
    while (!is_told(word)) usleep(2000);
}

static void post_in_child(sem_t *semaphore) {
    pid_t child = fork();
    if (child == 0) sem_post(semaphore), _exit(0);
    waitpid(child, NULL, 0);
}

static void *post_after_gate(void *unused) {
    while (sem_wait(gate)) continue;
    sem_post(counter);
    return unused;
}

/* Another rank opens it before its name goes, and posts to it afterwards, or at once. */
static void share(void) {
    if (rank == 0) counter = make();
    MPI_Bcast(name, sizeof name, MPI_CHAR, 0, MPI_COMM_WORLD);
    if (rank == 1) counter = sem_open(name, 0);
    if (rank == 1 && !is("held")) sem_post(counter), sem_close(counter);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0 && is("taken")) sem_trywait(counter);
    if (rank == 0) sem_unlink(name);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 1 && is("held")) sem_post(counter);
}

int main(int argc, char **argv) {
    way = argv[1];
    if (is("early") || is("doomed")) {
        snprintf(name, sizeof name, "/regrow-test-%d", getpid());
        counter = sem_open(name, O_CREAT | O_EXCL, 0600, 0), sem_unlink(name);
        post_in_child(counter);
        if (is("doomed")) raise(SIGKILL);
    }
    start(&argc, &argv, 1, "WAY");
    pthread_t thread;
    int count = 0, is_own = rank == 0 && (is("own") || is("child"));
    if (is("held") || is("posted") || is("taken")) share();
    if (is("named") && rank == 0) counter = make(), sem_post(counter), sem_unlink(name);
    if (is_own) {
        sem_close(make_nameless());
        counter = make_nameless(), gate = make_nameless();
        sem_post(counter);
        if (is("child")) post_in_child(counter);
        pthread_create(&thread, NULL, post_after_gate, NULL);
    }
    await("again");
    if (is_own) sem_post(counter), sem_close(make_nameless());
    await("stop");
    if (is_own) sem_post(gate), pthread_join(thread, NULL), post_in_child(counter);
    REQUIRE(signal(SIGSEGV, SIG_DFL) == SIG_DFL, "a handler has been left");
    if (rank == 0) sem_getvalue(counter, &count), printf("count %d\n", count);
    return MPI_Finalize();
}
