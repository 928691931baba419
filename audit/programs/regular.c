/* A load that is regular enough to be forecast, and keeps breaking its habits.
 *
 * usage: regular FOLDER STEPS [PAUSE_MICROSECONDS]      (STEPS as for traffic.c, rounded up to 50)
 *
 * Each step drains two wildcard receives, for which tags usually leave one sender each. Some steps read MPI_Wtime
 * three times, and the others need no receipt but their forecasts.
 * All that goes into the history, and so into every message. Each reading is also appended to
 * FOLDER/RANK.PROCESS.readings as four doubles: its number, the true time before it, its value, and the true time after.
 * With a negative pause every step is timed and none naps. FOLDER/RANK.tick then ends up with MPI_Wtick. */
#include "load.h"

enum { SPAN = 64, SEASON = 700, RACE_EVERY = 331, STUMBLE_EVERY = 509, MEET_EVERY = 50, TIME_EVERY = 37, RACE = PROMPT };

static double true_time(void) {
    struct timespec now = {0};
    raw(SYS_clock_gettime, CLOCK_MONOTONIC, (long)&now, 0, 0);
    return now.tv_sec + now.tv_nsec / 1e9;
}

static double read_clock(void) {
    static double count;
    double reading[4] = {count++, true_time()};
    reading[2] = MPI_Wtime();
    reading[3] = true_time();
    char path[4096];
    snprintf(path, sizeof path, "%s/%d.%s.readings", folder, rank, process_name());
    long file = raw(SYS_openat, AT_FDCWD, (long)path, O_WRONLY | O_CREAT | O_APPEND, 0644);
    raw(SYS_write, file, (long)reading, sizeof reading, 0);
    raw(SYS_close, file, 0, 0, 0);
    return reading[2];
}

/* Each season has other neighbours, or another way to wait for them. It begins after a meeting, so that a new
 * neighbour cannot be taken for the old one. */
static void exchange(long step) {
    int season = (step - 1) / SEASON, reach = season % 3 == 2 ? 3 : 1, order = 0, some = 1, which[2];
    int left = (rank + ranks - reach) % ranks, right = (rank + reach) % ranks;
    int is_race = step % RACE_EVERY == 0, tags[2] = {is_race ? RACE : HALO, is_race ? RACE : LATE};
    MPI_Request requests[2];
    MPI_Status statuses[2], done[2];
    for (int i = 0; i < 2; i++) MPI_Irecv(small[i], SMALL, MPI_UINT64_T, MPI_ANY_SOURCE, tags[i], WORLD, &requests[i]);
    post(small[2], 64, left, tags[1], field[1]);
    /* Longer than a neighbour holds out for the order that was forecast. */
    if ((step + 40 * rank) % STUMBLE_EVERY == 0) nap(12000);
    post(small[2], 64, right, tags[0], field[SPAN - 2]);
    for (int missing = 2; missing > 0; missing -= some) {
        if (season % 2) MPI_Waitsome(2, requests, &some, which, done);
        else MPI_Waitany(2, requests, which, done);
        for (int i = 0; i < some; i++) statuses[which[i]] = done[i], order = order * 10 + which[i] + 1;
        order *= 10;
    }
    record("chose order %d", order);
    for (int i = 0; i < 2; i++) {
        got(small[i], &statuses[i]);
        memcpy(&field[statuses[i].MPI_SOURCE == left ? 0 : SPAN - 1], &small[i][3], 8);
    }
    relax(SPAN);
}

/* The pace drifts, and now and then it jumps. */
static long pace(long step, long pause) { return pause * (50 + step % 400 / 4) / 100; }

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(WORLD, &rank);
    MPI_Comm_size(WORLD, &ranks);
    if (argc < 3 || ranks < 8 || ranks > MOST_RANKS) {
        fprintf(stderr, "usage: regular FOLDER STEPS [PAUSE_MICROSECONDS], on 8 or more ranks\n");
        MPI_Abort(WORLD, 2);
    }
    folder = argv[1];
    long steps = atol(argv[2]), pause = argc > 3 ? atol(argv[3]) : 0;
    for (int i = 0; i < SPAN; i++) field[i] = (mix(rank, i) % 1000 + 1) / 1002.0;
    record("start %d", ranks);

    for (long step = 1, last = 0; !last; step++) {
        int is_timed = pause < 0 || step % TIME_EVERY == 1;
        double began = is_timed ? read_clock() : 0;
        if (pause > 0) nap(pace(step, pause));
        double computed = is_timed ? read_clock() : 0;
        if (pause > 0) nap(pause / 4);
        if (is_timed) record("chose wtime %a %a %a", began, computed, read_clock());
        exchange(step);
        record("step %ld %lx", step, digest(field, SPAN));
        if ((step + rank) % 16 == 0) say();
        if (step % MEET_EVERY) continue;
        long is_over = rank == 0 && (steps ? step >= steps : told("finish", step));
        MPI_Allreduce(&is_over, &last, 1, MPI_LONG, MPI_MAX, WORLD);
    }

    if (pause < 0) {
        char path[4096];
        snprintf(path, sizeof path, "%s/%d.tick", folder, rank);
        FILE *file = fopen(path, "w");
        fprintf(file, "%.9f\n", MPI_Wtick());
        fclose(file);
    }

    /* Whatever is still there to receive was sent once and delivered twice. */
    int extra;
    MPI_Barrier(WORLD);
    MPI_Iprobe(MPI_ANY_SOURCE, MPI_ANY_TAG, WORLD, &extra, MPI_STATUS_IGNORE);
    if (extra) receive(small[0], SMALL, MPI_ANY_SOURCE, MPI_ANY_TAG);
    MPI_Finalize();
    say();
    record("end");
    return 0;
}
