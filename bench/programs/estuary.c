/* An uneven coastal code, with memory that looks like a real model's.
 *
 * Each rank has a square tile of a coast with islands. It works only on its wet cells, and talks only across wet edges, so
 * it has from 0 to 8 neighbours and messages of many lengths. Halos are completed by MPI_Waitsome, and every fifth step has
 * a reduction. It reads no clock, unless -t has it read its CPU time around each exchange.
 *
 * Its memory is planes of doubles: half are smooth fields that change, a quarter never change, and a quarter are work
 * arrays, of which half are never used. Land is zero in all. The answer does not depend on the order of arrival.
 */
#include "state.h"
#include "stopwatch.h"
#include <math.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

static const char USAGE[] = "usage: estuary [-s steps] [-w planes per step] [-m MiB of state] [-t (timers)]\n"
                            "               [-p steps between progress lines]\n";

enum { SIDE = 64, WIDE = SIDE + 2, EXCHANGED = 2, STEPS_PER_REDUCTION = 5 };

typedef double plane[WIDE][WIDE];

/* The wet pairs of cells that face each other across one edge or corner, as offsets in a plane. */
struct edge {
    int rank, tag, cells, inner[SIDE], outer[SIDE];
    double in[EXCHANGED * SIDE], out[EXCHANGED * SIDE];
};

static int tiles[2], top, left;

/* It is positive at sea. The land is in the west, and the number of islands grows with the number of ranks. */
static double depth(int y, int x) {
    y += top - 1, x += left - 1;
    if (y < 0 || x < 0 || y >= tiles[0] * SIDE || x >= tiles[1] * SIDE) return 0;
    double shore = (x + 0.5) / (tiles[1] * SIDE) - 0.2 + 0.12 * sin(y / 53.0);
    double islands = sin(x / 37.0 + 1) * sin(y / 43.0) + 0.3 * sin((x + 2 * y) / 19.0);
    return fmax(0, fmin(200 * shore, 60 * (0.55 - islands)));
}

static int find_edges(struct edge *edges, int rank) {
    int count = 0;
    for (int dy = -1; dy <= 1; dy++)
        for (int dx = -1; dx <= 1; dx++) {
            struct edge *edge = &edges[count];
            *edge = (struct edge){.rank = rank + dy * tiles[1] + dx, .tag = 3 * dy + dx + 4};
            for (int i = 1; (dy || dx) && i <= (dy && dx ? 1 : SIDE); i++) {
                int y = dy < 0 ? 1 : dy ? SIDE : i, x = dx < 0 ? 1 : dx ? SIDE : i;
                if (depth(y, x) == 0 || depth(y + dy, x + dx) == 0) continue;
                edge->inner[edge->cells] = y * WIDE + x;
                edge->outer[edge->cells++] = (y + dy) * WIDE + x + dx;
            }
            count += edge->cells > 0;
        }
    return count;
}

static void exchange(struct edge *edges, int count, plane *planes) {
    MPI_Request receives[8], sends[8];
    MPI_Status statuses[8];
    for (int e = 0; e < count; e++)
        MPI_Irecv(edges[e].in, EXCHANGED * edges[e].cells, MPI_DOUBLE, edges[e].rank, 8 - edges[e].tag, MPI_COMM_WORLD,
                  &receives[e]);
    for (int e = 0; e < count; e++) {
        struct edge *edge = &edges[e];
        for (int i = 0; i < EXCHANGED * edge->cells; i++)
            edge->out[i] = ((double *)planes[i % EXCHANGED])[edge->inner[i / EXCHANGED]];
        MPI_Isend(edge->out, EXCHANGED * edge->cells, MPI_DOUBLE, edge->rank, edge->tag, MPI_COMM_WORLD, &sends[e]);
    }
    for (int done = 0, arrivals, arrived[8]; done < count; done += arrivals) {
        MPI_Waitsome(count, receives, &arrivals, arrived, statuses);
        for (int a = 0; a < arrivals; a++) {
            struct edge *edge = &edges[arrived[a]];
            for (int i = 0; i < EXCHANGED * edge->cells; i++)
                ((double *)planes[i % EXCHANGED])[edge->outer[i / EXCHANGED]] = edge->in[i];
        }
    }
    MPI_Waitall(count, sends, statuses);
}

