/* One-sided calls: each kind of window and epoch, the order and progress that MPI demands, and errors. */
#include "check.h"

enum { CELLS = 12 };

static MPI_Group group_of(int count, const int *members) {
    MPI_Group world, group;
    MPI_Comm_group(WORLD, &world);
    MPI_Group_incl(world, count, members, &group);
    MPI_Group_free(&world);
    return group;
}

static MPI_Group only(int member) { return group_of(1, &member); }

static MPI_Win zeroed(int **cells) {
    MPI_Win window;
    MPI_Win_allocate(CELLS * sizeof(int), sizeof(int), MPI_INFO_NULL, WORLD, cells, &window);
    memset(*cells, 0, CELLS * sizeof(int));
    MPI_Barrier(WORLD);
    return window;
}

static void fences_move_strided_data(void) {
    int *cells, given[3] = {rank + 1, rank + 2, rank + 3}, got[6] = {0}, left = along(-1);
    MPI_Win window = zeroed(&cells);
    MPI_Datatype column, sparse;
    MPI_Type_vector(3, 1, 4, MPI_INT, &column), MPI_Type_vector(3, 1, 2, MPI_INT, &sparse);
    MPI_Type_commit(&column), MPI_Type_commit(&sparse);
    MPI_Win_fence(MPI_MODE_NOPRECEDE, window);
    MPI_Put_c(given, 3, MPI_INT, along(1), 1, 1, column, window);
    MPI_Accumulate(given, 3, MPI_INT, 0, 2, 1, column, MPI_MAX, window);
    MPI_Put(given, 3, MPI_INT, MPI_PROC_NULL, 0, 3, MPI_INT, window);
    MPI_Win_fence(0, window);
    CHECK(cells[0] == 0 && cells[1] == left + 1 && cells[5] == left + 2 && cells[9] == left + 3);
    MPI_Get(got, 1, sparse, 0, 2, 1, column, window);
    MPI_Type_free(&column), MPI_Type_free(&sparse);
    MPI_Win_fence(MPI_MODE_NOSUCCEED, window);
    CHECK(got[0] == size && got[1] == 0 && got[2] == size + 1 && got[4] == size + 2);
    MPI_Win_free(&window);
    CHECK(window == MPI_WIN_NULL);
}

/* A target may still be in its fence when the lock comes. */
static void a_lock_after_a_fence_sees_what_the_fence_completed(void) {
    int *cells;
    MPI_Win window = zeroed(&cells);
    for (int round = 1; round <= 30; round++) {
        int got;
        MPI_Win_fence(0, window);
        MPI_Put(&round, 1, MPI_INT, along(1), 0, 1, MPI_INT, window);
        MPI_Win_fence(MPI_MODE_NOSUCCEED, window);
        MPI_Win_lock(MPI_LOCK_SHARED, along(2), MPI_MODE_NOCHECK, window);
        MPI_Get(&got, 1, MPI_INT, along(2), 0, 1, MPI_INT, window);
        MPI_Win_unlock(along(2), window);
        CHECK(got == round);
    }
    MPI_Win_free(&window);
}

/* The target is in a receive, for what its origin sends only once the epoch is complete. */
static void a_fetch_waits_for_the_post_and_needs_no_wait(void) {
    int *cells, got[2], one = 1, token = 0;
    MPI_Win window = zeroed(&cells);
    MPI_Group left = only(along(-1)), right = only(along(1));
    for (int round = 1; round <= 3; round++) {
        cells[0] = round;
        MPI_Win_post(left, 0, window);
        MPI_Win_start(right, 0, window);
        MPI_Get(&got[0], 1, MPI_INT, along(1), 0, 1, MPI_INT, window);
        MPI_Accumulate(&one, 1, MPI_INT, along(1), 1, 1, MPI_INT, MPI_SUM, window);
        MPI_Fetch_and_op(&one, &got[1], MPI_INT, along(1), 1, MPI_SUM, window);
        MPI_Accumulate(&round, 1, MPI_INT, along(1), 1, 1, MPI_INT, MPI_REPLACE, window);
        MPI_Win_complete(window);
        MPI_Sendrecv_replace(&token, 1, MPI_INT, along(1), 0, along(-1), 0, WORLD, MPI_STATUS_IGNORE);
        for (int is_over = 0; !is_over;) MPI_Win_test(window, &is_over);
        CHECK(got[0] == round && got[1] == round && cells[1] == round);
    }
    MPI_Group_free(&left), MPI_Group_free(&right);
    MPI_Win_free(&window);
}

