/* The first eight ranks send to all the others at a set rate, which fills their sender logs as fast as that.
 *
 * Of every 64 messages, 63 are halos of 944 B and one has 4 to 512 KiB. Receivers are drawn by Zipf's law. They take
 * whatever comes, and check every byte and each sender's order. A sender that was held up makes up for it.
 * RESULT depends on neither timing nor the MPI library, and with -c it is computed without sending anything.
 */
#include "state.h"
#include <unistd.h>

enum { SENDERS = 8, HALO_WORDS = 118, LARGE_WORDS = 512, OCTAVES = 7, MOST_WORDS = LARGE_WORDS << OCTAVES };
enum { TICKETS = 1 << 12, BYTES_PER_NAP = 128 << 10, DATA = 0, LAST = 1 };

static const char USAGE[] = "usage: torrent [-r MB/s in all] [-s seconds] [-m MiB of state] [-c RANKS (only compute RESULT)]\n"
                            "       with at least nine ranks\n";

static long megabytes_per_second = 300, seconds = 60, mib = 16;
static int receiver_of[TICKETS];
static uint64_t buffer[MOST_WORDS];

static void deal_tickets(int ranks) {
    double total = 0, sum = 0;
    for (int n = 1; n <= ranks - SENDERS; n++) total += 1.0 / n;
    for (int n = 1, ticket = 0; n <= ranks - SENDERS; n++)
        for (sum += 1.0 / n; ticket < TICKETS && ticket <= sum / total * TICKETS; ticket++)
            receiver_of[ticket] = ranks - n;
}

/* All of a message follows from this, so one that is lost, repeated or out of order fails its check. */
static uint64_t key_of(int from, int to, uint64_t sequence) {
    return mix(mix(mix(from) + to) + sequence);
}

static int words_of(uint64_t key) {
    int least = LARGE_WORDS << (key >> 8) % OCTAVES;
    return key % 64 ? HALO_WORDS : least + (key >> 32) % least;
}

static size_t cell_of(uint64_t key) {
    return (key >> 16) % ((size_t)mib << 17);
}

/* Goes through a sender's messages, sending them if `is_live`. Returns what they add to the receivers' digests. */
static uint64_t send_all(int rank, int ranks, int is_live) {
    uint64_t *sequence = calloc(ranks, sizeof *sequence), digest = 0, draw = mix(rank);
    double rate = megabytes_per_second * 1e6 / SENDERS, began = is_live ? MPI_Wtime() : 0;
    for (uint64_t bytes = 0, napped = 0; bytes < rate * seconds;) {
        int to = receiver_of[(draw = mix(draw)) % TICKETS];
        uint64_t key = key_of(rank, to, sequence[to]++);
        int words = words_of(key);
        bytes += 8 * words;
        digest += key * (2 * cell_of(key) + 1);
        if (!is_live) continue;
        for (int i = 0; i < words; i++) buffer[i] = key ^ i * 0x9e3779b97f4a7c15u;
        MPI_Send(buffer, words, MPI_UINT64_T, to, DATA, MPI_COMM_WORLD);
        if (bytes - napped >= BYTES_PER_NAP) {
            double early = began + (napped = bytes) / rate - MPI_Wtime();
            if (early > 0) usleep(early * 1e6);
        }
    }
    for (int to = SENDERS; is_live && to < ranks; to++) MPI_Send(NULL, 0, MPI_UINT64_T, to, LAST, MPI_COMM_WORLD);
    free(sequence);
    return digest;
}

static void receive_all(struct state *state, int rank) {
    uint64_t sequence[SENDERS] = {0};
    for (int ended = 0, words; ended < SENDERS;) {
        MPI_Status status;
        MPI_Recv(buffer, MOST_WORDS, MPI_UINT64_T, MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_COMM_WORLD, &status);
        if (status.MPI_TAG == LAST) {
            ended++;
            continue;
        }
        MPI_Get_count(&status, MPI_UINT64_T, &words);
        uint64_t key = key_of(status.MPI_SOURCE, rank, sequence[status.MPI_SOURCE]++), wrong = words != words_of(key);
        for (int i = 0; i < words; i++) wrong |= buffer[i] ^ key ^ i * 0x9e3779b97f4a7c15u;
        if (wrong) {
            fprintf(stderr, "rank %d got a wrong message from rank %d\n", rank, status.MPI_SOURCE);
            MPI_Abort(MPI_COMM_WORLD, 1);
        }
        state->cell[cell_of(key)] += key;
    }
}

static uint64_t digest_of(const struct state *state) {
    uint64_t digest = 0;
    for (size_t i = 0; i < state->cells; i++) digest += state->cell[i] * (2 * i + 1);
    return digest;
}

static uint64_t expected(struct state *state, int ranks) {
    uint64_t result = 0;
    deal_tickets(ranks);
    for (int rank = 0; rank < ranks; rank++) {
        seed(state, rank);
        result += digest_of(state) + (rank < SENDERS ? send_all(rank, ranks, 0) : 0);
    }
    return result;
}

int main(int argc, char **argv) {
    int rank, ranks = 0;
    for (int option; (option = getopt(argc, argv, "r:s:m:c:")) != -1;) {
        if (option == 'r') megabytes_per_second = atol(optarg);
        else if (option == 's') seconds = atol(optarg);
        else if (option == 'm') mib = atol(optarg);
        else if (option == 'c') ranks = atoi(optarg);
        else return fputs(USAGE, stderr), 2;
    }
    struct state state = state_of(mib);
    if (ranks > SENDERS) return printf("RESULT torrent %016" PRIx64 "\n", expected(&state, ranks)), 0;

    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    if (ranks <= SENDERS) fputs(USAGE, stderr), MPI_Abort(MPI_COMM_WORLD, 2);
    deal_tickets(ranks);
    seed(&state, rank);
    if (rank < SENDERS) send_all(rank, ranks, 1);
    else receive_all(&state, rank);
    uint64_t digest = digest_of(&state), result;
    MPI_Reduce(&digest, &result, 1, MPI_UINT64_T, MPI_SUM, 0, MPI_COMM_WORLD);
    if (rank == 0) printf("RESULT torrent %016" PRIx64 "\n", result);
    return MPI_Finalize();
}
