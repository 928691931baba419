/* Rounds of one-sided calls, in which an operation that is lost, repeated or applied elsewhere in replay shows.
 *
 *   passive   tickets, a chain under exclusive locks, and a flag for which each rank watches its own window.
 *             All that is sent, printed and written depends on the order in which targets served.
 *   mixed     the same, amid synchronous sends, wildcards, polls, a collective in the background and long answers.
 *   active    sums of reals between fences and after MPI_Win_start. The answer is the same in every run.
 *   readers   odd ranks read under MPI_Win_lock_all, while even ones write under exclusive locks on different ranks.
 *   idle      a ring of ordinary messages, beside a window that nobody uses.
 */
#include "testing.h"

#include <stddef.h>

enum { CHAIN = 3000, FIELD = 300000 };

static struct Exposed {
    uint64_t tickets, flag, links, chain[CHAIN];
    double sums[2];
    unsigned char field[FIELD];
} *own;
static MPI_Win window;

#define AT(member) offsetof(struct Exposed, member)

static uint64_t total(uint64_t value) {
    MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD);
    return value;
}

/* For each target, the sum of a hash of each ticket that this rank has drawn there. */
static uint64_t *drawn;

static uint64_t passive_round(long round, uint64_t digest) {
    static uint64_t copy[1 + CHAIN];
    uint64_t one = 1, ticket, flag = round + 1;
    int host = round % size, target = digest % size;
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, host, 0, window);
    MPI_Get(copy, 1 + CHAIN, MPI_UINT64_T, host, AT(links), 1 + CHAIN, MPI_UINT64_T, window);
    MPI_Win_flush(host, window);
    REQUIRE(copy[1] == copy[CHAIN], "rank %d's chain is torn", host);
    copy[0]++, copy[1] = copy[CHAIN] = digest = mix(digest, copy[1]);
    MPI_Put(copy, 2, MPI_UINT64_T, host, AT(links), 2, MPI_UINT64_T, window);
    MPI_Put(copy + 2, CHAIN - 1, MPI_UINT64_T, host, AT(chain[1]), CHAIN - 1, MPI_UINT64_T, window);
    MPI_Win_unlock(host, window);

    MPI_Win_lock_all(0, window);
    MPI_Fetch_and_op(&one, &ticket, MPI_UINT64_T, target, AT(tickets), MPI_SUM, window);
    MPI_Win_unlock_all(window);
    drawn[target] += mix(0, ticket);

    MPI_Win_lock_all(MPI_MODE_NOCHECK, window);
    MPI_Accumulate(&flag, 1, MPI_UINT64_T, along(1), AT(flag), 1, MPI_UINT64_T, MPI_REPLACE, window);
    while (own->flag < flag) MPI_Win_sync(window);
    MPI_Win_unlock_all(window);
    /* Others are changing these, so their values show at which of this rank's calls that was done. */
    digest = pass_round(mix(digest, ticket + own->tickets));
    if (round % 8 == 0) {
        char name[32];
        sprintf(name, "seen-%d", rank);
        FILE *seen = fopen(name, "a");
        fprintf(seen, "%" PRIu64 "\n", own->tickets), fclose(seen);
        printf("rank %d has seen %" PRIu64 "\n", rank, own->tickets);
    }
    return mix(digest, own->links);
}

static uint64_t mixed_round(long round, uint64_t digest) {
    static unsigned char field[FIELD];
    uint64_t sent = digest, heard, sum;
    MPI_Request requests[4];
    MPI_Iallreduce(&sent, &sum, 1, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD, &requests[0]);
    MPI_Issend(&sent, 1, MPI_UINT64_T, along(2), 1, MPI_COMM_WORLD, &requests[1]);
    MPI_Irecv(&heard, 1, MPI_UINT64_T, MPI_ANY_SOURCE, 1, MPI_COMM_WORLD, &requests[2]);
    MPI_Win_lock(MPI_LOCK_SHARED, along(-1), 0, window);
    MPI_Rget(field, FIELD, MPI_BYTE, along(-1), AT(field), FIELD, MPI_BYTE, window, &requests[3]);
    for (int index = 0, is_found; index != MPI_UNDEFINED; digest = mix(digest, index + own->tickets)) {
        if (round % 2) MPI_Waitany(3, requests + 1, &index, MPI_STATUS_IGNORE);
        else for (is_found = 0; !is_found;) MPI_Testany(3, requests + 1, &index, &is_found, MPI_STATUS_IGNORE);
        if (index == 2) MPI_Win_unlock(along(-1), window);
    }
    REQUIRE(is_filled(field, FIELD, along(-1)), "a long answer is wrong");
    digest = passive_round(round, mix(digest, heard));
    MPI_Wait(&requests[0], MPI_STATUS_IGNORE);
    return mix(digest, sum);
}

