/* Does to files, through C stdio, all that replay could get wrong. What it reads goes into what it
 * writes, so the directory `out` comes out right only if every read did too.
 *
 * usage: files ROUNDS    With 0 it goes on until there is a file called `stop`. */
#include "testing.h"
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <sys/stat.h>

static uint64_t digest;
static long round_number;

static const char *named(const char *name) {
    static char paths[4][64];
    static int next;
    char *path = paths[next++ % 4];
    sprintf(path, "out/%d/%s", rank, name);
    return path;
}

static FILE *open_as(const char *path, const char *mode) {
    FILE *file = fopen(path, mode);
    REQUIRE(file, "round %ld: opening %s: %s", round_number, path, strerror(errno));
    return file;
}

#define DO(call) REQUIRE((call) == 0, "round %ld: %s: %s", round_number, #call, strerror(errno))

static void put(FILE *file, uint64_t value) { DO(fwrite(&value, sizeof value, 1, file) != 1); }

static uint64_t get(FILE *file) {
    uint64_t value;
    DO(fread(&value, sizeof value, 1, file) != 1);
    return value;
}

static void append_and_close(void) {
    FILE *own = open_as(named("appended"), "a"), *all = open_as("out/everyone.unordered", "a");
    fprintf(own, "the same line in every round\n");
    fprintf(all, "rank %d round %ld\n", rank, round_number);
    DO(fclose(own));
    DO(fclose(all));
}

static void update_in_place(void) {
    FILE *file = open_as(named("counter"), round_number ? "r+" : "w+");
    uint64_t count = round_number ? get(file) : 0;
    REQUIRE(count == (uint64_t)round_number, "round %ld read the count %" PRIu64, round_number, count);
    rewind(file);
    put(file, count + 1);
    DO(fclose(file));
}

/* The new version is renamed while it is open, and the old one is read after it has lost its name. */
static void replace_restart_file(void) {
    FILE *old = round_number ? open_as(named("restart"), "r") : NULL, *new = open_as(named("restart.new"), "wx");
    put(new, digest);
    DO(fflush(new));
    DO(rename(named("restart.new"), named("restart")));
    digest = pass_round(digest);
    put(new, digest);
    DO(fclose(new));
    if (!old) return;
    digest = mix(digest, get(old));
    DO(fclose(old));
}

static void make_and_delete(void) {
    struct stat status;
    REQUIRE(stat(named("work"), &status) == -1, "round %ld found a directory from its future", round_number);
    DO(mkdir(named("work"), 0777));
    DO(chdir(named("work")));
    DO(symlink("../counter", "link"));
    DO(chdir("../../.."));
    DIR *directory = opendir(named("work"));
    int entries = 0;
    while (readdir(directory)) entries++;
    REQUIRE(entries == 3, "round %ld listed %d entries", round_number, entries);
    DO(closedir(directory));
    DO(unlink(named("work/link")));
    DO(rmdir(named("work")));
}

/* Rank 0 empties the file, and each rank fills its own part. Then each writes over its neighbour's. */
static void share(void) {
    if (rank == 0) DO(fclose(open_as("out/shared", "w")));
    MPI_Barrier(MPI_COMM_WORLD);
    FILE *file = open_as("out/shared", "r+");
    setbuf(file, NULL);
    for (int offset = 0; offset < 2; offset++) {
        DO(fseek(file, 8 * along(offset), SEEK_SET));
        uint64_t found = offset ? get(file) : digest;
        DO(fseek(file, 8 * along(offset), SEEK_SET));
        put(file, mix(found, rank));
        MPI_Barrier(MPI_COMM_WORLD);
    }
    rewind(file);
    for (int other = 0; other < size; other++) digest = mix(digest, get(file));
    DO(fclose(file));
    MPI_Barrier(MPI_COMM_WORLD);
}

static void use_scratch(FILE *lasting) {
    FILE *brief = tmpfile();
    put(brief, digest);
    rewind(brief);
    rewind(lasting);
    digest = mix(get(brief), get(lasting));
    rewind(lasting);
    put(lasting, digest);
    DO(fclose(brief));
}

int main(int argc, char **argv) {
    REQUIRE(mkdir("out", 0777) == 0 || errno == EEXIST, "mkdir: %s", strerror(errno));
    FILE *early = open_as("out/before-init.unordered", "a");
    fprintf(early, "a rank has started\n");
    DO(fclose(early));

    start(&argc, &argv, 1, "ROUNDS");
    long rounds = atol(argv[1]);
    DO(mkdir(named(""), 0777));
    FILE *kept = open_as(named("kept-open"), "w"), *log = open_as("out/kept-open.unordered", "a");
    FILE *scratch = tmpfile();
    put(scratch, digest = rank);

    for (int goes_on = 1; goes_on;) {
        fprintf(kept, "round %ld: %0200" PRIx64 "\n", round_number, digest);
        fprintf(log, "rank %d round %ld: %" PRIx64 "\n", rank, round_number, digest);
        DO(fflush(log));
        append_and_close();
        update_in_place();
        replace_restart_file();
        make_and_delete();
        share();
        use_scratch(scratch);
        round_number++;
        goes_on = rounds ? round_number < rounds : access("stop", F_OK) != 0;
        MPI_Bcast(&goes_on, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
    if (rank == 0) printf("RESULT %" PRIx64 " after %ld\n", digest, round_number);
    MPI_Finalize();
    /* `exit` flushes this. */
    fprintf(kept, "the end\n");
}
