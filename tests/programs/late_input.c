/* Rank 0 looks at its stdin as a language's runtime does, says so, and adds up the numbers on it, as the argument says. */
#include "testing.h"
#include <errno.h>
#include <fcntl.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <sys/select.h>
#include <sys/stat.h>

static void ring(int number) {}

static void *watch(void *unused) { return poll(&(struct pollfd){0, POLLIN}, 1, -1), unused; }

int main(int argc, char **argv) {
    start(&argc, &argv, 1, "never|itself|child|unwatched|polls|among|second|awaits|selects|passing|watching|alarmed|restarted|beside|after");
    if (rank == 0) {
        struct stat status;
        REQUIRE(fstat(0, &status) == 0 && !S_ISREG(status.st_mode), "its stdin claims to have a size");
        lseek(0, 0, SEEK_CUR);
        if (!strcmp(argv[1], "polls")) {
            fd_set set;
            FD_ZERO(&set);
            FD_SET(0, &set);
            REQUIRE(select(1, &set, NULL, NULL, &(struct timeval){0, 1000}) == 0 && !FD_ISSET(0, &set), "its stdin is ready");
            REQUIRE(poll(&(struct pollfd){0, POLLIN}, 1, 0) == 0, "its stdin is ready");
            fcntl(0, F_SETFL, O_NONBLOCK);
            REQUIRE(read(0, &set, 1) == -1 && errno == EAGAIN, "its stdin could be read");
        }
        if (!strcmp(argv[1], "among") && poll((struct pollfd[]){{0, POLLIN}, {-1}}, 2, 0)) puts("ready too soon");
        puts("started"), fflush(stdout);
        while (!strcmp(argv[1], "polls") && poll(&(struct pollfd){0, POLLIN}, 1, 100) == 0) {}
        if (!strcmp(argv[1], "polls")) puts("ready"), fflush(stdout);
        while (!strcmp(argv[1], "polls") && access("stop", F_OK)) usleep(5000);
        if (!strcmp(argv[1], "awaits")) fcntl(0, F_SETFL, O_NONBLOCK), poll(&(struct pollfd){0, POLLIN}, 1, -1);
        if (!strcmp(argv[1], "selects")) {
            fd_set set;
            FD_ZERO(&set);
            FD_SET(0, &set);
            select(1, &set, NULL, NULL, NULL);
        }
        if (!strcmp(argv[1], "passing")) {
            FILE *child = popen("sleep 5; echo", "r");
            poll(&(struct pollfd){0, POLLIN}, 1, 2500);
            poll((struct pollfd[]){{0, POLLIN}, {fileno(child), POLLIN}}, 2, -1);
            pclose(child);
            MPI_Barrier(MPI_COMM_WORLD);
            return MPI_Finalize();
        }
        if (!strcmp(argv[1], "watching")) {
            pthread_t watcher;
            pthread_create(&watcher, NULL, watch, NULL);
            sleep(4);
            signal(SIGALRM, ring), alarm(4), watch(NULL);
            MPI_Barrier(MPI_COMM_WORLD);
            return MPI_Finalize();
        }
        if (!strcmp(argv[1], "alarmed")) {
            signal(SIGALRM, ring), ualarm(50000, 50000);
            if (poll(&(struct pollfd){0, POLLIN}, 1, -1) != -1) puts("not interrupted");
            ualarm(0, 0), fclose(fopen("interrupted", "w"));
        }
        if (!strcmp(argv[1], "restarted")) {
            sigaction(SIGALRM, &(struct sigaction){.sa_handler = ring}, NULL), ualarm(50000, 50000);
            REQUIRE(read(0, &status, 1) == -1 && errno == EINTR, "its read was not interrupted");
            sigaction(SIGALRM, &(struct sigaction){.sa_handler = ring, .sa_flags = SA_RESTART}, NULL);
            fclose(fopen("interrupted", "w"));
        }
        if (!strcmp(argv[1], "beside")) {
            FILE *child = popen("sleep 0.3; echo", "r");
            struct pollfd both[] = {{0, POLLIN}, {fileno(child), POLLIN}};
            REQUIRE(poll(both, 2, -1) == 1 && !both[0].revents && both[1].revents && both[0].fd == 0, "the poll was wrong");
            fd_set set;
            FD_ZERO(&set);
            FD_SET(0, &set);
            FD_SET(both[1].fd, &set);
            REQUIRE(select(both[1].fd + 1, &set, NULL, NULL, NULL) == 1 && !FD_ISSET(0, &set), "the select was wrong");
            pclose(child), puts("heard"), fflush(stdout);
        }
        if (!strcmp(argv[1], "after")) REQUIRE(!system("env -i /bin/sh -c 'echo reading >began; read first'"), "its command failed");
        int number, sum = 0;
        /* Like a static program, one with an empty environment does not load Regrow's library. */
        const char *unwatched = "env -i /bin/true; env -i /bin/sh -c 'echo reading >began; exec /bin/cat'";
        FILE *input = !strcmp(argv[1], "child") ? popen("cat", "r") : !strcmp(argv[1], "unwatched") ? popen(unwatched, "r") : stdin;
        if (!strcmp(argv[1], "second")) input = popen("env -i /bin/sh -c 'echo reading >began; read first'; cat", "r");
        while (strcmp(argv[1], "never") && fscanf(input, "%d", &number) == 1) sum += number;
        if (input != stdin) pclose(input);
        printf("sum %d\n", sum);
    }
    MPI_Barrier(MPI_COMM_WORLD);
    return MPI_Finalize();
}
