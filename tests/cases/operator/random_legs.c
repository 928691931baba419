/* usage: random_legs SEED GATES LEGS
 * In each leg every rank changes its own files in random ways, says so, and waits for the file GATES/LEG. */
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

static void must(int is_done) {
    if (!is_done) perror("random_legs"), MPI_Abort(MPI_COMM_WORLD, 3);
}

static void put(const char *path, int flags, int number) {
    int file = open(path, O_WRONLY | O_CREAT | flags, 0644);
    must(dprintf(file, "%08d\n", number) == 9 && !close(file));
}

static void change(int rank, int step) {
    char path[64], other[64], line[4200];
    sprintf(path, "out/%d.%d", rank, rand() % 12), sprintf(other, "out/%d.step%d", rank, step);
    int is_there = !access(path, F_OK), file;
    switch (is_there ? rand() % 11 : 0) {
    case 0: put(path, O_TRUNC, step); break;
    case 1: put(path, O_APPEND, step); break;
    case 2: put(other, 0, step), must(!rename(other, path)); break;
    case 3: put(other, 0, step), must(!unlink(path) && !link(other, path) && !unlink(other)); break;
    case 4: must(!truncate(path, 1 + step % 8)); break;
    case 5: must(!chmod(path, 0600 | step % 64)); break;
    case 6: must(!unlink(path)); break;
    case 7: sprintf(line, "echo %d >>%s", step, path), must(!system(line)); break;
    case 8: {
        char *mapped = mmap(NULL, 1, PROT_WRITE, MAP_SHARED, file = open(path, O_RDWR), 0);
        must(mapped != MAP_FAILED), *mapped = 'a' + step % 26, must(!munmap(mapped, 1) && !close(file));
        break;
    }
    case 9:
        sprintf(path, "out/%d.draft", rank), sprintf(line, "%s/file", path);
        must(!mkdir(path, 0755)), put(line, 0, step), must(!rename(path, other));
        break;
    default: sprintf(line, "%s/%d", getenv("TMPDIR"), rank), put(line, 0, step), must(!unlink(line));
    }
}

int main(int argc, char **argv) {
    int rank, step = 0;
    char path[4200];
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    srand(atoi(argv[1]) * 100 + rank);
    sprintf(path, "out/%d.log", rank);
    int log = open(path, O_WRONLY | O_CREAT, 0644);
    for (int leg = 0;; leg++) {
        for (int end = step + 16; step < end; step++) change(rank, step), must(dprintf(log, "%d\n", step) > 0);
        if (leg + 1 == atoi(argv[3])) return MPI_Finalize();
        MPI_Barrier(MPI_COMM_WORLD);
        if (rank == 0) printf("leg %d\n", leg), fflush(stdout);
        sprintf(path, "%s/%d", argv[2], leg);
        for (int is_open = 0; !is_open; usleep(20000)) {
            is_open = !access(path, F_OK);
            MPI_Bcast(&is_open, 1, MPI_INT, 0, MPI_COMM_WORLD);
        }
    }
}
