/* Follows a file of observations as `tail -F` and log readers do: it opens the file in each step, and goes on from where it was,
   unless device and inode show that it is another file. */
#include <mpi.h>
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    setlinebuf(stdout);
    struct stat known = {0}, now;
    long offset = 0, sum = 0, value;
    for (int step = 0, is_last = 0; !is_last; step++) {
        is_last = !access("stop", F_OK);
        FILE *file = fopen("observations", "r");
        fstat(fileno(file), &now);
        if (now.st_dev != known.st_dev || now.st_ino != known.st_ino) {
            printf("a new file: device %lu, inode %lu\n", now.st_dev, now.st_ino);
            known = now, offset = 0;
        }
        fseek(file, offset, SEEK_SET);
        while (fscanf(file, "%ld", &value) == 1) sum += value;
        offset = ftell(file);
        fclose(file);
        printf("step %d\n", step);
        sleep(2);
        MPI_Barrier(MPI_COMM_WORLD);
    }
    printf("sum %ld\n", sum);
    MPI_Finalize();
}
