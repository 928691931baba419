/* limits CASE: the programs of `check`. A rank says where it has got by making a file, and waits for the test's file in turn. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <mpi.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#define WORLD MPI_COMM_WORLD
static int rank;

static void say(const char *name) { close(open(name, O_WRONLY | O_CREAT, 0644)); }
static void await(const char *name) { while (access(name, F_OK)) usleep(20000); }
static void send(long value, int to, int tag) { MPI_Send(&value, 1, MPI_LONG, to, tag, WORLD); }
static long receive(int from, int tag) {
    long value;
    MPI_Recv(&value, 1, MPI_LONG, from, tag, WORLD, MPI_STATUS_IGNORE);
    return value;
}

static void write_result(long priority) {
    FILE *file = fopen("result", "w");
    fprintf(file, "%ld", priority), fclose(file);
}

/* Rank 0 prints its priority, writes it to a file and tells it to rank 1. It is not recorded, and the test lowers it for the
 * first incarnation, which prints first. Its successor prints last. */
static const long MARK = 0x5eed5eed5eed5eed;

static void scribble(void) {
    char line[512];
    FILE *maps = fopen("/proc/self/maps", "r");
    for (long *from, *to; fgets(line, sizeof line, maps);)
        if (strstr(line, "regrow-lane") && strstr(line, " rw") && sscanf(line, "%p-%p", &from, &to) == 2)
            for (; from < to; from++) if (*from == MARK) *from = 0;
    fclose(maps);
}

/* Rank 0 streams to both others, which gives them a lane. Rank 2 writes where it should not, while rank 1 has yet to read. */
static void wild(void) {
    long wrong = 0;
    for (int round = 0; round < 200 && !wrong; round++) {
        for (int i = 0; i < 2000; i++)
            if (rank == 0) send(0, 1, 0), send(0, 2, 0);
            else receive(0, 0);
        MPI_Barrier(WORLD);
        if (rank == 0) usleep(20000), send(MARK, 1, 0), send(0, 2, 0);
        if (rank == 1) usleep(200000), wrong = receive(0, 0) != MARK;
        if (rank == 2) receive(0, 0), scribble();
        MPI_Allreduce(MPI_IN_PLACE, &wrong, 1, MPI_LONG, MPI_SUM, WORLD);
    }
    if (rank == 1) puts(wrong ? "damaged" : "whole");
}

static void spin(void) {
    int file = open("flag", O_RDWR);
    if (rank == 0) {
        volatile char *flag = mmap(NULL, 1, PROT_READ, MAP_SHARED, open("flag", O_RDONLY), 0);
        send(0, 1, 0);
        while (*flag != '1') {}
        send(0, 1, 0), receive(1, 0);
    } else {
        receive(0, 0), sleep(1);
        pwrite(file, "1", 1, 0);
        receive(0, 0);
        say("ready"), await("go");
        send(0, 0, 0);
    }
}

/* Rank 0 waits for anybody's tag 1, while rank 1 sends it 512 MiB with tag 0. */
static void flood(void) {
    static char block[1 << 20];
    if (rank == 1) {
        for (int i = 0; i < 512; i++) MPI_Send(block, sizeof block, MPI_CHAR, 0, 0, WORLD);
        send(0, 2, 0);
    } else if (rank == 2) {
        receive(1, 0), sleep(10), send(0, 0, 1);
    } else {
        struct rusage usage;
        receive(MPI_ANY_SOURCE, 1);
        getrusage(RUSAGE_SELF, &usage);
        printf("%ld\n", usage.ru_maxrss >> 10);
        for (int i = 0; i < 512; i++) MPI_Recv(block, sizeof block, MPI_CHAR, 1, 0, WORLD, MPI_STATUS_IGNORE);
    }
}

static void *send_late(void *unused) { return sleep(1), send(0, 1 - rank, 0), NULL; }

