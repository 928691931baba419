/* Invalid arguments get MPI's error classes, through the right handler. */
#include "check.h"

static void classes(void) {
    int word = 0, other;
    MPI_Comm comm = WORLD;
    MPI_Group group;
    MPI_Datatype type = MPI_INT;
    FAILS(MPI_ERR_COMM, MPI_Send(&word, 1, MPI_INT, 0, 0, MPI_COMM_NULL));
    FAILS(MPI_ERR_COUNT, MPI_Send(&word, -1, MPI_INT, 0, 0, WORLD));
    FAILS(MPI_ERR_TYPE, MPI_Send(&word, 1, MPI_DATATYPE_NULL, 0, 0, WORLD));
    FAILS(MPI_ERR_RANK, MPI_Send(&word, 1, MPI_INT, size, 0, WORLD));
    FAILS(MPI_ERR_TAG, MPI_Send(&word, 1, MPI_INT, 0, MPI_ANY_TAG, WORLD));
    FAILS(MPI_ERR_BUFFER, MPI_Send(NULL, 1, MPI_INT, 0, 0, WORLD));
    FAILS(MPI_ERR_RANK, MPI_Recv(&word, 1, MPI_INT, -7, 0, WORLD, MPI_STATUS_IGNORE));
    FAILS(MPI_ERR_ROOT, MPI_Bcast(&word, 1, MPI_INT, size, WORLD));
    FAILS(MPI_ERR_OP, MPI_Allreduce(&word, &other, 1, MPI_FLOAT, MPI_BXOR, WORLD));
    FAILS(MPI_ERR_OP, MPI_Allreduce(&word, &other, 1, MPI_INT, MPI_OP_NULL, WORLD));
    FAILS(MPI_ERR_ARG, MPI_Comm_rank(WORLD, NULL));
    FAILS(MPI_ERR_COMM, MPI_Comm_free(&comm));
    FAILS(MPI_ERR_TOPOLOGY, MPI_Cartdim_get(WORLD, &word));
    FAILS(MPI_ERR_DIMS, MPI_Dims_create(7, 2, (int[]){2, 0}));
    FAILS(MPI_ERR_GROUP, MPI_Group_size(MPI_GROUP_NULL, &word));
    MPI_Comm_group(WORLD, &group);
    FAILS(MPI_ERR_RANK, MPI_Group_incl(group, 1, &size, &group));
    FAILS(MPI_ERR_KEYVAL, MPI_Comm_set_attr(WORLD, MPI_KEYVAL_INVALID, NULL));
    FAILS(MPI_ERR_TYPE, MPI_Type_free(&type));
    MPI_Type_contiguous(1, MPI_INT, &type);
    FAILS(MPI_ERR_TYPE, MPI_Send(&word, 1, type, 0, 0, WORLD));
    FAILS(MPI_ERR_REQUEST, MPI_Wait((MPI_Request *)&comm, MPI_STATUS_IGNORE));
}

static void truncation(void) {
    int out[2] = {1, 2}, in[2] = {0, -1};
    MPI_Request requests[2];
    MPI_Status statuses[2];
    MPI_Isend(out, 2, MPI_INT, along(1), 0, WORLD, &requests[0]);
    FAILS(MPI_ERR_TRUNCATE, MPI_Recv(in, 1, MPI_INT, along(-1), 0, WORLD, statuses));
    MPI_Wait(&requests[0], MPI_STATUS_IGNORE);
    MPI_Isend(out, 2, MPI_INT, along(1), 0, WORLD, &requests[0]);
    MPI_Irecv(in, 1, MPI_INT, along(-1), 0, WORLD, &requests[1]);
    FAILS(MPI_ERR_IN_STATUS, MPI_Waitall(2, requests, statuses));
    FAILS(MPI_ERR_TRUNCATE, statuses[1].MPI_ERROR);
    CHECK(statuses[0].MPI_ERROR == MPI_SUCCESS && in[1] == -1);
}

