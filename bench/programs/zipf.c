/* Uneven traffic that never repeats: a few ranks are far busier than the rest, as around an estuary full of particles.
 *
 * Each step has 4 to 12 messages per rank in all. The source and the destination of each are drawn by Zipf's law, so
 * of 20 ranks the busiest has some 17 times the traffic of the quietest, and most of the others as partners in any
 * one step. Sizes are spread evenly in their logarithm from 64 B to 4 KiB. Every rank makes the same draws, and so
 * knows whom to expect. RESULT depends on neither arrival order nor the MPI library.
 */
#include "state.h"
#include <unistd.h>

enum { FEWEST_PER_RANK = 4, MOST_PER_RANK = 12, FEWEST_WORDS = 8, OCTAVES = 6, MOST_WORDS = FEWEST_WORDS << OCTAVES };
enum { TICKETS = 1 << 16, TAGS = 1 << 15, STEPS_PER_REDUCTION = 100 };

static const char USAGE[] = "usage: zipf [-s steps] [-w work per step] [-m MiB of state] [-p steps between progress lines]\n"
                            "            [-a (receive from MPI_ANY_SOURCE)]      with at least two ranks\n";

struct message {
    int peer, words;
};

static uint64_t draw(void) {
    static uint64_t draws;
    return mix(mix(++draws * 0x9e3779b97f4a7c15u));
}

/* The n-th busiest rank holds tickets in proportion to 1/n. Which rank that is has nothing to do with its machine. */
static void deal_tickets(int *holder, int size) {
    int *by_traffic = calloc(size, sizeof *by_traffic), ticket = 0;
    double total = 0, dealt = 0;
    for (int n = 0; n < size; n++) {
        int other = draw() % (n + 1);
        by_traffic[n] = by_traffic[other], by_traffic[other] = n;
        total += 1.0 / (n + 1);
    }
    for (int n = 0; n < size; n++)
        for (dealt += 1.0 / (n + 1); ticket < TICKETS && ticket < dealt / total * TICKETS;) holder[ticket++] = by_traffic[n];
    free(by_traffic);
}

int main(int argc, char **argv) {
    long steps = 20000, work = 0, mib = 1, progress = 0;
    int any_source = 0, rank, size;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    for (int option; (option = getopt(argc, argv, "s:w:m:p:a")) != -1;) {
        switch (option) {
        case 's': steps = atol(optarg); break;
        case 'w': work = atol(optarg); break;
        case 'm': mib = atol(optarg); break;
        case 'p': progress = atol(optarg); break;
        case 'a': any_source = 1; break;
        default: steps = 0;
        }
    }
    if (steps < 1 || mib < 1 || size < 2) {
        if (rank == 0) fputs(USAGE, stderr);
        MPI_Finalize();
        return 2;
    }

    static int holder[TICKETS];
    deal_tickets(holder, size);
    size_t most = (size_t)MOST_PER_RANK * size;
    uint64_t(*in)[MOST_WORDS] = malloc(most * sizeof *in), (*out)[MOST_WORDS] = malloc(most * sizeof *out);
    struct message *outgoing = malloc(most * sizeof *outgoing);
    MPI_Request *requests = malloc(most * sizeof *requests);
    MPI_Status *statuses = malloc(most * sizeof *statuses);
    struct state state = state_of(mib);
    seed(&state, rank);

    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Wtime();
    for (long step = 0; step < steps; step++) {
        /* No rank is TAGS steps ahead of another, so a wildcard cannot take a later step's message. */
        int receives = 0, sends = 0, tag = step % TAGS;
        for (int left = FEWEST_PER_RANK * size + draw() % ((MOST_PER_RANK - FEWEST_PER_RANK) * size + 1); left;) {
            uint64_t bits = draw();
            int from = holder[bits % TICKETS], to = holder[(bits >> 16) % TICKETS];
            int least = FEWEST_WORDS << (bits >> 32 & 0xffff) % OCTAVES;
            if (from == to) continue;
            left--;
            if (from == rank) outgoing[sends++] = (struct message){to, least + (bits >> 48) % least};
            if (to != rank) continue;
            MPI_Irecv(in[receives], MOST_WORDS, MPI_UINT64_T, any_source ? MPI_ANY_SOURCE : from, tag, MPI_COMM_WORLD,
                      &requests[receives]);
            receives++;
        }
        for (int m = 0; m < sends; m++) {
            pack(&state, out[m], outgoing[m].words, m);
            MPI_Isend(out[m], outgoing[m].words, MPI_UINT64_T, outgoing[m].peer, tag, MPI_COMM_WORLD,
                      &requests[receives + m]);
        }
        MPI_Waitall(receives + sends, requests, statuses);

        uint64_t received = 0;
        for (int m = 0, words; m < receives; m++) {
            MPI_Get_count(&statuses[m], MPI_UINT64_T, &words);
            received += unpack(in[m], words, statuses[m].MPI_SOURCE);
        }
        compute(&state, received, work);
        if (step % STEPS_PER_REDUCTION == STEPS_PER_REDUCTION - 1) reduce(&state);
        if (progress && rank == 0 && step % progress == 0) print_progress(&state, step);
        MPI_Wtime(); /* As the yardstick does, and for stopwatch.c. */
    }
    print_result(&state, "zipf", rank);
    MPI_Finalize();
}
