// MPICH's own C++ bindings work on top of the library, callbacks included.
#include "check.h"

static void add(const void *left, void *right, int count, const MPI::Datatype &datatype) {
    CHECK(datatype == MPI::INT);
    for (int i = 0; i < count; i++) static_cast<int *>(right)[i] += static_cast<const int *>(left)[i];
}

static int calls;

static void note(MPI::Comm &, int *code, ...) { calls += MPI::Get_error_class(*code) == MPI_ERR_RANK; }

static void note_file(MPI::File &file, int *, ...) { calls += 100 * (file == MPI::FILE_NULL); }

static int forget(MPI::Comm &, int, void *value, void *) {
    calls += *static_cast<int *>(value);
    return MPI_SUCCESS;
}

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    int one = 1, ten = 10, sum;
    MPI::Op op;
    op.Init(add, true);
    MPI::Intracomm comm = MPI::COMM_WORLD.Dup();
    comm.Allreduce(&one, &sum, 1, MPI::INT, op);
    CHECK(sum == size);

    comm.Set_attr(MPI::Comm::Create_keyval(MPI::Comm::DUP_FN, forget, nullptr), &ten);
    comm.Dup().Free();
    comm.Set_errhandler(MPI::Comm::Create_errhandler(note));
    MPI_Send(&one, 1, MPI_INT, size, 0, comm);
    CHECK(calls == 11);
    comm.Send(&one, 1, MPI::INT, size, 0);
    CHECK(calls == 12);

    MPI::FILE_NULL.Set_errhandler(MPI::File::Create_errhandler(note_file));
    MPI::File::Open(MPI::COMM_WORLD, "no/such/file", MPI::MODE_RDONLY, MPI::INFO_NULL);
    CHECK(calls == 112);
    return pass("cxx_bindings");
}