/* An erroneous broadcast fails on every rank that it leaves without the root's data, however far down the tree. */
static void broadcasts_of_different_lengths(void) {
    int words[4] = {0};
    MPI_Comm comm;
    MPI_Comm_dup(WORLD, &comm);
    CHECK((MPI_Bcast(words, rank ? 4 : 2, MPI_INT, 0, comm) == MPI_SUCCESS) == (rank == 0));
    CHECK((MPI_Bcast(words, rank ? 2 : 4, MPI_INT, 0, comm) == MPI_SUCCESS) == (rank == 0));
    CHECK(sum_over(comm, 1) == size);
}

/* A rank that is in another collective than the root makes the root's fail, and nothing worse. */
static void different_collectives(void) {
    char bytes[3] = {0, 1, 0}, all[2];
    MPI_Comm pair;
    MPI_Comm_split(WORLD, rank / 2, 0, &pair);
    if (rank % 2) MPI_Bcast(bytes, 3, MPI_CHAR, 1, pair);
    else if (size_of(pair) == 2) CHECK(MPI_Gather(bytes, 1, MPI_CHAR, all, 1, MPI_CHAR, 0, pair) != MPI_SUCCESS);
}

static void one_buffer_for_sending_and_receiving(void) {
    int *words = ints(size);
    MPI_Request request;
    FAILS(MPI_ERR_BUFFER, MPI_Allreduce(words, words, 1, MPI_INT, MPI_SUM, WORLD));
    FAILS(MPI_ERR_BUFFER, MPI_Iscan(words, words, 1, MPI_INT, MPI_SUM, WORLD, &request));
    FAILS(MPI_ERR_BUFFER, MPI_Allgather(words + rank, 1, MPI_INT, words, 1, MPI_INT, WORLD));
    FAILS(MPI_ERR_BUFFER, MPI_Alltoall(words, 1, MPI_INT, words, 1, MPI_INT, WORLD));
    FAILS(MPI_ERR_BUFFER, MPI_Reduce_local(words, words, 1, MPI_INT, MPI_SUM));
    if (rank == 0) FAILS(MPI_ERR_BUFFER, MPI_Gather(words, 1, MPI_INT, words, 1, MPI_INT, 0, WORLD));
    FAILS(MPI_SUCCESS, MPI_Allreduce(words, words, 0, MPI_INT, MPI_SUM, WORLD));
    FAILS(MPI_SUCCESS, MPI_Allgather(words + size, 1, MPI_INT, words, 1, MPI_INT, WORLD));
}

static void a_message_that_ends_inside_an_element(void) {
    int words[3] = {0};
    MPI_Datatype gapped;
    MPI_Request request;
    MPI_Type_vector(2, 1, 2, MPI_INT, &gapped);
    MPI_Type_commit(&gapped);
    MPI_Isend("abc", 3, MPI_CHAR, along(1), 0, WORLD, &request);
    FAILS(MPI_ERR_TRUNCATE, MPI_Recv(words, 1, gapped, along(-1), 0, WORLD, MPI_STATUS_IGNORE));
    MPI_Wait(&request, MPI_STATUS_IGNORE);
}

static int refuse_to_copy(int object, int key, void *state, void *value, void *copy, int *keep) {
    (void)object, (void)key, (void)state, (void)value, (void)copy, (void)keep;
    return MPI_ERR_OTHER;
}

