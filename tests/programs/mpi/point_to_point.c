/* Every mode of sending, wildcards, probes and cancelling. */
#include "check.h"

static void modes(void) {
    enum { WORDS = 300, MODES = 8 };
    static char attached[2 * (WORDS * sizeof(int) + MPI_BSEND_OVERHEAD)];
    int out[WORDS], in[MODES][WORDS + 1], next = along(1), length;
    MPI_Request receives[MODES], sends[4];
    MPI_Status statuses[MODES];
    void *detached;

    MPI_Buffer_attach(attached, sizeof attached);
    for (int i = 0; i < WORDS; i++) out[i] = rank * 1000 + i;
    for (int tag = 0; tag < MODES; tag++) MPI_Irecv(in[tag], WORDS + 1, MPI_INT, along(-1), tag, WORLD, &receives[tag]);
    MPI_Barrier(WORLD);
    MPI_Send(out, WORDS, MPI_INT, next, 7, WORLD);
    MPI_Ssend(out, WORDS, MPI_INT, next, 6, WORLD);
    MPI_Rsend(out, WORDS, MPI_INT, next, 5, WORLD);
    MPI_Bsend(out, WORDS, MPI_INT, next, 4, WORLD);
    MPI_Isend_c(out, WORDS, MPI_INT, next, 3, WORLD, &sends[0]);
    MPI_Issend(out, WORDS, MPI_INT, next, 2, WORLD, &sends[1]);
    MPI_Irsend(out, WORDS, MPI_INT, next, 1, WORLD, &sends[2]);
    MPI_Ibsend(out, WORDS, MPI_INT, next, 0, WORLD, &sends[3]);
    MPI_Waitall(4, sends, MPI_STATUSES_IGNORE);
    MPI_Waitall(MODES, receives, statuses);
    for (int tag = 0; tag < MODES; tag++) {
        CHECK(receives[tag] == MPI_REQUEST_NULL && sends[tag / 2] == MPI_REQUEST_NULL);
        CHECK(statuses[tag].MPI_SOURCE == along(-1) && statuses[tag].MPI_TAG == tag);
        CHECK(count_of(&statuses[tag], MPI_INT) == WORDS && in[tag][WORDS - 1] == along(-1) * 1000 + WORDS - 1);
    }
    MPI_Buffer_detach(&detached, &length);
    CHECK(detached == attached && length == sizeof attached);
}

static void a_synchronous_send_waits_for_its_receive(void) {
    int done, heard;
    MPI_Request request;
    MPI_Issend(&rank, 1, MPI_INT, along(1), 0, WORLD, &request);
    for (int i = 0; i < 10; i++) {
        MPI_Test(&request, &done, MPI_STATUS_IGNORE);
        CHECK(!done);
    }
    MPI_Barrier(WORLD);
    MPI_Recv(&heard, 1, MPI_INT, along(-1), 0, WORLD, MPI_STATUS_IGNORE);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
}

static void wildcards_keep_each_senders_order(void) {
    int *next = ints(size), serial[3] = {0, 1, 2};
    MPI_Request sends[3];
    for (int i = 0; i < 3; i++) MPI_Isend(&serial[i], 1, MPI_INT, 0, 100 - i, WORLD, &sends[i]);
    for (int i = 0; rank == 0 && i < 3 * size; i++) {
        int heard;
        MPI_Status status;
        MPI_Recv(&heard, 1, MPI_INT, MPI_ANY_SOURCE, MPI_ANY_TAG, WORLD, &status);
        CHECK(heard == next[status.MPI_SOURCE]++ && status.MPI_TAG == 100 - heard);
    }
    MPI_Waitall(3, sends, MPI_STATUSES_IGNORE);
    MPI_Barrier(WORLD);
}

