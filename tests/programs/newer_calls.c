/* The calls of MPI 4.1 and 5.0, and MPICH's extensions. */
#include "mpi/check.h"

#ifdef REGROW_MPI
int MPIX_Op_create_x(void (*)(void *, void *, MPI_Count, MPI_Datatype, void *), void (*)(void *), int, void *, MPI_Op *);
int MPIX_Comm_create_errhandler_x(void (*)(MPI_Comm, int, void *), void (*)(void *), void *, MPI_Errhandler *);
int MPIX_Query_cuda_support(void), MPIX_Request_is_complete(MPI_Request), MPIX_Comm_revoke(MPI_Comm);
#endif

static void statuses(void) {
    MPI_Status status = {0};
    MPI_Count count;
    int source, tag, error;
    MPI_Status_set_elements_c(&status, MPI_INT, 5000000000);
    MPI_Status_set_source(&status, 3), MPI_Status_set_tag(&status, 4), MPI_Status_set_error(&status, 5);
    MPI_Status_get_source(&status, &source), MPI_Status_get_tag(&status, &tag), MPI_Status_get_error(&status, &error);
    MPI_Get_count_c(&status, MPI_INT, &count);
    CHECK(source == 3 && tag == 4 && error == 5 && status.MPI_TAG == 4 && count == 5000000000);
}

/* A request that stays complete must not hide one that completes later. */
static void requests(void) {
    MPI_Request all[3] = {MPI_REQUEST_NULL};
    MPI_Status seen[3];
    int got[3], flag, index, count, indices[3];
    for (int tag = 1; tag < 3; tag++) MPI_Irecv(got + tag, 1, MPI_INT, along(-1), tag, WORLD, all + tag);
    MPI_Request_get_status_any(3, all, &index, &flag, seen);
    CHECK(!flag && !MPIX_Request_is_complete(all[2]));
    MPI_Barrier(WORLD);
    MPI_Send(&rank, 1, MPI_INT, along(1), 2, WORLD);
    while (!flag) MPI_Request_get_status_any(3, all, &index, &flag, seen);
    CHECK(index == 2 && seen[0].MPI_TAG == 2 && got[2] == along(-1) && MPIX_Request_is_complete(all[2]));
    MPI_Request_get_status_all(3, all, &flag, seen);
    CHECK(!flag);
    MPI_Barrier(WORLD);
    MPI_Send(&rank, 1, MPI_INT, along(1), 1, WORLD);
    for (count = 0; count < 2;) MPI_Request_get_status_some(3, all, &count, indices, seen);
    CHECK(indices[0] == 1 && indices[1] == 2 && seen[0].MPI_TAG == 1 && seen[1].MPI_TAG == 2);
    MPI_Request_get_status_all(3, all, &flag, seen);
    CHECK(flag && seen[0].MPI_TAG == MPI_ANY_TAG && seen[2].MPI_SOURCE == along(-1) && all[1] != MPI_REQUEST_NULL);
    MPI_Waitall(3, all, seen);
    CHECK(seen[1].MPI_TAG == 1);
    MPI_Request_get_status_some(3, all, &count, indices, seen);
    MPI_Request_get_status_any(3, all, &index, &flag, seen);
    CHECK(count == MPI_UNDEFINED && flag && index == MPI_UNDEFINED);
}

static void buffers(void) {
    static char room[1000];
    void *address;
    int length, got;
    MPI_Request flush;
    MPI_Buffer_attach(MPI_BUFFER_AUTOMATIC, 0);
    MPI_Comm_attach_buffer(WORLD, room, sizeof room);
    FAILS(MPI_ERR_BUFFER, MPI_Comm_attach_buffer(WORLD, room, sizeof room));
    MPI_Bsend(&rank, 1, MPI_INT, along(1), 0, WORLD);
    MPI_Comm_iflush_buffer(WORLD, &flush);
    MPI_Recv(&got, 1, MPI_INT, along(-1), 0, WORLD, MPI_STATUS_IGNORE);
    CHECK(!MPI_Wait(&flush, MPI_STATUS_IGNORE) && !MPI_Comm_flush_buffer(WORLD) && !MPI_Buffer_flush());
    MPI_Comm_detach_buffer(WORLD, &address, &length);
    CHECK(got == along(-1) && address == room && length == sizeof room);
    MPI_Buffer_detach(&address, &length);
    CHECK(address == MPI_BUFFER_AUTOMATIC);
}

