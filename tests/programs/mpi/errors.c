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
    MPI_Win window;
    int code = MPI_Win_create_dynamic(MPI_INFO_NULL, WORLD, &window);
    FAILS(MPI_ERR_UNSUPPORTED_OPERATION, code);
    MPI_Error_string(code, text, &length);
    CHECK(strstr(text, "MPI_Win_create_dynamic"));
}

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    classes();
    truncation();
    the_programs_own_handlers_and_codes();
    if (is_regrow()) an_unsupported_call_is_named();
    return pass("errors");
}