static void threads(void) {
    pthread_t thread;
    pthread_create(&thread, NULL, send_late, NULL);
    receive(1 - rank, 0);
    pthread_join(thread, NULL);
}

/* Rank 0 has lanes from all others, lowers its limit on descriptors, and then waits. The test counts its processor time. */
static void few_descriptors(void) {
    int size;
    MPI_Comm_size(WORLD, &size);
    for (int step = 0; step < 3000; step++)
        if (rank) send(0, 0, 0), receive(0, 0);
        else for (int other = 1; other < size; other++) receive(other, 0), send(0, other, 0);
    if (rank == 0) {
        say("ready");
        setrlimit(RLIMIT_NOFILE, &(struct rlimit){1, 1});
        receive(1, 0);
    } else if (rank == 1) await("go"), send(0, 0, 0);
}

static void large_messages(void) {
    static char block[1 << 20];
    for (int stop = 0; !stop; usleep(10000)) {
        if (rank == 0) MPI_Send(block, sizeof block, MPI_CHAR, 1, 0, WORLD);
        if (rank == 1) MPI_Recv(block, sizeof block, MPI_CHAR, 0, 0, WORLD, MPI_STATUS_IGNORE), stop = !access("stop", F_OK);
        MPI_Allreduce(MPI_IN_PLACE, &stop, 1, MPI_INT, MPI_MAX, WORLD);
    }
}

/* Rank 1 waits until rank 0's script has ended, and then looks for what that wrote. */
static void watch(void) {
    int script = 0;
    if (rank == 0) {
        FILE *file = fopen("script.pid", "w");
        fputs(getenv("SCRIPT"), file), fclose(file);
        say("ready"), await("go");
        return send(0, 1, 0);
    }
    receive(0, 0);
    FILE *file = fopen("script.pid", "r");
    fscanf(file, "%d", &script), fclose(file);
    MPI_Finalize();
    while (kill(script, 0) == 0) usleep(20000);
    puts(access("part", F_OK) ? "missing" : "found");
    exit(0);
}

static void exchange(void) {
    static long out[8192], in[8192];
    for (long step = 0, is_over = 0; !is_over; step++) {
        for (int at = 0; at < 8192; at++) out[at] = random() << 33 ^ random();
        MPI_Sendrecv(out, 8192, MPI_LONG, !rank, 0, in, 8192, MPI_LONG, !rank, 0, WORLD, MPI_STATUS_IGNORE);
        if (step % 64) continue;
        is_over = !rank && !access("stop", F_OK);
        MPI_Bcast(&is_over, 1, MPI_LONG, 0, WORLD);
    }
}

static void keep_open(void) {
    int file = open("mounted/log", O_WRONLY);
    write(file, "one\n", 4);
    say("ready"), await("go");
    write(file, "two\n", 4);
}

static void small_limit(void) { printf("%d\n", system("ulimit -f 1; rm -rf many")); }

static void ignore(int signal) {}

static void reset_handler(void) {
    struct sigaction action = {.sa_handler = ignore, .sa_flags = SA_RESETHAND};
    sigaction(SIGTERM, &action, NULL);
    raise(SIGTERM);
    sigaction(SIGTERM, NULL, &action);
    printf("%d\n", action.sa_flags & SA_SIGINFO);
}

int main(int argc, char **argv) {
    int level;
    MPI_Init_thread(&argc, &argv, strcmp(argv[1], "threads") ? MPI_THREAD_SINGLE : MPI_THREAD_MULTIPLE, &level);
    MPI_Comm_rank(WORLD, &rank);
#define CASE(name) if (!strcmp(argv[1], #name)) name();
    CASE(wild) CASE(spin) CASE(flood) CASE(threads) CASE(few_descriptors) CASE(large_messages) CASE(watch)
    CASE(exchange) CASE(keep_open) CASE(small_limit) CASE(reset_handler)
    MPI_Finalize();
    return !strcmp(argv[1], "watch") ? 9 : 0;
}
