/* Nonblocking and persistent collectives, which must advance whatever else a rank is waiting for. */
#include "check.h"

static void many_at_once_completed_backwards(void) {
    int sum, scan, word = rank == size - 1 ? 42 : 0, *all = ints(size), *gathered = ints(size), *turned = ints(size);
    int *out = ints(size);
    for (int r = 0; r < size; r++) out[r] = rank * size + r;
    MPI_Request requests[7];
    MPI_Comm copy;
    MPI_Iallreduce(&rank, &sum, 1, MPI_INT, MPI_SUM, WORLD, &requests[0]);
    MPI_Ibcast(&word, 1, MPI_INT, size - 1, WORLD, &requests[1]);
    MPI_Iallgather(&rank, 1, MPI_INT, all, 1, MPI_INT, WORLD, &requests[2]);
    MPI_Igather(&rank, 1, MPI_INT, gathered, 1, MPI_INT, 0, WORLD, &requests[3]);
    MPI_Ialltoall(out, 1, MPI_INT, turned, 1, MPI_INT, WORLD, &requests[4]);
    MPI_Iscan(&rank, &scan, 1, MPI_INT, MPI_SUM, WORLD, &requests[5]);
    MPI_Comm_idup(WORLD, &copy, &requests[6]);
    CHECK(sum_over(WORLD, 1) == size);
    for (int i = 6; i >= 0; i--) MPI_Wait(&requests[i], MPI_STATUS_IGNORE);
    CHECK(sum == size * (size - 1) / 2 && scan == rank * (rank + 1) / 2 && word == 42);
    for (int r = 0; r < size; r++) CHECK(all[r] == r && turned[r] == r * size + rank && (rank || gathered[r] == r));
    CHECK(sum_over(copy, 2) == 2 * size);
    MPI_Comm_free(&copy);
}

/* Rank 0 sends only once its collective is over, and that needs the others, who are blocked meanwhile. */
static void advances_inside_other_calls(int call) {
    int sum, heard, index;
    MPI_Request collective, receive;
    MPI_Iallreduce(&rank, &sum, 1, MPI_INT, MPI_SUM, WORLD, &collective);
    if (rank == 0) {
        MPI_Wait(&collective, MPI_STATUS_IGNORE);
        for (int r = 1; r < size; r++) MPI_Send(&sum, 1, MPI_INT, r, call, WORLD);
        return;
    }
    if (call == 0) MPI_Probe(0, call, WORLD, MPI_STATUS_IGNORE);
    for (int found = 0; call == 1 && !found;) MPI_Iprobe(0, call, WORLD, &found, MPI_STATUS_IGNORE);
    MPI_Irecv(&heard, 1, MPI_INT, 0, call, WORLD, &receive);
    if (call == 2) MPI_Waitany(1, &receive, &index, MPI_STATUS_IGNORE);
    MPI_Wait(&receive, MPI_STATUS_IGNORE);
    MPI_Wait(&collective, MPI_STATUS_IGNORE);
    CHECK(heard == sum);
}

/* The usual way to end an exchange in which nobody knows who will send to them. */
static void sparse_exchange(void) {
    int heard = 0, sent = 0, over = 0, found, from;
    MPI_Request send, barrier;
    MPI_Issend(&rank, 1, MPI_INT, rank / 2, 7, WORLD, &send);
    while (!over) {
        MPI_Iprobe(MPI_ANY_SOURCE, 7, WORLD, &found, MPI_STATUS_IGNORE);
        if (found) MPI_Recv(&from, 1, MPI_INT, MPI_ANY_SOURCE, 7, WORLD, MPI_STATUS_IGNORE), heard++;
        if (sent) {
            MPI_Test(&barrier, &over, MPI_STATUS_IGNORE);
            continue;
        }
        MPI_Test(&send, &sent, MPI_STATUS_IGNORE);
        if (sent) MPI_Ibarrier(WORLD, &barrier);
    }
    CHECK(heard == (2 * rank < size) + (2 * rank + 1 < size));
}

static void persistent(void) {
    int own, sum, word;
    MPI_Request requests[2];
    MPI_Allreduce_init(&own, &sum, 1, MPI_INT, MPI_SUM, WORLD, MPI_INFO_NULL, &requests[0]);
    MPI_Bcast_init(&word, 1, MPI_INT, 0, WORLD, MPI_INFO_NULL, &requests[1]);
    for (int step = 1; step < 5; step++) {
        int indices[2], done;
        own = step, word = rank ? 0 : step;
        MPI_Startall(2, requests);
        /* MPICH 4.0's MPI_Waitsome returns before a persistent collective is complete. */
        for (int left = 2; is_regrow() && left > 0; left -= done)
            MPI_Waitsome(2, requests, &done, indices, MPI_STATUSES_IGNORE);
        if (!is_regrow()) MPI_Waitall(2, requests, MPI_STATUSES_IGNORE);
        CHECK(sum == step * size && word == step);
    }
    MPI_Request_free(&requests[0]);
    MPI_Request_free(&requests[1]);
}

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    many_at_once_completed_backwards();
    for (int call = 0; call < 4; call++) advances_inside_other_calls(call);
    sparse_exchange();
    persistent();
    return pass("nonblocking");
}
