/* Regrow's real rival: the yardstick with checkpoint code of its own, for plain MPI. Started again after a failure,
 * every rank goes back to the last checkpoint. It prints the same RESULT as ../halo.c with the same -s, -w and -m.
 */
#include "grid.h"
#include "partners.h"
#include <unistd.h>

static const char USAGE[] = "usage: rival -d directory [-n ranks per machine] [-e seconds between checkpoints]\n"
                            "             [-s steps] [-w work per step] [-m MiB of state] [-p steps between progress lines]\n";

struct schedule {
    double every, next;
    long complete;
    int under_way;
};

/* The ranks agree on checkpoints within the reduction that the model makes anyway, so that costs no message. */
static void reduce_and_checkpoint(struct schedule *schedule, struct partners *partners, struct state *state, int rank,
                                  long step, double now) {
    enum { DIGEST, DUE, SHIPPING, BITS = 64, MOST_RANKS = 4096 };
    uint64_t own[SHIPPING + MOST_RANKS / BITS] = {[DIGEST] = state->digest, [DUE] = rank == 0 && now >= schedule->next};
    uint64_t all[SHIPPING + MOST_RANKS / BITS], shipping = 0;
    int size;
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    if (size > MOST_RANKS) MPI_Abort(MPI_COMM_WORLD, 2);
    int words = SHIPPING + (size + BITS - 1) / BITS;
    own[SHIPPING + rank / BITS] = (uint64_t)is_shipping(partners) << rank % BITS;
    MPI_Allreduce(own, all, words, MPI_UINT64_T, MPI_BXOR, MPI_COMM_WORLD);
    state->digest = mix(state->digest + all[DIGEST]);

    for (int word = SHIPPING; word < words; word++) shipping |= all[word];
    if (shipping) return;
    if (schedule->under_way && rank == 0) printf("checkpoint %ld\n", ++schedule->complete), fflush(stdout);
    if (!(schedule->under_way = all[DUE])) return;
    checkpoint(partners, state, step + 1);
    /* From the end of the pause, so that a slow disk still leaves time for work. MPI_Wtime would count as a step. */
    schedule->next = PMPI_Wtime() + schedule->every;
}

int main(int argc, char **argv) {
    long steps = 20000, work = 0, mib = 1, progress = 0, ranks_per_machine = 1;
    const char *directory = NULL;
    struct schedule schedule = {.every = 10};
    int rank, size, threading;
    MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &threading);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    for (int option; (option = getopt(argc, argv, "d:n:e:s:w:m:p:")) != -1;) {
        switch (option) {
        case 'd': directory = optarg; break;
        case 'n': ranks_per_machine = atol(optarg); break;
        case 'e': schedule.every = atof(optarg); break;
        case 's': steps = atol(optarg); break;
        case 'w': work = atol(optarg); break;
        case 'm': mib = atol(optarg); break;
        case 'p': progress = atol(optarg); break;
        default: steps = 0;
        }
    }
    if (!directory || steps < 1 || mib < 1 || schedule.every <= 0 || ranks_per_machine < 1 || size < 3 * ranks_per_machine) {
        if (rank == 0) fputs(USAGE, stderr);
        MPI_Finalize();
        return 2;
    }

    static struct grid grid;
    find_neighbours(&grid, rank, size);
    struct state state = state_of(mib);
    struct partners *partners = meet_partners(directory, ranks_per_machine, &state);
    long first = restore(partners, &state);
    if (!first) seed(&state, rank);

    MPI_Barrier(MPI_COMM_WORLD);
    double now = MPI_Wtime();
    schedule.next = first && LOSS_TAKES_COPIES ? now : now + schedule.every;
    if (rank == 0) printf("resumed %ld\n", first), fflush(stdout);
    for (long step = first; step < steps; step++) {
        compute(&state, exchange(&grid, &state, WAITALL), work);
        if (step % STEPS_PER_REDUCTION == STEPS_PER_REDUCTION - 1)
            reduce_and_checkpoint(&schedule, partners, &state, rank, step, now);
        if (progress && rank == 0 && step % progress == 0) print_progress(&state, step);
        now = MPI_Wtime();
    }
    print_result(&state, "halo", rank);
    while (is_shipping(partners)) usleep(1000);
    MPI_Finalize();
}
