/* Every message holds its sender's timings and its count of polls, and no delivery needs a receipt of its own.
 *
 * Each rank folds what it observes, and all that it receives, into its `history`. Both ends of each channel keep a digest
 * of all that has crossed it, as in orphans.c, so a successor that observes anything else than its predecessor is found out.
 *
 *   halo    Each rank swaps messages with four others, until there is a file named `enough`.
 *   spin    The same, but now and then a rank reads the clock more often than can be carried.
 *   files   As `halo`, but before each swap a rank reads from a log that its neighbour is writing, and adds to its own.
 *   relay   A message goes from rank 3 through ranks 0, 1 and 2, until `rest`. One more does at `go`. Then as `halo`.
 *
 * Ranks poll and choose among their requests in one round of EVERY.
 */
#include "history.h"
#include <fcntl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <time.h>

enum { PEERS = 4, STEPS_IN_A_ROUND = 100, PAUSE_US = 200, LONG_SPIN = 400000 };
static const int OFFSETS[PEERS] = {1, -1, 3, -3};

typedef struct {
    uint64_t channel_before, history, polls;
    double took;
} Message;

static uint64_t history, polls, told[PEERS], heard[PEERS];

static void remember(uint64_t outcome) { history = mix(history, outcome); }

static void missed(void) {
    polls++;
    usleep(50);
}

static Message compose(int channel) {
    static double latest;
    double now = MPI_Wtime();
    remember(mix(bits_of(now), polls));
    Message message = {told[channel], history, polls, now - latest};
    told[channel] = mix(mix(told[channel], history), mix(polls, bits_of(message.took)));
    latest = now;
    return message;
}

static void accept(const Message *message, int channel) {
    REQUIRE(message->channel_before == heard[channel], "ORPHAN: a rank does not recall sending what was received");
    heard[channel] = mix(mix(heard[channel], message->history), mix(message->polls, bits_of(message->took)));
    remember(heard[channel]);
}

static void read_other_clocks(void) {
    struct timespec now;
    struct rusage usage;
    clock_gettime(CLOCK_REALTIME, &now);
    getrusage(RUSAGE_SELF, &usage);
    remember(mix(now.tv_nsec, usage.ru_utime.tv_usec));
}

static int own_log, next_log;
static uint64_t logged;

static int open_log(int owner, int flags) {
    char name[32];
    sprintf(name, "log.%d", owner);
    return open(name, flags | O_CREAT, 0600);
}

/* Timing decides how long the neighbour's log is. */
static void use_logs(void) {
    struct stat status;
    uint64_t last = 0;
    REQUIRE(!fstat(next_log, &status), "a log has no length");
    REQUIRE(!status.st_size || pread(next_log, &last, 8, status.st_size - 8) == 8, "a log cannot be read");
    remember(mix(status.st_size, last));
    REQUIRE(write(own_log, &history, 8) == 8, "a log cannot be written");
    logged = mix(logged, history);
}

static void check_log(void) {
    FILE *log = fdopen(open_log(rank, O_RDONLY), "r");
    uint64_t found = 0;
    for (uint64_t entry; fread(&entry, 8, 1, log);) found = mix(found, entry);
    REQUIRE(found == logged, "ORPHAN: a rank does not recall writing what is in its log");
}

/* Returns how many requests it has completed, which may be none. */
static int complete_some(MPI_Request *requests, int way, int *which) {
    MPI_Status statuses[PEERS];
    int count = 1;
    if (way == 0) MPI_Waitany(PEERS, requests, which, statuses);
    if (way == 1) MPI_Waitsome(PEERS, requests, &count, which, statuses);
    if (way == 2) MPI_Testany(PEERS, requests, which, &count, statuses);
    if (way == 3) MPI_Testsome(PEERS, requests, &count, which, statuses);
    return count;
}

/* A choice or a poll holds the next send, which saves all receipts. Without those, readings stay merely carried for long. */
static void swap(int chooses) {
    Message in[PEERS];
    MPI_Request requests[PEERS];
    for (int i = 0; i < PEERS; i++)
        MPI_Irecv(&in[i], sizeof *in, MPI_BYTE, along(-OFFSETS[i]), i, MPI_COMM_WORLD, &requests[i]);
    for (int i = 0; i < PEERS; i++) {
        Message out = compose(i);
        MPI_Send(&out, sizeof out, MPI_BYTE, along(OFFSETS[i]), i, MPI_COMM_WORLD);
    }
    for (int done = 0, way = history >> 16 & 3, which[PEERS], count; done < PEERS; done += count) {
        if (!chooses) count = 1, MPI_Wait(&requests[*which = done], MPI_STATUS_IGNORE);
        else if (!(count = complete_some(requests, way, which))) missed();
        for (int i = 0; i < count; i++) accept(&in[which[i]], which[i]);
    }
}

static void say(const char *line) {
    puts(line);
    fflush(stdout);
}

static void pass_on(void) {
    Message message = compose(0);
    MPI_Send(&message, sizeof message, MPI_BYTE, along(1), 0, MPI_COMM_WORLD);
}

static void relay_once(void) {
    Message message;
    if (rank == 3) pass_on();
    MPI_Recv(&message, sizeof message, MPI_BYTE, along(-1), 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    accept(&message, 0);
    if (rank != 3) pass_on();
}

static void relay(void) {
    do {
        for (int step = 0; step < STEPS_IN_A_ROUND; step++) relay_once();
    } while (!is_told("rest"));
    /* Output waits for all receipts, so the next deliveries' forecasts are saved once this has been seen. */
    print_history(history);
    while (rank == 3 && access("go", F_OK)) usleep(10000);
    /* The send after a look at a file is held, and may then go through the daemons. The one to rank 0 must not. */
    for (int time = 0; time < 2 && rank >= 2; time++)
        MPI_Sendrecv(NULL, 0, MPI_BYTE, 5 - rank, PEERS, NULL, 0, MPI_BYTE, 5 - rank, PEERS, MPI_COMM_WORLD,
                     MPI_STATUS_IGNORE);
    relay_once();
    if (rank == 2) say("relayed");
}

int main(int argc, char **argv) {
    start(&argc, &argv, 2, "halo|spin|files|relay EVERY");
    remember(rank);
    if (!strcmp(argv[1], "relay")) relay();
    int has_logs = !strcmp(argv[1], "files");
    if (has_logs) own_log = open_log(rank, O_WRONLY | (rank % 2 ? O_APPEND : 0)), next_log = open_log(along(3), O_RDONLY);
    for (long round = 1; !is_told("enough"); round++) {
        for (int step = 0; step < STEPS_IN_A_ROUND; step++) {
            if (step == rank && !strcmp(argv[1], "spin"))
                for (int left = LONG_SPIN >> (history >> 16 & 7); left > 0; left--) remember(bits_of(MPI_Wtime()));
            read_other_clocks();
            if (has_logs) use_logs();
            swap(round % atoi(argv[2]) == 0);
            usleep(PAUSE_US);
        }
        if (round % size == rank) print_history(history);
        if (rank == 0) printf("round %ld\n", round), fflush(stdout);
    }
    /* The last message on a channel has none after it to vouch for it. */
    for (int i = 0; i < PEERS; i++) {
        uint64_t claimed;
        MPI_Sendrecv(&told[i], 1, MPI_UINT64_T, along(OFFSETS[i]), i, &claimed, 1, MPI_UINT64_T, along(-OFFSETS[i]), i,
                     MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        REQUIRE(claimed == heard[i], "ORPHAN: a rank does not recall sending what was received");
    }
    if (has_logs) check_log();
    print_history(history);
    return pass("observations");
}
