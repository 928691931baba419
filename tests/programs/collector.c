/* A second thread stops the first as Boehm's collector does, and scans its stack for a pointer that is only in a register.
 * It does so once while the first is in an MPI call, and once while it is in a system call. */
#define _GNU_SOURCE
register long root __asm__("r15");

#include "testing.h"
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>

#define ROOT 0x5eed5eed5eed5eedL

static pthread_t first;
static long *top, *volatile frame;
static size_t room;
static sem_t stopped, restarted;
static volatile int is_inside, is_scanned;

static void suspend(int unused) {
    frame = __builtin_frame_address(0);
    sem_post(&stopped);
    while (sem_wait(&restarted)) {}
}

static void *collect(void *unused) {
    while (!is_inside) {}
    for (int count = 0; count < 20; count++) {
        usleep(1000), pthread_kill(first, SIGPWR);
        while (sem_wait(&stopped)) {}
        long *word = frame;
        if (word >= top || (char *)word < (char *)top - room) puts("the handler is not on the thread's stack"), exit(1);
        while (word < top && *word != ROOT) word++;
        if (word == top) puts("the pointer is not found"), exit(1);
        sem_post(&restarted);
    }
    is_scanned = 1;
    return unused;
}

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    pthread_attr_t attributes;
    pthread_t collector;
    void *bottom;
    pthread_getattr_np(first = pthread_self(), &attributes), pthread_attr_getstack(&attributes, &bottom, &room);
    top = (long *)((char *)bottom + room), root = ROOT;
    sem_init(&stopped, 0, 0), sem_init(&restarted, 0, 0), signal(SIGPWR, suspend);
    for (int is_mpi = 0; is_mpi < 2; is_mpi++) {
        is_inside = is_scanned = 0;
        pthread_create(&collector, NULL, collect, NULL);
        for (is_inside = 1; !is_scanned;) is_mpi ? MPI_Barrier(MPI_COMM_SELF) : access("absent", F_OK);
        pthread_join(collector, NULL);
    }
    exit(pass("collector"));
}
