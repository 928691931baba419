/* What it costs a rank to look at the world outside. Run it with protection on and off, and compare.
 *
 *     mpicc -O2 outside.c -o outside && regrow run -n 1 --machines 5 -- ./outside
 */
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static char block[1 << 20];
static struct timespec reading;
static struct stat status;

static void tell_oneself(void) {
    MPI_Sendrecv(block, 1, MPI_CHAR, 0, 0, block + 1, 1, MPI_CHAR, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
}

#define MEASURE(name, count, action)                                                               \
    do {                                                                                           \
        double start = MPI_Wtime();                                                                \
        for (long done = 0; done < (count); done++) (void)!(action);                               \
        printf("%-32s %10.3f us\n", name, (MPI_Wtime() - start) * 1e6 / (count));                  \
    } while (0)

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    int file = open("outside.data", O_CREAT | O_TRUNC | O_RDWR, 0666);
    int log = open("outside.log", O_CREAT | O_TRUNC | O_WRONLY | O_APPEND, 0666);
    int null = open("/dev/null", O_WRONLY);

    MEASURE("a call that is not watched", 1000000, syscall(SYS_getuid));
    MEASURE("a write that is not recorded", 1000000, write(null, block, 1));
    MEASURE("spinning on a clock", 2000000, clock_gettime(CLOCK_MONOTONIC, &reading));
    MEASURE("stat", 50000, stat("outside.data", &status));
    MEASURE("write 8 KiB", 4096, write(file, block, 8192));
    MEASURE("write 1 MiB", 256, write(file, block, sizeof block));
    MEASURE("read 1 MiB", 256, pread(file, block, sizeof block, done * sizeof block));
    MEASURE("send", 500, (tell_oneself(), 0));
    MEASURE("write a line, then send", 500, (write(file, block, 80), tell_oneself(), 0));
    MEASURE("append a line", 500, write(log, block, 80));
    MEASURE("rename", 500, done % 2 ? rename("outside.old", "outside.log") : rename("outside.log", "outside.old"));

    close(file), close(log), unlink("outside.data"), unlink("outside.log");
    MPI_Finalize();
}
