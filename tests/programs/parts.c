/* Each rank writes a part, and after `MPI_Finalize` rank 0 adds them up. The last rank writes only once there is a file `go`. */
#include "testing.h"

static FILE *open_part(int of, const char *mode) {
    char name[32];
    sprintf(name, "part.%d", of);
    return fopen(name, mode);
}

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    while (rank == size - 1 && access("go", F_OK) != 0) usleep(2000);
    FILE *file = open_part(rank, "w");
    fprintf(file, "%d\n", rank + 1);
    fclose(file);
    printf("rank %d has written\n", rank);
    fflush(stdout);
    MPI_Finalize();
    int sum = 0, part;
    for (int other = 0; rank == 0 && other < size; other++)
        if ((file = open_part(other, "r")) && fscanf(file, "%d", &part) == 1) sum += part;
    if (rank == 0) printf("sum %d\n", sum);
}
