/* Rank 0 broadcasts a count that its signal handler keeps raising, as a program does with a flag for its time limit. */
#include "testing.h"
#include <signal.h>
#include <sys/time.h>

static volatile sig_atomic_t alarms;
static void ring(int signal) { alarms++; }

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    struct itimerval often = {{0, 200}, {0, 200}};
    if (rank == 0) signal(SIGALRM, ring), setitimer(ITIMER_REAL, &often, NULL);
    while (!is_told("stop"))
        for (int step = 0; step < 1000; step++) MPI_Bcast((void *)&alarms, 1, MPI_INT, 0, MPI_COMM_WORLD);
    return pass("alarm_flag");
}
