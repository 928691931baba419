/* A ring that completes its receives by loops of polls.
 *
 * How often each poll missed, and the order of completion, go into the rank's `history`, and that into every message.
 * Now and then a rank is very late, so that its neighbours' polls miss many times.
 *
 * It goes on until there is a file named `enough`.
 */
#include "history.h"

enum { PAUSE_US = 100, LATE_EVERY = 97, LATE_US = 20000, REPORT_EVERY = 200 };
enum { TESTALL, TESTANY, TESTSOME, IPROBE, WAYS };

typedef struct {
    uint64_t channel_before, history;
} Message;

static uint64_t history, told[2], heard[2];

/* Polls once, and says how many receives that completed. */
static int poll_once(int way, int done, MPI_Request *requests, Message *in) {
    int count, sides[2] = {done}, from = along(done ? -1 : 1);
    MPI_Status statuses[2];
    switch (way) {
    case TESTALL: MPI_Testall(2, requests, &count, statuses), count *= 2; break;
    case TESTANY: MPI_Testany(2, requests, sides, &count, statuses); break;
    case TESTSOME: MPI_Testsome(2, requests, &count, sides, statuses); break;
    default:
        MPI_Iprobe(from, done, MPI_COMM_WORLD, &count, statuses);
        if (count) MPI_Recv(&in[done], sizeof *in, MPI_BYTE, from, done, MPI_COMM_WORLD, statuses);
    }
    history = mix(history, count ? 2 * count + sides[0] : 0);
    return count;
}

static void step(long number) {
    Message in[2];
    MPI_Request requests[2];
    int way = number % WAYS;
    for (int side = 0; side < 2 && way != IPROBE; side++)
        MPI_Irecv(&in[side], sizeof *in, MPI_BYTE, along(side ? -1 : 1), side, MPI_COMM_WORLD, &requests[side]);
    for (int side = 0; side < 2; side++) {
        Message out = {told[side], history};
        told[side] = mix(told[side], history);
        MPI_Send(&out, sizeof out, MPI_BYTE, along(side ? 1 : -1), side, MPI_COMM_WORLD);
    }
    for (int done = 0; done < 2;) done += poll_once(way, done, requests, in);
    for (int side = 0; side < 2; side++) {
        REQUIRE(in[side].channel_before == heard[side], "ORPHAN: a neighbour does not recall sending what was received");
        heard[side] = mix(heard[side], in[side].history);
        history = mix(history, in[side].history);
    }
    usleep(number % LATE_EVERY == 0 && number / LATE_EVERY % size == rank ? LATE_US : PAUSE_US);
}

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    for (long number = 1; step(number), number % REPORT_EVERY || !report(number, history); number++) {}
    return pass("polled");
}