/* The last ranks come first, and also fetch other cells. */
static void an_active_epoch_accumulates_in_order_of_rank(void) {
    double cells[3] = {0}, expected = 0, got[2], term = 0;
    for (int origin = 0; origin < size; origin++) {
        double next = (origin % 2 ? -1e16 : 1e16) / (origin + 1) + 0.3;
        expected += next, term = origin == rank ? next : term;
    }
    MPI_Win window;
    MPI_Group world, first = only(0);
    MPI_Comm_group(WORLD, &world);
    MPI_Win_create(cells, sizeof cells, sizeof *cells, MPI_INFO_NULL, WORLD, &window);
    for (int is_fenced = 0; is_fenced < 2; is_fenced++) {
        cells[1] = 0;
        if (!is_fenced && rank == 0) MPI_Win_post(world, 0, window);
        is_fenced ? MPI_Win_fence(0, window) : MPI_Win_start(first, 0, window);
        usleep(1000 * (size - rank));
        MPI_Accumulate(&term, 1, MPI_DOUBLE, 0, 1, 1, MPI_DOUBLE, MPI_SUM, window);
        MPI_Get(&got[0], 1, MPI_DOUBLE, 0, 0, 1, MPI_DOUBLE, window);
        MPI_Fetch_and_op(&term, &got[1], MPI_DOUBLE, 0, 2, MPI_MAX, window);
        is_fenced ? MPI_Win_fence(0, window) : MPI_Win_complete(window);
        if (!is_fenced && rank == 0) MPI_Win_wait(window);
        CHECK(rank || !is_regrow() || cells[1] == expected);
    }
    MPI_Group_free(&world), MPI_Group_free(&first);
    MPI_Win_free(&window);
}

static void locks_exclude_and_atomics_are_atomic(void) {
    int *cells, one = 1, tickets = 0, wins = 0;
    MPI_Win window = zeroed(&cells);
    for (int round = 0; round < 5; round++) {
        int value, seen;
        MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, window);
        MPI_Get(&value, 1, MPI_INT, 0, 0, 1, MPI_INT, window);
        MPI_Win_flush_local(0, window);
        value++;
        MPI_Put(&value, 1, MPI_INT, 0, 0, 1, MPI_INT, window);
        MPI_Win_unlock(0, window);

        MPI_Request request;
        MPI_Win_lock_all(0, window);
        MPI_Rget_accumulate(&one, 1, MPI_INT, &value, 1, MPI_INT, 0, 1, 1, MPI_INT, MPI_SUM, window, &request);
        MPI_Wait(&request, MPI_STATUS_IGNORE);
        tickets += value;
        MPI_Compare_and_swap(&(int){1}, &(int){0}, &seen, MPI_INT, 0, 2 + round, window);
        MPI_Win_unlock_all(window);
        wins += !seen;
    }
    CHECK(sum_over(WORLD, tickets) == 5 * size * (5 * size - 1) / 2 && sum_over(WORLD, wins) == 5);
    MPI_Win_lock(MPI_LOCK_SHARED, rank, 0, window);
    CHECK(rank || cells[0] == 5 * size);
    MPI_Win_unlock(rank, window);
    MPI_Win_free(&window);
}