static void what_a_failed_call_was_to_make_is_null(void) {
    int key;
    MPI_Comm parent, comm = WORLD;
    MPI_Datatype original, type = MPI_INT;
    MPI_Type_contiguous(2, MPI_INT, &original);
    MPI_Comm_dup(WORLD, &parent);
    MPI_Comm_create_keyval(refuse_to_copy, MPI_COMM_NULL_DELETE_FN, &key, NULL);
    MPI_Comm_set_attr(parent, key, NULL);
    FAILS(MPI_ERR_OTHER, MPI_Comm_dup(parent, &comm));
    FAILS(MPI_ERR_KEYVAL, MPI_Type_set_attr(original, key, NULL));
    MPI_Type_create_keyval(refuse_to_copy, MPI_TYPE_NULL_DELETE_FN, &key, NULL);
    MPI_Type_set_attr(original, key, NULL);
    FAILS(MPI_ERR_OTHER, MPI_Type_dup(original, &type));
    CHECK(comm == MPI_COMM_NULL && type == MPI_DATATYPE_NULL);
    /* With nowhere to put its result it must not wait for the other ranks. */
    if (rank == 0) FAILS(MPI_ERR_ARG, MPI_Comm_split(parent, 0, 0, NULL));
}

static void forgive(MPI_Comm *comm, int *code, ...) { (void)comm, *code = MPI_SUCCESS; }

static void a_handler_may_change_the_code(void) {
    MPI_Comm comm;
    MPI_Errhandler handler;
    MPI_Comm_dup(WORLD, &comm);
    MPI_Comm_create_errhandler(forgive, &handler);
    MPI_Comm_set_errhandler(comm, handler);
    CHECK(MPI_Send(NULL, 0, MPI_INT, size, 0, comm) == MPI_SUCCESS);
}

static MPI_Comm blamed;
static int last_code;
static void note(MPI_Comm *comm, int *code, ...) { blamed = *comm, last_code = *code; }

static void the_programs_own_handlers_and_codes(void) {
    MPI_Comm parent, child;
    MPI_Errhandler handler, found;
    int class, code, length;
    char text[MPI_MAX_ERROR_STRING];
    MPI_Comm_create_errhandler(note, &handler);
    MPI_Comm_dup(WORLD, &parent);
    MPI_Comm_set_errhandler(parent, handler);
    MPI_Comm_get_errhandler(parent, &found);
    CHECK(found == handler);
    MPI_Errhandler_free(&found);
    MPI_Errhandler_free(&handler);
    MPI_Comm_split(parent, 0, 0, &child);
    MPI_Send(NULL, 0, MPI_INT, size, 0, child);
    FAILS(MPI_ERR_RANK, last_code);
    CHECK(blamed == child);

    MPI_Add_error_class(&class);
    MPI_Add_error_code(class, &code);
    MPI_Add_error_string(code, "the sea ran dry");
    MPI_Comm_call_errhandler(parent, code);
    MPI_Error_string(last_code, text, &length);
    FAILS(class, code);
    CHECK(blamed == parent && !strcmp(text, "the sea ran dry") && length == 15);
}

static void an_unsupported_call_is_named(void) {
    char text[MPI_MAX_ERROR_STRING];
    int length;
    MPI_Comm other;
    int code = MPI_Comm_connect("port", MPI_INFO_NULL, 0, WORLD, &other);
    FAILS(MPI_ERR_UNSUPPORTED_OPERATION, code);
    MPI_Error_string(code, text, &length);
    CHECK(strstr(text, "MPI_Comm_connect"));
}

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    MPI_Comm early;
    MPI_Comm_dup(WORLD, &early);
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    /* It inherited no handler, so it has the world's. */
    FAILS(MPI_ERR_RANK, MPI_Send(NULL, 0, MPI_INT, size, 0, early));
    classes();
    truncation();
    broadcasts_of_different_lengths();
    if (is_regrow()) different_collectives();
    one_buffer_for_sending_and_receiving();
    /* MPICH does not check a message from a rank to itself. */
    if (size > 1 || is_regrow()) a_message_that_ends_inside_an_element();
    what_a_failed_call_was_to_make_is_null();
    a_handler_may_change_the_code();
    the_programs_own_handlers_and_codes();
    if (is_regrow()) an_unsupported_call_is_named();
    return pass("errors");
}
