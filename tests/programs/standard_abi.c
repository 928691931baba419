/* Uses the ABI of MPI 5.0, with the few declarations that it needs. */
#include <stdio.h>

typedef void *Handle;
typedef struct { int source, tag, error, internal[5]; } Status;
#define WORLD ((Handle)0x101)
#define INT ((Handle)0x209)
#define SUM ((Handle)0x21)
#define REQUEST_NULL ((Handle)0x180)
#define IN_PLACE ((void *)1)
enum { ANY_SOURCE = -1, ANY_TAG = -2, PROC_NULL = -3 };

int MPI_Init(int *, char ***), MPI_Finalize(void), MPI_Comm_rank(Handle, int *), MPI_Comm_dup(Handle, Handle *);
int MPI_Send(const void *, int, Handle, int, int, Handle), MPI_Irecv(void *, int, Handle, int, int, Handle, Handle *);
int MPI_Waitall(int, Handle *, Status *), MPI_Allreduce(const void *, void *, int, Handle, Handle, Handle);

int main(void) {
    int rank, sum;
    Handle comm, requests[2];
    Status statuses[2];
    MPI_Init(NULL, NULL), MPI_Comm_dup(WORLD, &comm), MPI_Comm_rank(comm, &rank);
    MPI_Irecv(&sum, 1, INT, PROC_NULL, 0, comm, &requests[0]), MPI_Irecv(&sum, 1, INT, ANY_SOURCE, ANY_TAG, comm, &requests[1]);
    MPI_Send(&(int){20 + rank}, 1, INT, 1 - rank, 7, comm), MPI_Waitall(2, requests, statuses);
    MPI_Allreduce(IN_PLACE, &sum, 1, INT, SUM, comm);
    if (rank == 0) printf("%d %d %d %d %d\n", sum, statuses[0].source, statuses[1].source, statuses[1].tag, requests[1] == REQUEST_NULL);
    return MPI_Finalize();
}
