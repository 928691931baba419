/* Groups, and making communicators and intercommunicators. */
#include "check.h"

static int compared(MPI_Comm first, MPI_Comm second) {
    int result;
    MPI_Comm_compare(first, second, &result);
    return result;
}

static void groups(void) {
    MPI_Group world, even, odd, both, none;
    int result, last = size - 1, found;
    MPI_Comm_group(WORLD, &world);
    MPI_Group_range_incl(world, 1, (int[][3]){{last / 2 * 2, 0, -2}}, &even);
    MPI_Group_difference(world, even, &odd);
    MPI_Group_union(even, odd, &both);
    MPI_Group_compare(both, world, &result);
    CHECK(result == (size > 2 ? MPI_SIMILAR : MPI_IDENT));
    MPI_Group_rank(odd, &found);
    CHECK(found == (rank % 2 ? rank / 2 : MPI_UNDEFINED));
    MPI_Group_translate_ranks(world, 1, (int[]){0}, even, &found);
    CHECK(found == last / 2);
    MPI_Group_intersection(even, odd, &none);
    CHECK(none == MPI_GROUP_EMPTY);
    MPI_Group_free(&none);
    MPI_Group_excl(world, 1, &last, &both);
    MPI_Group_size(both, &found);
    CHECK(found == last);

    MPI_Comm created, alone;
    MPI_Comm_create(WORLD, even, &created);
    CHECK((created == MPI_COMM_NULL) == rank % 2);
    if (rank % 2) return;
    MPI_Comm_create_group(WORLD, even, 5, &alone);
    MPI_Comm_free(&created);
    MPI_Comm_create_from_group(even, "even", MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL, &created);
    MPI_Group_free(&even);
    CHECK(rank_in(alone) == last / 2 - rank / 2 && compared(created, alone) == MPI_CONGRUENT);
    CHECK(sum_over(alone, 1) == last / 2 + 1 && sum_over(created, 1) == last / 2 + 1);
}

static void a_split_renumbers_sources(void) {
    MPI_Comm part;
    MPI_Status status;
    int heard;
    MPI_Comm_split(WORLD, rank % 3 == 2 ? MPI_UNDEFINED : rank % 3, -rank, &part);
    CHECK((part == MPI_COMM_NULL) == (rank % 3 == 2));
    if (part == MPI_COMM_NULL) return;
    int own = rank_in(part), members = size_of(part);
    CHECK(own == (size - 1 - rank) / 3);
    MPI_Sendrecv(&own, 1, MPI_INT, (own + 1) % members, 0, &heard, 1, MPI_INT, MPI_ANY_SOURCE, 0, part, &status);
    CHECK(status.MPI_SOURCE == heard && heard == (own + members - 1) % members);
    MPI_Comm_free(&part);
}

static void duplicates_keep_messages_apart(void) {
    /* MPICH runs out at about 2,000. */
    int count = is_regrow() ? 70000 : 100, heard, one = 1, two = 2;
    MPI_Comm copy, *many = malloc(count * sizeof *many);
    MPI_Request sends[2];
    MPI_Comm_dup(WORLD, &copy);
    CHECK(compared(WORLD, copy) == MPI_CONGRUENT && compared(copy, copy) == MPI_IDENT);
    MPI_Isend(&one, 1, MPI_INT, along(1), 0, WORLD, &sends[0]);
    MPI_Isend(&two, 1, MPI_INT, along(1), 0, copy, &sends[1]);
    MPI_Recv(&heard, 1, MPI_INT, MPI_ANY_SOURCE, MPI_ANY_TAG, copy, MPI_STATUS_IGNORE);
    CHECK(heard == 2);
    MPI_Recv(&heard, 1, MPI_INT, along(-1), 0, WORLD, MPI_STATUS_IGNORE);
    MPI_Waitall(2, sends, MPI_STATUSES_IGNORE);
    for (int i = 0; i < count; i++) MPI_Comm_dup(MPI_COMM_SELF, &many[i]);
    for (int i = 0; i < count; i++) MPI_Comm_free(&many[i]);
}

