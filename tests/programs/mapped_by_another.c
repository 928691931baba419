/* Rank 0 maps a file privately. Rank 1 opens it twice and deletes it, and writes to it once there is a file called `go`.
 * Rank 0 prints what it sees once there is one called `stop`. */
#include "testing.h"
#include <fcntl.h>
#include <sys/mman.h>

static void allow_checkpoint(void) {
    int has_message;
    MPI_Iprobe(MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, &has_message, MPI_STATUS_IGNORE);
}

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    volatile char *mapped = NULL;
    if (rank == 0) {
        int fd = open("data", O_RDWR | O_CREAT, 0600);
        REQUIRE(write(fd, "a", 1) == 1, "it cannot be written");
        mapped = mmap(NULL, 1, PROT_READ | PROT_WRITE, MAP_PRIVATE, fd, 0);
        close(fd);
    }
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 1) {
        int fd = open("data", O_RDWR);
        REQUIRE(open("data", O_RDONLY) >= 0 && unlink("data") == 0, "it cannot be deleted");
        fclose(fopen("deleted", "w"));
        while (access("go", F_OK) != 0) usleep(2000), allow_checkpoint();
        REQUIRE(write(fd, "b", 1) == 1, "it cannot be written");
        fclose(fopen("written", "w"));
    }
    while (rank == 0 && access("go", F_OK) != 0) usleep(2000), allow_checkpoint();
    while (access("stop", F_OK) != 0) usleep(2000);
    if (rank == 0) printf("sees %c\n", *mapped);
    MPI_Finalize();
}