/* Rank 0 only ever uses its own window. MPICH then serves nobody. */
static void a_rank_that_watches_its_own_window_serves_others(void) {
    int *cells, one = 1;
    MPI_Win window = zeroed(&cells);
    for (int way = 0; way < 3; way++) {
        for (int seen = 0; rank == 0 && seen < size - 1;) {
            MPI_Win_lock(MPI_LOCK_SHARED, 0, way ? MPI_MODE_NOCHECK : 0, window);
            if (way == 1) MPI_Fetch_and_op(NULL, &seen, MPI_INT, 0, way, MPI_NO_OP, window);
            else seen = cells[way];
            while (way == 2 && (seen = cells[way]) < size - 1) MPI_Win_sync(window);
            MPI_Win_unlock(0, window);
        }
        if (rank == 0) continue;
        MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, window);
        MPI_Accumulate(&one, 1, MPI_INT, 0, way, 1, MPI_INT, MPI_SUM, window);
        MPI_Win_unlock(0, window);
    }
    MPI_Win_free(&window);
}

static void a_lock_gets_past_a_flood_of_unexpected_messages(void) {
    enum { MESSAGES = 48, BYTES = 512 << 10 };
    int *cells;
    MPI_Win window = zeroed(&cells);
    char *payload = calloc(BYTES, 1);
    MPI_Request requests[MESSAGES];
    if (size > 2 && rank == 1) {
        for (int i = 0; i < MESSAGES; i++) MPI_Isend(payload, BYTES, MPI_BYTE, 0, 0, WORLD, &requests[i]);
        MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, window);
        MPI_Put(&size, 1, MPI_INT, 0, 0, 1, MPI_INT, window);
        MPI_Win_unlock(0, window);
        MPI_Send(NULL, 0, MPI_BYTE, 2, 0, WORLD);
        MPI_Waitall(MESSAGES, requests, MPI_STATUSES_IGNORE);
    } else if (size > 2 && rank == 2) {
        MPI_Recv(NULL, 0, MPI_BYTE, 1, 0, WORLD, MPI_STATUS_IGNORE);
        MPI_Send(NULL, 0, MPI_BYTE, 0, 0, WORLD);
    } else if (size > 2 && rank == 0) {
        MPI_Recv(NULL, 0, MPI_BYTE, 2, 0, WORLD, MPI_STATUS_IGNORE);
        CHECK(cells[0] == size);
        for (int i = 0; i < MESSAGES; i++) MPI_Recv(payload, BYTES, MPI_BYTE, 1, 0, WORLD, MPI_STATUS_IGNORE);
    }
    MPI_Win_free(&window);
    free(payload);
}

static void a_dynamic_window_reaches_only_what_is_attached(void) {
    enum { BYTES = 300000 };
    unsigned char *own = malloc(2 * BYTES), *got = malloc(BYTES);
    MPI_Aint address, theirs;
    MPI_Win window;
    MPI_Request request;
    fill(own, BYTES, rank), MPI_Get_address(own, &address);
    MPI_Win_create_dynamic(MPI_INFO_NULL, WORLD, &window);
    MPI_Win_set_errhandler(window, MPI_ERRORS_RETURN);
    MPI_Win_attach(window, own, BYTES);
    MPI_Sendrecv(&address, 1, MPI_AINT, along(-1), 0, &theirs, 1, MPI_AINT, along(1), 0, WORLD, MPI_STATUS_IGNORE);
    MPI_Win_lock_all(MPI_MODE_NOCHECK, window);
    MPI_Rget(got, BYTES, MPI_BYTE, along(1), theirs, BYTES, MPI_BYTE, window, &request);
    CHECK(MPI_Win_flush(along(1), window) == MPI_SUCCESS && is_filled(got, BYTES, along(1)));
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    if (is_regrow() && size > 1) {
        MPI_Put(got, 2, MPI_BYTE, along(1), theirs + BYTES - 1, 2, MPI_BYTE, window);
        FAILS(MPI_ERR_RMA_RANGE, MPI_Win_flush(along(1), window));
        MPI_Get(got, 1, MPI_BYTE, along(1), 8, 1, MPI_BYTE, window);
        FAILS(MPI_ERR_RMA_RANGE, MPI_Win_flush_local_all(window));
    }
    CHECK(MPI_Win_unlock_all(window) == MPI_SUCCESS);
    MPI_Barrier(WORLD);
    CHECK(is_filled(own, BYTES, rank) && MPI_Win_detach(window, own) == MPI_SUCCESS);
    MPI_Win_free(&window);
    free(own), free(got);
}