/* Ranks that are multiples of three on one side, and the rest on the other. */
static int side_of(int r) { return r % 3 != 0; }

static void collectives_between_groups(MPI_Comm inter, const int *remote, int remote_size) {
    int *all = ints(remote_size), *out = ints(remote_size), expected = 0, word = rank, sum = -1;
    for (int r = 0; r < remote_size; r++) expected += remote[r], out[r] = 100 * rank + remote[r];
    MPI_Barrier(inter);
    CHECK(sum_over(inter, rank) == expected);
    MPI_Allgather(&rank, 1, MPI_INT, all, 1, MPI_INT, inter);
    CHECK(!memcmp(all, remote, remote_size * sizeof *all));
    MPI_Alltoall(out, 1, MPI_INT, all, 1, MPI_INT, inter);
    for (int r = 0; r < remote_size; r++) CHECK(all[r] == 100 * remote[r] + rank);

    int root = side_of(rank) ? 0 : rank == 0 ? MPI_ROOT : MPI_PROC_NULL;
    MPI_Bcast(&word, 1, MPI_INT, root, inter);
    CHECK(word == (side_of(rank) ? 0 : rank));
    MPI_Reduce(&rank, &sum, 1, MPI_INT, MPI_SUM, root, inter);
    MPI_Gather(&rank, 1, MPI_INT, all, 1, MPI_INT, root, inter);
    CHECK(rank != 0 || (sum == expected && !memcmp(all, remote, remote_size * sizeof *all)));
    MPI_Scatter(out, 1, MPI_INT, &word, 1, MPI_INT, root, inter);
    CHECK(word == rank);
}

static void intercommunicators(void) {
    MPI_Comm local, inter, copy, merged, firsts;
    int side = side_of(rank), *remote = ints(size), remote_size = 0, found;
    for (int r = 0; r < size; r++)
        if (side_of(r) != side) remote[remote_size++] = r;
    MPI_Comm_split(WORLD, side, 0, &local);
    MPI_Intercomm_create(local, size_of(local) - 1, WORLD, remote[remote_size - 1], 3, &inter);
    MPI_Comm_remote_size(inter, &found);
    CHECK(found == remote_size && rank_in(inter) == rank_in(local));
    MPI_Comm_dup(inter, &copy);
    collectives_between_groups(copy, remote, remote_size);

    MPI_Comm_split(inter, rank_in(inter) ? MPI_UNDEFINED : 0, 0, &firsts);
    CHECK((firsts != MPI_COMM_NULL) == (rank < 2));
    if (rank < 2) {
        MPI_Sendrecv(&rank, 1, MPI_INT, 0, 0, &found, 1, MPI_INT, 0, 0, firsts, MPI_STATUS_IGNORE);
        CHECK(found == 1 - rank);
    }
    MPI_Intercomm_merge(inter, !side, &merged);
    CHECK(rank_in(merged) == rank_in(local) + (side ? 0 : remote_size) && sum_over(merged, 1) == size);
}

/* The standard allows neither, but MPICH does. */
static void a_color_may_be_negative_and_an_empty_message_needs_no_datatype(void) {
    MPI_Comm part;
    MPI_Comm_split(WORLD, -1 - rank % 2, 0, &part);
    CHECK(rank_in(part) == rank / 2 && size_of(part) == (size + 1 - rank % 2) / 2);
    MPI_Sendrecv(NULL, 0, MPI_DATATYPE_NULL, along(1), 0, NULL, 0, MPI_DATATYPE_NULL, along(-1), 0, WORLD, MPI_STATUS_IGNORE);
    MPI_Bcast(NULL, 0, MPI_DATATYPE_NULL, 0, part);
    MPI_Comm_free(&part);
}

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    groups();
    a_split_renumbers_sources();
    a_color_may_be_negative_and_an_empty_message_needs_no_datatype();
    duplicates_keep_messages_apart();
    if (size > 1) intercommunicators();
    return pass("communicators");
}