static void exchanges(void) {
    int value = rank, heard = -1;
    MPI_Status status;
    MPI_Request request;
    MPI_Sendrecv_replace(&value, 1, MPI_INT, along(1), 1, along(-1), 1, WORLD, &status);
    CHECK(value == along(-1) && status.MPI_SOURCE == value);
    MPI_Isendrecv(&value, 1, MPI_INT, along(1), 1, &heard, 1, MPI_INT, along(-1), 1, WORLD, &request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    CHECK(heard == along(-2));
    MPI_Sendrecv(NULL, 0, MPI_INT, along(1), 2, NULL, 0, MPI_INT, along(-1), 2, WORLD, &status);
    CHECK(count_of(&status, MPI_INT) == 0 && status.MPI_TAG == 2);
    MPI_Sendrecv(&value, 1, MPI_INT, MPI_PROC_NULL, 0, &heard, 1, MPI_INT, MPI_PROC_NULL, 0, WORLD, &status);
    CHECK(status.MPI_SOURCE == MPI_PROC_NULL && status.MPI_TAG == MPI_ANY_TAG && count_of(&status, MPI_INT) == 0);
}

static void probes(void) {
    int out[3] = {rank, 7, 8}, in[3], found;
    MPI_Request sends[3], request;
    MPI_Message first, second;
    MPI_Status status;

    MPI_Iprobe(MPI_ANY_SOURCE, 99, WORLD, &found, &status);
    CHECK(!found);
    for (int i = 0; i < 3; i++) MPI_Isend(out, i + 1, MPI_INT, along(1), 5, WORLD, &sends[i]);
    MPI_Probe(MPI_ANY_SOURCE, 5, WORLD, &status);
    CHECK(status.MPI_SOURCE == along(-1) && count_of(&status, MPI_INT) == 1);
    CHECK(count_of(&status, MPI_DOUBLE) == MPI_UNDEFINED);

    MPI_Mprobe(MPI_ANY_SOURCE, MPI_ANY_TAG, WORLD, &first, &status);
    do MPI_Improbe(along(-1), 5, WORLD, &found, &second, &status);
    while (!found);
    CHECK(count_of(&status, MPI_INT) == 2);
    MPI_Recv(in, 3, MPI_INT, along(-1), 5, WORLD, &status);
    CHECK(count_of(&status, MPI_INT) == 3);
    MPI_Imrecv(in, 3, MPI_INT, &second, &request);
    MPI_Wait(&request, &status);
    CHECK(count_of(&status, MPI_INT) == 2 && second == MPI_MESSAGE_NULL);
    in[0] = -1;
    MPI_Mrecv(in, 3, MPI_INT, &first, &status);
    CHECK(in[0] == along(-1) && status.MPI_SOURCE == along(-1) && count_of(&status, MPI_INT) == 1);
    MPI_Waitall(3, sends, MPI_STATUSES_IGNORE);

    MPI_Mprobe(MPI_PROC_NULL, 0, WORLD, &first, &status);
    CHECK(first == MPI_MESSAGE_NO_PROC);
    MPI_Mrecv(in, 3, MPI_INT, &first, &status);
    CHECK(status.MPI_SOURCE == MPI_PROC_NULL);
}

static void a_cancelled_receive_takes_nothing(void) {
    int untouched = -1, heard, cancelled;
    MPI_Request request;
    MPI_Status status;
    MPI_Irecv(&untouched, 1, MPI_INT, MPI_ANY_SOURCE, 9, WORLD, &request);
    MPI_Cancel(&request);
    MPI_Wait(&request, &status);
    MPI_Test_cancelled(&status, &cancelled);
    CHECK(cancelled);
    MPI_Barrier(WORLD);
    MPI_Sendrecv(&rank, 1, MPI_INT, along(1), 9, &heard, 1, MPI_INT, along(-1), 9, WORLD, &status);
    MPI_Test_cancelled(&status, &cancelled);
    CHECK(!cancelled && heard == along(-1) && untouched == -1);
}

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    modes();
    a_synchronous_send_waits_for_its_receive();
    MPI_Barrier(WORLD);
    wildcards_keep_each_senders_order();
    exchanges();
    probes();
    a_cancelled_receive_takes_nothing();
    return pass("point_to_point");
}