static void check_passive(long rounds) {
    MPI_Allreduce(MPI_IN_PLACE, drawn, size, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD);
    for (uint64_t ticket = 0; ticket < own->tickets; ticket++) drawn[rank] -= mix(0, ticket);
    REQUIRE(drawn[rank] == 0, "a ticket was drawn twice or not at all");
    REQUIRE(total(own->tickets) == (uint64_t)rounds * size, "tickets were lost or repeated");
    REQUIRE(total(own->links) == (uint64_t)rounds * size, "a lock did not exclude");
}

static uint64_t active_round(long round, uint64_t digest) {
    double term = (double)(int64_t)digest / (1 + digest % 1000003), fetched;
    uint64_t theirs;
    MPI_Group world;
    MPI_Comm_group(MPI_COMM_WORLD, &world);
    MPI_Win_fence(MPI_MODE_NOPRECEDE, window);
    for (int to = 0; to < size; to++) MPI_Accumulate(&term, 1, MPI_DOUBLE, to, AT(sums[0]), 1, MPI_DOUBLE, MPI_SUM, window);
    MPI_Get_accumulate(&term, 1, MPI_DOUBLE, &fetched, 1, MPI_DOUBLE, round % size, AT(sums[1]), 1, MPI_DOUBLE, MPI_SUM, window);
    MPI_Win_fence(MPI_MODE_NOSUCCEED, window);

    own->flag = digest;
    MPI_Win_post(world, 0, window);
    MPI_Win_start(world, 0, window);
    for (int to = 0; to < size; to++) MPI_Accumulate(&term, 1, MPI_DOUBLE, to, AT(sums[1]), 1, MPI_DOUBLE, MPI_SUM, window);
    MPI_Get(&theirs, 1, MPI_UINT64_T, along(1), AT(flag), 1, MPI_UINT64_T, window);
    MPI_Win_complete(window);
    if (round % 2) MPI_Win_wait(window);
    else for (int is_over = 0; !is_over;) MPI_Win_test(window, &is_over);
    MPI_Group_free(&world);
    return mix(mix(mix(digest + theirs, bits_of(fetched)), bits_of(own->sums[0])), bits_of(own->sums[1]));
}

static void read_or_write(long round) {
    uint64_t value = 1;
    int target = along(round % size);
    rank % 2 ? MPI_Win_lock_all(0, window) : MPI_Win_lock(MPI_LOCK_EXCLUSIVE, target, 0, window);
    for (unsigned turn = 0; turn < 2; turn++) {
        uint64_t before;
        MPI_Fetch_and_op(&value, &before, MPI_UINT64_T, target, AT(links), rank % 2 ? MPI_NO_OP : MPI_SUM, window);
        MPI_Win_flush(target, window);
        REQUIRE(before % 2 == (rank % 2 ? 0 : turn), "a lock did not exclude");
    }
    rank % 2 ? MPI_Win_unlock_all(window) : MPI_Win_unlock(target, window);
}

int main(int argc, char **argv) {
    start(&argc, &argv, 2, "passive|mixed|active|readers|idle ROUNDS");
    int is_mixed = !strcmp(argv[1], "mixed"), is_active = !strcmp(argv[1], "active");
    int is_passive = is_mixed || !strcmp(argv[1], "passive");
    Length length = length_of(argv[2], 1);
    own = calloc(1, sizeof *own), drawn = calloc(size, sizeof *drawn);
    fill(own->field, FIELD, rank);
    MPI_Win_create(own, sizeof *own, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
    uint64_t digest = mix(0, rank);
    long round = 0;
    while (has_more(&length, round)) {
        if (is_passive) digest = (is_mixed ? mixed_round : passive_round)(round, digest);
        else if (!strcmp(argv[1], "readers")) read_or_write(round);
        else digest = is_active ? active_round(round, digest) : pass_round(digest);
        report_progress(++round, length.least);
    }
    MPI_Win_free(&window);
    if (is_passive) check_passive(round);
    digest = total(digest);
    if (rank == 0 && !is_passive) printf("RESULT %016" PRIx64 "\n", digest);
    return pass("one_sided");
}
