/* A reduction's function has an automatic array of 80 MB, as Fortran's have with -Ofast. It needs that much stack.
 * Before it, the ranks pass messages round until there is a file called `stop`. */
#include "testing.h"

enum { COUNT = 10000000 };

static void add_by_way_of_stack(void *in, void *inout, int *count, MPI_Datatype *type) {
    volatile double work[*count * COUNT];
    for (int i = COUNT - 1; i >= 0; i -= 333) work[i] = *(double *)in + *(double *)inout;
    *(double *)inout = work[COUNT - 1];
}

int main(int argc, char **argv) {
    double one = 1, sum;
    MPI_Op op;
    start(&argc, &argv, 0, "");
    MPI_Op_create(add_by_way_of_stack, 1, &op);
    while (!is_told("stop")) pass_round(usleep(2000));
    MPI_Allreduce(&one, &sum, 1, MPI_DOUBLE, op, MPI_COMM_WORLD);
    REQUIRE(sum == size, "the sum is %g", sum);
    return pass("deep_callback");
}
