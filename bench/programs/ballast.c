/* Gives examples/coast the 256 MiB a rank that the targets ask for, and times its steps, with no change to its source.
 *
 * Link with -Wl,--wrap=mpi_waitall_. A bay that filled that much memory would compute for too long between halos
 * to test anything.
 */
#include "state.h"
#include "stopwatch.h"

/* Each exchange changes a few pages, so that all have changed by the next checkpoint. */
enum { MIB = 256, CELLS_PER_PAGE = 512, PAGES_PER_EXCHANGE = 8, EXCHANGES_PER_STEP = 2 };

void __real_mpi_waitall_(void *count, void *requests, void *statuses, void *error);

static struct state ballast;

__attribute__((constructor)) static void load(void) {
    ballast = state_of(MIB);
    seed(&ballast, 0);
}

/* Every exchange of halos ends with this call. */
void __wrap_mpi_waitall_(void *count, void *requests, void *statuses, void *error) {
    static long exchanges;
    __real_mpi_waitall_(count, requests, statuses, error);
    for (int page = 0; page < PAGES_PER_EXCHANGE; page++) {
        ballast.cell[ballast.cursor] = mix(ballast.cell[ballast.cursor]);
        ballast.cursor = (ballast.cursor + CELLS_PER_PAGE) % ballast.cells;
    }
    if (++exchanges % EXCHANGES_PER_STEP == 0) stopwatch_lap();
}
