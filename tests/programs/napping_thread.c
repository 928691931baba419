/* In rank 0 a second thread naps for 3 s in all, and then makes files and changes to their directory. The main thread meanwhile
 * passes its readings of a clock round. Only rank 1 has work, so a replay of rank 0 is far quicker than its first run.
 *
 * It goes on until there is a file called `stop`. */
#include "testing.h"
#include <fcntl.h>
#include <pthread.h>
#include <sys/syscall.h>

static void *beat(void *unused) {
    for (int nap = 0; nap < 300; nap++) usleep(10000);
    for (int file = 0; file < 20; file++) close(open("beat", O_WRONLY | O_CREAT, 0644)), usleep(3000);
    int directory = open(".", O_RDONLY);
    usleep(50000);
    REQUIRE(fchdir(directory) == 0, "the directory is gone");
    usleep(50000), close(syscall(SYS_memfd_create, "scratch", 0));
    close(open("done", O_WRONLY | O_CREAT, 0644));
    return unused;
}

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    pthread_t thread = 0;
    if (rank == 0) pthread_create(&thread, NULL, beat, NULL);
    for (uint64_t digest = 0, is_over = 0; !is_over;) {
        for (int reading = 0; reading < 10; reading++) digest = mix(digest, bits_of(MPI_Wtime())), usleep(rank ? 3000 : 500);
        digest = pass_round(digest);
        is_over = rank == 1 && access("stop", F_OK) == 0;
        MPI_Bcast(&is_over, 1, MPI_UINT64_T, 1, MPI_COMM_WORLD);
    }
    if (rank == 0) pthread_join(thread, NULL);
    return pass("napping thread");
}