static void datatypes(void) {
    MPI_Datatype pair;
    MPI_Type_get_value_index(MPI_DOUBLE, MPI_INT, &pair);
    CHECK(pair == MPI_DOUBLE_INT && MPI_Type_fromint(MPI_Type_toint(pair)) == pair);
    __int128 wide = (__int128)1 << 100;
    int64_t is_first = rank == 0;
    MPI_Allreduce(MPI_IN_PLACE, &wide, 1, MPI_INTEGER16, MPI_SUM, WORLD);
    MPI_Allreduce(MPI_IN_PLACE, &is_first, 1, MPI_LOGICAL8, MPI_LOR, WORLD);
    CHECK(wide == (__int128)size << 100 && is_first == 1);
}

static void add(void *left, void *right, MPI_Count count, MPI_Datatype datatype, void *extra) {
    CHECK(datatype == MPI_INT && count == 1);
    *(int *)right += *(int *)left + *(int *)extra;
}

static void note(MPI_Comm comm, int code, void *class) { MPI_Error_class(comm == WORLD ? code : 0, class); }

static void forget(void *state) { *(int *)state = -1; }

static void callbacks_with_state(void) {
    int state = 100, sum = 1;
    MPI_Op op;
    MPIX_Op_create_x(add, forget, 1, &state, &op);
    MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_INT, op, WORLD);
    MPI_Op_free(&op);
    CHECK(sum == 101 * size - 100 && state == -1);

    MPI_Errhandler handler;
    MPIX_Comm_create_errhandler_x(note, forget, &state, &handler);
    MPI_Comm_set_errhandler(WORLD, handler);
    MPI_Errhandler_free(&handler);
    MPI_Send(&sum, 1, MPI_INT, size, 0, WORLD);
    CHECK(state == MPI_ERR_RANK);
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    CHECK(state == -1);
}

static void questions(void) {
    int class, code, flag, length = 8, major, minor, yes, no;
    char value[8];
    MPI_Info info;
    MPI_Add_error_class(&class), MPI_Add_error_code(class, &code), MPI_Add_error_string(code, "ebb");
    CHECK(MPI_Remove_error_class(class) && MPI_Remove_error_code(code));
    CHECK(!MPI_Remove_error_string(code) && !MPI_Remove_error_code(code) && !MPI_Remove_error_class(class));
    CHECK(!MPI_Get_hw_resource_info(&info) && !MPI_Info_free(&info));
    if (!is_regrow()) return;
    MPI_Abi_get_version(&major, &minor);
    MPI_Abi_get_fortran_booleans(sizeof yes, &yes, &no, &flag);
    CHECK(major == -1 && minor == -1 && flag && yes == 1 && no == 0 && !MPIX_Query_cuda_support());
    MPI_Abi_get_info(&info);
    MPI_Info_get_string(info, "mpi_aint_size", &length, value, &flag);
    CHECK(flag && atoi(value) == sizeof(MPI_Aint));
    FAILS(MPI_ERR_ABI, MPI_Abi_set_fortran_info(info));
    FAILS(MPI_ERR_UNSUPPORTED_OPERATION, MPIX_Comm_revoke(WORLD));

    /* To Intel's Fortran these are false and true. */
    int logicals[2] = {~yes, -1};
    MPI_Allreduce(MPI_IN_PLACE, logicals, 2, MPI_LOGICAL, MPI_LOR, WORLD);
    CHECK(!(logicals[0] & 1) && logicals[1] & 1);
}

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    callbacks_with_state();
    statuses();
    requests();
    buffers();
    datatypes();
    questions();
    return pass("newer_calls");
}
