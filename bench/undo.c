/* What it costs a rank to change files once the job has an archive. It makes its files, and then waits for one called
 * `go`. Make that at once for a job without archives. For one with, stop and resume the job first.
 *
 *     mpicc -O2 undo.c -o undo && regrow run -n 1 --machines 5 --job job -- ./undo
 */
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

#define FILES 200
#define BLOCKS 128

static char block[1 << 20] = {[(1 << 20) - 1] = 1};

static const char *named(const char *kind, long number) {
    static char name[64];
    sprintf(name, "undo.%s.%ld", kind, number);
    return name;
}

static int put(const char *name, int flags) {
    int file = open(name, O_WRONLY | O_CREAT | flags, 0666);
    return write(file, block, 80) + close(file);
}

#define MEASURE(name, count, action)                                                               \
    do {                                                                                           \
        double start = MPI_Wtime();                                                                \
        for (long done = 0; done < (count); done++) (void)!(action);                               \
        printf("%-36s %10.1f us\n", name, (MPI_Wtime() - start) * 1e6 / (count));                  \
    } while (0)

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    int file = open("undo.data", O_CREAT | O_TRUNC | O_RDWR, 0666);
    for (int done = 0; done < BLOCKS; done++) (void)!write(file, block, sizeof block);
    int large = open("undo.large", O_CREAT | O_TRUNC | O_WRONLY, 0666);
    for (int done = 0; done < BLOCKS; done++) (void)!write(large, block, sizeof block);
    close(large);
    for (int done = 0; done < FILES; done++) put(named("log", done), O_TRUNC), put(named("old", done), O_TRUNC);
    puts("ready"), fflush(stdout);
    while (access("go", F_OK) != 0) usleep(10000);
    /* A rank that has been restarted waits before its first change. */
    put("undo.first", O_TRUNC);

    MEASURE("write 8 KiB at the end", 4096, write(file, block, 8192));
    MEASURE("write 1 MiB at the end", BLOCKS, write(file, block, sizeof block));
    MEASURE("write over 1 MiB, the first time", BLOCKS, pwrite(file, block, sizeof block, done * sizeof block));
    MEASURE("write over 1 MiB again", BLOCKS, pwrite(file, block, sizeof block, done * sizeof block));
    MEASURE("open and append, the first time", FILES, put(named("log", done), O_APPEND));
    MEASURE("open and append again", FILES, put(named("log", done), O_APPEND));
    MEASURE("make a file", FILES, put(named("new", done), O_TRUNC));
    MEASURE("delete a new file", FILES, unlink(named("new", done)));
    MEASURE("delete an old file", FILES, unlink(named("old", done)));
    MEASURE("delete an old file of 128 MiB", 1, unlink("undo.large"));

    for (int done = 0; done < FILES; done++) unlink(named("log", done));
    close(file), unlink("undo.data"), unlink("undo.first");
    MPI_Finalize();
}
