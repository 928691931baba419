/* Says where it runs, and passes digests round until there is a file called `stop`.
 * With the argument `unrecorded`, those depend on something that no replay would have again.
 * Each round looks for the file that WATCHED names, if any. */
#include "testing.h"

int main(int argc, char **argv) {
    start(&argc, &argv, 1, "plain|unrecorded");
    char name[MPI_MAX_PROCESSOR_NAME];
    int length, is_over = 0;
    MPI_Get_processor_name(name, &length);
    printf("rank %d on %s, local %s\n", rank, name, getenv("REGROW_LOCAL_RANK"));
    for (uint64_t digest = 0; !is_over; usleep(20000)) {
        digest = pass_round(strcmp(argv[1], "unrecorded") ? digest : mix(digest, real_pid()));
        if (getenv("WATCHED")) (void)!access(getenv("WATCHED"), F_OK);
        is_over = is_told("stop");
    }
    return pass("at_a_site");
}
