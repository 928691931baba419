/* Every way of waiting and testing, and persistent and generalized requests. */
#include "check.h"

enum { COUNT = 6 };
enum Way { WAITANY, WAITSOME, TESTANY, TESTSOME, WAYS };

/* Returns how many completed, or MPI_UNDEFINED once all are null. */
static int complete_some(enum Way way, MPI_Request *requests, int *indices, MPI_Status *statuses) {
    int done = 1;
    if (way == WAITSOME) MPI_Waitsome(COUNT + 1, requests, &done, indices, statuses);
    if (way == TESTSOME) MPI_Testsome(COUNT + 1, requests, &done, indices, statuses);
    if (way == WAITANY) MPI_Waitany(COUNT + 1, requests, indices, statuses);
    if (way == TESTANY) MPI_Testany(COUNT + 1, requests, indices, &done, statuses);
    return (way == WAITANY || way == TESTANY) && done && *indices == MPI_UNDEFINED ? MPI_UNDEFINED : done;
}

static void each_request_is_reported_once(enum Way way) {
    int in[COUNT + 1], out[COUNT + 1], seen[COUNT + 1] = {0}, indices[COUNT + 1], done;
    MPI_Request receives[COUNT + 1] = {MPI_REQUEST_NULL}, sends[COUNT];
    MPI_Status statuses[COUNT + 1];
    for (int i = 1; i <= COUNT; i++) MPI_Irecv(&in[i], 1, MPI_INT, along(-i), i, WORLD, &receives[i]);
    for (int i = COUNT; i > 0; i--) {
        out[i] = rank + 100 * i;
        MPI_Isend(&out[i], 1, MPI_INT, along(i), i, WORLD, &sends[i - 1]);
    }
    while ((done = complete_some(way, receives, indices, statuses)) != MPI_UNDEFINED)
        for (int j = 0; j < done; j++) {
            int i = indices[j];
            CHECK(!seen[i]++ && statuses[j].MPI_TAG == i && in[i] == along(-i) + 100 * i);
            CHECK(receives[i] == MPI_REQUEST_NULL);
        }
    for (int i = 1; i <= COUNT; i++) CHECK(seen[i]);
    do MPI_Testall(COUNT, sends, &done, MPI_STATUSES_IGNORE);
    while (!done);
}

static void testing_all_completes_none_until_it_can_complete_all(void) {
    int in[2], done;
    MPI_Request requests[2];
    MPI_Status status;
    for (int tag = 0; tag < 2; tag++) MPI_Irecv(&in[tag], 1, MPI_INT, along(-1), tag, WORLD, &requests[tag]);
    MPI_Send(&rank, 1, MPI_INT, along(1), 0, WORLD);
    do MPI_Request_get_status(requests[0], &done, &status);
    while (!done);
    CHECK(status.MPI_SOURCE == along(-1) && in[0] == along(-1));
    MPI_Testall(2, requests, &done, MPI_STATUSES_IGNORE);
    CHECK(!done && requests[0] != MPI_REQUEST_NULL);
    MPI_Barrier(WORLD);
    MPI_Send(&rank, 1, MPI_INT, along(1), 1, WORLD);
    MPI_Wait(&requests[0], &status);
    CHECK(status.MPI_SOURCE == along(-1) && status.MPI_TAG == 0);
    MPI_Wait(&requests[1], &status);
}

static void persistent(void) {
    int out, in[2], index;
    MPI_Request requests[4];
    MPI_Recv_init(&in[0], 1, MPI_INT, along(-1), 0, WORLD, &requests[0]);
    MPI_Recv_init(&in[1], 1, MPI_INT, MPI_ANY_SOURCE, 1, WORLD, &requests[1]);
    MPI_Send_init(&out, 1, MPI_INT, along(1), 0, WORLD, &requests[2]);
    MPI_Ssend_init(&out, 1, MPI_INT, along(-1), 1, WORLD, &requests[3]);
    for (int step = 0; step < 5; step++) {
        out = rank + step;
        MPI_Startall(3, requests);
        MPI_Start(&requests[3]);
        MPI_Waitall(4, requests, MPI_STATUSES_IGNORE);
        CHECK(in[0] == along(-1) + step && in[1] == along(1) + step && requests[2] != MPI_REQUEST_NULL);
        MPI_Waitany(4, requests, &index, MPI_STATUS_IGNORE);
        CHECK(index == MPI_UNDEFINED);
    }
    for (int i = 0; i < 4; i++) MPI_Request_free(&requests[i]);
    CHECK(requests[0] == MPI_REQUEST_NULL);
}

static void a_freed_send_still_arrives(void) {
    int heard;
    MPI_Request request;
    MPI_Issend(&rank, 1, MPI_INT, along(1), 3, WORLD, &request);
    MPI_Request_free(&request);
    MPI_Recv(&heard, 1, MPI_INT, along(-1), 3, WORLD, MPI_STATUS_IGNORE);
    CHECK(heard == along(-1));
}