static double cpu_seconds(void) {
    struct timespec now;
    clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &now);
    return now.tv_sec + now.tv_nsec / 1e9;
}

int main(int argc, char **argv) {
    long steps = 20000, work = 8, mib = 8, progress = 0;
    int has_timers = 0, rank, size;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    for (int option; (option = getopt(argc, argv, "s:w:m:p:t")) != -1;) {
        switch (option) {
        case 's': steps = atol(optarg); break;
        case 'w': work = atol(optarg); break;
        case 'm': mib = atol(optarg); break;
        case 'p': progress = atol(optarg); break;
        case 't': has_timers = 1; break;
        default: steps = 0;
        }
    }
    long eighth = (mib << 20) / sizeof(plane) / 8, fields = 4 * eighth;
    if (steps < 1 || work < EXCHANGED || work > fields) {
        if (rank == 0) fputs(USAGE, stderr);
        MPI_Finalize();
        return 2;
    }

    MPI_Dims_create(size, 2, tiles);
    top = rank / tiles[1] * SIDE, left = rank % tiles[1] * SIDE;
    static struct edge edges[9];
    static int wet[SIDE * SIDE];
    int neighbours = find_edges(edges, rank), wet_cells = 0;
    plane *field = malloc(8 * eighth * sizeof(plane)), *constant = field + fields, *scratch = constant + 2 * eighth;
    memset(field, 0, 8 * eighth * sizeof(plane));
    static plane depths, waves;
    for (int y = 1; y <= SIDE; y++)
        for (int x = 1; x <= SIDE; x++) {
            depths[y][x] = depth(y, x), waves[y][x] = sin((left + x) / 71.0) * cos((top + y) / 89.0);
            if (depths[y][x] > 0) wet[wet_cells++] = y * WIDE + x;
        }
    for (long p = 0; p < fields; p++)
        for (int w = 0; w < wet_cells; w++) {
            double deep = ((double *)depths)[wet[w]];
            ((double *)field[p])[wet[w]] = 10 + p % 25 + ((double *)waves)[wet[w]] * (1 + p / 1e3) - deep / 100;
            /* Masks, and thicknesses of layers. */
            if (p < 2 * eighth) ((double *)constant[p])[wet[w]] = p % 3 ? deep / (200 + p % 40) : 1;
        }

    MPI_Barrier(MPI_COMM_WORLD);
    stopwatch_lap();
    double tide = 0, exchanging = 0, fastest = 0;
    for (long step = 0, first = 0; step < steps; step++, first = first + 2 * work <= fields ? first + work : 0) {
        double before = has_timers ? cpu_seconds() : 0;
        exchange(edges, neighbours, &field[first]);
        exchanging += has_timers ? cpu_seconds() - before : 0;
        for (long p = first; p < first + work; p++) {
            double *now = (double *)field[p], *change = (double *)scratch[p % eighth], *weight = (double *)constant[p / 2];
            for (int w = 0; w < wet_cells; w++) {
                int at = wet[w], beside[] = {at - WIDE, at - 1, at + 1, at + WIDE, at - WIDE - 1, at + WIDE + 1};
                double flux = 0;
                for (int b = 0; b < 6; b++) flux += now[beside[b]] != 0 ? now[beside[b]] - now[at] : 0;
                change[at] = 0.1 * weight[at] * flux + 1e-4 * tide;
            }
            for (int w = 0; w < wet_cells; w++) now[wet[w]] += change[wet[w]];
            if (wet_cells) fastest += fabs(change[wet[step % wet_cells]]);
        }
        if (step % STEPS_PER_REDUCTION == STEPS_PER_REDUCTION - 1) {
            MPI_Allreduce(MPI_IN_PLACE, &fastest, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
            tide = sin(step / 1000.0 + fastest), fastest = 0;
        }
        if (progress && rank == 0 && step % progress == 0) printf("step %ld tide %.17g\n", step, tide), fflush(stdout);
        stopwatch_lap();
    }
    if (has_timers && rank == 0) printf("TIMERS exchange=%.3f\n", exchanging);
    print_result(&(struct state){.cell = (uint64_t *)field, .cells = fields * WIDE * WIDE}, "estuary", rank);
    MPI_Finalize();
}
