/* A program in which everything depends on timing, and which checks itself for orphans.
 *
 * Each rank folds every outcome that timing decides into its `history`: which message a wildcard
 * matched, which request finished first, how many polls missed, whether a cancel came in time, what
 * the clock read. The history goes into every message, and chooses how many are sent, how long they
 * are, and how the next are received. So no two runs agree, and there is no answer to compare with.
 *
 * Instead both ends of each channel keep a digest of all that has crossed it, and every message carries
 * the sender's. If a restarted rank takes a different turn from one that another rank has already seen,
 * that rank is an orphan, and the digests differ. They also do if a message is lost, repeated or
 * reordered. Printed lines are chained in the same way, for whoever reads the output to check.
 *
 * With 0 for ROUNDS, it goes on until there is a file named `enough`.
 */
#include "history.h"

enum { PEERS = 3, LONGEST_BURST = 3, POSTED = 3, MOST_FILLER = 20000, PAUSE_US = 2000 };
enum { PAIR_TAG = 0, ROUND_TAGS = 30000 };

/* Far enough apart to reach other machines, and one way only, so that ranks drift apart in time. */
static const int OFFSETS[PEERS] = {1, -3, 6};

typedef struct {
    uint64_t channel_before, history;
    int ends_burst, filler_bytes;
    unsigned char filler[MOST_FILLER];
} Message;

enum { HEADER = sizeof(Message) - MOST_FILLER };

static uint64_t history, *told, *heard;

static void remember(uint64_t outcome) { history = mix(history, outcome); }

static unsigned choose(unsigned options) {
    remember(options);
    return (history >> 16) % options;
}

static void missed(void) {
    remember(0);
    usleep(100);
}

/* Returns the message's length. */
static int compose(Message *message, int to, int ends_burst) {
    message->filler_bytes = choose(choose(20) ? 500 : MOST_FILLER);
    message->channel_before = told[to];
    message->history = history;
    message->ends_burst = ends_burst;
    fill(message->filler, message->filler_bytes, history);
    told[to] = mix(told[to], history);
    return HEADER + message->filler_bytes;
}

/* Returns whether the message ended its sender's burst. */
static int accept(const Message *message, const MPI_Status *status) {
    int from = status->MPI_SOURCE, bytes;
    MPI_Get_count(status, MPI_BYTE, &bytes);
    REQUIRE(message->channel_before == heard[from], "ORPHAN: rank %d does not recall sending what was received", from);
    REQUIRE(bytes == HEADER + message->filler_bytes &&
                is_filled(message->filler, message->filler_bytes, message->history),
            "a message from rank %d was damaged", from);
    heard[from] = mix(heard[from], message->history);
    remember(mix(from, message->history));
    return message->ends_burst;
}

static int receive_one(int tag) {
    static Message message;
    MPI_Status status = {.MPI_SOURCE = MPI_ANY_SOURCE};
    int found;
    switch (choose(3)) {
    case 0: break;
    case 1: MPI_Probe(MPI_ANY_SOURCE, tag, MPI_COMM_WORLD, &status); break;
    case 2:
        while (MPI_Iprobe(MPI_ANY_SOURCE, tag, MPI_COMM_WORLD, &found, &status), !found) missed();
    }
    MPI_Recv(&message, sizeof message, MPI_BYTE, status.MPI_SOURCE, tag, MPI_COMM_WORLD, &status);
    return accept(&message, &status);
}

/* Completes at least the first of `requests` to match, and returns how many it did. */
static int complete_some(MPI_Request *requests, int *which, MPI_Status *statuses) {
    int count = 1, done;
    which[0] = 0;
    switch (choose(6)) {
    case 0: MPI_Waitany(POSTED, requests, which, statuses); break;
    case 1: MPI_Waitsome(POSTED, requests, &count, which, statuses); break;
    case 2:
        while (MPI_Testany(POSTED, requests, which, &done, statuses), !done) missed();
        break;
    case 3:
        while (MPI_Testsome(POSTED, requests, &count, which, statuses), !count) missed();
        break;
    case 4:
        while (MPI_Test(requests, &done, statuses), !done) missed();
        break;
    case 5:
        while (MPI_Testall(1, requests, &done, statuses), !done) missed();
    }
    return count;
}

