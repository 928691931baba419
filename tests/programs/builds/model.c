/* Fails unless it is build 1, and so is every library that it uses, and all seem to be where `install` put them.
 *
 * It loads one plugin at once, and another when there is a file `load`. When there is a file `generate`, it makes a
 * library twice over at one path, as a just-in-time compiler would. When there is a file `replace`, it
 * replaces libraries that are older than the job. It goes on until there is a file `stop`. */
#define _GNU_SOURCE
#include "../testing.h"
#include <dlfcn.h>
#include <sys/prctl.h>

typedef int Function(void);
Function linked, searched;

static Function *load(const char *path, const char *name) {
    void *library = dlopen(path, RTLD_NOW);
    REQUIRE(library, "%s", dlerror());
    return (Function *)dlsym(library, name);
}

static void check(Function *function, const char *path) {
    Dl_info place;
    REQUIRE(function() == 1, "%s is build %d", path, function());
    REQUIRE(dladdr(function, &place) && !strcmp(place.dli_fname, path), "%s seems to be %s", path, place.dli_fname);
}

static void check_own_names(const char *called) {
    char text[4096] = "";
    REQUIRE(BUILD == 1, "the program is build %d", BUILD);
    REQUIRE(!strcmp(called, PREFIX "/bin/model"), "it is called %s", called);
    REQUIRE(readlink("/proc/self/exe", text, sizeof text - 1) > 0 && !strcmp(text, called), "it seems to be %s", text);
    REQUIRE(prctl(PR_GET_NAME, text) == 0 && !strcmp(text, "model"), "its process is named %s", text);
}

static void generate(void) {
    char path[64], command[4096];
    snprintf(path, sizeof path, "./kernel.%d.so", rank);
    REQUIRE(!dlopen(path, RTLD_NOW), "%s is there before it has been made", path);
    for (int version = 1; version <= 2; version++) {
        snprintf(command, sizeof command, "cp " PREFIX "/lib/kernel.%d.so %s", version, path);
        REQUIRE(system(command) == 0, "`%s` failed", command);
        void *library = dlopen(path, RTLD_NOW);
        REQUIRE(library && ((Function *)dlsym(library, "kernel"))() == version, "it did not load kernel %d", version);
        dlclose(library);
    }
}

/* The version of the library at `path`, or 0 if there is none. */
static int version_at(const char *path) {
    void *library = dlopen(path, RTLD_NOW);
    int version = library ? ((Function *)dlsym(library, "kernel"))() : 0;
    if (library) dlclose(library);
    return version;
}

/* Rank 0 makes each change, and all ranks must see it. */
static void replace(void) {
    struct { const char *path, *command; int version; } ways[] = {
        {PREFIX "/lib/copied/kernel.so", "cp kernel.2.so copied/kernel.so", 2},
        {PREFIX "/lib/linked.so", "ln -sf kernel.2.so linked.so", 2},
        {PREFIX "/lib/swapped/kernel.so", "mv swapped aside && mv later swapped", 2},
        {PREFIX "/lib/removed/kernel.so", "rm removed/kernel.so", 0},
    };
    for (size_t way = 0; way < sizeof ways / sizeof *ways; way++) {
        char command[4096];
        snprintf(command, sizeof command, "cd " PREFIX "/lib && %s", ways[way].command);
        REQUIRE(version_at(ways[way].path) == 1, "%s is not the first version", ways[way].path);
        MPI_Barrier(MPI_COMM_WORLD);
        REQUIRE(rank != 0 || system(command) == 0, "`%s` failed", command);
        MPI_Barrier(MPI_COMM_WORLD);
        REQUIRE(version_at(ways[way].path) == ways[way].version, "it got the old library after `%s`", ways[way].command);
    }
}

static void say(const char *word) {
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) puts(word), fflush(stdout);
}

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    Function *early = load(PREFIX "/lib/early.so", "early"), *late = NULL;
    uint64_t digest = 0;
    for (int round = 0, has_generated = 0, has_replaced = 0; !is_told("stop"); round++) {
        check_own_names(argv[0]);
        check(linked, PREFIX "/bin/../lib/liblinked.so");
        check(searched, PREFIX "/second/libsearched.so");
        check(early, PREFIX "/lib/early.so");
        if (!late && is_told("load")) late = load("$ORIGIN/../lib/late.so", "late"), say("loaded");
        if (late) check(late, PREFIX "/bin/../lib/late.so");
        if (!has_generated && (has_generated = is_told("generate"))) generate(), say("generated");
        if (!has_replaced && (has_replaced = is_told("replace"))) replace(), say("replaced");
        digest = pass_round(mix(digest, (size_t)late + (size_t)early + (size_t)&round));
        if (rank == 0 && round % 10 == 0) printf("round %d\n", round), fflush(stdout);
        usleep(2000);
    }
    return pass("builds");
}