static int query(void *calls, MPI_Status *status) {
    (void)calls;
    MPI_Status_set_cancelled(status, 0);
    return MPI_Status_set_elements(status, MPI_INT, 3);
}
static int release(void *calls) { return *(int *)calls += 10, MPI_SUCCESS; }
static int cancel(void *calls, int complete) { return *(int *)calls += !complete, MPI_SUCCESS; }

static void generalized(void) {
    int calls = 0, done;
    MPI_Request request;
    MPI_Status status;
    MPI_Grequest_start(query, release, cancel, &calls, &request);
    MPI_Test(&request, &done, &status);
    MPI_Cancel(&request);
    CHECK(!done && calls == 1);
    MPI_Grequest_complete(request);
    MPI_Wait(&request, &status);
    CHECK(calls == 11 && count_of(&status, MPI_INT) == 3);
}

static void a_synchronous_send_to_self_is_complete_once_received(void) {
    for (int sent = 0; sent < 50; sent++) {
        int received, done;
        MPI_Request request;
        MPI_Issend(&sent, 1, MPI_INT, 0, 0, MPI_COMM_SELF, &request);
        MPI_Test(&request, &done, MPI_STATUS_IGNORE);
        CHECK(!done);
        MPI_Recv(&received, 1, MPI_INT, 0, 0, MPI_COMM_SELF, MPI_STATUS_IGNORE);
        MPI_Test(&request, &done, MPI_STATUS_IGNORE);
        CHECK(done && received == sent);
    }
}

/* Says whether the request at `place` was among those that one call completed. */
static int completes(int call, MPI_Request requests[2], int place) {
    int count = 1, which[2] = {-1, -1}, flag;
    if (call == 0) MPI_Waitsome(2, requests, &count, which, MPI_STATUSES_IGNORE);
    if (call == 1) MPI_Testsome(2, requests, &count, which, MPI_STATUSES_IGNORE);
    if (call == 2) MPI_Waitany(2, requests, which, MPI_STATUS_IGNORE);
    if (call == 3) MPI_Testany(2, requests, which, &flag, MPI_STATUS_IGNORE);
    return which[0] == place || (count == 2 && which[1] == place);
}

/* The array always has a request that is complete: a send, or a receive. The other is a receive or a barrier whose messages have come. */
static void renewed_requests_do_not_starve_another(int call, int is_receiving, int is_barrier) {
    MPI_Request requests[2] = {MPI_REQUEST_NULL, MPI_REQUEST_NULL};
    MPI_Comm pair;
    MPI_Comm_split(WORLD, rank / 2, 0, &pair);
    int peer = size_of(pair) - 1 - rank_in(pair), calls = 0;
    /* One rank of each pair sends all that the other needs, and then says so. */
    if (rank_in(pair) == 1) {
        if (is_barrier) MPI_Ibarrier(pair, &requests[1]);
        else MPI_Send(NULL, 0, MPI_INT, 0, 1, pair);
        MPI_Send(NULL, 0, MPI_INT, 0, 2, pair);
        MPI_Wait(&requests[1], MPI_STATUS_IGNORE);
    }
    if (peer == 0) return (void)MPI_Comm_free(&pair);
    MPI_Recv(NULL, 0, MPI_INT, peer, 2, pair, MPI_STATUS_IGNORE);
    if (is_barrier) MPI_Ibarrier(pair, &requests[1]);
    else MPI_Irecv(NULL, 0, MPI_INT, peer, 1, pair, &requests[1]);
    do {
        CHECK(++calls < 200);
        if (requests[0] != MPI_REQUEST_NULL) continue;
        if (!is_receiving) MPI_Isend(NULL, 0, MPI_INT, MPI_PROC_NULL, 0, WORLD, &requests[0]);
        if (!is_receiving) continue;
        MPI_Irecv(NULL, 0, MPI_INT, 0, 3, MPI_COMM_SELF, &requests[0]);
        MPI_Send(NULL, 0, MPI_INT, 0, 3, MPI_COMM_SELF);
        MPI_Sendrecv(NULL, 0, MPI_INT, 0, 4, NULL, 0, MPI_INT, 0, 4, MPI_COMM_SELF, MPI_STATUS_IGNORE);
    } while (!completes(call, requests, 1));
    MPI_Wait(&requests[0], MPI_STATUS_IGNORE);
    MPI_Comm_free(&pair);
}

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    for (enum Way way = 0; way < WAYS; way++) each_request_is_reported_once(way);
    testing_all_completes_none_until_it_can_complete_all();
    persistent();
    a_freed_send_still_arrives();
    a_synchronous_send_to_self_is_complete_once_received();
    generalized();
    /* Only the calls for some have to be fair. */
    for (int i = 0; i < (is_regrow() ? 16 : 8); i++) renewed_requests_do_not_starve_another(i / 4, i % 2, i / 2 % 2);
    return pass("requests");
}