/* Posts several wildcard receives, waits for some, and tries to cancel the rest. */
static int receive_several(int tag) {
    static Message messages[POSTED];
    MPI_Request requests[POSTED];
    MPI_Status completed[POSTED], statuses[POSTED];
    int which[POSTED], bursts_ended = 0;
    for (int i = 0; i < POSTED; i++)
        MPI_Irecv(&messages[i], sizeof(Message), MPI_BYTE, MPI_ANY_SOURCE, tag, MPI_COMM_WORLD, &requests[i]);
    for (int i = 0, count = complete_some(requests, which, completed); i < count; i++) {
        statuses[which[i]] = completed[i];
        remember(which[i]);
    }
    /* Receives match in the order in which they were posted, so this is each channel's own order. */
    for (int i = 0; i < POSTED; i++) {
        int cancelled = 0;
        if (requests[i] != MPI_REQUEST_NULL) {
            MPI_Cancel(&requests[i]);
            MPI_Wait(&requests[i], &statuses[i]);
            MPI_Test_cancelled(&statuses[i], &cancelled);
        }
        remember(cancelled);
        if (!cancelled) bursts_ended += accept(&messages[i], &statuses[i]);
    }
    return bursts_ended;
}

static void swap_bursts(int tag) {
    static Message messages[PEERS * LONGEST_BURST];
    MPI_Request sends[PEERS * LONGEST_BURST];
    int sent = 0, done;
    for (int peer = 0; peer < PEERS; peer++) {
        int to = along(OFFSETS[peer]);
        for (int left = choose(LONGEST_BURST); left >= 0; left--, sent++) {
            int bytes = compose(&messages[sent], to, left == 0);
            (choose(8) ? MPI_Isend : MPI_Issend)(&messages[sent], bytes, MPI_BYTE, to, tag, MPI_COMM_WORLD,
                                                 &sends[sent]);
        }
    }
    for (int ended = 0; ended < PEERS;) ended += choose(2) ? receive_one(tag) : receive_several(tag);
    MPI_Status statuses[PEERS * LONGEST_BURST];
    while (MPI_Testall(sent, sends, &done, statuses), !done) missed();
}

/* The barriers keep this message from passing, or being passed by, a burst on the same channel. */
static void meet_in_pairs(void) {
    static Message message;
    int half = size / 2;
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank < half)
        MPI_Ssend(&message, compose(&message, rank + half, 1), MPI_BYTE, rank + half, PAIR_TAG, MPI_COMM_WORLD);
    else if (rank < 2 * half)
        receive_one(PAIR_TAG);
    MPI_Barrier(MPI_COMM_WORLD);
}

/* The last message on a channel has none after it to vouch for it. */
static void compare_channels(void) {
    uint64_t *claimed = calloc(size, sizeof *claimed);
    MPI_Alltoall(told, 1, MPI_UINT64_T, claimed, 1, MPI_UINT64_T, MPI_COMM_WORLD);
    for (int from = 0; from < size; from++)
        REQUIRE(claimed[from] == heard[from], "ORPHAN: rank %d does not recall sending what was received", from);
}

static int is_told_to_end(long round) {
    if (round % 10) return 0;
    int is_over = is_told("enough");
    if (rank == 0) printf("round %ld\n", round), fflush(stdout);
    return is_over;
}

int main(int argc, char **argv) {
    start(&argc, &argv, 1, "ROUNDS");
    Length length = length_of(argv[1], 1);
    told = calloc(size, sizeof *told);
    heard = calloc(size, sizeof *heard);
    remember(rank);

    for (long round = 1; length.least ? has_more(&length, round - 1) : !is_told_to_end(round); round++) {
        remember(bits_of(MPI_Wtime()));
        swap_bursts(1 + round % ROUND_TAGS);
        usleep(PAUSE_US + choose(PAUSE_US));
        if (round % 50 == 0) meet_in_pairs();
        if (round % 70 == 0) {
            uint64_t all;
            MPI_Allreduce(&history, &all, 1, MPI_UINT64_T, MPI_BXOR, MPI_COMM_WORLD);
            remember(all);
        }
        if (choose(20) == 0) print_history(history);
        report_progress(round, length.least);
    }
    compare_channels();
    print_history(history);
    return pass("orphans");
}