/* MPICH lets some of these through. */
static void wrong_calls_fail_and_change_nothing(void) {
    int *cells, value[2] = {7, 7}, to = along(1);
    MPI_Win window = zeroed(&cells);
    MPI_Request request;
    MPI_Win_set_errhandler(window, MPI_ERRORS_RETURN);
    FAILS(MPI_ERR_RMA_SYNC, MPI_Put(value, 1, MPI_INT, to, 0, 1, MPI_INT, window));
    FAILS(MPI_ERR_RMA_SYNC, MPI_Win_flush(to, window));
    FAILS(MPI_ERR_RMA_SYNC, MPI_Win_unlock_all(window));
    FAILS(MPI_ERR_RMA_SYNC, MPI_Win_wait(window));
    FAILS(MPI_ERR_LOCKTYPE, MPI_Win_lock(0, to, 0, window));
    FAILS(MPI_ERR_ASSERT, MPI_Win_fence(1, window));
    FAILS(MPI_ERR_RMA_FLAVOR, MPI_Win_attach(window, value, sizeof value));
    MPI_Win_fence(0, window);
    FAILS(MPI_ERR_RMA_SYNC, MPI_Rget(value, 1, MPI_INT, to, 0, 1, MPI_INT, window, &request));
    FAILS(MPI_ERR_RANK, MPI_Put(value, 1, MPI_INT, size, 0, 1, MPI_INT, window));
    FAILS(MPI_ERR_DISP, MPI_Put(value, 1, MPI_INT, to, -1, 1, MPI_INT, window));
    FAILS(MPI_ERR_RMA_RANGE, MPI_Put(value, 2, MPI_INT, to, CELLS - 1, 2, MPI_INT, window));
    FAILS(MPI_ERR_RMA_RANGE, MPI_Put(value, 1, MPI_INT, to, INT64_MAX / 2 + 1, 1, MPI_INT, window));
    FAILS(MPI_ERR_COUNT, MPI_Put(value, 1, MPI_INT, to, 0, -1, MPI_INT, window));
    FAILS(MPI_ERR_TRUNCATE, MPI_Put(value, 2, MPI_INT, to, 0, 1, MPI_INT, window));
    FAILS(MPI_ERR_TRUNCATE, MPI_Get(value, 1, MPI_INT, to, 0, 2, MPI_INT, window));
    FAILS(MPI_ERR_TYPE, MPI_Accumulate(value, 1, MPI_FLOAT, to, 0, 1, MPI_INT, MPI_SUM, window));
    FAILS(MPI_ERR_OP, MPI_Accumulate(value, 1, MPI_FLOAT, to, 0, 1, MPI_FLOAT, MPI_BOR, window));
    FAILS(MPI_ERR_OP, MPI_Accumulate(value, 1, MPI_INT, to, 0, 1, MPI_INT, MPI_NO_OP, window));
    CHECK(MPI_Win_fence(0, window) == MPI_SUCCESS);
    for (int i = 0; i < CELLS; i++) CHECK(cells[i] == 0);
    MPI_Win_free(&window);
}

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    fences_move_strided_data();
    a_lock_after_a_fence_sees_what_the_fence_completed();
    a_fetch_waits_for_the_post_and_needs_no_wait();
    an_active_epoch_accumulates_in_order_of_rank();
    locks_exclude_and_atomics_are_atomic();
    if (is_regrow()) a_rank_that_watches_its_own_window_serves_others();
    a_lock_gets_past_a_flood_of_unexpected_messages();
    a_dynamic_window_reaches_only_what_is_attached();
    if (is_regrow()) wrong_calls_fail_and_change_nothing();
    return pass("windows");
}
