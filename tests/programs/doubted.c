/* Does what replay cannot vouch for, and then waits for a file called `stop`.
 *
 *   handler           A signal handler reads a clock within a long send, and the main thread reads it afterwards.
 *   datagrams         It sends datagrams to the socket `server`, once there is a file called `go`, until one has to wait for room.
 *   datagrams-thread  A second thread does that. */
#include "testing.h"
#include <pthread.h>
#include <signal.h>
#include <sys/socket.h>
#include <sys/time.h>
#include <sys/un.h>

static void read_clock(int signal) { (void)signal, MPI_Wtime(); }

static void *send_datagrams(void *unused) {
    struct sockaddr_un server = {AF_UNIX, "server"};
    int link = socket(AF_UNIX, SOCK_DGRAM, 0);
    for (int count = 0; count < 2000; count++) sendto(link, "a", 1, 0, (struct sockaddr *)&server, sizeof server);
    close(link);
    return unused;
}

int main(int argc, char **argv) {
    start(&argc, &argv, 1, "handler|datagrams|datagrams-thread");
    if (!strcmp(argv[1], "handler")) {
        enum { LONG = 60 << 20 };
        char *bytes = calloc(LONG, 1);
        signal(SIGALRM, read_clock);
        if (rank == 0) setitimer(ITIMER_REAL, &(struct itimerval){{0}, {0, 3000}}, NULL), MPI_Send(bytes, LONG, MPI_BYTE, 1, 0, MPI_COMM_WORLD);
        else MPI_Recv(bytes, LONG, MPI_BYTE, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        MPI_Wtime(), MPI_Barrier(MPI_COMM_WORLD), puts("read");
    } else {
        pthread_t thread;
        while (!is_told("go")) usleep(10000);
        if (!strcmp(argv[1], "datagrams")) send_datagrams(NULL);
        else pthread_create(&thread, NULL, send_datagrams, NULL), pthread_join(thread, NULL);
    }
    while (!is_told("stop")) usleep(10000);
    return MPI_Finalize();
}
