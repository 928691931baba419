/* Counts SIGUSR1 and SIGUSR2. The round in which each rank has had one goes into all later messages, so replay must repeat it. */
#include "testing.h"
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>

static volatile sig_atomic_t counts[2];

static void count(int signal) { counts[signal == SIGUSR2]++; }

static void count_in_file(int signal) {
    char name[32];
    int own;
    MPI_Comm_rank(MPI_COMM_WORLD, &own);
    sprintf(name, "had-%d", own);
    int file = open(name, O_WRONLY | O_CREAT | O_APPEND, 0666);
    REQUIRE(MPI_Wtime() > 0 && write(file, signal == SIGUSR1 ? "1" : "2", 1) == 1 && close(file) == 0, "cannot write");
    count(signal);
}

static void say(const char *line, int first, int second) {
    if (rank == 0) printf("%s %d %d\n", line, first, second), fflush(stdout);
}

static void *idle(void *unused) { return unused; }

int main(int argc, char **argv) {
    start(&argc, &argv, 1, "rounds|threads|receiving|sleeping|computing|unhandled");
    const char *way = argv[1];
    if (strcmp(way, "unhandled")) {
        signal(SIGUSR1, strcmp(way, "computing") ? count_in_file : count);
        signal(SIGUSR2, count_in_file);
    }
    pthread_t thread;
    if (!strcmp(way, "threads")) pthread_create(&thread, NULL, idle, NULL), pthread_join(thread, NULL);
    MPI_Barrier(MPI_COMM_WORLD);
    say("ready", 0, 0);

    uint64_t digest = 0;
    if (!strcmp(way, "computing")) while (!counts[0]) continue;
    if (!strcmp(way, "sleeping")) while (!counts[0]) usleep(1000), digest++;
    if (!strcmp(way, "receiving")) {
        while (rank == 0 && access("had-1", F_OK)) usleep(1000);
        MPI_Barrier(MPI_COMM_WORLD);
    }
    int shown[2] = {0, 0};
    for (long done = 0; done % 20 || !is_told("stop"); done++) {
        int all[2] = {counts[0], counts[1]}, is_there;
        digest = pass_round(mix(digest, all[0] + 100 * all[1]));
        MPI_Iprobe(MPI_ANY_SOURCE, 7, MPI_COMM_WORLD, &is_there, MPI_STATUS_IGNORE);
        MPI_Allreduce(MPI_IN_PLACE, all, 2, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
        if (memcmp(all, shown, sizeof all)) say("had", all[0], all[1]);
        memcpy(shown, all, sizeof all);
        digest = mix(digest, bits_of(MPI_Wtime()));
        usleep(500);
    }
    return pass("user_signals");
}
