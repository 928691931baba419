/* The load: a halo exchange amid uneven traffic, recording all that it sends and gets back.
 *
 * usage: traffic FOLDER STEPS [PAUSE_MICROSECONDS [BULK_BYTES]]      (an even number of ranks, 4 or more)
 *
 * With STEPS 0 it runs until FOLDER/finish exists. The field does not depend on timing, so its digest
 * at each step can be compared between runs. The history does, and every message and line carries it.
 * With $ERRANDS, each rank also starts five children in its first 50 steps.
 * With $READER, that rank reads 256 KiB of FOLDER/input in each step. */
#include "load.h"

enum { LAG = 3, ERRAND_EVERY = 10, LAST_ERRAND = 50 };

static uint64_t owed[TAGS];

static void post_receive(int slot, int tag, MPI_Request *request) {
    MPI_Irecv(small[slot], SMALL, MPI_UINT64_T, MPI_ANY_SOURCE, tag, WORLD, request);
}

static void exchange_halos(void) {
    int left = (rank + ranks - 1) % ranks, right = (rank + 1) % ranks, which;
    MPI_Request requests[2];
    MPI_Status statuses[2], status;
    for (int i = 0; i < 2; i++) post_receive(i, HALO, &requests[i]);
    post(small[2], 118, left, HALO, field[1]);
    post(small[2], 118, right, HALO, field[CELLS - 2]);
    for (int i = 0; i < 2; i++) {
        MPI_Waitany(2, requests, &which, &status);
        statuses[which] = status;
        record("chose waitany %d", which);
    }
    for (int i = 0; i < 2; i++) {
        got(small[i], &statuses[i]);
        memcpy(&field[statuses[i].MPI_SOURCE == left ? 0 : CELLS - 1], &small[i][3], 8);
    }
    relax(CELLS);
}

/* How many messages one rank sends another in a step. Rank 0 is a hot spot, and a few come in bursts. */
static int quota(long step, int from, int to, int tag) {
    uint64_t draw = mix(mix(mix(mix(7, step), from), to), tag) >> 8;
    if (step < 1 || draw % (to == 0 ? 4 : ranks) != 0) return 0;
    return (draw >> 32) % 16 == 0 ? 6 : 1;
}

/* Receives up to `most` messages from anyone, in one of the ways that timing decides. */
static int receive_some(int way, int tag, int most) {
    MPI_Request requests[BATCH];
    MPI_Status statuses[BATCH], done[BATCH];
    int flag = 0, misses = 0, count = most < BATCH ? most : BATCH, indices[BATCH];
    switch (way) {
    case 0:
        receive(small[0], SMALL, MPI_ANY_SOURCE, tag);
        return 1;
    case 1:
        post_receive(0, tag, requests);
        while (MPI_Test(requests, &flag, statuses), !flag) misses++, nap(300);
        record("chose test %d", misses);
        got(small[0], statuses);
        return 1;
    case 2:
        while (MPI_Iprobe(MPI_ANY_SOURCE, tag, WORLD, &flag, statuses), !flag) misses++, nap(300);
        record("chose iprobe %d %d", misses, statuses->MPI_SOURCE);
        receive(small[0], SMALL, statuses->MPI_SOURCE, tag);
        return 1;
    case 3:
        post_receive(0, tag, requests);
        MPI_Cancel(requests);
        MPI_Wait(requests, statuses);
        MPI_Test_cancelled(statuses, &flag);
        record("chose cancel %d", flag);
        if (flag) receive(small[0], SMALL, MPI_ANY_SOURCE, tag);
        else got(small[0], statuses);
        return 1;
    default:
        for (int i = 0; i < count; i++) post_receive(i, tag, &requests[i]);
        for (int left = count, some; left > 0; left -= some) {
            MPI_Waitsome(count, requests, &some, indices, done);
            for (int i = 0; i < some; i++) statuses[indices[i]] = done[i], flag = flag * 5 + indices[i] + 1;
            record("chose waitsome %d", flag);
        }
        for (int i = 0; i < count; i++) got(small[i], &statuses[i]);
        return count;
    }
}

static void collect(long step, int tag, long sent_in) {
    for (int from = 0; from < ranks; from++) owed[tag] += quota(sent_in, from, rank, tag);
    while (owed[tag] > 0) owed[tag] -= receive_some((step + rank + tag) % 5, tag, owed[tag]);
}

