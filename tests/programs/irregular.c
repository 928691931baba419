/* Traffic that never repeats, and whose receives name their sources, so that only a rule records most deliveries.
 *
 * All ranks make the same draws of who sends to whom with which tag. Receives are posted in the reverse of the order of
 * sending, so tags are out of order. In some steps a wildcard, a synchronous send or a cancellation comes in between.
 * Which receive got which message goes into the rank's `history`, and that into every message.
 *
 * It goes on until there is a file named `enough`.
 */
#include "history.h"

enum { PAUSE_US = 100, REPORT_EVERY = 200, MOST = 48, TAGS = 3, ODD_EVERY = 53 };
enum { WILDCARD, SYNCHRONOUS, CANCELLATION };

typedef struct {
    uint64_t channel_before, history;
} Message;

/* For each peer and tag, a digest of the messages so far. */
static uint64_t history, (*told)[TAGS], (*heard)[TAGS];

static void step(long number) {
    struct { int from, to, tag; } drawn[MOST];
    Message in[MOST], out[MOST];
    MPI_Request requests[2 * MOST];
    MPI_Status statuses[2 * MOST];
    int count = 1 + mix(number, 1) % MOST, oddity = number % ODD_EVERY, receives = 0, sends = 0;
    for (int i = 0; i < count; i++) {
        uint64_t bits = mix(mix(number, 2), i);
        drawn[i].from = bits % size, drawn[i].to = (bits >> 16) % size, drawn[i].tag = (bits >> 32) % TAGS;
    }
    if (oddity == CANCELLATION) {
        MPI_Irecv(NULL, 0, MPI_BYTE, along(1), TAGS, MPI_COMM_WORLD, requests);
        MPI_Cancel(requests);
        MPI_Wait(requests, statuses);
    }
    for (int i = count; i-- > 0;) {
        if (drawn[i].to != rank) continue;
        int from = oddity == WILDCARD && drawn[i].tag == 0 ? MPI_ANY_SOURCE : drawn[i].from;
        MPI_Irecv(&in[receives], sizeof *in, MPI_BYTE, from, drawn[i].tag, MPI_COMM_WORLD, &requests[receives]);
        receives++;
    }
    for (int i = 0; i < count; i++) {
        if (drawn[i].from != rank) continue;
        uint64_t *channel = &told[drawn[i].to][drawn[i].tag];
        out[sends] = (Message){*channel, history};
        *channel = mix(*channel, history);
        (oddity == SYNCHRONOUS && i % 2 ? MPI_Issend : MPI_Isend)(&out[sends], sizeof *out, MPI_BYTE, drawn[i].to, drawn[i].tag,
                                                                  MPI_COMM_WORLD, &requests[receives + sends]);
        sends++;
    }
    MPI_Waitall(receives + sends, requests, statuses);
    for (int i = 0; i < receives; i++) {
        int from = statuses[i].MPI_SOURCE;
        uint64_t *channel = &heard[from][statuses[i].MPI_TAG];
        REQUIRE(in[i].channel_before == *channel, "ORPHAN: rank %d does not recall sending what was received", from);
        *channel = mix(*channel, in[i].history);
        history = mix(mix(history, from), in[i].history);
    }
    /* No wildcard may take a message of the next step. */
    if (oddity == WILDCARD) MPI_Barrier(MPI_COMM_WORLD);
    usleep(PAUSE_US);
}

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    told = calloc(size, sizeof *told);
    heard = calloc(size, sizeof *heard);
    for (long number = 1; step(number), number % REPORT_EVERY || !report(number, history); number++) {}
    return pass("irregular");
}
