/* Like orphans.c, but regular enough to be forecast, so that most of what timing decides has no receipt.
 *
 * In a fast loop each rank sends to both neighbours, and drains two wildcard receives with MPI_Waitany.
 * Each source and the order go into its `history`, and that into every message. A tag usually leaves a
 * wildcard one sender. Now and then both neighbours race for it instead, or the rank reads MPI_Wtime.
 *
 * It goes on until there is a file named `enough`.
 */
#include "history.h"

enum { PAUSE_US = 100, RACE_EVERY = 257, CLOCK_EVERY = 101, REPORT_EVERY = 200, RACE_TAG = 2 };

typedef struct {
    uint64_t channel_before, history;
} Message;

static uint64_t history, *told, *heard;

static void step(long number) {
    Message in[2], out;
    MPI_Request requests[2];
    int is_race = number % RACE_EVERY == 0;
    if (number % CLOCK_EVERY == 0) history = mix(history, bits_of(MPI_Wtime()));
    for (int side = 0; side < 2; side++)
        MPI_Irecv(&in[side], sizeof(Message), MPI_BYTE, MPI_ANY_SOURCE, is_race ? RACE_TAG : side, MPI_COMM_WORLD,
                  &requests[side]);
    for (int side = 0; side < 2; side++) {
        int to = along(side ? 1 : -1);
        out = (Message){told[to], history};
        told[to] = mix(told[to], history);
        MPI_Send(&out, sizeof out, MPI_BYTE, to, is_race ? RACE_TAG : side, MPI_COMM_WORLD);
    }
    for (int left = 2; left > 0; left--) {
        int side;
        MPI_Status status;
        MPI_Waitany(2, requests, &side, &status);
        int from = status.MPI_SOURCE;
        REQUIRE(in[side].channel_before == heard[from], "ORPHAN: rank %d does not recall sending what was received", from);
        heard[from] = mix(heard[from], in[side].history);
        history = mix(mix(history, 2 * from + side), in[side].history);
    }
    usleep(PAUSE_US);
}

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    REQUIRE(size >= 3, "a rank needs two neighbours");
    told = calloc(size, sizeof *told);
    heard = calloc(size, sizeof *heard);
    for (long number = 1; step(number), number % REPORT_EVERY || !report(number, history); number++) {}
    return pass("foreseen");
}