/* LATE messages are overtaken by later ones, and so lie unmatched in checkpoints. */
static void exchange_unevenly(long step) {
    for (int to = 0; to < ranks; to++)
        for (int tag = PROMPT; tag <= LATE; tag++)
            for (int i = quota(step, rank, to, tag); i > 0; i--)
                post(small[0], HEAD + mix(step, to + i) % (SMALL - HEAD), to, tag, 0);
    collect(step, PROMPT, step);
    collect(step, LATE, step - LAG);
    if (rank % 2 == 0) post(small[0], HEAD, (rank + 1 + 2 * step) % ranks, SYNCHRONOUS, 0);
    else receive(small[0], SMALL, MPI_ANY_SOURCE, SYNCHRONOUS);
}

static void reduce_and_gather(long step) {
    static uint64_t all[MOST_RANKS][2];
    double sum;
    MPI_Allreduce(&field[CELLS / 2], &sum, 1, MPI_DOUBLE, MPI_SUM, WORLD);
    field[CELLS / 3] = sum / ranks;
    if (step % 4 != 0) return;
    uint64_t mine[2] = {events, history};
    MPI_Allgather(mine, 2, MPI_UINT64_T, all, 2, MPI_UINT64_T, WORLD);
    int other = (rank + step / 4) % ranks;
    record("saw %d %lu %lx", other, all[other][0], all[other][1]);
}

/* The child says something new each time that it runs, and leaves a trace of that in FOLDER/errands.RANK. */
static void run_errand(void) {
    char command[4096], answer[32] = "";
    snprintf(command, sizeof command, "date +%%s%%N | tee -a '%s/errands.%d'", folder, rank);
    FILE *child = popen(command, "r");
    if (!child || fscanf(child, "%31s", answer) != 1 || pclose(child)) MPI_Abort(WORLD, 98);
    record("chose errand %s", answer);
}

static void read_input(void) {
    static uint64_t input[32768];
    char path[4096];
    snprintf(path, sizeof path, "%s/input", folder);
    FILE *file = fopen(path, "r");
    if (!file || fread(input, sizeof input, 1, file) != 1 || fclose(file)) MPI_Abort(WORLD, 97);
    record("chose input %lx", digest(input, sizeof input / 8));
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(WORLD, &rank);
    MPI_Comm_size(WORLD, &ranks);
    if (argc < 3 || ranks % 2 || ranks < 4 || ranks > MOST_RANKS) {
        fprintf(stderr, "usage: traffic FOLDER STEPS [PAUSE_MICROSECONDS [BULK_BYTES]], on an even number of ranks\n");
        MPI_Abort(WORLD, 2);
    }
    folder = argv[1];
    long steps = atol(argv[2]), pause = argc > 3 ? atol(argv[3]) : 0, step = 0;
    int bulk_words = argc > 4 ? atol(argv[4]) / 8 : 0;
    uint64_t *bulk = malloc(8 * (size_t)bulk_words + 8);
    for (int i = 0; i < CELLS; i++) field[i] = (mix(rank, i) % 1000 + 1) / 1002.0;
    record("start %d", ranks);

    for (int last = 0; !last;) {
        step++;
        record("chose wtime %a", MPI_Wtime());
        if (getenv("ERRANDS") && step % ERRAND_EVERY == 0 && step <= LAST_ERRAND) run_errand();
        if (getenv("READER") && rank == atoi(getenv("READER"))) read_input();
        exchange_halos();
        exchange_unevenly(step);
        if (bulk_words >= HEAD) {
            post(bulk, bulk_words, (rank + 3) % ranks, BULK, 0);
            receive(bulk, bulk_words, MPI_ANY_SOURCE, BULK);
        }
        reduce_and_gather(step);
        record("step %ld %lx", step, digest(field, CELLS));
        if ((step + rank) % 3 == 0) say();
        if (pause) nap(pause);
        if (rank == 0) last = steps ? step == steps : told("finish", step);
        MPI_Bcast(&last, 1, MPI_INT, 0, WORLD);
    }
    for (long sent_in = step - LAG + 1; sent_in <= step; sent_in++) collect(step, LATE, sent_in);

    /* Whatever is still there to receive was sent once and delivered twice. */
    int extra;
    MPI_Barrier(WORLD);
    MPI_Iprobe(MPI_ANY_SOURCE, MPI_ANY_TAG, WORLD, &extra, MPI_STATUS_IGNORE);
    if (extra) receive(bulk_words > SMALL ? bulk : small[0], bulk_words > SMALL ? bulk_words : SMALL, MPI_ANY_SOURCE, MPI_ANY_TAG);
    MPI_Finalize();
    record("finalized");
    while (rank % 2 && signalled("linger")) nap(10000);
    say();
    record("end");
    return 0;
}
