/* What partners.h asks for, done as most models do it: every rank stops, writes a restart file and syncs it.
 * Generations use two slots by turns, and rank 0 names the newer once all ranks have theirs.
 */
#include "partners.h"
#include <unistd.h>

#define MUST(condition) ((condition) ? (void)0 : (perror(#condition), exit(1)))

const int LOSS_TAKES_COPIES = 0;

struct partners {
    const char *directory;
    int rank;
    struct {
        long generation, step;
    } latest;
};

static FILE *open_file(const struct partners *p, const char *name, const char *mode) {
    char path[4096];
    snprintf(path, sizeof path, "%s/%s", p->directory, name);
    return fopen(path, mode);
}

static FILE *open_slot(const struct partners *p, const char *mode) {
    char name[32];
    snprintf(name, sizeof name, "%d.%ld", p->rank, p->latest.generation % 2);
    return open_file(p, name, mode);
}

static void sync_and_close(FILE *file) { MUST(!fflush(file) && !fdatasync(fileno(file)) && !fclose(file)); }

struct partners *meet_partners(const char *directory, int ranks_per_machine, const struct state *state) {
    struct partners *p = calloc(1, sizeof *p);
    MPI_Comm_rank(MPI_COMM_WORLD, &p->rank);
    p->directory = directory;
    return p;
}

long restore(struct partners *p, struct state *state) {
    FILE *file = p->rank ? NULL : open_file(p, "latest", "r");
    if (file) fread(&p->latest, sizeof p->latest, 1, file), fclose(file);
    MPI_Bcast(&p->latest, sizeof p->latest, MPI_BYTE, 0, MPI_COMM_WORLD);
    if (!p->latest.generation) return 0;
    MUST((file = open_slot(p, "r")) && fread(&state->digest, 8, 1, file) && fread(&state->cursor, 8, 1, file));
    MUST(fread(state->cell, 8 * state->cells, 1, file) && !fclose(file));
    return p->latest.step;
}

/* Writing over a file is quicker than making it anew. */
void checkpoint(struct partners *p, const struct state *state, long step) {
    p->latest.generation++, p->latest.step = step;
    FILE *file = open_slot(p, "r+") ?: open_slot(p, "w");
    MUST(file && fwrite(&state->digest, 8, 1, file) && fwrite(&state->cursor, 8, 1, file));
    MUST(fwrite(state->cell, 8 * state->cells, 1, file));
    sync_and_close(file);
    MPI_Barrier(MPI_COMM_WORLD);
    if (p->rank) return;
    MUST((file = open_file(p, "latest", "r+") ?: open_file(p, "latest", "w")) && fwrite(&p->latest, sizeof p->latest, 1, file));
    sync_and_close(file);
}

int is_shipping(struct partners *p) { return 0; }
